package io.roundpack.store.replicated.raft;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import io.roundpack.store.RunStore;
import io.roundpack.store.replicated.ReplicaCluster;
import io.roundpack.store.replicated.ReplicaFixture;
import io.roundpack.store.replicated.ReplicaOptions.StartMode;
import io.roundpack.store.replicated.ReplicaStatus.Role;
import io.roundpack.store.replicated.proto.ReplicationGrpc;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.concurrent.FutureTask;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The elected master sends heartbeats, but cannot serve its packs. */
class BlockedLeaderTest extends ReplicaFixture {
    /** Opening a named pipe blocks until it has a writer. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void leaderWhoseReadHangsGivesWay(boolean isBackup) throws IOException, InterruptedException {
        startCluster(3);
        IntStream.range(0, 3).forEach(this::waitForPacks);
        int leader = cluster.waitForLeader();
        RunStore store = openLeaderStore();
        Path segment = Iterables.getOnlyElement(listFiles(leader, SEGMENTS));
        Path pipe = root.resolve("pipe");
        assertThat(new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor())
                .isZero();
        Files.move(pipe, segment, StandardCopyOption.ATOMIC_MOVE);

        try {
            new Thread(new FutureTask<Object>(() ->
                            isBackup ? cluster.downloadBackup(leader, root.resolve("backup")) : store.readCommit(0)))
                    .start();

            ReplicaCluster.waitUntil(() -> cluster.waitForLeader() != leader);
            waitForProblem(leader, "A read of a pack took over");
            assertNoCommitIsLost();
        } finally {
            RandomAccessFile writer = new RandomAccessFile(segment.toFile(), "rw");
            Files.delete(segment);
            writer.close();
        }
    }

    /** A probe that takes over 300 ms leaves a gap in which its peer has no recent reply. */
    @ParameterizedTest
    @ValueSource(ints = {0, 700})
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
}
