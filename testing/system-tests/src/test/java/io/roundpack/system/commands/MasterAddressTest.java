package io.roundpack.system.commands;

import static io.roundpack.system.harness.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.net.HostAndPort;
import io.roundpack.api.Backend;
import io.roundpack.service.client.ClusterClient;
import io.roundpack.system.harness.TestCluster;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class MasterAddressTest extends CommandTestBase {
    @Test
    void aClientAndAWorkerWithAFormerAddressOfTheLeaderFindIt() throws IOException {
        try (TestCluster cluster = new TestCluster(harness, 3)) {
            cluster.startMasters();
            cluster.waitUntilHealthy(0);
            List<HostAndPort> addresses = new ArrayList<>(cluster.getBackend().masters());
            addresses.set(cluster.waitForLeader(), TestCluster.reserveAddress());
            Backend.Cluster former =
                    new Backend.Cluster(addresses, cluster.getBackend().credentialsDirectory());

            try (ClusterClient client = former.openClient()) {
                assertThat(client.listRuns()).isEmpty();
                waitUntil(
                        "the present addresses",
                        () -> List.copyOf(client.getSnapshot().masters().keySet())
                                .equals(cluster.getBackend().masters()));
            }

            harness.startCommand("worker", "--cluster", former.formatMasters(), "--slots=1");
            cluster.waitUntilHealthy(1);
        }
    }

    @Test
    void aWorkerWithThreeFollowersOfFiveMastersFindsTheLeader() throws IOException {
        try (TestCluster cluster = new TestCluster(harness, 5)) {
            cluster.startMasters();
            cluster.waitUntilHealthy(0);
            List<HostAndPort> followers = new ArrayList<>(cluster.getBackend().masters());
            followers.remove(cluster.waitForLeader());
            Backend.Cluster part = new Backend.Cluster(
                    followers.subList(0, 3), cluster.getBackend().credentialsDirectory());

            harness.startCommand("worker", "--cluster", part.formatMasters(), "--slots=1");

            cluster.waitUntilHealthy(1);
        }
    }
}
