package io.roundpack.system.commands;

import static org.assertj.core.api.Assertions.assertThat;

import io.roundpack.runtime.TaskCode;
import io.roundpack.service.proto.MasterStatus;
import io.roundpack.system.harness.RoundpackProcess;
import io.roundpack.system.harness.RunOutput;
import io.roundpack.system.harness.TestCluster;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Follows the upgrade procedure of docs/operations.md. */
class RollingUpgradeTest extends CommandTestBase {
    @AutoClose
    private TestCluster cluster;

    @Test
    void runsSurviveARollingRestartAndAChangeOfCodeVersion() throws IOException {
        cluster = new TestCluster(harness, 3);
        cluster.startMasters();
        RoundpackProcess worker = cluster.startWorker(1);
        cluster.waitUntilHealthy(1);
        // The client has to learn the other masters from one follower.
        RoundpackProcess solve = startSolve(
                output,
                "--cluster",
                cluster.getBackend().masters().get(listFollowersThenLeader().get(0)));
        output.waitForRound(1);

        // A release with the same code version is deployed during a run.
        stopNode(worker);
        cluster.startWorker(1);
        for (int index : listFollowersThenLeader()) {
            stopNode(cluster.getMaster(index));
            cluster.startMaster(index);
            cluster.waitUntilHealthy(1);
        }
        output.waitForRound(output.readRounds().size() + 1);
        solve.sendSignal("INT");
        solve.expectExit(0);
        assertThat(HARD_INSTANCE.checkResult(output).get("stop_reason").textValue())
                .isEqualTo("cancelled");

        // A release with another code version is deployed between runs. The old worker stays connected.
        harness.startOtherVersion("worker", cluster.getClusterOption(), "--slots=2");
        for (int index : listFollowersThenLeader()) {
            stopNode(cluster.getMaster(index));
            harness.startOtherVersion(cluster.getMasterArguments(index));
            cluster.waitUntilHealthy(2);
        }
        assertThat(cluster.getClient().getSnapshot().masters().values())
                .extracting(MasterStatus::getCodeVersion)
                .doesNotContain(TaskCode.getVersion());
        checkOldAndNewRuns();
    }

    private void checkOldAndNewRuns() throws IOException {
        assertThat(startSolve(new RunOutput(harness.resolvePath("refused")), cluster.getClusterOption())
                        .expectExit(1)
                        .readStderr())
                .contains("code version");
        RunOutput fetchedOutput = new RunOutput(harness.resolvePath("fetched"));
        RoundpackProcess fetch = harness.startOtherVersion("fetch", output, "-o", fetchedOutput);
        RunOutput newOutput = new RunOutput(harness.resolvePath("new"));
        harness.startOtherVersion("solve", "hard.vbp", "-o", newOutput, cluster.getClusterOption(), "--max-rounds=1")
                .expectExit(0);
        // The run was cancelled.
        fetch.expectExit(6);

        assertThat(fetchedOutput.readStateDigests()).isEqualTo(output.readStateDigests());
        harness.startOtherVersion("verify", fetchedOutput).expectExit(0);
        assertThat(HARD_INSTANCE.checkResult(newOutput).get("workers").intValue())
                .isEqualTo(2);
        assertThat(newOutput.readRounds())
                .noneMatch(round -> round.get("failed_attempts").intValue() > 0);

        int lastRound = fetchedOutput.readRounds().size() + 1;
        harness.startOtherVersion("resume", fetchedOutput, "--max-rounds", lastRound)
                .expectExit(0);
        assertThat(HARD_INSTANCE.checkResult(fetchedOutput).get("rounds").intValue())
                .isEqualTo(lastRound);
    }

    private List<Integer> listFollowersThenLeader() {
        int leaderIndex = cluster.waitForLeader();
        return List.of((leaderIndex + 1) % 3, (leaderIndex + 2) % 3, leaderIndex);
    }

    private static void stopNode(RoundpackProcess node) {
        node.sendSignal("TERM");
        node.expectExit(0);
    }
}
