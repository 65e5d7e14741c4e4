package io.roundpack.store.replicated;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.net.HostAndPort;
import com.google.common.util.concurrent.ThreadFactoryBuilder;
import com.google.common.util.concurrent.Uninterruptibles;
import io.grpc.BindableService;
import io.grpc.ManagedChannel;
import io.roundpack.rpc.Credentials;
import io.roundpack.rpc.Rpc;
import io.roundpack.store.AtomicFiles;
import io.roundpack.store.replicated.ReplicaStatus.Role;
import io.roundpack.store.replicated.backup.BackupService;
import io.roundpack.store.replicated.catalog.CatalogLog;
import io.roundpack.store.replicated.catalog.CatalogState;
import io.roundpack.store.replicated.catalog.RunCatalog;
import io.roundpack.store.replicated.catalog.StoredCatalog;
import io.roundpack.store.replicated.clock.ClusterClock;
import io.roundpack.store.replicated.clock.Uptime;
import io.roundpack.store.replicated.concurrent.BackgroundLoop;
import io.roundpack.store.replicated.disk.DataDirectory;
import io.roundpack.store.replicated.disk.FileSyncer;
import io.roundpack.store.replicated.disk.LogStorage;
import io.roundpack.store.replicated.membership.InitialMembers;
import io.roundpack.store.replicated.membership.MasterExclusion;
import io.roundpack.store.replicated.membership.MemberAdminService;
import io.roundpack.store.replicated.membership.MemberBinding;
import io.roundpack.store.replicated.membership.MemberChanger;
import io.roundpack.store.replicated.membership.MemberList;
import io.roundpack.store.replicated.membership.MemberView;
import io.roundpack.store.replicated.membership.Members;
import io.roundpack.store.replicated.membership.Peer;
import io.roundpack.store.replicated.pack.PackFetcher;
import io.roundpack.store.replicated.pack.PackMaintenance;
import io.roundpack.store.replicated.pack.PackReplicator;
import io.roundpack.store.replicated.pack.PackStore;
import io.roundpack.store.replicated.pack.ReadWatchdog;
import io.roundpack.store.replicated.proto.CatalogSnapshot;
import io.roundpack.store.replicated.proto.Command;
import io.roundpack.store.replicated.proto.LogState;
import io.roundpack.store.replicated.proto.MemberListRecord.Member;
import io.roundpack.store.replicated.raft.LagMonitor;
import io.roundpack.store.replicated.raft.LeaderHandover;
import io.roundpack.store.replicated.raft.LeaderWatchdog;
import io.roundpack.store.replicated.raft.RaftNode;
import io.roundpack.store.replicated.raft.RaftSettings;
import io.roundpack.store.replicated.raft.RaftSupervisor;
import io.roundpack.store.replicated.raft.WriteWatchdog;
import io.roundpack.store.replicated.recovery.ClusterIdentity;
import io.roundpack.store.replicated.recovery.OriginVerifier;
import io.roundpack.store.replicated.recovery.TermHistory;
import java.io.Closeable;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One master's copy of the cluster's durable state. The host calls {@link #open}, adds {@link #getService} to the gRPC
 * server at this master's address, and then calls {@link #start}.
 */
public final class Replica implements Closeable {
    private static final Logger LOGGER = LoggerFactory.getLogger(Replica.class);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(20);
    private static final Duration MAINTENANCE_INTERVAL = Duration.ofSeconds(1);
    private static final Duration SYNCHRONIZATION_INTERVAL = Duration.ofMillis(500);
    private static final Duration SCRUB_INTERVAL = Duration.ofHours(6);
    private static final Duration FINAL_FETCH_TIMEOUT = Duration.ofSeconds(5);
    private static final long CLOSE_TIMEOUT_SECONDS = 30;

    private final ReplicaOptions options;
    private final Credentials credentials;
    private final DataDirectory directory;
    private final Members members;
    private final Function<HostAndPort, ManagedChannel> channelFactory;
    private final ClusterClock clock;
    private final ClusterIdentity identity;
    private final RaftSupervisor supervisor;
    private final OriginVerifier originVerifier;
    private final LagMonitor lagMonitor;
    private final WriteWatchdog writeWatchdog;
    /** One pass of the scrubber reads the snapshot and the whole log. */
    private final ReadWatchdog logReadWatchdog = new ReadWatchdog("the log", Duration.ofSeconds(15));

    private final CatalogLog catalogLog;
    private final MemberChanger memberChanger;
    private final PackStore store;
    private final PackReplicator replicator;
    private final PackFetcher fetcher;
    private final PackMaintenance maintenance;
    private final ExecutorService threads = Executors.newCachedThreadPool(new ThreadFactoryBuilder()
            .setNameFormat("replica-%d")
            .setDaemon(true)
            .build());
    /** The term that the listener was last told about; used by one thread. */
    private OptionalLong announcedTerm = OptionalLong.empty();
    /** Used by the same thread. A new announcement makes the listener read the deadlines again. */
    private long announcedSuspensionCount;

    Replica(
            ReplicaOptions options,
            Credentials credentials,
            Function<HostAndPort, ManagedChannel> channelFactory,
            InstantSource wallClock,
            Supplier<Optional<Uptime>> uptimeClock,
            Predicate<HostAndPort> isListening,
            FileSyncer syncer,
            ToLongFunction<File> freeSpaceReader,
            int snapshotInterval)
            throws IOException {
        this.options = options;
        this.credentials = credentials;
        directory = new DataDirectory(options, freeSpaceReader);
        this.channelFactory = channelFactory;
        try {
            clock = new ClusterClock(options, wallClock, uptimeClock);
            identity = new ClusterIdentity(directory, new MemberBinding(directory));
            MemberList list = InitialMembers.selectList(options, directory, identity.getBinding());
            store = new PackStore(directory);
            if (list.getMembers().size() == 1
                    && !store.holdsPacks()
                    && PackStore.listNumberedFiles(directory.getSegmentDirectory(), PackStore.SEGMENT_SUFFIX)
                            .isEmpty()) {
                checkNoPackIsRetained(directory);
            }
            members = new Members(
                    options,
                    list,
                    new Peer.Context(
                            channelFactory, isListening, clock, identity, this::getTermHistory, this::hasLogOrBounds));
        } catch (IOException | RuntimeException e) {
            directory.close();
            throw e;
        }
        credentials.startStoringRevocations();
        supervisor = new RaftSupervisor(options, directory, syncer, identity, members, snapshotInterval);
        originVerifier = new OriginVerifier(options, identity, supervisor, store, members);
        lagMonitor = new LagMonitor(members);
        writeWatchdog = new WriteWatchdog(members);
        catalogLog = new CatalogLog(supervisor, members, threads);
        replicator = new PackReplicator(directory, store, members, threads);
        fetcher = new PackFetcher(store, replicator, members, supervisor::handlePackWriteFailure);
        maintenance = new PackMaintenance(members, store, fetcher);
        memberChanger = new MemberChanger(
                members, identity, catalogLog, store, replicator, maintenance, this::recordClockAndId, threads);
    }

    /** A single master would fail every open run, and write new segments under the names of the missing ones. */
    private static void checkNoPackIsRetained(DataDirectory directory) throws IOException {
        if (!Files.isDirectory(LogStorage.getGroupDirectory(directory.getRoot()).resolve(LogStorage.LOG_DIRECTORY))) {
            return;
        }
        List<String> gaps = new ArrayList<>();
        Optional<CatalogSnapshot> catalog = StoredCatalog.readCatalog(directory.getRoot(), gaps::add);
        // The load of a damaged log reports that damage.
        if (gaps.isEmpty()
                && catalog.stream()
                        .flatMap(snapshot -> snapshot.getRunsList().stream())
                        .anyMatch(run -> !CatalogState.Run.fromMessage(run)
                                .listRetainedPacks()
                                .isEmpty())) {
            throw new IOException(
                    ("The log in %s has runs, but their packs in %s are missing. Check the mounts. If they are lost,"
                                    + " restore a backup, or run `roundpack cluster restore %1$s --allow-incomplete` to continue without them")
                            .formatted(directory, directory.getSegmentDirectory()));
        }
    }

    /** Locks the data directory and checks its format. */
    public static Replica open(ReplicaOptions options, Credentials credentials) throws IOException {
        return new Replica(
                options,
                credentials,
                address -> Rpc.openChannel(address, credentials),
                InstantSource.system(),
                Uptime::readUptime,
                Peer::acceptsConnection,
                AtomicFiles::syncPath,
                File::getUsableSpace,
                RaftSettings.DEFAULT_SNAPSHOT_INTERVAL);
    }

    public BindableService getService() {
        return new ReplicationService(
                options, credentials, supervisor, directory, store, clock, identity, members, maintenance);
    }

    public BindableService getBackupService() {
        return new BackupService(catalogLog, fetcher, members, credentials);
    }

    /** Returns the service that adds and removes masters. */
    public BindableService getMemberAdminService() {
        return new MemberAdminService(options, members, catalogLog, memberChanger, channelFactory);
    }

    /** Returns the members, learners included. A master that knows none returns its {@code --cluster}. */
    public MasterList getMasterList() {
        MemberView view = members.get();
        MemberList list = view.list();
        return new MasterList(
                list.getVersion() > 0 ? list.record().getClusterId() : identity.getClusterId(),
                list.getVersion(),
                list.getMembers().isEmpty() ? options.masterAddresses() : list.listAddresses(),
                view.isAlone());
    }

    /** Loads the log and joins the cluster in the background. {@link #close} does not notify {@code listener}. */
    public void start(LeadershipListener listener) throws IOException {
        members.startProbes();
        supervisor.startFirstNode();
        LOGGER.info("Started the replica: {}", getStatus());
        startLoop("supervise the log", () -> {
            supervisor.superviseNode();
            return POLL_INTERVAL;
        });
        startLoop("verify the data directory", () -> {
            originVerifier.verifyOrigin();
            // A comparison that finds no common run asks for a pack of every run.
            return originVerifier.getProblem().isEmpty() ? POLL_INTERVAL : MAINTENANCE_INTERVAL;
        });
        startLoop("measure the lag", () -> {
            supervisor
                    .findNode()
                    .ifPresent(node ->
                            lagMonitor.observeProgress(node.getLastApplied().getIndex()));
            return Peer.PROBE_INTERVAL;
        });
        LeaderWatchdog watchdog = new LeaderWatchdog(members);
        startLoop("check the leader", () -> {
            supervisor.findNode().ifPresent(watchdog::checkLeader);
            return Peer.PROBE_INTERVAL;
        });
        startLoop("check the pending writes", () -> {
            supervisor.findNode().ifPresent(writeWatchdog::checkWrites);
            return WriteWatchdog.CHECK_INTERVAL;
        });
        startLoop("check the pending reads", () -> {
            store.getReadWatchdog()
                    .pollTimeout()
                    .ifPresent(error -> supervisor
                            .findNode()
                            .filter(node -> !members.get().isAlone() && node.isElected())
                            .ifPresent(node -> node.recordFailure(error)));
            // Ratis serves the log from memory, so a hung read of it is only reported.
            var unused = logReadWatchdog.pollTimeout();
            return ReadWatchdog.CHECK_INTERVAL;
        });
        startLoop("scrub the log", () -> {
            Optional<RaftNode> node = supervisor.findNode();
            return node.isPresent()
                    ? logReadWatchdog.watchRead(node.get().getScrubber()::scrubLog)
                    : MAINTENANCE_INTERVAL;
        });
        startLoop("evict log entries from the cache", () -> {
            supervisor.findNode().ifPresent(RaftNode::evictLogCache);
            return MAINTENANCE_INTERVAL;
        });
        startLoop("announce leadership", () -> announceLeadership(listener));
        startLoop("probe the listed masters", () -> {
            if (members.get().isAlone() && supervisor.findNode().isEmpty()) {
                members.probeListedMasters();
            }
            members.applyConfirmedAddresses(supervisor
                    .findNode()
                    .filter(node -> node.getGuard().isCaughtUp())
                    .isEmpty());
            return MAINTENANCE_INTERVAL;
        });
        startLoop("copy the revocations of the other masters", () -> {
            // Only a member's address is asked, so the holder of a stolen certificate cannot revoke the others.
            members.getPeers().stream()
                    .filter(peer -> peer.getLastProbe().isPresent())
                    .forEach(peer -> credentials.addRevokedSerials(peer.listRevokedSerials()));
            return MAINTENANCE_INTERVAL;
        });
        startLoop("raise the fence term", this::raiseFenceTerm);
        startLoop("change the members", this::updateMembers);
        startLoop("synchronize packs", this::synchronizePacks);
        startLoop("compact packs", () -> {
            store.compactFiles();
            return MAINTENANCE_INTERVAL;
        });
        startLoop("store the members and reserve disk space", () -> {
            members.storeList();
            if (!members.getPeers().isEmpty()) {
                directory.createReserveFile();
            }
            return MAINTENANCE_INTERVAL;
        });
        startLoop("scrub packs", this::scrubPacks);
        startLoop("record the clock and the cluster id", () -> {
            if (supervisor
                    .findNode()
                    .filter(node -> node.findLeaderTerm().isPresent())
                    .isEmpty()) {
                return POLL_INTERVAL;
            }
            recordClockAndId();
            return MAINTENANCE_INTERVAL;
        });
    }

    public RunCatalog getCatalog() {
        return new RunCatalog(catalogLog, store, replicator, fetcher, clock);
    }

    public ReplicaStatus getStatus() {
        Optional<String> spaceProblem = directory.findSpaceProblem();
        // Read before the log, which shows the exclusion once it is prepared.
        boolean preparingExclusion = memberChanger.isPreparingExclusion();
        MemberView view = members.get();
        // The supervisor is about to replace the node of an earlier generation.
        RaftNode node = supervisor
                .findNode()
                .filter(current -> current.getGeneration() == view.generation())
                .orElse(null);
        LogState log = LogState.getDefaultInstance();
        try {
            log = node == null ? log : node.describeLog();
        } catch (IllegalStateException e) {
            // Ratis has closed the log, and the supervisor is about to replace the node.
            node = null;
        }
        Role role = log.getLeader() ? Role.LEADER : Role.FOLLOWER;
        List<String> problems = new ArrayList<>();
        spaceProblem.ifPresent(problems::add);
        if (members.isRemoved()) {
            role = Role.REMOVED;
            problems.add(members.findStartProblem(/* trustsDisk= */ false).orElse(""));
        } else if (node == null) {
            role = supervisor.isLoading() && spaceProblem.isEmpty() ? Role.RECOVERING : Role.FAILED;
            problems.add(supervisor.getFailure());
        } else if (!log.getCaughtUp()) {
            role = Role.RECOVERING;
            String conflict = originVerifier.getProblem();
            problems.add(conflict.isEmpty() ? node.getGuard().getProblem() : conflict);
            view.peers().forEach(peer -> problems.add(peer.getProbeError()));
            problems.addAll(maintenance.listMissingPackProblems());
        } else {
            // Read first, since the scrub reports its finds before it ends.
            problems.add(maintenance.isScrubbed() ? "" : "Checking the stored packs");
            problems.addAll(maintenance.listMissingPackProblems());
            problems.add(lagMonitor.getProblem());
            problems.add(writeWatchdog.getProblem());
            problems.add(store.getWriteMonitor().getProblem());
            problems.add(originVerifier.getProblem());
            for (Peer peer : view.peers()) {
                if (peer.isUnreachable() && !MasterExclusion.excludesMaster(log, peer.getMasterIndex())) {
                    problems.add("No contact with " + peer);
                }
            }
        }
        problems.add(store.getReadWatchdog().getProblem());
        problems.add(logReadWatchdog.getProblem());
        if (node != null) {
            node.getScrubber().findDamage().ifPresent(damage -> problems.add(damage.description()));
        }
        if (!identity.isVerified()) {
            // The members in its log may be those of another cluster.
            log = log.toBuilder().clearChangingMembers().clearExcludedIndex().build();
        }
        if (preparingExclusion || log.getChangingMembers() || !view.list().isSettled()) {
            problems.add("The members of the quorum are changing");
        } else if (log.hasExcludedIndex()) {
            problems.add("The quorum excludes "
                    + view.list()
                            .findMember(log.getExcludedIndex())
                            .map(Member::getAddress)
                            .orElse("a master") + " until it returns");
        }
        problems.removeIf(String::isEmpty);
        return new ReplicaStatus(
                role,
                log.getTerm(),
                node == null ? -1 : node.getLastApplied().getIndex(),
                fetcher.getFetchedPackCount(),
                directory.getFreeBytes(),
                spaceProblem.isPresent(),
                String.join("; ", problems));
    }

    /**
     * Lets another master lead, if this one does and another has caught up. The host calls this method before it stops its
     * server. It takes at most about 3 s.
     */
    public void transferLeadership() throws IOException {
        try {
            var unused = LeaderHandover.transferLeadership(supervisor.getLeadership(), members, Set.of());
        } catch (NotLeaderException e) {
            LOGGER.debug("There is no leadership to hand over: {}", e.getMessage());
        }
    }

    /**
     * Makes the data directory a complete backup: a follower can receive a commit before its packs. The host calls this
     * method after its server has stopped, and before {@link #close}. It takes at most 5 s.
     */
    public void fetchPacksOfLog() {
        RaftNode node = supervisor.findNode().orElse(null);
        if (node == null || members.get().isAlone() || !node.getGuard().isCaughtUp()) {
            return;
        }
        Future<Boolean> fetch = threads.submit(() -> {
            int missingCount = maintenance.fetchPacks(node.listPacksOfLog()).size();
            if (missingCount > 0) {
                throw new IOException("Packs that no other master has sent: " + missingCount);
            }
            return true;
        });
        try {
            Uninterruptibles.getUninterruptibly(fetch, FINAL_FETCH_TIMEOUT);
        } catch (ExecutionException | TimeoutException e) {
            LOGGER.warn(
                    "{} may lack packs of its last commits, and is then no complete backup: {}",
                    directory,
                    e.toString());
        }
    }

    @Override
    public void close() throws IOException {
        threads.shutdownNow();
        members.close();
        try (directory) {
            supervisor.close();
            if (!Uninterruptibles.awaitTerminationUninterruptibly(threads, CLOSE_TIMEOUT_SECONDS, SECONDS)) {
                LOGGER.warn("A background thread of the replica is still running after {} s", CLOSE_TIMEOUT_SECONDS);
            }
        }
    }

    private TermHistory getTermHistory() {
        return supervisor.findNode().map(RaftNode::getTermHistory).orElseGet(TermHistory::new);
    }

    private boolean hasLogOrBounds() {
        return supervisor.hasLogOrBounds();
    }

    private Duration announceLeadership(LeadershipListener listener) {
        Optional<RaftNode> node = supervisor.findNode();
        OptionalLong term = node.map(RaftNode::findLeaderTerm).orElse(OptionalLong.empty());
        long suspensionCount = clock.getSuspensionCount();
        boolean wasSuspended = suspensionCount != announcedSuspensionCount;
        announcedSuspensionCount = suspensionCount;
        if (announcedTerm.isPresent() && (wasSuspended || !announcedTerm.equals(term))) {
            LOGGER.info(
                    "Lost the leadership of term {}{}",
                    announcedTerm.getAsLong(),
                    wasSuspended ? " until the log records a suspension of this machine" : "");
            announcedTerm = OptionalLong.empty();
            listener.onLeadershipLost();
        } else if (announcedTerm.isEmpty()
                && term.isPresent()
                && !clock.hasUnrecordedOutage(node.orElseThrow().getState().getClockHistory())) {
            LOGGER.info("Gained the leadership of term {}", term.getAsLong());
            announcedTerm = term;
            listener.onLeadershipGained(term.getAsLong());
        }
        return POLL_INTERVAL;
    }

    private Duration raiseFenceTerm() throws IOException {
        RaftNode node = supervisor.findNode().orElse(null);
        if (node != null && identity.isVerified()) {
            node.getBoundsFinder().raiseFenceTerm();
        }
        return POLL_INTERVAL;
    }

    private Duration updateMembers() throws IOException {
        RaftNode node = supervisor.findNode().orElse(null);
        if (node != null && node.findLeaderTerm().isPresent()) {
            memberChanger.updateMembers(supervisor.getLeadership());
        }
        return POLL_INTERVAL;
    }

    /** The first complete pass over a complete log ends the recovery. */
    private Duration synchronizePacks() throws IOException {
        RaftNode node = supervisor.findNode().orElse(null);
        if (node == null || !node.getGuard().isLogComplete(node.getLastApplied())) {
            return POLL_INTERVAL;
        }
        // A single master has no bound from a peer. Its log is complete once it has replayed all of it.
        if (members.get().isAlone() && !node.isLeaderReady()) {
            return POLL_INTERVAL;
        }
        try {
            maintenance.synchronizePacks(node);
        } catch (IOException e) {
            if (!node.isElected() || node.getGuard().isCaughtUp()) {
                throw e;
            }
            if (!areAllMembersFull(node)) {
                // After a full restart Raft may elect a master that cannot catch up, which would block the others.
                node.recordFailure(e);
                throw e;
            }
            LOGGER.warn("Leading without all packs, since only a deletion can free space: {}", e.toString());
        }
        if (members.get().isAlone() && !node.getGuard().isCaughtUp()) {
            // No call may read the age of a run before the log says how much of the outage is confirmed.
            Command record = clock.createRecordCommand(node.getState().getClockHistory());
            var unused = node.getClient().appendEntry(addClusterId(node, record), () -> {
                if (!node.isLeaderReady()) {
                    throw new NotLeaderException("The log is closed");
                }
            });
            clock.markRecorded(record);
        }
        if (!node.getGuard().isCaughtUp()) {
            node.getGuard().markCaughtUp();
            LOGGER.info(
                    "Caught up at log index {} after fetching {} packs",
                    node.getLastApplied().getIndex(),
                    fetcher.getFetchedPackCount());
        }
        return SYNCHRONIZATION_INTERVAL;
    }

    private boolean areAllMembersFull(RaftNode node) {
        LogState log = node.describeLog();
        return directory.findSpaceProblem().isPresent()
                && members.getPeers().stream()
                        .filter(peer -> members.get().getQuorum().allowsPartialRecovery()
                                ? !peer.isAbsent() && !peer.isUnreachable()
                                : !MasterExclusion.excludesMaster(log, peer.getMasterIndex()))
                        .allMatch(peer -> peer.findRecentReply()
                                .filter(reply -> !reply.getDiskProblem().isEmpty())
                                .isPresent());
    }

    private Duration scrubPacks() {
        RaftNode node = supervisor.findNode().orElse(null);
        if (node == null || !node.getGuard().isCaughtUp()) {
            return POLL_INTERVAL;
        }
        maintenance.scrubPacks(node.getState());
        return SCRUB_INTERVAL;
    }

    private void recordClockAndId() throws IOException {
        RaftNode node = supervisor.getLeadership().node();
        CatalogState.ClockHistory history = node.getState().getClockHistory();
        Command command = addClusterId(node, clock.createRecordCommand(history));
        if (!command.getClusterId().isEmpty()
                || clock.hasUnrecordedOutage(history)
                || ClusterClock.isOutdated(history.record(), command.getClockRecord())) {
            catalogLog.submitCommand(command);
            clock.markRecorded(command);
        }
    }

    private Command addClusterId(RaftNode leader, Command command) {
        return leader.getState().getClusterId().isEmpty()
                ? command.toBuilder()
                        .setClusterId(originVerifier.proposeClusterId().orElse(""))
                        .build()
                : command;
    }

    private void startLoop(String action, BackgroundLoop.Step step) {
        BackgroundLoop.startLoop(threads, action, step);
    }
}
