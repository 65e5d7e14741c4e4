package io.roundpack.system.commands;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.roundpack.api.Run;
import io.roundpack.api.SolveOptions;
import io.roundpack.output.OutputDirectory;
import io.roundpack.system.harness.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The options that end a run before it is proven optimal. */
class StopConditionTest extends CommandTestBase {
    /** Round 0 has a bound of 2 and 3 hosts, the optimum is 2, and a run needs one spare host more. */
    @ParameterizedTest
    @CsvSource({
        "2, 9, 3, no, target_decided",
        "3, 0, 4, unknown, max_rounds",
        "3, 9, 0, yes, optimal",
        "4, 9, 0, yes, target_decided"
    })
    void maxHostsGivesItsAnswerAsTheExitStatus(
            int maxHosts, int maxRounds, int expectedStatus, String expectedAnswer, String expectedReason)
            throws IOException {
        Path file = Files.writeString(harness.resolvePath("vms.csv"), "name,cpu\na,5\nb,4\nc,4\nd,3\ne,2\nf,2\n");

        harness.startCommand(
                        "solve",
                        file,
                        "--output",
                        output,
                        "--host=cpu=10",
                        "--spare-hosts=1",
                        "--workers=1",
                        "--max-hosts=" + maxHosts,
                        "--max-rounds=" + maxRounds)
                .expectExit(expectedStatus);

        JsonNode result = output.readResult();
        assertThat(result.get("max_hosts_answer").textValue()).isEqualTo(expectedAnswer);
        assertThat(result.get("stop_reason").textValue()).isEqualTo(expectedReason);
    }

    @Test
    void aResumeRemovesALimitOnWorkerSecondsOnlyIfTheRunHasStoppedAtIt() throws IOException {
        startSolve(output, "--max-worker-seconds=1").expectExit(0);
        assertThat(output.readResult().get("stop_reason").textValue()).isEqualTo("max_worker_seconds");

        assertThat(openRun(new SolveOptions().setMaxWorkerSeconds(1000))).isEqualTo(1000);
        assertThat(openRun(new SolveOptions())).isEqualTo(1000);

        assertThat(openRun(new SolveOptions().setMaxWorkerSeconds(1))).isOne();
        assertThat(openRun(new SolveOptions())).isZero();
    }

    /** Ends like a resume that is killed before its first round, and returns the stored limit on worker-seconds. */
    private int openRun(SolveOptions options) throws IOException {
        Run.open(output.directory(), options).close();
        return OutputDirectory.readRunFile(output.directory()).getMaxWorkerSeconds();
    }

    @Test
    void aClusterStopsARunAtItsWorkerSecondsAndAResumeRaisesTheLimit() throws IOException {
        try (TestCluster cluster = new TestCluster(harness, 1)) {
            cluster.startMasters();
            cluster.startWorker(2);

            startSolve(output, cluster.getClusterOption(), "--max-worker-seconds=1")
                    .expectExit(0);
            JsonNode first = HARD_INSTANCE.checkResult(output);
            int newLimit = first.get("worker_seconds").intValue() + 2;
            harness.runCommand("resume", output, "--max-worker-seconds=" + newLimit);

            assertThat(List.of(first, output.readResult()))
                    .allMatch(result -> result.get("stop_reason").textValue().equals("max_worker_seconds"));
            assertThat(output.readResult().get("worker_seconds").doubleValue()).isGreaterThan(0.9 * newLimit);
            assertThat(output.readRounds().get(1).get("task_kinds")).isNotEmpty();
        }
    }
}
