package io.roundpack.store.replicated;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.net.HostAndPort;
import com.google.common.util.concurrent.Futures;
import com.google.common.util.concurrent.ListenableFuture;
import com.google.common.util.concurrent.MoreExecutors;
import com.google.protobuf.ByteString;
import io.grpc.CallOptions;
import io.grpc.ConnectivityState;
import io.grpc.ManagedChannel;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.grpc.stub.ClientCalls;
import io.roundpack.rpc.Credentials;
import io.roundpack.rpc.Rpc;
import io.roundpack.store.Pack;
import io.roundpack.store.PackId;
import io.roundpack.store.replicated.proto.FetchPackRequest;
import io.roundpack.store.replicated.proto.PackContent;
import io.roundpack.store.replicated.proto.ProbeReply;
import io.roundpack.store.replicated.proto.ProbeRequest;
import io.roundpack.store.replicated.proto.PutPackReply;
import io.roundpack.store.replicated.proto.RaftMessage;
import io.roundpack.store.replicated.proto.ReplicationGrpc;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/** The connection to another master. */
final class Peer implements AutoCloseable {
    private static final long PROBE_TIMEOUT_SECONDS = 2;
    private static final long RAFT_TIMEOUT_SECONDS = 5;
    private static final long PACK_TIMEOUT_SECONDS = 30;
    private static final long RESPONSIVE_NANOS = MILLISECONDS.toNanos(500);
    /** A master whose process or log is down needs both others to rejoin anyway, so its exclusion costs nothing. */
    private static final long DOWN_ABSENCE_NANOS = SECONDS.toNanos(1);
    /** A silent master may be only paused or cut off. While it is excluded, it cannot stand in for another. */
    private static final long SILENT_ABSENCE_NANOS = SECONDS.toNanos(5);

    private static final int TIMEOUTS_BEFORE_RECONNECT = 2;
    /** Bounds the memory that a slow or paused peer holds. It fetches the packs that it missed by itself. */
    private static final int MAX_UPLOADS = 16;

    /** A reply with the monotonic times at which its request left and it arrived. */
    record Probe(ProbeReply reply, long sentNanos, long receivedNanos) {}

    private final int masterIndex;
    private final int masterCount;
    private final HostAndPort address;
    /** Packs have their own connection, so that heartbeats never queue behind them. */
    private final ManagedChannel packChannel;

    private final ManagedChannel controlChannel;
    private final Semaphore uploadPermits = new Semaphore(MAX_UPLOADS);
    /** A failed probe cancels these, so that nobody waits for a silent peer until the long pack timeout. */
    private final Set<Future<?>> pendingTransfers = ConcurrentHashMap.newKeySet();

    private volatile @Nullable Probe lastProbe;
    private volatile String probeError = "";
    private volatile boolean absent;
    private long lastLogNanos = System.nanoTime();
    private int timeoutCount;

    Peer(ReplicaOptions options, int masterIndex, Credentials credentials) {
        this.masterIndex = masterIndex;
        this.masterCount = options.getMasterCount();
        this.address = options.masterAddresses().get(masterIndex);
        this.controlChannel = Rpc.openChannel(address, credentials);
        this.packChannel = Rpc.openChannel(address, credentials);
    }

    int getMasterIndex() {
        return masterIndex;
    }

    /** Returns the result of the last {@link #refreshProbe}; empty if it failed. */
    Optional<Probe> getLastProbe() {
        return Optional.ofNullable(lastProbe);
    }

    /** Returns the last reply if it is so recent that the peer cannot be a leader that has since been replaced. */
    Optional<ProbeReply> findRecentReply() {
        return getLastProbe()
                .filter(probe -> System.nanoTime() - probe.receivedNanos() < RESPONSIVE_NANOS)
                .map(Probe::reply);
    }

    boolean isResponsive() {
        return findRecentReply().isPresent();
    }

    /** Returns whether the peer has reported no log for so long that it should be excluded from the quorum. */
    boolean isAbsent() {
        return absent;
    }

    /** Returns why the last {@link #refreshProbe} failed; empty if it succeeded. */
    String getProbeError() {
        return probeError;
    }

    /** Probes the peer and keeps both connections open. Only one thread calls this method. */
    void refreshProbe() {
        long sentNanos = System.nanoTime();
        try {
            ProbeReply reply = ReplicationGrpc.newBlockingStub(controlChannel)
                    .withDeadlineAfter(PROBE_TIMEOUT_SECONDS, SECONDS)
                    .probe(ProbeRequest.getDefaultInstance());
            if (reply.getMasterIndex() != masterIndex || reply.getMasterCount() != masterCount) {
                throw Status.FAILED_PRECONDITION
                        .withDescription("it has index %d of %d masters, expected %d of %d"
                                .formatted(reply.getMasterIndex(), reply.getMasterCount(), masterIndex, masterCount))
                        .asRuntimeException();
            }
            lastProbe = new Probe(reply, sentNanos, System.nanoTime());
            probeError = "";
            timeoutCount = 0;
            if (reply.hasLog()) {
                lastLogNanos = System.nanoTime();
            }
            absent = System.nanoTime() - lastLogNanos > DOWN_ABSENCE_NANOS;
            if (packChannel.getState(true) == ConnectivityState.TRANSIENT_FAILURE) {
                packChannel.resetConnectBackoff();
            }
        } catch (StatusRuntimeException e) {
            lastProbe = null;
            probeError = describeError(e);
            boolean silent = e.getStatus().getCode() == Status.Code.DEADLINE_EXCEEDED;
            absent = System.nanoTime() - lastLogNanos > (silent ? SILENT_ABSENCE_NANOS : DOWN_ABSENCE_NANOS);
            pendingTransfers.forEach(transfer -> transfer.cancel(true));
            controlChannel.resetConnectBackoff();
            // After a partition, a new connection works at once, while the old one is in retransmission backoff.
            if (silent && ++timeoutCount % TIMEOUTS_BEFORE_RECONNECT == 0) {
                controlChannel.enterIdle();
                packChannel.enterIdle();
            }
        }
    }

    ListenableFuture<ProbeReply> sendProbe() {
        return ReplicationGrpc.newFutureStub(controlChannel)
                .withDeadlineAfter(PROBE_TIMEOUT_SECONDS, SECONDS)
                .probe(ProbeRequest.getDefaultInstance());
    }

    byte[] callRaft(MethodDescriptor<RaftMessage, RaftMessage> method, byte[] request) throws IOException {
        RaftMessage message = RaftMessage.newBuilder()
                .setPayload(ByteString.copyFrom(request))
                .build();
        CallOptions callOptions = CallOptions.DEFAULT.withDeadlineAfter(RAFT_TIMEOUT_SECONDS, SECONDS);
        try {
            return ClientCalls.blockingUnaryCall(controlChannel, method, callOptions, message)
                    .getPayload()
                    .toByteArray();
        } catch (StatusRuntimeException e) {
            throw new IOException(describeError(e), e);
        }
    }

    ListenableFuture<PutPackReply> putPack(PackContent pack) {
        if (!uploadPermits.tryAcquire()) {
            return Futures.immediateFailedFuture(new IOException(this + " has " + MAX_UPLOADS + " uploads pending"));
        }
        ListenableFuture<PutPackReply> reply = ReplicationGrpc.newFutureStub(packChannel)
                .withDeadlineAfter(PACK_TIMEOUT_SECONDS, SECONDS)
                .withWaitForReady()
                .putPack(pack);
        reply.addListener(uploadPermits::release, MoreExecutors.directExecutor());
        return trackTransfer(reply);
    }

    /** Returns empty if the peer answers that it has no intact copy. */
    Optional<Pack> fetchPack(FetchPackRequest request) throws IOException {
        try {
            PackContent reply = trackTransfer(ReplicationGrpc.newFutureStub(packChannel)
                            .withDeadlineAfter(PACK_TIMEOUT_SECONDS, SECONDS)
                            .fetchPack(request))
                    .get();
            return Optional.of(Pack.verifyContent(PackId.parseName(reply.getPackName()), reply.getContent(), this));
        } catch (ExecutionException | CancellationException e) {
            if (Status.fromThrowable(e).getCode() == Status.Code.NOT_FOUND) {
                return Optional.empty();
            }
            throw new IOException(describeError(e), e);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("Interrupted while fetching a pack from " + this);
        }
    }

    @Override
    public void close() {
        controlChannel.shutdownNow();
        packChannel.shutdownNow();
    }

    @Override
    public String toString() {
        return "master " + address;
    }

    @SuppressWarnings("CollectionUndefinedEquality") // The futures of gRPC compare by identity.
    private <T> ListenableFuture<T> trackTransfer(ListenableFuture<T> transfer) {
        pendingTransfers.add(transfer);
        transfer.addListener(() -> pendingTransfers.remove(transfer), MoreExecutors.directExecutor());
        return transfer;
    }

    private String describeError(Exception error) {
        return this + ": " + error.getMessage();
    }
}
