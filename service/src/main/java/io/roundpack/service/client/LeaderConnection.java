package io.roundpack.service.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.base.Joiner;
import com.google.common.base.Throwables;
import com.google.common.net.HostAndPort;
import com.google.common.util.concurrent.ThreadFactoryBuilder;
import com.google.protobuf.Empty;
import io.grpc.Deadline;
import io.grpc.ManagedChannel;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.roundpack.rpc.Credentials;
import io.roundpack.rpc.Rpc;
import io.roundpack.service.proto.RunServiceGrpc;
import io.roundpack.service.proto.RunServiceGrpc.RunServiceBlockingStub;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.security.cert.CertificateException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Sends idempotent calls to whichever master is the leader, and repeats them across failovers. */
final class LeaderConnection implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(LeaderConnection.class);
    private static final long PROBE_TIMEOUT_MILLIS = 1000;
    /** Detects a paused or partitioned leader. It doubles after each timeout, so a slow link makes progress too. */
    private static final long INITIAL_CALL_TIMEOUT_MILLIS = 3000;

    /** A call that is not repeated includes the connection set-up of a cold JVM. */
    private static final long SINGLE_CALL_TIMEOUT_MILLIS = 5000;

    private static final long RETRY_DELAY_MILLIS = 100;
    private static final Set<Status.Code> FINAL_CODES = Set.of(
            Status.Code.INVALID_ARGUMENT,
            Status.Code.NOT_FOUND,
            Status.Code.FAILED_PRECONDITION,
            Status.Code.RESOURCE_EXHAUSTED,
            Status.Code.UNAUTHENTICATED,
            Status.Code.UNIMPLEMENTED);

    private final List<HostAndPort> masters;
    private final List<ManagedChannel> channels;
    private final ExecutorService probeExecutor = Executors.newCachedThreadPool(new ThreadFactoryBuilder()
            .setDaemon(true)
            .setNameFormat("leader-probe-%d")
            .build());
    private volatile @Nullable ManagedChannel leader;

    LeaderConnection(List<HostAndPort> masters, Credentials credentials) {
        this.masters = List.copyOf(masters);
        this.channels = masters.stream()
                .map(address -> Rpc.openChannel(address, credentials))
                .toList();
    }

    <T> T callLeader(Deadline deadline, Function<RunServiceBlockingStub, T> call) throws IOException {
        long timeoutMillis = INITIAL_CALL_TIMEOUT_MILLIS;
        try {
            while (true) {
                try {
                    return call.apply(createStub(findLeader(), timeoutMillis));
                } catch (StatusRuntimeException | ExecutionException e) {
                    if (leader != null) {
                        LOGGER.info("The leader did not respond: {}", e.getMessage());
                        timeoutMillis *= Status.fromThrowable(e).getCode() == Status.Code.DEADLINE_EXCEEDED ? 2 : 1;
                        leader = null;
                    }
                    checkRetryable(e, deadline);
                    Thread.sleep(RETRY_DELAY_MILLIS);
                    channels.forEach(ManagedChannel::resetConnectBackoff);
                }
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("A call to the cluster was interrupted.");
        }
    }

    <T> Map<HostAndPort, CompletableFuture<T>> callEachMaster(Function<RunServiceBlockingStub, T> call) {
        Map<HostAndPort, CompletableFuture<T>> responses = new LinkedHashMap<>();
        for (int index = 0; index < masters.size(); index++) {
            ManagedChannel channel = channels.get(index);
            channel.resetConnectBackoff();
            responses.put(
                    masters.get(index),
                    CompletableFuture.supplyAsync(
                            () -> call.apply(createStub(channel, SINGLE_CALL_TIMEOUT_MILLIS)), probeExecutor));
        }
        return responses;
    }

    static String describeCause(Throwable failure) {
        if (isCertificateFailure(failure)) {
            return "its certificate does not match these credentials; pass the cluster's with --credentials";
        }
        return Status.fromThrowable(failure).getCode() == Status.Code.DEADLINE_EXCEEDED
                ? "timeout"
                : String.valueOf(Throwables.getRootCause(failure).getMessage());
    }

    @Override
    public void close() {
        probeExecutor.shutdownNow();
        channels.forEach(ManagedChannel::shutdownNow);
    }

    /** Probes all masters at once, so that a dead one delays nothing. */
    private ManagedChannel findLeader() throws ExecutionException, InterruptedException {
        ManagedChannel channel = channels.size() == 1 ? channels.get(0) : leader;
        if (channel == null) {
            channel = probeExecutor.invokeAny(
                    channels.stream().map(LeaderConnection::createProbe).toList());
        }
        leader = channel;
        return channel;
    }

    private static Callable<ManagedChannel> createProbe(ManagedChannel channel) {
        return () -> {
            var unused = createStub(channel, PROBE_TIMEOUT_MILLIS).getLeaderStatus(Empty.getDefaultInstance());
            return channel;
        };
    }

    private static RunServiceBlockingStub createStub(ManagedChannel channel, long timeoutMillis) {
        return RunServiceGrpc.newBlockingStub(channel).withDeadlineAfter(timeoutMillis, MILLISECONDS);
    }

    private void checkRetryable(Exception failure, Deadline deadline) throws IOException {
        Status status = Status.fromThrowable(failure);
        String cluster = "The cluster at " + Joiner.on(',').join(masters);
        if (FINAL_CODES.contains(status.getCode()) || probeExecutor.isShutdown()) {
            throw new IOException(status.getDescription(), failure);
        }
        if (isCertificateFailure(failure)) {
            throw new IOException(cluster + " is not trusted: " + describeCause(failure) + ".", failure);
        }
        if (deadline.isExpired()) {
            throw new ClusterUnreachableException(
                    cluster + " is unreachable or has no leader: " + describeCause(failure), failure);
        }
    }

    private static boolean isCertificateFailure(Throwable failure) {
        return Throwables.getCausalChain(failure).stream().anyMatch(CertificateException.class::isInstance);
    }
}
