package io.roundpack.system.commands;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.roundpack.api.Run;
import io.roundpack.api.SolveOptions;
import io.roundpack.engine.StopReason;
import io.roundpack.model.InputOptions;
import io.roundpack.model.input.WorkloadReader;
import io.roundpack.output.OutputDirectory;
import io.roundpack.output.RunResult;
import io.roundpack.records.packing.ProblemRecord;
import io.roundpack.records.packing.SolverParameters;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class JavaApiTest extends CommandTestBase {
    @Test
    void aListenerSeesEachRoundAndCanCancel() throws IOException, InterruptedException {
        List<Integer> rounds = new ArrayList<>();
        RunResult result;
        try (Run run = createRun(new SolveOptions())) {
            assertThatThrownBy(() -> Run.open(output.directory(), new SolveOptions()))
                    .hasMessageContaining("is locked");
            result = run.solve(round -> {
                rounds.add(round.round());
                if (round.round() == 2) {
                    run.cancel();
                }
            });
        }

        assertThat(rounds).containsExactly(0, 1, 2);
        assertThat(result.stop().reason()).isEqualTo(StopReason.CANCELLED);
        assertThat(HARD_INSTANCE.checkResult(output).get("hosts").intValue()).isEqualTo(result.getHostCount());
    }

    @ParameterizedTest
    @CsvSource({"5, false, 1800", "120, true, 7200"})
    void theRunStoresItsHorizonAndWhetherItUsesAllWorkers(
            int deadlineMinutes, boolean usesAllWorkers, int expectedHorizon) throws IOException {
        createRun(new SolveOptions()
                        .setDeadline(Duration.ofMinutes(deadlineMinutes))
                        .setUseAllWorkers(usesAllWorkers))
                .close();

        SolverParameters stored = ProblemRecord.parseFrom(OutputDirectory.readRunFile(output.directory())
                        .getDefinition()
                        .getSpec()
                        .getProblem())
                .getParameters();
        assertThat(stored.getHorizonSeconds()).isEqualTo(expectedHorizon);
        assertThat(stored.getUseAllWorkers()).isEqualTo(usesAllWorkers);
    }

    @Test
    void aRunThatCrashedAfterItsFirstFileResumesWithItsRoundLimit() throws IOException, InterruptedException {
        createRun(new SolveOptions().setMaxRounds(0)).close();
        for (Path path : MoreFiles.listFiles(output.directory())) {
            if (!path.endsWith("run.pb")) {
                MoreFiles.deleteRecursively(path, RecursiveDeleteOption.ALLOW_INSECURE);
            }
        }

        try (Run run = Run.open(output.directory(), new SolveOptions())) {
            assertThat(run.solve(round -> {}).stop().reason()).isEqualTo(StopReason.MAX_ROUNDS);
        }
        assertThat(HARD_INSTANCE.checkResult(output).get("rounds").intValue()).isZero();

        try (Run run = Run.open(output.directory(), new SolveOptions())) {
            assertThat(run.solve(round -> run.cancel()).lastRound().round())
                    .as("the last round after a limit that was reached")
                    .isEqualTo(1);
        }
    }

    @Test
    void aStoreThatLostItsLastRoundIsReportedAndTheResultIsKept() throws IOException, InterruptedException {
        try (Run run = createRun(new SolveOptions().setMaxRounds(1))) {
            run.solve(round -> {});
        }
        Files.delete(Collections.max(MoreFiles.listFiles(output.directory().resolve("store/log"))));
        Map<Path, String> files = hashFiles(output.directory());

        assertThatThrownBy(() -> Run.open(output.directory(), new SolveOptions()))
                .hasMessageContaining("rounds 1 to 1 are missing");
        assertThat(hashFiles(output.directory())).isEqualTo(files);
    }

    private Run createRun(SolveOptions options) throws IOException {
        return Run.create(
                WorkloadReader.readWorkload(harness.resolvePath("hard.vbp"), InputOptions.NONE),
                output.directory(),
                options.setWorkerCount(1).setPlanningOverride(planning -> planning.withBudgetRange(1, 1_000_000)));
    }
}
