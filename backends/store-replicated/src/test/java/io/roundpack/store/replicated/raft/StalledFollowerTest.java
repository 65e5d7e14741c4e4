package io.roundpack.store.replicated.raft;

import static org.awaitility.Awaitility.await;

import com.google.common.util.concurrent.Uninterruptibles;
import io.roundpack.store.replicated.ReplicaFixture;
import io.roundpack.store.replicated.ReplicaOptions.StartMode;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One follower answers probes, but completes no write of an entry or a term. */
class StalledFollowerTest extends ReplicaFixture {
    private final CountDownLatch stallEnded = new CountDownLatch(1);

    @AfterEach
    void endStall() {
        stallEnded.countDown();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void otherTwoMastersContinueAfterOneOfThemRestarts(boolean restartsLeader) throws IOException {
        startCluster(3);
        IntStream.range(0, 3).forEach(this::waitForPacks);
        IntStream.range(0, 3).forEach(this::waitForAppliedEntries);
        int leader = cluster.waitForLeader();
        int stalled = (leader + 1) % 3;
        int restarted = restartsLeader ? leader : (leader + 2) % 3;
        stallDisk(stalled);

        cluster.stopMaster(restarted);
        // By then the leader would have started an exclusion.
        waitForProblem(stalled, "No contact");
        cluster.startMaster(restarted, StartMode.JOIN);

        assertCommitsContinue();
    }

    @Test
    void restartedLeaderIsElectedIfTheOtherFollowerLags() throws IOException {
        startCluster(3);
        IntStream.range(0, 3).forEach(this::waitForAppliedEntries);
        int leader = cluster.waitForLeader();
        int stalled = (leader + 1) % 3;
        int lagging = (leader + 2) % 3;
        cluster.dropEntries(lagging, entry -> true);
        commitRounds(1);
        waitForAppliedEntries(stalled);
        stallDisk(stalled);

        cluster.stopMaster(leader);
        cluster.dropEntries(lagging, entry -> false);
        cluster.startMaster(leader, StartMode.JOIN);

        assertCommitsContinue();
    }

    private void stallDisk(int index) {
        cluster.dropEntries(index, entry -> true);
        cluster.setSyncListener(path -> {
            if (path.startsWith(cluster.getDirectory(index))) {
                Uninterruptibles.awaitUninterruptibly(stallEnded);
            }
        });
    }

    private void assertCommitsContinue() throws IOException {
        await().atMost(Duration.ofMinutes(1))
                .ignoreExceptionsInstanceOf(IOException.class)
                .untilAsserted(() -> commitRounds(1));
        assertNoCommitIsLost();
    }
}
