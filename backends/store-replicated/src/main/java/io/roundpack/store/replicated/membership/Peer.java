package io.roundpack.store.replicated.membership;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.collect.Lists;
import com.google.common.net.HostAndPort;
import com.google.common.util.concurrent.FluentFuture;
import com.google.common.util.concurrent.Futures;
import com.google.common.util.concurrent.ListenableFuture;
import com.google.common.util.concurrent.MoreExecutors;
import com.google.common.util.concurrent.ThreadFactoryBuilder;
import com.google.protobuf.UnsafeByteOperations;
import io.grpc.CallOptions;
import io.grpc.ConnectivityState;
import io.grpc.ManagedChannel;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.grpc.stub.ClientCalls;
import io.roundpack.store.replicated.clock.ClusterClock;
import io.roundpack.store.replicated.concurrent.BackgroundLoop;
import io.roundpack.store.replicated.concurrent.Batcher;
import io.roundpack.store.replicated.concurrent.Waiting;
import io.roundpack.store.replicated.pack.PackKey;
import io.roundpack.store.replicated.pack.PackReplicator;
import io.roundpack.store.replicated.pack.RunPack;
import io.roundpack.store.replicated.proto.CopyPacksRequest;
import io.roundpack.store.replicated.proto.FetchPackRequest;
import io.roundpack.store.replicated.proto.ListRevocationsRequest;
import io.roundpack.store.replicated.proto.LogHistory;
import io.roundpack.store.replicated.proto.LogState;
import io.roundpack.store.replicated.proto.PackBatch;
import io.roundpack.store.replicated.proto.PackContent;
import io.roundpack.store.replicated.proto.ProbeReply;
import io.roundpack.store.replicated.proto.ProbeRequest;
import io.roundpack.store.replicated.proto.RaftMessage;
import io.roundpack.store.replicated.proto.ReadHistoryRequest;
import io.roundpack.store.replicated.proto.ReplicationGrpc;
import io.roundpack.store.replicated.recovery.ClusterIdentity;
import io.roundpack.store.replicated.recovery.TermHistory;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.Socket;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The connection to another master. */
public final class Peer implements AutoCloseable {
    public static final Duration PROBE_INTERVAL = Duration.ofMillis(200);

    private static final long PROBE_TIMEOUT_SECONDS = 2;
    private static final long RAFT_TIMEOUT_SECONDS = 5;
    /** After a reply that has taken longer, a probe may take as long as a Raft call. */
    private static final long SLOW_PROBE_NANOS = SECONDS.toNanos(1);

    private static final long PACK_TIMEOUT_SECONDS = 30;
    private static final long RESPONSIVE_NANOS = MILLISECONDS.toNanos(500);
    /** A master whose process or log is down needs both others to rejoin anyway, so its exclusion costs nothing. */
    private static final long DOWN_ABSENCE_NANOS = SECONDS.toNanos(1);
    /** A silent master may be only cut off. While it is excluded, it cannot stand in for another. */
    private static final long SILENT_ABSENCE_NANOS = SECONDS.toNanos(5);
    /** A silent master whose port accepts connections is paused or overloaded, and will most likely continue. */
    private static final long PAUSED_ABSENCE_NANOS = MINUTES.toNanos(5);

    /** Longer than the exclusion of a stopped master takes. */
    private static final long UNREACHABLE_NANOS = SECONDS.toNanos(4);

    /** Bounds the memory that a slow or paused peer holds. It fetches the packs that it missed by itself. */
    private static final int MAX_UPLOAD_QUEUE_BYTES = 64 << 20;

    /** No master answers a probe with this code. */
    private static final Status ADDRESS_CONFLICT_STATUS = Status.ABORTED;

    private static final int CONNECT_TIMEOUT_MILLIS = 500;
    private static final int TIMEOUTS_BEFORE_RECONNECT = 2;

    /**
     * A reply with the monotonic times at which its request left and it arrived.
     *
     * @param reply the result of {@link ClusterIdentity#filterReply}
     */
    public record Probe(ProbeReply reply, ProbeReply unfilteredReply, long sentNanos, long receivedNanos) {}

    private final int masterIndex;
    private final Members members;
    private final HostAndPort address;
    /** Packs have their own connection, so that heartbeats never queue behind them. */
    private final ManagedChannel packChannel;

    private final ManagedChannel controlChannel;
    private final Predicate<HostAndPort> isListening;
    private final ClusterClock clock;
    private final ClusterIdentity identity;
    private final Supplier<TermHistory> ownHistory;
    private final BooleanSupplier hasLogOrBounds;
    /** A failed probe cancels these, so that nobody waits for a silent peer until the long pack timeout. */
    private final Set<Future<?>> pendingTransfers = ConcurrentHashMap.newKeySet();

    private final ExecutorService threads = Executors.newCachedThreadPool(
            new ThreadFactoryBuilder().setNameFormat("peer-%d").setDaemon(true).build());
    private final Batcher<RunPack, Boolean> uploads;
    private final AtomicBoolean isProbing = new AtomicBoolean();

    private volatile @Nullable Probe lastProbe;
    private volatile String reportedAddress;
    private volatile String directoryId;
    /** Differs from {@code directoryId} while another process answers, and has not dropped its bounds. */
    private volatile String answeredDirectoryId;

    private volatile String probeError = "";
    private volatile boolean isAnswering;
    private volatile boolean absent;
    private volatile boolean hasAddressConflict;
    /** A silent peer is noticed after the short timeout, and one that is only slow stays a member. */
    private volatile long probeTimeoutSeconds = PROBE_TIMEOUT_SECONDS;
    /** Whether the last reply with a log was from a copy of this cluster. A failed probe does not reset it. */
    private volatile boolean diverged;
    /** Whether any reply has had a log, without which the two histories have not been compared. */
    private volatile boolean compared;

    private volatile long lastReplyNanos = System.nanoTime();
    private long lastLogNanos = System.nanoTime();
    private int timeoutCount;

    /**
     * What all connections of one master share.
     *
     * @param channelFactory opens a new channel to the address of a member
     * @param hasLogOrBounds whether this master can vote or be an intact witness
     */
    public record Context(
            Function<HostAndPort, ManagedChannel> channelFactory,
            Predicate<HostAndPort> isListening,
            ClusterClock clock,
            ClusterIdentity identity,
            Supplier<TermHistory> ownHistory,
            BooleanSupplier hasLogOrBounds) {}

    Peer(Context context, Members members, int masterIndex, HostAndPort address) {
        ownHistory = context.ownHistory();
        hasLogOrBounds = context.hasLogOrBounds();
        clock = context.clock();
        identity = context.identity();
        isListening = context.isListening();
        this.members = members;
        this.masterIndex = masterIndex;
        this.address = address;
        reportedAddress = identity.getBinding().resolveAlias(address);
        directoryId = identity.getBinding().getDirectoryId(masterIndex);
        answeredDirectoryId = directoryId;
        controlChannel = context.channelFactory().apply(address);
        packChannel = context.channelFactory().apply(address);
        uploads = new Batcher<>(
                "pack-uploader-" + masterIndex,
                PackReplicator.MAX_BATCH_BYTES,
                MAX_UPLOAD_QUEUE_BYTES,
                threads,
                this::uploadBatch);
    }

    /** Returns whether a process has a socket at {@code address}. Its kernel answers even if the process is paused. */
    public static boolean acceptsConnection(HostAndPort address) {
        try (Socket socket = new Socket(Proxy.NO_PROXY)) {
            socket.connect(new InetSocketAddress(address.getHost(), address.getPort()), CONNECT_TIMEOUT_MILLIS);
            return true;
        } catch (IOException e) {
            return false;
        }
    }

    /** Returns whether the master that sent {@code reply} has never voted in a term after {@code term}. */
    public static boolean acceptsTerm(ProbeReply reply, long term) {
        return reply.getLog().getTermVerified() && reply.getLog().getTerm() <= term;
    }

    public int getMasterIndex() {
        return masterIndex;
    }

    HostAndPort getAddress() {
        return address;
    }

    /** Returns the {@code --address} of the peer's last reply, of which {@link #getAddress} may be an alias. */
    String getReportedAddress() {
        return reportedAddress;
    }

    /** Returns the id of the directory with which this master exchanges Raft requests; empty if that is unknown. */
    String getDirectoryId() {
        return directoryId;
    }

    /** Returns whether the last probe has reached one of {@code directoryIds}, even if its reply is void. */
    public boolean isAnsweringWithDirectory(List<String> directoryIds) {
        return isAnswering && directoryIds.contains(answeredDirectoryId);
    }

    /** Has no effect after the first call. */
    void startProbes() {
        if (!isProbing.getAndSet(true)) {
            BackgroundLoop.startLoop(threads, "probe " + this, () -> {
                refreshProbe();
                return PROBE_INTERVAL;
            });
        }
    }

    /** Returns the result of the last {@link #refreshProbe}; empty if it failed. */
    public Optional<Probe> getLastProbe() {
        return Optional.ofNullable(lastProbe);
    }

    /** Returns the last reply if it is so recent that the peer cannot be a leader that has since been replaced. */
    public Optional<ProbeReply> findRecentReply() {
        return findRecentProbe().map(Probe::reply);
    }

    /** Like {@link #findRecentReply}, but a follower counts until a probe fails, however slowly it replies. */
    public Optional<ProbeReply> findLiveReply() {
        return findRecentReply()
                .or(() -> getLastProbe()
                        .map(Probe::reply)
                        .filter(reply -> !reply.getLog().getLeader()));
    }

    public Optional<Probe> findRecentProbe() {
        return getLastProbe().filter(probe -> System.nanoTime() - probe.receivedNanos() < RESPONSIVE_NANOS);
    }

    public boolean isResponsive() {
        return findRecentReply().isPresent();
    }

    /** Returns the term below which the peer followed no leader at its last probe; zero if that is unknown. */
    public long getVerifiedTerm() {
        return getLastProbe()
                .map(probe -> probe.reply().getLog())
                .filter(LogState::getTermVerified)
                .map(LogState::getTerm)
                .orElse(0L);
    }

    /** Returns whether the peer has reported no log for so long that it should be excluded from the quorum. */
    public boolean isAbsent() {
        return absent;
    }

    /** Returns whether every probe has failed for some seconds. */
    public boolean isUnreachable() {
        return lastProbe == null && System.nanoTime() - lastReplyNanos > UNREACHABLE_NANOS;
    }

    /** Returns why the last {@link #refreshProbe} failed; empty if it succeeded. */
    public String getProbeError() {
        return probeError;
    }

    /** Returns whether the last probe has failed because the peer takes another process for one of the members. */
    public boolean hasAddressConflict() {
        return hasAddressConflict;
    }

    /** Probes the peer and keeps both connections open. Only one thread calls this method. */
    private void refreshProbe() throws InterruptedIOException {
        long sentNanos = System.nanoTime();
        try {
            ProbeReply reply = checkReply(callProbe(sentNanos));
            Probe probe = new Probe(identity.filterReply(reply), reply, sentNanos, System.nanoTime());
            lastReplyNanos = probe.receivedNanos();
            // Publishing the probe can end this master's recovery, by which time it must have the peer's clocks.
            clock.observeProbe(probe);
            if (reply.hasLog()) {
                diverged = identity.isDivergedCopy(reply);
                compared = true;
            }
            hasAddressConflict = false;
            lastProbe = probe;
            probeError = "";
            timeoutCount = 0;
            if (probe.reply().hasLog()) {
                lastLogNanos = System.nanoTime();
            }
            absent = System.nanoTime() - lastLogNanos > DOWN_ABSENCE_NANOS;
            if (packChannel.getState(true) == ConnectivityState.TRANSIENT_FAILURE) {
                packChannel.resetConnectBackoff();
            }
        } catch (StatusRuntimeException e) {
            hasAddressConflict = e.getStatus().getCode() == ADDRESS_CONFLICT_STATUS.getCode();
            isAnswering = hasAddressConflict;
            lastProbe = null;
            probeError = describeError(e);
            boolean silent = e.getStatus().getCode() == Status.Code.DEADLINE_EXCEEDED;
            pendingTransfers.forEach(transfer -> transfer.cancel(true));
            long absenceNanos = System.nanoTime() - lastLogNanos;
            absent = absenceNanos > (silent ? SILENT_ABSENCE_NANOS : DOWN_ABSENCE_NANOS)
                    && (absent || !silent || absenceNanos > PAUSED_ABSENCE_NANOS || !isListening.test(address));
            controlChannel.resetConnectBackoff();
            // After a partition, a new connection works at once, while the old one is in retransmission backoff.
            if (silent && ++timeoutCount % TIMEOUTS_BEFORE_RECONNECT == 0) {
                controlChannel.enterIdle();
                packChannel.enterIdle();
            }
        }
    }

    /** The call outlasts its timeout, since only a late reply tells a slow peer from a silent one. */
    private ProbeReply callProbe(long sentNanos) throws InterruptedIOException {
        long timeoutSeconds = probeTimeoutSeconds;
        ListenableFuture<ProbeReply> call = Futures.transform(
                startProbe(RAFT_TIMEOUT_SECONDS),
                reply -> {
                    probeTimeoutSeconds = System.nanoTime() - sentNanos > SLOW_PROBE_NANOS
                            ? RAFT_TIMEOUT_SECONDS
                            : PROBE_TIMEOUT_SECONDS;
                    return reply;
                },
                MoreExecutors.directExecutor());
        try {
            return requireNonNull(call.get(timeoutSeconds, SECONDS));
        } catch (TimeoutException | ExecutionException e) {
            if (timeoutSeconds == RAFT_TIMEOUT_SECONDS) {
                probeTimeoutSeconds = PROBE_TIMEOUT_SECONDS;
            }
            throw (e instanceof TimeoutException
                            ? Status.DEADLINE_EXCEEDED.withDescription("no reply within " + timeoutSeconds + " s")
                            : Status.fromThrowable(e))
                    .asRuntimeException();
        } catch (InterruptedException e) {
            throw Waiting.restoreInterrupt();
        }
    }

    private ListenableFuture<ProbeReply> startProbe(long timeoutSeconds) {
        return ReplicationGrpc.newFutureStub(controlChannel)
                .withExecutor(MoreExecutors.directExecutor())
                .withDeadlineAfter(timeoutSeconds, SECONDS)
                .probe(createProbeRequest());
    }

    public CompletableFuture<ProbeReply> sendProbe() {
        ListenableFuture<ProbeReply> call = startProbe(probeTimeoutSeconds);
        CompletableFuture<ProbeReply> reply = new CompletableFuture<>();
        call.addListener(
                () -> {
                    try {
                        reply.complete(identity.filterReply(checkReply(requireNonNull(Futures.getDone(call)))));
                    } catch (ExecutionException | StatusRuntimeException e) {
                        reply.completeExceptionally(e);
                    }
                },
                MoreExecutors.directExecutor());
        return reply;
    }

    /** Runs {@code whileWaiting} at intervals until the peer replies. */
    public byte[] callRaft(
            MethodDescriptor<RaftMessage, RaftMessage> method, byte[] request, Waiting.Check whileWaiting)
            throws IOException {
        if (diverged) {
            throw new IOException("The log of " + this + " has diverged from that of this master");
        }
        RaftMessage.Builder message = RaftMessage.newBuilder()
                .setRequest(UnsafeByteOperations.unsafeWrap(request))
                .addAllMemberAddresses(members.listMemberAddresses())
                .setSenderIndex(members.get().ownIndex())
                .setClusterId(identity.getClusterId());
        clock.findMillis().ifPresent(message::setClusterClockMillis);
        CallOptions callOptions = CallOptions.DEFAULT
                .withExecutor(MoreExecutors.directExecutor())
                .withDeadlineAfter(RAFT_TIMEOUT_SECONDS, SECONDS);
        Future<RaftMessage> reply =
                ClientCalls.futureUnaryCall(controlChannel.newCall(method, callOptions), message.build());
        try {
            return Waiting.awaitResult(reply, Waiting.CHECK_INTERVAL, whileWaiting)
                    .getReply()
                    .toByteArray();
        } catch (IOException e) {
            reply.cancel(true);
            throw new IOException(describeError(e), e);
        }
    }

    /** Completes once {@code pack} is durable on the peer. */
    public CompletableFuture<Boolean> uploadPack(RunPack pack) {
        return uploads.submitRequest(pack, pack.getByteCount());
    }

    /** Makes the peer fetch those of {@code packs} that it lacks, and returns the ones that it still lacks. */
    List<FetchPackRequest> copyPacks(List<PackKey> packs) throws IOException {
        CopyPacksRequest request = CopyPacksRequest.newBuilder()
                .addAllPacks(Lists.transform(packs, pack -> pack.toRequest(/* maxBytes= */ 0)))
                .setClusterId(identity.getClusterId())
                .build();
        return Waiting.awaitResult(trackTransfer(createPackStub().copyPacks(request)))
                .getMissingPacksList();
    }

    /** Fails unless the peer is known to share this master's history, since its copies count towards a majority. */
    private List<Boolean> uploadBatch(List<RunPack> packs) throws IOException {
        if (!compared || diverged) {
            throw new IOException("its log is not known to have the history of this master's");
        }
        PackBatch batch = PackBatch.newBuilder()
                .addAllPacks(Lists.transform(packs, RunPack::toMessage))
                .setClusterId(identity.getClusterId())
                .build();
        Waiting.awaitResult(trackTransfer(
                createPackStub().withExecutor(MoreExecutors.directExecutor()).putPacks(batch)));
        return Collections.nCopies(packs.size(), true);
    }

    /** Completes with empty if the peer answers that it has no intact copy. */
    public Future<Optional<PackContent>> fetchPack(FetchPackRequest request) {
        return FluentFuture.from(trackTransfer(createPackStub().fetchPack(request)))
                .transform(Optional::of, MoreExecutors.directExecutor())
                .catching(
                        StatusRuntimeException.class,
                        error -> {
                            if (error.getStatus().getCode() != Status.Code.NOT_FOUND) {
                                throw error;
                            }
                            return Optional.empty();
                        },
                        MoreExecutors.directExecutor());
    }

    public LogHistory readHistory() throws IOException {
        return Waiting.awaitResult(
                trackTransfer(createPackStub().readHistory(ReadHistoryRequest.getDefaultInstance())));
    }

    /** Returns the serial numbers that the peer refuses; none if it does not answer, or is of release 0.8.0. */
    public List<String> listRevokedSerials() {
        try {
            return ReplicationGrpc.newBlockingStub(controlChannel)
                    .withDeadlineAfter(probeTimeoutSeconds, SECONDS)
                    .listRevocations(ListRevocationsRequest.getDefaultInstance())
                    .getSerialsList();
        } catch (StatusRuntimeException e) {
            return List.of();
        }
    }

    @Override
    public void close() {
        threads.shutdownNow();
        controlChannel.shutdownNow();
        packChannel.shutdownNow();
    }

    @Override
    public String toString() {
        return "master " + address;
    }

    private ProbeRequest createProbeRequest() {
        ProbeRequest.Builder request =
                ProbeRequest.newBuilder().addAllRecentTerms(ownHistory.get().listRecentRecords());
        members.findChangedList().ifPresent(request::setMemberList);
        // The receiver may recover again, for which it needs this master as a voter or a witness.
        if (!identity.getBinding().isUnconfirmed() && hasLogOrBounds.getAsBoolean()) {
            request.getCallerBuilder()
                    .setIndex(members.get().ownIndex())
                    .setReceiverIndex(masterIndex)
                    .setClusterId(identity.getClusterId())
                    .addAllMemberAddresses(members.listMemberAddresses());
        }
        return request.build();
    }

    /** Adopts the peer's list first, so that no decision combines its state with an older one. Fails for another member, or for other addresses. */
    private ProbeReply checkReply(ProbeReply receivedReply) {
        ProbeReply reply = compareTerms(receivedReply);
        members.observePeerList(reply.getMemberList(), reply.getContradictsCaller());
        MemberList list = members.get().list();
        int masterCount = list.getMembers().size();
        if (reply.getMasterIndex() != masterIndex
                || (list.getVersion() == 0 && reply.getMasterCount() != masterCount)) {
            compared = false;
            throw Status.FAILED_PRECONDITION
                    .withDescription("it has index %d of %d masters, expected %d of %d"
                            .formatted(reply.getMasterIndex(), reply.getMasterCount(), masterIndex, masterCount))
                    .asRuntimeException();
        }
        if (!reply.getAddress().isEmpty()) {
            reportedAddress = reply.getAddress();
        }
        String reportedId = reply.getDirectoryIdsList().stream().findFirst().orElse("");
        if (!answeredDirectoryId.isEmpty() && !reportedId.equals(answeredDirectoryId)) {
            // The connection for packs may still lead to the earlier process.
            packChannel.enterIdle();
        }
        answeredDirectoryId = reportedId;
        isAnswering = true;
        boolean mayBeReplaced = mayBeReplacedMaster(reply);
        if (!mayBeReplaced) {
            directoryId = reportedId;
        }
        Optional<String> conflict =
                MemberAddresses.findConflict(members.listMemberAddresses(), reply.getMemberAddressesList());
        if (conflict.isEmpty()
                && MemberAddresses.namesOtherDirectory(
                        reply.getMemberAddressesList(),
                        members.get().ownIndex(),
                        identity.getBinding().listDirectoryIds())) {
            conflict = Optional.of("it has last reached another data directory at the address of this master. If that"
                    + " lasts, check how it resolves the address, and stop the other master there");
        }
        if (conflict.isEmpty() && mayBeReplaced && hasLogOrBounds.getAsBoolean()) {
            conflict = Optional.of(
                    "another data directory has answered at its address before, and it has not recovered since");
        }
        if (conflict.isPresent()) {
            compared = false;
            // A master of another cluster knows nothing about the members of this one, so it cannot object to a start.
            throw (identity.namesOtherCluster(reply.getClusterId())
                            ? Status.FAILED_PRECONDITION
                            : ADDRESS_CONFLICT_STATUS)
                    .withDescription(conflict.get())
                    .asRuntimeException();
        }
        return reply;
    }

    /**
     * Returns whether the sender of {@code reply} has bounds that may not cover what {@code directoryId} has done as this member.
     * The records of an unconfirmed directory may be old, and a master with another history takes no part anyway.
     */
    private boolean mayBeReplacedMaster(ProbeReply reply) {
        String knownId = directoryId;
        return reply.getHasBounds()
                && !knownId.isEmpty()
                && !reply.getDirectoryIdsList().contains(knownId)
                && !identity.getBinding().isUnconfirmed()
                && !identity.namesOtherCluster(reply.getClusterId())
                && !reply.getContradictsCaller();
    }

    /** Each master compares the other's recent terms with all of its own, so either may be the only one to see a conflict. */
    private ProbeReply compareTerms(ProbeReply reply) {
        return ownHistory.get().contradictsRecords(reply.getRecentTermsList())
                ? reply.toBuilder().setContradictsCaller(true).build()
                : reply;
    }

    private ReplicationGrpc.ReplicationFutureStub createPackStub() {
        return ReplicationGrpc.newFutureStub(packChannel).withDeadlineAfter(PACK_TIMEOUT_SECONDS, SECONDS);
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
