package io.roundpack.apply;

import static org.assertj.core.api.Assertions.assertThat;

import io.roundpack.drivers.Action;
import io.roundpack.formats.output.ApplyResult;
import java.io.IOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Each running action takes a thread and often a process, so only some clusters of a large site are executed at once. */
class ClusterQueueTest extends NightTestBase {
    private static final int CLUSTER_COUNT = 5;
    private static final int MAX_ACTIVE_COUNT = 2;

    @BeforeEach
    void createClusters() throws IOException, InterruptedException {
        platform.hosts.values().forEach(host -> host.cluster = "c0");
        for (int index = 1; index < CLUSTER_COUNT; index++) {
            platform.addHost("a" + index).cluster = "c" + index;
            platform.addHost("b" + index).cluster = "c" + index;
            platform.addVm("base" + index, "a" + index, 20).isPinned = true;
            platform.addVm("web" + index, "b" + index, 8);
        }
        platform.durations = action -> 5;
        options.maxActiveClusterCount = MAX_ACTIVE_COUNT;
        solveNight();
    }

    @Test
    void furtherClustersWaitForTheEndOfOthers() throws IOException, InterruptedException {
        assertThat(countPeakActiveClusters()).isEqualTo(MAX_ACTIVE_COUNT);
    }

    /** Each plan takes about 35 s. */
    @Test
    void noClusterWaitsIfItsWindowHasNoRoomForThat() throws IOException, InterruptedException {
        options.setWindow(Duration.ofSeconds(60));

        assertThat(countPeakActiveClusters()).isEqualTo(CLUSTER_COUNT);
    }

    @Test
    void aQueuedClusterStartsInTimeAlthoughNoCallReturns() throws IOException, InterruptedException {
        options.setWindow(Duration.ofSeconds(90));
        platform.durations = action -> action instanceof Action.Migration ? 75_000 : 0;

        assertThat(countPeakActiveClusters()).isEqualTo(CLUSTER_COUNT);
    }

    @Test
    void queuedClustersEndIfNoInventoryCanBeRead() throws IOException, InterruptedException {
        platform.failsInventory = () -> !platform.calls.isEmpty();

        assertThat(applyPlan().clusters()).hasSize(CLUSTER_COUNT).noneMatch(ClusterQueueTest::isComplete);
    }

    private int countPeakActiveClusters() throws IOException, InterruptedException {
        Set<String> activeClusters = new HashSet<>();
        int[] peakCount = {0};
        ApplyResult result = applyPlan(run, (event, endedCount, moveCount) -> {
            if (event.kind() == ApplyEvent.Kind.STARTED) {
                activeClusters.add(event.cluster());
            } else if (event.kind() == ApplyEvent.Kind.ENDED) {
                activeClusters.remove(event.cluster());
            }
            peakCount[0] = Math.max(peakCount[0], activeClusters.size());
        });
        assertThat(result.clusters()).hasSize(CLUSTER_COUNT).allMatch(ClusterQueueTest::isComplete);
        return peakCount[0];
    }

    private static boolean isComplete(ApplyResult.Cluster cluster) {
        return cluster.status() == ApplyResult.Status.ALL;
    }
}
