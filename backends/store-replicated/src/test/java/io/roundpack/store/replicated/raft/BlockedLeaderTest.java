package io.roundpack.store.replicated.raft;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import io.roundpack.store.RunStore;
import io.roundpack.store.replicated.ReplicaCluster;
import io.roundpack.store.replicated.ReplicaFixture;
import io.roundpack.store.replicated.ReplicaOptions.StartMode;
import io.roundpack.store.replicated.ReplicaStatus.Role;
import io.roundpack.store.replicated.proto.ReplicationGrpc;
import java.io.Closeable;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.concurrent.FutureTask;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A master sends or answers heartbeats, but cannot serve its packs. */
@SuppressWarnings("try") // A pipe is only closed.
class BlockedLeaderTest extends ReplicaFixture {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void leaderWhoseReadHangsGivesWay(boolean isBackup) throws IOException, InterruptedException {
        startCluster(3);
        IntStream.range(0, 3).forEach(this::waitForPacks);
        int leader = cluster.waitForLeader();
        RunStore store = openLeaderStore();

        try (Closeable pipe = blockReads(Iterables.getOnlyElement(listFiles(leader, SEGMENTS)))) {
            new Thread(new FutureTask<Object>(() ->
                            isBackup ? cluster.downloadBackup(leader, root.resolve("backup")) : store.readCommit(0)))
                    .start();

            ReplicaCluster.waitUntil(() -> cluster.waitForLeader() != leader);
            waitForProblem(leader, "A read of a pack took over");
            assertNoCommitIsLost();
        }
    }

    /** No call reads these files, so only the checks in the background can hang on them. */
    @ParameterizedTest
    @CsvSource({SEGMENTS + ", A read of a pack took over", "log_inprogress_.*, A read of the log took over"})
    void followerWhoseReadHangsReportsIt(String filePattern, String expectedProblem)
            throws IOException, InterruptedException {
        int follower = (startCluster(3) + 1) % 3;
        waitForPacks(follower);

        try (Closeable pipe = blockReads(Iterables.getOnlyElement(listFiles(follower, filePattern)))) {
            waitForProblem(follower, expectedProblem);
        }

        ReplicaCluster.waitUntil(() -> !cluster.getStatus(follower).problem().contains(expectedProblem));
    }

    /** A probe that takes over 300 ms leaves a gap in which its peer has no recent reply. One of 2,100 ms exceeds the usual timeout. */
    @ParameterizedTest
    @ValueSource(ints = {0, 700, 2100})
    void restoringMasterWithTheNewestLogGivesWayOnceAnotherHasThatLog(int probeDelayMillis) throws IOException {
        int leader = startCluster(3);
        int restoring = (leader + 1) % 3;
        int lagging = (leader + 2) % 3;
        // Their packs take four batches of fetches.
        commitRounds(100);
        waitForPacks(lagging);
        cluster.stopMaster(restoring);
        cluster.waitForExclusion(restoring);
        deleteDirectory(cluster.getDirectory(restoring));
        cluster.delayReplies(ReplicationGrpc.getFetchPackMethod(), Duration.ofSeconds(25));
        cluster.startMaster(restoring, StartMode.JOIN);
        ReplicaCluster.waitUntil(() -> cluster.getStatus(leader).problem().isEmpty()
                && cluster.getStatus(lagging).problem().isEmpty());
        cluster.dropEntries(lagging, entry -> true);
        var unused = openLeaderStore().acquireEpoch();

        cluster.delayReplies(ReplicationGrpc.getProbeMethod(), Duration.ofMillis(probeDelayMillis));
        cluster.pauseMaster(leader);
        ReplicaCluster.waitUntil(() -> !cluster.getLeaders().contains(leader));
        cluster.dropEntries(lagging, entry -> false);

        assertThat(cluster.waitForLeader()).isEqualTo(lagging);
        assertThat(cluster.getStatus(restoring).role()).isEqualTo(Role.RECOVERING);
        assertNoCommitIsLost();
    }

    /** Replaces {@code file} by a named pipe, whose opening blocks until the result is closed. */
    private Closeable blockReads(Path file) throws IOException, InterruptedException {
        Path pipe = root.resolve("pipe");
        assertThat(new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor())
                .isZero();
        Files.move(pipe, file, StandardCopyOption.ATOMIC_MOVE);
        return () -> {
            RandomAccessFile writer = new RandomAccessFile(file.toFile(), "rw");
            Files.delete(file);
            writer.close();
        };
    }
}
