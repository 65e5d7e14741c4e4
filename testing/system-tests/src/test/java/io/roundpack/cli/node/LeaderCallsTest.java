package io.roundpack.cli.node;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.net.HostAndPort;
import io.grpc.Context;
import io.roundpack.store.replicated.NotLeaderException;
import io.roundpack.system.harness.Conditions;
import io.roundpack.system.harness.ProcessHarness;
import io.roundpack.system.harness.TestCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LeaderCallsTest {
    @Test
    void callThatHangsIsCancelledAndRepeatedOnceItsLeaderIsLost(@TempDir Path directory) throws IOException {
        try (ProcessHarness harness = new ProcessHarness(directory);
                TestCluster cluster = new TestCluster(harness, 1)) {
            cluster.startMasters();
            cluster.waitUntilHealthy(0);
            List<String> failures = new ArrayList<>();

            HostAndPort result =
                    LeaderCalls.callLeader(cluster.getBackend(), 2, failures::add, (leader, credentials) -> {
                        if (!failures.isEmpty()) {
                            return leader;
                        }
                        cluster.getMaster(0).kill();
                        Conditions.waitUntil("the cancellation of the call", Context.current()::isCancelled);
                        cluster.startMaster(0);
                        Context.ROOT.run(() -> cluster.waitUntilHealthy(0));
                        throw new NotLeaderException("cancelled");
                    });

            assertThat(failures).containsExactly("cancelled");
            assertThat(cluster.getBackend().masters()).containsExactly(result);
        }
    }
}
