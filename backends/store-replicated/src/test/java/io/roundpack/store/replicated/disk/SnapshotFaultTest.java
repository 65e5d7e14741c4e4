package io.roundpack.store.replicated.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.net.HostAndPort;
import com.google.common.reflect.Reflection;
import com.google.protobuf.ByteString;
import io.roundpack.store.replicated.ReplicaCluster;
import io.roundpack.store.replicated.ReplicaFixture;
import io.roundpack.store.replicated.ReplicaOptions;
import io.roundpack.store.replicated.ReplicaOptions.StartMode;
import io.roundpack.store.replicated.catalog.CatalogStateMachine;
import io.roundpack.store.replicated.membership.MemberView;
import io.roundpack.store.replicated.proto.ReplicationGrpc;
import io.roundpack.store.replicated.raft.RaftSettings;
import io.roundpack.store.replicated.recovery.TermRecorder;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftPeerRole;
import org.apache.ratis.proto.RaftProtos.StateMachineLogEntryProto;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.statemachine.TransactionContext;
import org.apache.ratis.statemachine.impl.SimpleStateMachineStorage;
import org.apache.ratis.statemachine.impl.SingleFileSnapshotInfo;
import org.apache.ratis.util.SizeInBytes;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Crashes and I/O errors while a snapshot is loaded, or replaces a part of the log. */
class SnapshotFaultTest extends ReplicaFixture {
    private final List<Throwable> logFailures = new ArrayList<>();

    /** The hash files become unreadable once Ratis has found the snapshot, and so will skip the entries in it. */
    @Test
    void snapshotIsLoadedAfterAFailedReadOfItsHashFile() throws IOException {
        startCluster(1);
        commitUntilPurged(0, 0);
        cluster.stopAll();
        try (DataDirectory directory = openDataDirectory(cluster.getDirectory(0));
                CatalogStateMachine stateMachine = createStateMachine(directory);
                RaftStorage storage = openRaftStorage()) {
            RaftStorage failingStorage = Reflection.newProxy(RaftStorage.class, (proxy, method, arguments) -> {
                if (stateMachine.findSnapshot().isPresent()) {
                    for (Path file : listFiles(0, SNAPSHOTS + "\\.md5")) {
                        Files.writeString(file, "unreadable");
                    }
                }
                return method.invoke(storage, arguments);
            });

            stateMachine.initialize(createServerStub(), RaftSettings.GROUP_ID, failingStorage);

            assertThat(stateMachine.getState().listKnownRunIds()).containsExactly(RUN_ID);
            assertThat(stateMachine.getLastAppliedTermIndex())
                    .isEqualTo(stateMachine.getLatestSnapshot().getTermIndex());
        }
    }

    @Test
    void entryIsNotAppliedWithoutItsPredecessor() throws IOException {
        startCluster(1);
        cluster.stopAll();
        try (DataDirectory directory = openDataDirectory(cluster.getDirectory(0));
                CatalogStateMachine stateMachine = createStateMachine(directory)) {
            TransactionContext transaction = TransactionContext.newBuilder()
                    .setStateMachine(stateMachine)
                    .setServerRole(RaftPeerRole.FOLLOWER)
                    .setLogEntry(LogEntryProto.newBuilder()
                            .setTerm(1)
                            .setIndex(1)
                            .setStateMachineLogEntry(StateMachineLogEntryProto.getDefaultInstance())
                            .build())
                    .build();

            assertThatThrownBy(() -> stateMachine.notifyTermIndexUpdated(1, 1)).hasMessageContaining("does not follow");
            assertThatThrownBy(() -> stateMachine.applyTransaction(transaction).join())
                    .hasMessageContaining("does not follow");

            assertThat(stateMachine.getLastAppliedTermIndex().getIndex()).isNegative();
            assertThat(logFailures).hasSize(2);
        }
    }

    @Test
    void receivedSnapshotIsLoadedAfterAFailedReadOfItsHashFile() throws IOException {
        int follower = stopFollowerBeforeSnapshot();
        cluster.setSyncListener(path -> {
            if (path.startsWith(getGroupDirectory(follower).resolve("tmp"))
                    && path.toString().endsWith(".md5")) {
                Files.writeString(path, "unreadable");
            }
        });

        cluster.startMaster(follower, StartMode.JOIN);

        assertFollowerCatchesUp(follower);
    }

    /** A leader would send a relative path unchanged, and the follower would store the file outside its snapshots. */
    @Test
    void receivedSnapshotHasAnAbsolutePathInARelativeDataDirectory() throws IOException {
        startCluster(1);
        commitUntilPurged(0, 0);
        cluster.stopAll();
        Path dataPath =
                Path.of("").toRealPath().relativize(cluster.getDirectory(0).toRealPath());
        try (DataDirectory directory = openDataDirectory(dataPath);
                CatalogStateMachine stateMachine = createStateMachine(directory);
                RaftStorage storage = openRaftStorage()) {
            stateMachine.initialize(createServerStub(), RaftSettings.GROUP_ID, storage);
            SingleFileSnapshotInfo oldSnapshot = stateMachine.findSnapshot().orElseThrow();
            Path oldFile = oldSnapshot.getFile().getPath();
            String receivedName =
                    SimpleStateMachineStorage.getSnapshotFileName(oldSnapshot.getTerm(), oldSnapshot.getIndex() + 1);

            Files.createDirectories(getGroupDirectory(0).resolve("tmp"));
            stateMachine.pause();
            Path receivedFile = Files.copy(oldFile, oldFile.resolveSibling(receivedName));
            stateMachine.reinitialize();

            assertThat(stateMachine.findSnapshot().orElseThrow().getFile().getPath())
                    .isEqualTo(receivedFile.toRealPath());
        }
    }

    /** Ratis publishes the leader's snapshot before it closes the open segment. */
    @Test
    void followerCatchesUpAfterACrashDuringASnapshotInstallation() throws IOException {
        int follower = stopFollowerBeforeSnapshot();
        int leader = cluster.waitForLeader();
        cluster.stopAll();
        Path snapshotDirectory = getGroupDirectory(follower).resolve("sm");
        deleteDirectory(snapshotDirectory);
        copyDirectory(getGroupDirectory(leader).resolve("sm"), snapshotDirectory);
        // A further snapshot would hide the fault.
        cluster.close();
        cluster = new ReplicaCluster(root, 3, RaftSettings.DEFAULT_SNAPSHOT_INTERVAL);

        cluster.startAll(StartMode.JOIN);

        assertFollowerCatchesUp(follower);
        cluster.stopMaster(follower);
        cluster.startMaster(follower, StartMode.JOIN);
        assertFollowerCatchesUp(follower);
    }

    /** Ratis renames the directory of the old snapshots before that of the received one. */
    @Test
    void followerKeepsItsLogAfterACrashBetweenTheRenamesOfAnInstallation() throws IOException {
        int follower = stopFollowerBeforeSnapshot();
        Path snapshotDirectory = getGroupDirectory(follower).resolve("sm");
        Files.move(snapshotDirectory, snapshotDirectory.resolveSibling("sm.tmp20270109-120000_000"));

        cluster.startMaster(follower, StartMode.JOIN);

        assertFollowerCatchesUp(follower);
    }

    @Test
    void replacedSnapshotsAreDeletedAfterACrashAtTheEndOfAnInstallation() throws IOException {
        startCluster(1);
        commitUntilPurged(0, 0);
        cluster.stopAll();
        Path replacedDirectory = getGroupDirectory(0).resolve("sm.tmp20270109-120000_000");
        copyDirectory(getGroupDirectory(0).resolve("sm"), replacedDirectory);

        cluster.startAll(StartMode.JOIN);

        assertNoCommitIsLost();
        assertThat(replacedDirectory).doesNotExist();
    }

    @Test
    void largeSnapshotIsSentInSmallChunks() throws IOException {
        int leader = startCluster(3);
        int follower = (leader + 1) % 3;
        waitForOneId();
        cluster.stopMaster(follower);
        cluster.waitForExclusion(follower);
        for (int index = 0; index < 16; index++) {
            String runId = "large-" + index;
            cluster.callLeader(catalog ->
                    catalog.createRun(runId, ByteString.copyFrom(new byte[64 << 10]), List.of(), TIME_LIMIT));
        }
        long appliedIndex = cluster.getStatus(cluster.waitForLeader()).appliedIndex();
        commitUntilPurged((follower + 1) % 3, appliedIndex);
        commitUntilPurged((follower + 2) % 3, appliedIndex);

        cluster.startMaster(follower, StartMode.JOIN);

        assertFollowerCatchesUp(follower);
        assertThat(cluster.countCalls(ReplicationGrpc.getInstallSnapshotMethod()))
                .isGreaterThan(4);
    }

    /** Ratis ignores an error in closing or deleting a segment that a snapshot covers. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void singleMasterRestartsAfterAFailedPurge(boolean isOpen) throws IOException {
        startCluster(1);
        cluster.stopAll();
        LogSegmentFile segment = listSegments(0).get(0);
        byte[] content = Files.readAllBytes(segment.file());
        long lastIndex = segment.readContent().lastIndex();
        cluster.startAll(StartMode.JOIN);
        commitUntilPurged(0, lastIndex + 1);
        cluster.stopAll();
        String name =
                isOpen ? "log_inprogress_" + segment.startIndex() : "log_" + segment.startIndex() + "-" + lastIndex;
        Path obsoleteFile = Files.write(segment.file().resolveSibling(name), content);

        cluster.startAll(StartMode.JOIN);

        commitRounds(1);
        assertNoCommitIsLost();
        assertThat(obsoleteFile).doesNotExist();
    }

    /** Returns the index of a stopped follower with a snapshot, whose log ends before the snapshots of the other masters. */
    private int stopFollowerBeforeSnapshot() throws IOException {
        int follower = (startCluster(3) + 1) % 3;
        waitForOneId();
        commitUntilPurged(follower, 0);
        waitForAppliedEntries(follower);
        cluster.stopMaster(follower);
        commitRounds(1);
        long nextIndex = cluster.getStatus(cluster.waitForLeader()).appliedIndex();
        commitUntilPurged((follower + 1) % 3, nextIndex);
        commitUntilPurged((follower + 2) % 3, nextIndex);
        return follower;
    }

    private void assertFollowerCatchesUp(int follower) throws IOException {
        cluster.waitForRecovery();
        commitRounds(1);
        waitForAppliedEntries(follower);
        waitForPacks(follower);
        assertNoCommitIsLost();
        assertThat(listFiles(follower, DAMAGED_LOGS)).isEmpty();
    }

    private void commitUntilPurged(int masterIndex, long entryIndex) {
        ReplicaCluster.waitUntilFilesMatch(() -> {
            var unused = openLeaderStore().acquireEpoch();
            return listSegments(masterIndex).stream().limit(1).anyMatch(segment -> segment.startIndex() > entryIndex);
        });
    }

    private List<LogSegmentFile> listSegments(int masterIndex) throws IOException {
        return LogSegmentFile.listSegments(getGroupDirectory(masterIndex).resolve("current"));
    }

    private Path getGroupDirectory(int masterIndex) {
        return cluster.getDirectory(masterIndex).resolve("raft/" + RaftSettings.GROUP_ID.getUuid());
    }

    private RaftStorage openRaftStorage() throws IOException {
        return RaftStorage.newBuilder()
                .setDirectory(getGroupDirectory(0).toRealPath().toFile())
                .setOption(RaftStorage.StartupOption.RECOVER)
                .setStorageFreeSpaceMin(SizeInBytes.ZERO)
                .build();
    }

    private static RaftServer createServerStub() {
        return Reflection.newProxy(RaftServer.class, (proxy, method, arguments) -> RaftSettings.getPeerId(0));
    }

    private static DataDirectory openDataDirectory(Path dataPath) throws IOException {
        List<HostAndPort> addresses = List.of(HostAndPort.fromParts("127.0.0.1", 1));
        return new DataDirectory(new ReplicaOptions(dataPath, addresses, 0, StartMode.JOIN), File::getUsableSpace);
    }

    private CatalogStateMachine createStateMachine(DataDirectory directory) throws IOException {
        MemberView view = ReplicaFixture.createView(new ReplicaOptions(
                directory.getRoot(), List.of(HostAndPort.fromParts("127.0.0.1", 1)), 0, StartMode.JOIN));
        LogStorage storage = new LogStorage(directory, path -> {}, () -> view);
        return new CatalogStateMachine(storage, new TermRecorder(storage), SNAPSHOT_INTERVAL, logFailures::add);
    }
}
