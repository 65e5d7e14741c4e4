package io.roundpack.service.client;

import static com.google.common.base.Preconditions.checkState;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.base.Joiner;
import com.google.common.base.Throwables;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.net.HostAndPort;
import com.google.common.util.concurrent.ThreadFactoryBuilder;
import com.google.protobuf.Empty;
import io.grpc.Deadline;
import io.grpc.ManagedChannel;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.roundpack.rpc.Credentials;
import io.roundpack.rpc.Rpc;
import io.roundpack.service.proto.MasterStatus;
import io.roundpack.service.proto.RunServiceGrpc;
import io.roundpack.service.proto.RunServiceGrpc.RunServiceBlockingStub;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.security.cert.CertificateException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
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

    private final Credentials credentials;
    private final Map<HostAndPort, ManagedChannel> channels = new ConcurrentHashMap<>();
    private final ExecutorService probeExecutor = Executors.newCachedThreadPool(new ThreadFactoryBuilder()
            .setDaemon(true)
            .setNameFormat("leader-probe-%d")
            .build());
    private volatile List<HostAndPort> masters;
    private volatile @Nullable ManagedChannel leader;

    LeaderConnection(List<HostAndPort> masters, Credentials credentials) {
        this.masters = List.copyOf(masters);
        this.credentials = credentials;
    }

    List<HostAndPort> getMasters() {
        return masters;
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
                }
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("A call to the cluster was interrupted.");
        }
    }

    Map<HostAndPort, CompletableFuture<MasterStatus>> requestEachStatus() {
        return Maps.toMap(
                masters,
                master -> CompletableFuture.supplyAsync(
                        () -> requestStatus(master, SINGLE_CALL_TIMEOUT_MILLIS), probeExecutor));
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
    public synchronized void close() {
        probeExecutor.shutdownNow();
        channels.values().forEach(ManagedChannel::shutdownNow);
    }

    /** Probes all masters at once, so that a dead one delays nothing. */
    private ManagedChannel findLeader() throws ExecutionException, InterruptedException {
        ManagedChannel channel = leader;
        if (channel == null) {
            channel = probeExecutor.invokeAny(Lists.transform(masters, this::createProbe));
        }
        leader = channel;
        return channel;
    }

    private Callable<ManagedChannel> createProbe(HostAndPort master) {
        return () -> {
            MasterStatus status = requestStatus(master, PROBE_TIMEOUT_MILLIS);
            if (!status.getRole().equals(ClusterSnapshot.LEADER_ROLE)) {
                throw new IOException(
                        (master + " has the role " + status.getRole() + ". " + status.getProblem()).strip());
            }
            return getChannel(master);
        };
    }

    /** Also completes the list of masters if the caller gave only some of them. */
    private MasterStatus requestStatus(HostAndPort master, long timeoutMillis) {
        ManagedChannel channel = getChannel(master);
        channel.resetConnectBackoff();
        MasterStatus status = createStub(channel, timeoutMillis).getMasterStatus(Empty.getDefaultInstance());
        if (status.getMasterAddressesCount() > masters.size()) {
            masters = status.getMasterAddressesList().stream()
                    .map(HostAndPort::fromString)
                    .toList();
        }
        return status;
    }

    private synchronized ManagedChannel getChannel(HostAndPort master) {
        checkState(!probeExecutor.isShutdown(), "The connection is closed.");
        return channels.computeIfAbsent(master, address -> Rpc.openChannel(address, credentials));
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
