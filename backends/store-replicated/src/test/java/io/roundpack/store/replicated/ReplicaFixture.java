package io.roundpack.store.replicated;

import static io.roundpack.store.RunStoreContract.createBlob;
import static io.roundpack.store.RunStoreContract.createCommit;
import static io.roundpack.store.RunStoreContract.writeRound;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import com.google.common.collect.Streams;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import io.roundpack.store.Blob;
import io.roundpack.store.Commit;
import io.roundpack.store.PackId;
import io.roundpack.store.PackLocation;
import io.roundpack.store.RunStore;
import io.roundpack.store.replicated.ReplicaOptions.StartMode;
import io.roundpack.store.replicated.backup.ClusterRestore;
import io.roundpack.store.replicated.membership.MemberBinding;
import io.roundpack.store.replicated.membership.MemberList;
import io.roundpack.store.replicated.membership.MemberView;
import io.roundpack.store.replicated.pack.SegmentFile;
import io.roundpack.store.replicated.pack.SegmentFile.StoredEntry;
import io.roundpack.store.replicated.raft.RaftSettings;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.OptionalInt;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.server.RaftServerConfigKeys.Log.CorruptionPolicy;
import org.apache.ratis.server.raftlog.segmented.LogSegment;
import org.apache.ratis.server.raftlog.segmented.LogSegmentPath;
import org.apache.ratis.util.SizeInBytes;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** A new cluster with one run for each test, and a record of the commits that the cluster has acknowledged. */
@Execution(ExecutionMode.CONCURRENT)
public abstract class ReplicaFixture {
    public static final String RUN_ID = "run";
    public static final Duration TIME_LIMIT = Duration.ofMinutes(30);
    public static final int SNAPSHOT_INTERVAL = 16;
    public static final String SEGMENTS = ".*\\.segment";

    public static final String LOG_SEGMENTS = "log_.*";
    public static final String SNAPSHOTS = "snapshot\\.[0-9_]*";
    public static final String DAMAGED_LOGS = "raft-damaged-.*";
    /** Longer than an election takes, so that one that must not happen would have happened. */
    public static final Duration ELECTION_WINDOW = Duration.ofSeconds(4);

    @TempDir
    public Path root;

    public ReplicaCluster cluster;
    public final List<Commit> acknowledgedCommits = new ArrayList<>();

    /** Returns the leader's index after round 0 is committed. */
    public int startCluster(int masterCount) throws IOException {
        cluster = new ReplicaCluster(root, masterCount, SNAPSHOT_INTERVAL);
        return startMasters();
    }

    /** Like {@link #startCluster}, for a {@link #cluster} that the test has created. */
    public int startMasters() throws IOException {
        cluster.startAll(StartMode.CREATE);
        cluster.waitForRecovery();
        createRun(RUN_ID);
        commitRounds(1);
        return cluster.waitForLeader();
    }

    @AfterEach
    void stopCluster() throws IOException {
        cluster.close();
    }

    public RunStore openLeaderStore() throws IOException {
        return cluster.callLeader(catalog -> catalog.openStore(RUN_ID));
    }

    public void createRun(String runId, Blob... attachments) throws IOException {
        cluster.callLeader(catalog -> catalog.createRun(runId, ByteString.EMPTY, List.of(attachments), TIME_LIMIT));
    }

    /** Continues on the next leader with a new epoch, as a driver does. */
    public void commitRounds(int roundCount) throws IOException {
        cluster.callLeader(createCommitCall(roundCount));
    }

    /** Fails if the leader loses its leadership, unless this process has paused. */
    public void commitRoundsInOneTerm(int roundCount) throws IOException {
        cluster.callStableLeader(createCommitCall(roundCount));
    }

    private ReplicaCluster.LeaderCall<Long> createCommitCall(int roundCount) {
        int endRound = acknowledgedCommits.size() + roundCount;
        AtomicBoolean isRetry = new AtomicBoolean();
        return catalog -> {
            RunStore store = catalog.openStore(RUN_ID);
            long epoch = store.acquireEpoch();
            int round = acknowledgedCommits.size();
            // The failed call may have taken effect. Its content is checked like that of any other.
            if (isRetry.getAndSet(true) && store.countCommits() == round + 1) {
                acknowledgedCommits.add(createCommit(round, createFrontier(round)));
            }
            writeRounds(store, epoch, endRound);
            return epoch;
        };
    }

    private void writeRounds(RunStore store, long epoch, int endRound) throws IOException {
        for (int round = acknowledgedCommits.size(); round < endRound; round++) {
            acknowledgedCommits.add(writeRound(store, epoch, round, createFrontier(round)));
        }
    }

    private static Blob createFrontier(int round) {
        return createBlob("frontier " + round);
    }

    public void assertNoCommitIsLost() throws IOException {
        cluster.callLeader(catalog -> {
            RunStore store = catalog.openStore(RUN_ID);
            assertThat(store.listCommits(0)).isEqualTo(acknowledgedCommits);
            for (Commit commit : acknowledgedCommits) {
                assertThat(store.readBlobs(commit.blobIds()))
                        .extracting(Blob::id)
                        .isEqualTo(commit.blobIds());
            }
            return store;
        });
    }

    /** Waits until the master has the two packs of each acknowledged commit and no other. */
    public void waitForPacks(int index) {
        await().ignoreExceptions().atMost(Duration.ofMinutes(1)).untilAsserted(() -> assertHoldsAllPacks(index));
    }

    /** A header alone proves nothing: its pack may be torn, or a second copy of another. */
    public void assertHoldsAllPacks(int index) throws IOException {
        List<PackId> packIds = new ArrayList<>();
        for (StoredEntry entry : listEntries(index)) {
            packIds.add(entry.location().readPack(entry.id()).id());
        }
        assertThat(packIds).hasSize(2 * acknowledgedCommits.size()).doesNotHaveDuplicates();
    }

    /** Returns every pack that is on the master's disk, removed ones included. */
    public List<PackLocation> listPacks(int index) throws IOException {
        return Lists.transform(listEntries(index), StoredEntry::location);
    }

    List<StoredEntry> listEntries(int index) throws IOException {
        List<StoredEntry> entries = new ArrayList<>();
        for (Path segment : listFiles(index, SEGMENTS)) {
            SegmentFile.readEntries(segment, entries::add);
        }
        return entries;
    }

    /** Returns the entries in the master's log segments, in the order of their indexes. */
    public List<LogEntryProto> readLogEntries(int index) throws IOException {
        List<LogEntryProto> entries = new ArrayList<>();
        for (Path segment : listFiles(index, LOG_SEGMENTS)) {
            LogSegment.readSegmentFile(
                    segment.toFile(),
                    LogSegmentPath.matchLogSegment(segment).getStartEnd(),
                    SizeInBytes.valueOf(RaftSettings.MAX_ENTRY_BYTES),
                    CorruptionPolicy.WARN_AND_RETURN,
                    /* raftLogMetrics= */ null,
                    entries::add);
        }
        entries.sort(Comparator.comparingLong(LogEntryProto::getIndex));
        return entries;
    }

    public void waitForProblem(int index, String expectedText) {
        cluster.waitForStatuses(() -> cluster.getStatus(index).problem().contains(expectedText));
    }

    public void waitForOneId() {
        ReplicaCluster.waitUntil(() -> Files.exists(getIdFile(0))
                && Files.exists(getIdFile(1))
                && Files.exists(getIdFile(2))
                && Files.mismatch(getIdFile(0), getIdFile(1)) < 0
                && Files.mismatch(getIdFile(0), getIdFile(2)) < 0);
    }

    /** Waits until the master has stored that its directory, which was new or a copy, has caught up. */
    public void waitForConfirmedDirectory(int index) {
        Path directory = cluster.getDirectory(index);
        ReplicaCluster.waitUntil(() -> MemberBinding.readMember(directory)
                .orElseThrow()
                .getFileIdentity()
                .endsWith(" " + Files.getAttribute(directory.resolve("lock"), "unix:ctime")));
    }

    public Path getIdFile(int index) {
        return cluster.getDirectory(index).resolve("cluster-id");
    }

    /** Waits until the master has applied all that the leader has applied now. */
    public void waitForAppliedEntries(int index) {
        long appliedIndex = cluster.getStatus(cluster.waitForLeader()).appliedIndex();
        ReplicaCluster.waitUntil(() -> cluster.getStatus(index).appliedIndex() >= appliedIndex);
    }

    public void saveDisk(int index) throws IOException {
        cluster.stopMaster(index);
        copyDirectory(cluster.getDirectory(index), root.resolve("backup"));
        cluster.startMaster(index, StartMode.JOIN);
        cluster.waitForRecovery();
    }

    /** Stops the master and replaces its disk by the saved copy. */
    public void restoreDisk(int index) throws IOException {
        cluster.stopMaster(index);
        deleteDirectory(cluster.getDirectory(index));
        copyDirectory(root.resolve("backup"), cluster.getDirectory(index));
    }

    /** Like {@link #restoreDisk} for a stopped master, but keeps the file {@code lock}, as an image of the block device does. */
    public void restoreImage(int index) throws IOException {
        Path directory = cluster.getDirectory(index);
        for (Path path : MoreFiles.listFiles(directory)) {
            if (!path.endsWith("lock")) {
                deleteDirectory(path);
            }
        }
        for (Path path : MoreFiles.listFiles(root.resolve("backup"))) {
            if (!path.endsWith("lock")) {
                copyDirectory(path, directory.resolve(path.getFileName()));
            }
        }
    }

    /** Replaces the stopped cluster by a new one from {@code backup}, and keeps its directories as {@code replaced-INDEX}. */
    public void restoreCluster(Path backup, int masterCount, boolean allowsGaps) throws IOException {
        Path restoredDirectory = root.resolve("restored");
        var unused = ClusterRestore.restoreBackup(
                backup, restoredDirectory, OptionalInt.of(masterCount), allowsGaps, run -> true);
        cluster.close();
        for (int index = 0; index < Quorum.MAX_MASTER_COUNT; index++) {
            if (Files.exists(cluster.getDirectory(index))) {
                Files.move(cluster.getDirectory(index), root.resolve("replaced-" + index));
            }
        }
        cluster = new ReplicaCluster(root, masterCount, SNAPSHOT_INTERVAL);
        Files.move(restoredDirectory, cluster.getDirectory(masterCount - 1));
        cluster.startAll(StartMode.JOIN);
    }

    public void assertNeverLeader(Integer... indexes) {
        Stopwatch stopwatch = Stopwatch.createStarted();
        while (stopwatch.elapsed().compareTo(ELECTION_WINDOW) < 0) {
            for (int index : indexes) {
                assertThatThrownBy(cluster.getCatalog(index)::listOpenRuns).isInstanceOf(NotLeaderException.class);
            }
            Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(50));
        }
    }

    public List<Path> listFiles(int index, String namePattern) throws IOException {
        // Unlike Files.walk, this traversal skips a file that a running master renames.
        return Streams.stream(com.google.common.io.Files.fileTraverser()
                        .depthFirstPreOrder(cluster.getDirectory(index).toFile()))
                .filter(file -> file.getName().matches(namePattern))
                .filter(file -> !file.getParentFile().getName().contains("checkpoint"))
                .map(File::toPath)
                .toList();
    }

    /** The next write to the log syncs {@code logDirectory} only if that has changed. */
    public static void requireDirectorySync(Path logDirectory) throws IOException {
        Files.setLastModifiedTime(logDirectory, FileTime.fromMillis(0));
    }

    /** Returns the view of a master that has no connections. */
    public static MemberView createView(ReplicaOptions options) {
        return new MemberView(
                MemberList.createInitialList(options.masterAddresses()),
                options.masterIndex(),
                List.of(),
                List.of(),
                /* generation= */ 0);
    }

    /** Returns the configuration of three masters, or of the two others. */
    public static List<RaftPeer> createMembers(OptionalInt excludedIndex) {
        return RaftSettings.createMembers(
                Sets.difference(Set.of(0, 1, 2), Set.of(excludedIndex.orElse(MemberView.NO_INDEX))),
                /* provisional= */ false);
    }

    public static void deleteDirectory(Path directory) throws IOException {
        MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
    }

    public static void copyDirectory(Path source, Path target) throws IOException {
        try (Stream<Path> paths = Files.walk(source)) {
            for (Path path : paths.toList()) {
                Files.copy(path, target.resolve(source.relativize(path)));
            }
        }
    }

    /** Changes are near the start of a file, where even a preallocated log segment holds data. */
    public enum Damage {
        FLIPPED_BYTE,
        TRUNCATION,
        DELETION;

        private static final int OFFSET = 90;

        /** Damages every one of {@code packs}. */
        public void applyToPacks(List<PackLocation> packs) throws IOException {
            assertThat(packs).isNotEmpty();
            for (PackLocation pack : Lists.reverse(packs)) {
                applyTo(pack.file(), Math.toIntExact(pack.offset() + Math.min(OFFSET, pack.maxLength() - 1)));
            }
        }

        public void applyTo(List<Path> files) throws IOException {
            assertThat(files).isNotEmpty();
            for (Path file : files) {
                applyTo(file, OFFSET);
            }
        }

        private void applyTo(Path file, int maxOffset) throws IOException {
            if (this == DELETION) {
                Files.deleteIfExists(file);
                return;
            }
            byte[] content = Files.readAllBytes(file);
            int offset = Math.min(maxOffset, content.length - 1);
            content[offset] ^= 1;
            Files.write(file, this == TRUNCATION ? Arrays.copyOf(content, offset) : content);
        }
    }
}
