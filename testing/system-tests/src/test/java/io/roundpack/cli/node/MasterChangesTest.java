package io.roundpack.cli.node;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.roundpack.store.replicated.NotLeaderException;
import io.roundpack.store.replicated.membership.ChangeRefusedException;
import io.roundpack.system.harness.ProcessHarness;
import io.roundpack.system.harness.TestCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MasterChangesTest {
    /** Bad input has the exit status 2, which promises that nothing has changed. */
    @Test
    void refusalAfterAFailedRequestIsNoBadInputAndListsTheMasters(@TempDir Path directory) throws IOException {
        try (ProcessHarness harness = new ProcessHarness(directory);
                TestCluster cluster = new TestCluster(harness, 1)) {
            cluster.startMasters();
            cluster.waitUntilHealthy(0);
            AtomicInteger requestCount = new AtomicInteger();

            assertThatThrownBy(() -> MasterChanges.changeMasters(cluster.getBackend(), (leader, credentials) -> {
                        throw requestCount.incrementAndGet() == 1
                                ? new NotLeaderException("The leader has failed")
                                : new ChangeRefusedException("A master does not answer.");
                    }))
                    .isExactlyInstanceOf(IOException.class)
                    .hasMessageContainingAll(
                            "The masters are " + cluster.getBackend().formatMasters(), "does not answer");
        }
    }
}
