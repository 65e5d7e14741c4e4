package io.roundpack.store.replicated.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.Iterables;
import com.google.common.util.concurrent.Uninterruptibles;
import io.roundpack.store.replicated.NotLeaderException;
import io.roundpack.store.replicated.ReplicaCluster;
import io.roundpack.store.replicated.ReplicaFixture;
import io.roundpack.store.replicated.ReplicaOptions.StartMode;
import io.roundpack.store.replicated.ReplicaStatus.Role;
import io.roundpack.store.replicated.disk.FileSyncer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A running master loads its log again after a storage failure. */
class LogReloadTest extends ReplicaFixture {
    @Test
    void followerWhoseWriteFailsReplacesALostLeader() throws IOException {
        int leader = startReplicatedCluster();

        failWriteAndIsolateLeader((leader + 1) % 3, leader, /* beforeReload= */ path -> {});

        ReplicaCluster.waitUntil(() -> cluster.waitForLeader() != leader);
        commitRounds(1);
        assertNoCommitIsLost();
    }

    @ParameterizedTest
    @EnumSource(names = {"JOIN", "TRUST_DISK"})
    void logThatLosesACommitInAReloadFormsNoQuorumWithOneThatMissedIt(StartMode mode) throws IOException {
        startReplicatedCluster();
        cluster.stopAll();
        for (int index = 0; index < 3; index++) {
            copyDirectory(cluster.getDirectory(index).resolve("raft"), root.resolve("old-log-" + index));
        }
        cluster.startAll(mode);
        int leader = cluster.waitForRecovery();
        int follower = (leader + 1) % 3;
        int lagging = (leader + 2) % 3;
        cluster.dropEntries(lagging, entry -> true);
        cluster.pauseMaster(lagging);
        commitRounds(1);

        failWriteAndIsolateLeader(follower, leader, path -> {
            deleteDirectory(path.resolve("raft"));
            copyDirectory(root.resolve("old-log-" + follower), path.resolve("raft"));
        });
        cluster.connectMasters(follower, lagging);
        cluster.dropEntries(lagging, entry -> false);

        assertNeverLeader(follower, lagging);
        cluster.healNetwork();
        cluster.waitForRecovery();
        assertNoCommitIsLost();
    }

    @Test
    void logIsRestoredAlthoughTheThirdMasterIsLostDuringItsReplacement() throws IOException {
        int leader = startReplicatedCluster();
        int follower = (leader + 1) % 3;
        int lost = (leader + 2) % 3;
        // Otherwise these two could exclude the follower while it closes its log.
        cluster.cutCalls(leader, lost);
        cluster.cutCalls(lost, leader);
        cluster.setSyncListener(path -> {
            if (!listFiles(follower, DAMAGED_LOGS).isEmpty()) {
                cluster.isolateMaster(lost);
            }
        });

        Damage.FLIPPED_BYTE.applyTo(listFiles(follower, LOG_SEGMENTS));

        cluster.waitForExclusion(lost);
        commitRounds(1);
        assertNoCommitIsLost();
    }

    @Test
    void failedWriteOfTheTermIsReported() throws IOException {
        int leader = startReplicatedCluster();
        int follower = (leader + 1) % 3;
        commitWithout(follower);
        Path termFile = Iterables.getOnlyElement(listFiles(follower, "term"));
        Files.delete(termFile);
        Path blockingDirectory = blockWrites(termFile);

        cluster.stopMaster(leader);
        cluster.healNetwork();

        waitForProblem(follower, termFile.toString());
        deleteDirectory(blockingDirectory);
        commitRounds(1);
        assertNoCommitIsLost();
    }

    /** Only the candidate has the last commit, so the other follower cannot win. */
    @Test
    void candidateWhoseVoteWasNotWrittenStandsAgain() throws IOException {
        int leader = startReplicatedCluster();
        int candidate = (leader + 1) % 3;
        commitWithout((leader + 2) % 3);
        waitForPacks(candidate);
        long term = cluster.getStatus(candidate).term();
        Path blockingDirectory = blockWrites(
                Iterables.getOnlyElement(listFiles(candidate, "raft-meta")).resolveSibling("raft-meta.tmp"));

        cluster.stopMaster(leader);
        cluster.healNetwork();

        ReplicaCluster.waitUntil(() -> cluster.getStatus(candidate).term() > term);
        assertNeverLeader(candidate);
        deleteDirectory(blockingDirectory);
        assertNoCommitIsLost();
    }

    /** The leader is the first to apply an entry of its term, for which it syncs the file {@code committed}. */
    @Test
    void leaderThatCannotApplyAnEntryGivesWay() throws IOException {
        startReplicatedCluster();
        cluster.stopAll();
        AtomicBoolean isStalled = new AtomicBoolean();
        CountDownLatch stallEnded = new CountDownLatch(1);
        cluster.setSyncListener(path -> {
            if (path.endsWith("committed") && !isStalled.getAndSet(true)) {
                Uninterruptibles.awaitUninterruptibly(stallEnded);
            }
        });

        try {
            cluster.startAll(StartMode.JOIN);

            // The call to the stalled leader fails.
            await().atMost(Duration.ofMinutes(1))
                    .ignoreExceptionsInstanceOf(IOException.class)
                    .untilAsserted(() -> commitRounds(1));
            assertThat(isStalled).isTrue();
        } finally {
            stallEnded.countDown();
        }
        cluster.waitForRecovery();
        assertNoCommitIsLost();
    }

    @Test
    void leaderWhoseLogWriteStallsGivesWayAndReloadsOnlyAfterThatWrite() throws IOException {
        int leader = startReplicatedCluster();
        Path logDirectory = Iterables.getOnlyElement(listFiles(leader, "current"));
        AtomicBoolean isStalled = new AtomicBoolean();
        CountDownLatch stallEnded = new CountDownLatch(1);
        cluster.setSyncListener(path -> {
            if (path.equals(logDirectory) && !isStalled.getAndSet(true)) {
                Uninterruptibles.awaitUninterruptibly(stallEnded);
            }
        });
        requireDirectorySync(logDirectory);

        try {
            assertThatThrownBy(openLeaderStore()::acquireEpoch).isInstanceOf(NotLeaderException.class);

            waitForProblem(leader, "A write to the log took over");
            String problem = cluster.getStatus(leader).problem();
            commitRounds(1);
            // Ratis waits 3 s for its writer, and a reload follows 3 s after the failure.
            await().during(Duration.ofSeconds(6))
                    .atMost(Duration.ofMinutes(1))
                    .until(() -> cluster.getStatus(leader).role() == Role.FAILED);
            assertThat(problem).contains("took over 5 s");
        } finally {
            stallEnded.countDown();
        }
        cluster.waitForRecovery();
        assertNoCommitIsLost();
    }

    @Test
    void followerWhoseLogWriterRunsOutOfMemoryCatchesUp() throws IOException {
        int follower = (startReplicatedCluster() + 1) % 3;
        Path logDirectory = Iterables.getOnlyElement(listFiles(follower, "current"));
        AtomicBoolean hasFailed = new AtomicBoolean();
        cluster.setSyncListener(path -> {
            if (path.equals(logDirectory) && !hasFailed.getAndSet(true)) {
                throw new OutOfMemoryError("Simulated");
            }
        });
        requireDirectorySync(logDirectory);

        commitRoundsInOneTerm(1);

        waitForAppliedEntries(follower);
        assertThat(hasFailed).isTrue();
        cluster.waitForRecovery();
        assertNoCommitIsLost();
    }

    /** Returns the leader's index once every master has round 0. */
    private int startReplicatedCluster() throws IOException {
        startCluster(3);
        IntStream.range(0, 3).forEach(this::waitForPacks);
        IntStream.range(0, 3).forEach(this::waitForAppliedEntries);
        return cluster.waitForLeader();
    }

    private void commitWithout(int index) throws IOException {
        cluster.dropEntries(index, entry -> true);
        commitRounds(1);
    }

    /**
     * Fails the first fsync of the follower's next log segment, and returns once the follower has loaded its log again.
     *
     * @param beforeReload receives the follower's data directory while its log is closed
     */
    private void failWriteAndIsolateLeader(int follower, int leader, FileSyncer beforeReload) {
        Path directory = cluster.getDirectory(follower);
        AtomicBoolean hasFailed = new AtomicBoolean();
        AtomicBoolean isReloading = new AtomicBoolean();
        cluster.setSyncListener(path -> {
            if (path.startsWith(directory) && !hasFailed.getAndSet(true)) {
                cluster.isolateMaster(leader);
                throw new IOException("Input/output error");
            }
            // The check that the disk is writable precedes each load.
            if (directory.equals(path.getParent()) && !isReloading.getAndSet(true)) {
                beforeReload.syncPath(directory);
            }
        });
        ReplicaCluster.waitUntilFilesMatch(() -> {
            if (!hasFailed.get()) {
                var unused = cluster.getCatalog(leader).openStore(RUN_ID).acquireEpoch();
            }
            return isReloading.get() && cluster.getStatus(follower).role() != Role.FAILED;
        });
    }

    /** Creates a directory that no file can replace. File permissions would not stop root. */
    private static Path blockWrites(Path file) throws IOException {
        Files.createDirectories(file.resolve("child"));
        return file;
    }
}
