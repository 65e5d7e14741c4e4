package io.roundpack.store.replicated;

import static org.awaitility.Awaitility.await;

import com.google.common.base.Stopwatch;
import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Maps;
import com.google.common.collect.Multiset;
import com.google.common.net.HostAndPort;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import io.grpc.BindableService;
import io.grpc.ForwardingServerCall.SimpleForwardingServerCall;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Server;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.ServerInterceptors;
import io.grpc.Status;
import io.grpc.stub.ServerCalls;
import io.roundpack.rpc.Credentials;
import io.roundpack.rpc.DaemonThreads;
import io.roundpack.rpc.Rpc;
import io.roundpack.store.AtomicFiles;
import io.roundpack.store.replicated.ReplicaOptions.StartMode;
import io.roundpack.store.replicated.backup.BackupFile;
import io.roundpack.store.replicated.backup.BackupReport;
import io.roundpack.store.replicated.catalog.RunCatalog;
import io.roundpack.store.replicated.clock.Uptime;
import io.roundpack.store.replicated.concurrent.Waiting;
import io.roundpack.store.replicated.disk.FileSyncer;
import io.roundpack.store.replicated.membership.MemberAdminClient;
import io.roundpack.store.replicated.proto.PackContent;
import io.roundpack.store.replicated.proto.ProbeReply;
import io.roundpack.store.replicated.proto.RaftMessage;
import io.roundpack.store.replicated.proto.ReplicationGrpc;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.awaitility.core.ConditionTimeoutException;

/**
 * Replicas in one process that talk over loopback. Each direction between two masters has its own port, so that a test
 * can cut it alone.
 */
public final class ReplicaCluster implements AutoCloseable {
    private static final Duration TIMEOUT = Duration.ofSeconds(60);

    private final Path root;
    /** Includes the masters that a test may add. */
    private final int masterCount;

    private final int initialMasterCount;
    private final Map<Integer, List<Integer>> listedMastersByMaster = new ConcurrentHashMap<>();
    private final Map<Link, HostAndPort> aliasByLink = new ConcurrentHashMap<>();
    private final Map<Link, Integer> resolvedMasterByLink = new ConcurrentHashMap<>();
    private final Map<Integer, Integer> addressIndexByMaster = new ConcurrentHashMap<>();
    private final int snapshotInterval;
    private final Credentials credentials = Credentials.createEphemeral();
    private final Map<Link, Server> servers = new HashMap<>();
    private final Set<Link> cutLinks = ConcurrentHashMap.newKeySet();
    private final Set<Integer> mastersWithFailingSyncs = ConcurrentHashMap.newKeySet();
    private final Set<Integer> pausedMasters = ConcurrentHashMap.newKeySet();
    private final Map<Integer, Replica> replicas = new ConcurrentHashMap<>();
    private final Map<Integer, Long> termByLeader = new ConcurrentHashMap<>();
    private final Map<Integer, Long> freeBytesByMaster = new ConcurrentHashMap<>();
    private final Map<Integer, Duration> clockOffsets = new ConcurrentHashMap<>();
    private final Map<MethodDescriptor<?, ?>, Duration> replyDelays = new ConcurrentHashMap<>();
    private final Set<Endpoint> failingEndpoints = ConcurrentHashMap.newKeySet();
    private final Set<Endpoint> stalledEndpoints = ConcurrentHashMap.newKeySet();
    private final Multiset<MethodDescriptor<?, ?>> calledMethods = ConcurrentHashMultiset.create();

    private final Map<Integer, Predicate<LogEntryProto>> droppedEntries = new ConcurrentHashMap<>();
    private final Set<Integer> invalidReplySenders = ConcurrentHashMap.newKeySet();
    private final BlockingQueue<Path> syncedPaths = new LinkedBlockingQueue<>();
    private final AtomicLong fetchBytes = new AtomicLong();
    private final AtomicLong maxFetchBytes = new AtomicLong();
    private volatile boolean probesOmitClusterClock;
    private volatile FileSyncer syncListener = path -> {};
    private final Map<Integer, Integer> machineByMaster = new ConcurrentHashMap<>();
    private final AtomicInteger bootCount = new AtomicInteger();
    private final AtomicLong uptimeOffsetMillis = new AtomicLong();
    private final Map<Integer, Long> suspendedMillisByMaster = new ConcurrentHashMap<>();
    private final AtomicInteger announcementCount = new AtomicInteger();

    /** Detects the pauses of this JVM that last as long as the shortest election timeout. */
    public static final class PauseMonitor {
        private static final Duration INTERVAL = Duration.ofMillis(50);
        private static final Duration MIN_PAUSE = Duration.ofMillis(700);
        /** The time from a pause to the end of the election that it starts. */
        private static final Duration ELECTION_DELAY = Duration.ofSeconds(3);

        private static volatile long lastTickNanos = System.nanoTime();
        private static volatile OptionalLong lastPauseEndNanos = OptionalLong.empty();

        static {
            var unused = DaemonThreads.createPool("pause-monitor", 1)
                    .scheduleWithFixedDelay(PauseMonitor::recordTick, 0, INTERVAL.toMillis(), TimeUnit.MILLISECONDS);
        }

        private PauseMonitor() {}

        public static boolean mayHaveEndedTermSince(long startNanos) {
            recordTick();
            return lastPauseEndNanos.stream().anyMatch(endNanos -> endNanos - startNanos > -ELECTION_DELAY.toNanos());
        }

        private static synchronized void recordTick() {
            long nowNanos = System.nanoTime();
            if (nowNanos - lastTickNanos > MIN_PAUSE.toNanos()) {
                lastPauseEndNanos = OptionalLong.of(nowNanos);
            }
            lastTickNanos = nowNanos;
        }
    }

    private record Link(int caller, int callee) {}

    private record Endpoint(int callee, MethodDescriptor<?, ?> method) {}

    /** Starts no master. */
    public ReplicaCluster(Path root, int masterCount, int snapshotInterval) throws IOException {
        this(root, masterCount, masterCount, snapshotInterval);
    }

    public ReplicaCluster(Path root, int initialMasterCount, int masterCount, int snapshotInterval) throws IOException {
        PauseMonitor.recordTick();
        this.root = root;
        this.initialMasterCount = initialMasterCount;
        this.masterCount = masterCount;
        this.snapshotInterval = snapshotInterval;
        for (int caller = 0; caller < masterCount; caller++) {
            for (int callee = 0; callee < masterCount; callee++) {
                Link link = new Link(caller, callee);
                BindableService service = () ->
                        ServerInterceptors.intercept(new ReplicationGrpc.ReplicationImplBase() {}, createRouter(link));
                servers.put(
                        link, Rpc.startServer(HostAndPort.fromParts("127.0.0.1", 0), credentials, List.of(service)));
            }
        }
    }

    public static void waitUntil(Callable<Boolean> condition) {
        await().atMost(TIMEOUT).pollInterval(Duration.ofMillis(10)).until(condition);
    }

    /** For a condition on files that a running master may rename or delete. */
    public static void waitUntilFilesMatch(Callable<Boolean> condition) {
        await().atMost(TIMEOUT)
                .pollInterval(Duration.ofMillis(10))
                .ignoreExceptions()
                .until(condition);
    }

    public void startAll(StartMode mode) throws IOException {
        for (int index = 0; index < initialMasterCount; index++) {
            startMaster(index, mode);
        }
    }

    public void startMaster(int index, StartMode mode) throws IOException {
        startMaster(index, mode, ReplicaOptions.DEFAULT_RESERVED_BYTES);
    }

    /** Restarts a master so that its disk has room for the log but not for packs. */
    void restartWithFullDisk(int index) throws IOException {
        stopMaster(index);
        startWithFullDisk(index);
    }

    void startWithFullDisk(int index) throws IOException {
        startMaster(index, StartMode.JOIN, Long.MAX_VALUE);
    }

    /** The disk of a stopped master reports {@code freeBytes}, and more once the master deletes its reserve file. */
    public void setFreeBytes(int index, long freeBytes) {
        freeBytesByMaster.put(
                index,
                freeBytes + getDirectory(index).resolve("reserve").toFile().length());
    }

    /** Answers probes like a master whose disk has no room even for the log. */
    public void startWithoutLog(int index) throws IOException {
        openReplica(index, StartMode.JOIN, Long.MAX_VALUE);
    }

    /** Answers calls, and loads no log. */
    public void openReplica(int index, StartMode mode, long reservedBytes) throws IOException {
        List<HostAndPort> addresses = IntStream.range(0, masterCount)
                .mapToObj(callee ->
                        aliasByLink.getOrDefault(new Link(index, callee), getAddress(new Link(callee, callee))))
                .toList();
        List<HostAndPort> listedAddresses = listedMastersByMaster.containsKey(index)
                ? listedMastersByMaster.get(index).stream().map(addresses::get).toList()
                : addresses.subList(0, initialMasterCount);
        InstantSource wallClock = () -> Instant.now()
                .plusMillis(suspendedMillisByMaster.getOrDefault(index, 0L))
                .plus(clockOffsets.getOrDefault(index, Duration.ZERO));
        Replica replica = new Replica(
                new ReplicaOptions(
                        getDirectory(index),
                        listedAddresses,
                        addresses.get(addressIndexByMaster.getOrDefault(index, index)),
                        mode,
                        reservedBytes),
                credentials,
                address -> Rpc.openChannel(
                        addresses.contains(address) ? getAddress(new Link(index, addresses.indexOf(address))) : address,
                        credentials),
                wallClock,
                () -> Optional.of(new Uptime(
                        "boot-" + bootCount + "-" + machineByMaster.getOrDefault(index, index),
                        System.nanoTime() / 1_000_000
                                + uptimeOffsetMillis.get()
                                + suspendedMillisByMaster.getOrDefault(index, 0L))),
                address -> isListening(new Link(index, addresses.indexOf(address))),
                path -> {
                    if (mastersWithFailingSyncs.contains(index)) {
                        throw new IOException("Input/output error");
                    }
                    AtomicFiles.syncPath(path);
                    syncedPaths.add(path);
                    syncListener.syncPath(path);
                },
                directory -> freeBytesByMaster.containsKey(index)
                        ? freeBytesByMaster.get(index) - new File(directory, "reserve").length()
                        : directory.getUsableSpace(),
                snapshotInterval);
        replicas.put(index, replica);
    }

    private void startMaster(int index, StartMode mode, long reservedBytes) throws IOException {
        openReplica(index, mode, reservedBytes);
        replicas.get(index).start(new LeadershipListener() {
            @Override
            public void onLeadershipGained(long term) {
                termByLeader.put(index, term);
                announcementCount.incrementAndGet();
            }

            @Override
            public void onLeadershipLost() {
                termByLeader.remove(index);
            }
        });
    }

    public void stopMaster(int index) throws IOException {
        replicas.remove(index).close();
        termByLeader.remove(index);
    }

    /** Like {@link #stopMaster}, with the steps that a master takes at SIGTERM. */
    public void stopMasterGracefully(int index) throws IOException {
        replicas.get(index).transferLeadership();
        replicas.get(index).fetchPacksOfLog();
        stopMaster(index);
    }

    /** Stops all masters at one instant, so that none is excluded. */
    public void stopAll() throws IOException {
        List<Replica> running = List.copyOf(replicas.values());
        replicas.clear();
        for (Replica replica : running) {
            replica.close();
        }
        termByLeader.clear();
    }

    public void cutCalls(int caller, int callee) {
        cutLinks.add(new Link(caller, callee));
    }

    public void isolateMaster(int index) {
        for (int other = 0; other < masterCount; other++) {
            cutCalls(index, other);
            cutCalls(other, index);
        }
    }

    public void connectMasters(int first, int second) {
        cutLinks.removeAll(Set.of(new Link(first, second), new Link(second, first)));
    }

    /** Until {@link #healNetwork}, the master answers nothing, but its port accepts connections. */
    public void pauseMaster(int index) {
        pausedMasters.add(index);
        isolateMaster(index);
    }

    /** Until {@link #healNetwork}, calls of {@code method} take effect at once and return after {@code delay}. */
    public void delayReplies(MethodDescriptor<?, ?> method, Duration delay) {
        replyDelays.put(method, delay);
    }

    public void failCalls(MethodDescriptor<?, ?> method) {
        IntStream.range(0, masterCount).forEach(callee -> failCalls(callee, method));
    }

    public void failCalls(int callee, MethodDescriptor<?, ?> method) {
        failingEndpoints.add(new Endpoint(callee, method));
    }

    public void restoreCalls(int callee, MethodDescriptor<?, ?> method) {
        failingEndpoints.remove(new Endpoint(callee, method));
        stalledEndpoints.remove(new Endpoint(callee, method));
    }

    /** The calls of {@code method} that reach {@code callee} before {@link #healNetwork} are never answered. */
    public void stallCalls(int callee, MethodDescriptor<?, ?> method) {
        stalledEndpoints.add(new Endpoint(callee, method));
    }

    /** Until {@link #healNetwork}, fails each request that would append a matching entry to the log of {@code callee}. */
    public void dropEntries(int callee, Predicate<LogEntryProto> isDropped) {
        droppedEntries.put(callee, isDropped);
    }

    /** The next reply of {@code callee} to appended entries ends the leader's appender with an exception. */
    public void invalidateNextAppendReply(int callee) {
        invalidReplySenders.add(callee);
    }

    /** No probe reply has the cluster clock, as if the leader that set it had failed before the next probe. */
    public void omitClusterClockFromProbes() {
        probesOmitClusterClock = true;
    }

    /** Returns the most bytes that unfinished replies to fetches have held at one time. */
    public long getMaxFetchBytes() {
        return maxFetchBytes.get();
    }

    public int countCalls(MethodDescriptor<?, ?> method) {
        return calledMethods.count(method);
    }

    /** Returns the files and directories of the Raft logs that the masters have synced since the last call, in order. */
    public List<Path> drainSyncedPaths() {
        List<Path> paths = new ArrayList<>();
        syncedPaths.drainTo(paths);
        return paths;
    }

    public void healNetwork() {
        cutLinks.clear();
        pausedMasters.clear();
        replyDelays.clear();
        failingEndpoints.clear();
        stalledEndpoints.clear();
        droppedEntries.clear();
    }

    public void setSyncListener(FileSyncer listener) {
        syncListener = listener;
    }

    public void failSyncs(int index) {
        mastersWithFailingSyncs.add(index);
    }

    public void repairSyncs() {
        mastersWithFailingSyncs.clear();
    }

    public void setClockOffset(int index, Duration offset) {
        clockOffsets.put(index, offset);
    }

    public void advanceUptime(Duration duration) {
        uptimeOffsetMillis.addAndGet(duration.toMillis());
    }

    /** Advances every wall clock and uptime in one step. */
    public void simulateSuspension(Duration duration) {
        IntStream.range(0, masterCount).forEach(index -> simulateSuspension(index, duration));
    }

    /** Advances the wall clock and the uptime of one master in one step. */
    public void simulateSuspension(int index, Duration duration) {
        suspendedMillisByMaster.merge(index, duration.toMillis(), Long::sum);
    }

    /** Returns how often a master was told that it leads. */
    public int getAnnouncementCount() {
        return announcementCount.get();
    }

    /** Must precede the start of the master, which otherwise has a machine of its own. */
    public void setMachine(int index, int machineIndex) {
        machineByMaster.put(index, machineIndex);
    }

    public void rebootMachines() {
        bootCount.incrementAndGet();
    }

    public Path getDirectory(int index) {
        return root.resolve("master-" + index);
    }

    public RunCatalog getCatalog(int index) {
        return replicas.get(index).getCatalog();
    }

    public Optional<RunCatalog> findCatalog(int index) {
        return Optional.ofNullable(replicas.get(index)).map(Replica::getCatalog);
    }

    ReplicationGrpc.AsyncService getService(int index) {
        return (ReplicationGrpc.AsyncService) replicas.get(index).getService();
    }

    public BackupReport downloadBackup(int index, Path file) throws IOException {
        Server server = Rpc.startServer(
                HostAndPort.fromParts("127.0.0.1", 0),
                credentials,
                List.of(replicas.get(index).getBackupService()));
        try {
            return BackupFile.downloadBackup(HostAndPort.fromParts("127.0.0.1", server.getPort()), credentials, file);
        } finally {
            server.shutdownNow();
        }
    }

    /** Sets the {@code --cluster} of the master's next start. */
    public void setListedMasters(int index, Integer... listedMasters) {
        listedMastersByMaster.put(index, List.of(listedMasters));
    }

    /** From its next start, {@code caller} lists {@code callee} by the name {@code host}, which is never resolved. */
    public void setAlias(int caller, int callee, String host) {
        aliasByLink.put(new Link(caller, callee), HostAndPort.fromParts(host, 1));
    }

    /** From its next start, the master {@code index} has the {@code --address} of {@code otherIndex}. */
    public void shareAddress(int index, int otherIndex) {
        addressIndexByMaster.put(index, otherIndex);
    }

    /** The calls of {@code caller} to the address of {@code callee} reach {@code resolvedIndex}, as after a change in the DNS. */
    public void resolveAddress(int caller, int callee, int resolvedIndex) {
        resolvedMasterByLink.put(new Link(caller, callee), resolvedIndex);
    }

    public void restartWithListedMasters(int index, Integer... listedMasters) throws IOException {
        stopMaster(index);
        setListedMasters(index, listedMasters);
        startMaster(index, StartMode.JOIN);
    }

    public List<HostAndPort> listAddresses(List<Integer> indexes) {
        return indexes.stream().map(index -> getAddress(new Link(index, index))).toList();
    }

    public MasterList getMasterList(int index) {
        return replicas.get(index).getMasterList();
    }

    public boolean isRunning(int index) {
        return replicas.containsKey(index);
    }

    public void addMasters(Integer... indexes) throws IOException {
        changeMembers(client -> client.addMasters(listAddresses(List.of(indexes))));
    }

    public void removeMasters(Integer... indexes) throws IOException {
        changeMembers(client -> client.removeMasters(listAddresses(List.of(indexes))));
    }

    @FunctionalInterface
    private interface MemberChange {
        List<HostAndPort> callLeader(MemberAdminClient client) throws IOException;
    }

    /** A call that may be repeated on the next leader. */
    @FunctionalInterface
    public interface LeaderCall<T> {
        T callLeader(RunCatalog catalog) throws IOException;
    }

    /** Repeats {@code call} after a lost leadership, as clients and drivers do. A pause of this process can end any term. */
    @CanIgnoreReturnValue
    public <T> T callLeader(LeaderCall<T> call) throws IOException {
        return callLeader(call, () -> true);
    }

    /** For a call that must end no leadership. It is repeated only after a pause of this process that can have ended one. */
    @CanIgnoreReturnValue
    public <T> T callStableLeader(LeaderCall<T> call) throws IOException {
        long startNanos = System.nanoTime();
        return callLeader(call, () -> PauseMonitor.mayHaveEndedTermSince(startNanos));
    }

    private <T> T callLeader(LeaderCall<T> call, BooleanSupplier allowsRetry) throws IOException {
        Stopwatch stopwatch = Stopwatch.createStarted();
        while (true) {
            try {
                return call.callLeader(findCatalog(waitForLeader())
                        .orElseThrow(() -> new NotLeaderException("The master has stopped")));
            } catch (NotLeaderException e) {
                if (!allowsRetry.getAsBoolean() || stopwatch.elapsed().compareTo(TIMEOUT) > 0) {
                    throw e;
                }
            }
        }
    }

    /** Follows the leader, as the commands do. */
    private void changeMembers(MemberChange change) throws IOException {
        while (true) {
            Replica leader = replicas.get(waitForLeader());
            if (leader == null) {
                continue;
            }
            Server server = Rpc.startServer(
                    HostAndPort.fromParts("127.0.0.1", 0), credentials, List.of(leader.getMemberAdminService()));
            try {
                var unused = change.callLeader(
                        new MemberAdminClient(HostAndPort.fromParts("127.0.0.1", server.getPort()), credentials));
                return;
            } catch (NotLeaderException e) {
                Waiting.sleepBeforeRetry(/* failureCount= */ 3);
            } finally {
                server.shutdownNow();
            }
        }
    }

    private HostAndPort getAddress(Link link) {
        return HostAndPort.fromParts("127.0.0.1", servers.get(link).getPort());
    }

    public Replica getReplica(int index) {
        return replicas.get(index);
    }

    public ReplicaStatus getStatus(int index) {
        return replicas.get(index).getStatus();
    }

    public Set<Integer> getLeaders() {
        return Set.copyOf(termByLeader.keySet());
    }

    /** Returns the index of a master that was told that it leads, and that a majority confirms. */
    public int waitForLeader() {
        return waitForResult(this::findConfirmedLeader, Optional::isPresent).orElseThrow();
    }

    /** Waits until both other masters report that the quorum excludes {@code index}. */
    public void waitForExclusion(int index) {
        waitForStatuses(() -> IntStream.range(0, initialMasterCount)
                .filter(other -> other != index)
                .allMatch(other -> getStatus(other).problem().contains("The quorum excludes")));
    }

    /** Waits until every running master has caught up, and returns the leader's index. */
    public int waitForRecovery() {
        waitForStatuses(() -> replicas.values().stream()
                .allMatch(replica -> replica.getStatus().problem().isEmpty()));
        return waitForLeader();
    }

    @Override
    public void close() throws IOException {
        stopAll();
        servers.values().forEach(Server::shutdownNow);
    }

    /** Like {@link #waitUntil}, but a timeout reports the status of each running master. */
    public void waitForStatuses(Callable<Boolean> condition) {
        var unused = waitForResult(condition, Boolean::booleanValue);
    }

    private <T> T waitForResult(Callable<T> supplier, Predicate<T> isExpected) {
        try {
            return await().atMost(TIMEOUT).pollInterval(Duration.ofMillis(10)).until(supplier, isExpected);
        } catch (ConditionTimeoutException e) {
            throw new AssertionError(
                    "Timed out with these masters: " + Maps.transformValues(replicas, Replica::getStatus), e);
        }
    }

    private Optional<Integer> findConfirmedLeader() {
        return getLeaders().stream().filter(this::answersReads).findFirst();
    }

    private boolean answersReads(int index) {
        try {
            findCatalog(index)
                    .orElseThrow(() -> new NotLeaderException("The master has stopped"))
                    .listOpenRuns();
            return true;
        } catch (IOException e) {
            return false;
        }
    }

    private boolean isListening(Link link) {
        return replicas.containsKey(link.callee())
                && (!cutLinks.contains(link)
                        || pausedMasters.contains(link.callee())
                        || pausedMasters.contains(link.caller()));
    }

    private ServerInterceptor createRouter(Link link) {
        return new ServerInterceptor() {
            @Override
            @SuppressWarnings("unchecked") // The handler belongs to the method of the call.
            public <Q, R> ServerCall.Listener<Q> interceptCall(
                    ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
                Replica callee = replicas.get(resolvedMasterByLink.getOrDefault(link, link.callee()));
                MethodDescriptor<Q, R> method = call.getMethodDescriptor();
                calledMethods.add(method);
                if (callee == null
                        || cutLinks.contains(link)
                        || failingEndpoints.contains(new Endpoint(link.callee(), method))) {
                    call.close(cutLinks.contains(link) ? Status.DEADLINE_EXCEEDED : Status.UNAVAILABLE, new Metadata());
                    return new ServerCall.Listener<>() {};
                }
                if (stalledEndpoints.contains(new Endpoint(link.callee(), method))) {
                    return new ServerCall.Listener<>() {};
                }
                ServerCallHandler<?, ?> handler = callee.getService()
                        .bindService()
                        .getMethod(method.getFullMethodName())
                        .getServerCallHandler();
                ServerCall<Q, R> delayedCall = new SimpleForwardingServerCall<>(call) {
                    private long packBytes;

                    @Override
                    public void sendMessage(R message) {
                        if (message instanceof PackContent pack) {
                            packBytes = pack.getContent().size();
                            maxFetchBytes.accumulateAndGet(fetchBytes.addAndGet(packBytes), Math::max);
                        }
                        super.sendMessage(message instanceof ProbeReply reply ? (R) filterProbeReply(reply) : message);
                    }

                    @Override
                    public void close(Status status, Metadata trailers) {
                        Uninterruptibles.sleepUninterruptibly(replyDelays.getOrDefault(method, Duration.ZERO));
                        fetchBytes.addAndGet(-packBytes);
                        super.close(status, trailers);
                    }
                };
                if (method.getFullMethodName()
                        .equals(ReplicationGrpc.getAppendEntriesMethod().getFullMethodName())) {
                    handler = filterAppends(link.callee(), (ReplicationGrpc.AsyncService) callee.getService());
                }
                return ((ServerCallHandler<Q, R>) handler).startCall(delayedCall, headers);
            }
        };
    }

    private ProbeReply filterProbeReply(ProbeReply reply) {
        ProbeReply.Builder filtered = reply.toBuilder();
        if (probesOmitClusterClock) {
            filtered.clearClusterClockMillis();
        }
        return filtered.build();
    }

    private ServerCallHandler<RaftMessage, RaftMessage> filterAppends(
            int callee, ReplicationGrpc.AsyncService service) {
        return ServerCalls.asyncUnaryCall((message, observer) -> {
            List<LogEntryProto> entries = parseEntries(message);
            if (entries.stream().anyMatch(droppedEntries.getOrDefault(callee, entry -> false))) {
                observer.onError(Status.UNAVAILABLE.asException());
            } else if (!entries.isEmpty() && invalidReplySenders.remove(callee)) {
                byte[] reply = AppendEntriesReplyProto.newBuilder()
                        .setNextIndex(-1)
                        .build()
                        .toByteArray();
                observer.onNext(RaftMessage.newBuilder()
                        .setReply(ByteString.copyFrom(reply))
                        .build());
                observer.onCompleted();
            } else {
                service.appendEntries(message, observer);
            }
        });
    }

    private static List<LogEntryProto> parseEntries(RaftMessage message) {
        try {
            return AppendEntriesRequestProto.parseFrom(message.getRequest().toByteArray())
                    .getEntriesList();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
