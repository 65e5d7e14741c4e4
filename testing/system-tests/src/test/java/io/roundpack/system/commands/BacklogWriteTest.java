package io.roundpack.system.commands;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.roundpack.api.Run;
import io.roundpack.api.SolveOptions;
import io.roundpack.service.client.RunFollower;
import io.roundpack.service.master.MasterNode;
import io.roundpack.store.CrashPoints.Point;
import io.roundpack.store.DirectoryRunStore;
import io.roundpack.system.harness.InProcessMaster;
import io.roundpack.system.harness.TestCluster;
import org.junit.jupiter.api.Test;

/** A client with a slow disk catches up with its cluster only if a backlog needs fewer synchronous writes than it has rounds. */
class BacklogWriteTest extends ApiTestBase {
    private static final int MAX_ROUND = 3;

    @Test
    void theRoundsOfABacklogShareOneWriteOfBlobs() throws Exception {
        // Round 0 has a write of its own.
        assertThat(copyBacklog().count(Point.BLOBS_WRITTEN)).isEqualTo(2);
    }

    @Test
    void theRoundsOfABacklogShareOneCommit() throws Exception {
        assertThat(copyBacklog().count(Point.COMMIT_DURABLE))
                .as("the synchronous commits")
                .isLessThanOrEqualTo(2);
    }

    /** Returns the steps of the writes that copy a finished run. */
    private Multiset<Point> copyBacklog() throws Exception {
        try (TestCluster cluster = new TestCluster(harness, 1);
                MasterNode unused = InProcessMaster.startMaster(cluster);
                Run run = createRun(new SolveOptions()
                        .setBackend(cluster.getBackend())
                        .setWorkerCount(1)
                        .setMaxRounds(MAX_ROUND))) {
            cluster.startWorker(1);
            assertThat(run.solve(round -> {}).lastRound().round()).isEqualTo(MAX_ROUND);
            Multiset<Point> steps = HashMultiset.create();
            DirectoryRunStore store = DirectoryRunStore.open(harness.resolvePath("mirror"), steps::add);

            var unusedStatus = new RunFollower(cluster.getClient(), run.getId(), store, () -> {}).copyResult();

            assertThat(store.countCommits()).isEqualTo(MAX_ROUND + 1);
            return steps;
        }
    }
}
