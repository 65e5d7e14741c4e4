package io.roundpack.system.commands;

import static org.assertj.core.api.Assertions.assertThat;

import io.roundpack.system.harness.RoundpackProcess;
import io.roundpack.system.harness.RunOutput;
import io.roundpack.system.harness.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

class ClusterBackupTest extends CommandTestBase {
    @Test
    void restoredClusterContinuesItsRunsAndCallsNoNewerOneDeleted() throws IOException {
        Path backup = harness.resolvePath("cluster.backup");
        RunOutput newerOutput = new RunOutput(harness.resolvePath("newer"));
        try (TestCluster cluster = new TestCluster(harness, 1)) {
            cluster.startMasters();
            cluster.startWorker(1);
            cluster.waitUntilHealthy(1);
            startSolve(output, cluster.getClusterOption(), "--max-rounds=1").expectExit(0);
            assertThat(harness.runCommand("cluster", "backup", backup, cluster.getClusterOption())
                            .readStdout())
                    .contains("1 run with 2 rounds");
            RoundpackProcess attachedSolve = startSolve(newerOutput, cluster.getClusterOption());
            newerOutput.waitForRound(1);
            cluster.getMaster(0).kill();
            Path dataDirectory = cluster.getDataDirectory(0);
            Files.move(dataDirectory, harness.resolvePath("original"));

            harness.runCommand("cluster", "restore", backup, "--data", dataDirectory);
            cluster.startMaster(0);

            assertThat(attachedSolve.expectExit(1).readStderr()).contains("restored from a backup");
            assertThat(newerOutput.readResult().get("rounds").intValue()).isPositive();
            assertThat(harness.startCommand("resume", newerOutput).expectExit(1).readStderr())
                    .contains("restored from a backup", "--backend local")
                    .doesNotContain("has been deleted");
            harness.runCommand("resume", output, "--max-rounds=2");
            assertThat(output.readResult().get("rounds").intValue()).isEqualTo(2);
        }
    }

    @Test
    void refusalsChangeNoFile() throws IOException {
        Path backup = harness.resolvePath("cluster.backup");
        Path target = harness.resolvePath("restored");
        try (TestCluster cluster = new TestCluster(harness, 1)) {
            cluster.startMasters();
            cluster.waitUntilHealthy(0);
            harness.runCommand("cluster", "backup", backup, cluster.getClusterOption());
            byte[] content = Files.readAllBytes(backup);

            assertThat(readRefusal("backup", backup, cluster.getClusterOption()))
                    .contains("exists");
            assertThat(backup).hasBinaryContent(content);
            assertThat(readRefusal("restore", backup, "--data", cluster.getDataDirectory(0)))
                    .contains("is not empty");
            assertThat(readRefusal("restore", cluster.getDataDirectory(0), "--data", target))
                    .contains("A master is using");
            Files.write(backup, Arrays.copyOf(content, content.length - 1));
            assertThat(readRefusal("restore", backup, "--data", target)).contains("truncated");
            assertThat(target).doesNotExist();
        }
    }

    private String readRefusal(Object... arguments) {
        return harness.startCommand("cluster", List.of(arguments)).expectExit(2).readStderr();
    }
}
