package io.roundpack.system.exactness;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.roundpack.api.Run;
import io.roundpack.api.SolveOptions;
import io.roundpack.check.CheckedBound;
import io.roundpack.engine.RunLimits;
import io.roundpack.engine.RunOptions;
import io.roundpack.engine.StopReason;
import io.roundpack.engine.testing.InProcessBackend;
import io.roundpack.migration.DeliveredPlan;
import io.roundpack.migration.SitePlans;
import io.roundpack.model.Outcome;
import io.roundpack.output.OutputDirectory;
import io.roundpack.output.RunResult;
import io.roundpack.output.Stop;
import io.roundpack.result.ResultBuilder;
import io.roundpack.result.ResultFiles;
import io.roundpack.runtime.TaskCode;
import io.roundpack.store.DirectoryRunStore;
import io.roundpack.system.harness.ProcessHarness;
import io.roundpack.system.harness.StoredResults;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a command claims that has no time for a search or for a proof check. */
class ResultWithoutTimeTest {
    /** Two odd cycles. The arithmetic gives 2 hosts, the prices 3 and the branching 4. */
    private static final String CYCLES = """
            name,a,b,anti_affinity_group
            v1,40.00000000000000000000000001,1,g0;g1;g2
            v2,41,1,g3;g4;g5
            v3,42,1,g6;g7;g8
            w1,1,40,g0;g3;g6
            w2,1,41,g1;g4;g7
            w3,1,42,g2;g5;g8
            """;

    @Test
    void anUncheckedBoundForRoundedDemandsKeepsTheOneThatWasProved(@TempDir Path parent) throws Exception {
        LocalRun run = LocalRun.readInput(parent, CYCLES, Map.of("a", "100", "b", "100"));
        RunResult first = run.solveRun(new SolveOptions().setMaxRounds(0));
        while (first.getLowerBound() < 3 && first.lastRound().round() < 5) {
            first = run.resumeRun(
                    new SolveOptions().setMaxRounds(first.lastRound().round() + 1));
        }
        assertThat(first.getLowerBound()).isEqualTo(3);
        new InProcessBackend(TaskCode.createTaskFunction(), 1, InProcessBackend.Faults.NONE)
                .createDriver(DirectoryRunStore.open(run.directory().resolve("store")))
                .startRun(
                        RunOptions.fromSpec(OutputDirectory.readRunFile(run.directory())
                                .getDefinition()
                                .getSpec()),
                        RunLimits.NONE.withMaxRound(10),
                        report -> {});

        RunResult second = run.writeResult(new CheckedBound(2, CheckedBound.Status.PASSED, "", Duration.ZERO, false));

        assertThat(second.lastRound().lowerBound()).isEqualTo(4);
        assertThat(second.getLowerBound()).isEqualTo(3);
        try (ProcessHarness harness = new ProcessHarness(parent)) {
            harness.runCommand("verify", run.directory(), "--full");
            Run.open(run.directory(), new SolveOptions().setMaxGap(100)).close();
            assertThat(StoredResults.reviseResult(run.directory(), OptionalInt.empty())
                            .getLowerBound())
                    .isEqualTo(3);
            harness.runCommand("verify", run.directory(), "--full");
        }
        assertThat(run.resumeRun().getLowerBound()).isEqualTo(4);
        run.auditFiles();
    }

    @Test
    void aResumeBeforeTheDeadlineChecksAnOwedBound(@TempDir Path parent) throws Exception {
        LocalRun run = LocalRun.readInput(
                parent, CYCLES.replace(".00000000000000000000000001", ""), Map.of("a", "100", "b", "100"));
        RunResult first = run.solveRun(new SolveOptions().setDeadline(Duration.ofHours(1)));
        // The verdict of a check that was interrupted.
        assertThat(run.writeResult(CheckedBound.createUnchecked(first.getLowerBound()))
                        .stop()
                        .reason())
                .isEqualTo(StopReason.UNCHECKED_BOUND);
        Path placement = run.directory().resolve("placement.csv");
        byte[] expectedPlacement = Files.readAllBytes(placement);

        try (Run cancelled = Run.open(run.directory(), new SolveOptions())) {
            cancelled.cancel();
            assertThat(cancelled.solve(round -> {}).bound().status()).isEqualTo(CheckedBound.Status.OWED);
        }
        RunResult second = run.resumeRun();

        assertThat(second.bound().status()).isEqualTo(CheckedBound.Status.PASSED);
        assertThat(second.lastRound().round()).isEqualTo(first.lastRound().round());
        assertThat(placement).hasBinaryContent(expectedPlacement);
        run.auditFiles();
    }

    @Test
    void aBoundWhoseCheckIsOwedProvesNoOptimum(@TempDir Path parent) throws Exception {
        LocalRun run = LocalRun.readInput(parent, "name,cpu\na,6\nb,6\nc,7\nd,7\n", Map.of("cpu", "10"));
        RunResult first = run.solveRun(new SolveOptions());

        RunResult result = run.writeResult(CheckedBound.createUnchecked(first.getLowerBound()));

        assertThat(result.isOptimal()).isFalse();
        assertThat(readFields(run, "outcome", "status", "stop_reason", "lower_bound", "proven_lower_bound"))
                .containsExactly("executable", "feasible", "unchecked_bound", "4", "3");
        assertThat(run.readReport()).doesNotContain("proven optimal", "proven lower bound");
        run.auditFiles();
        try (ProcessHarness harness = new ProcessHarness(parent)) {
            assertThat(harness.runCommand("verify", run.directory()).readStdout())
                    .doesNotContain("optimal");
        }
        run.resumeRun();
        assertThat(readFields(run, "status", "stop_reason", "proven_lower_bound"))
                .containsExactly("optimal", "optimal", "");
    }

    @Test
    void aBoundWhoseCheckIsOwedAnswersNoLimitOnHosts(@TempDir Path parent) throws Exception {
        LocalRun run = LocalRun.readInput(parent, "name,cpu\na,6\nb,6\nc,7\nd,7\n", Map.of("cpu", "10"));
        assertThat(run.solveRun(new SolveOptions().setMaxHosts(3)).getOutcome())
                .isEqualTo(Outcome.MAX_HOSTS_INSUFFICIENT);

        assertThat(run.writeResult(CheckedBound.createUnchecked(4)).getOutcome())
                .isEqualTo(Outcome.MAX_HOSTS_UNKNOWN);

        run.auditFiles();
        assertThat(run.resumeRun().getOutcome()).isEqualTo(Outcome.MAX_HOSTS_INSUFFICIENT);
    }

    @Test
    void anOwedOptimumOfAnEarlierReleaseVerifiesAndIsRestated(@TempDir Path parent) throws Exception {
        LocalRun run = LocalRun.readInput(parent, "name,cpu\na,6\nb,6\nc,7\nd,7\n", Map.of("cpu", "10"));
        run.solveRun(new SolveOptions());
        StoredResults.forgeResult(
                run.directory(),
                record -> record.clearLimitsClaimsToProof().getBoundBuilder().setStatus("OWED"));
        assertThat(readFields(run, "status", "proof_check")).containsExactly("optimal", "owed");
        run.auditFiles();

        assertThat(StoredResults.reviseResult(run.directory(), OptionalInt.empty())
                        .stop()
                        .reason())
                .isEqualTo(StopReason.UNCHECKED_BOUND);

        assertThat(readFields(run, "status", "proof_check")).containsExactly("feasible", "owed");
    }

    private static List<String> readFields(LocalRun run, String... names) throws IOException {
        return Stream.of(names)
                .map(run.readResult()::path)
                .map(JsonNode::asText)
                .toList();
    }

    @Test
    void anInterruptedCheckKeepsTheVerdictOnTheMovesOfTheSameRound(@TempDir Path parent) throws Exception {
        LocalRun run = LocalRun.readInput(parent, "name,cpu,current_host\na,2,h1\nb,3,h2\n", Map.of("cpu", "10"));
        assertThat(run.solveRun(new SolveOptions()).bound().getMoveStatus()).isEqualTo(CheckedBound.Status.PASSED);

        RunResult second = run.writeResult(new CheckedBound(1, CheckedBound.Status.PASSED, "", Duration.ZERO, true));

        assertThat(second.bound().getMoveStatus()).isEqualTo(CheckedBound.Status.PASSED);
        run.auditFiles();
    }

    @Test
    void aPlanThatMeetsTheBoundNeedsNoSearch(@TempDir Path parent) throws Exception {
        // Eight full hosts, after one VM has moved to another of them. No greedy placement finds them again.
        Random random = new Random(1);
        StringBuilder table = new StringBuilder("name,a,b,current_host\n");
        for (int host = 0; host < 8; host++) {
            int[] rest = {1000, 1000};
            for (int index = 0; index < 3; index++) {
                int a = index == 2 ? rest[0] : 250 + random.nextInt(150);
                int b = index == 2 ? rest[1] : 250 + random.nextInt(150);
                rest[0] -= a;
                rest[1] -= b;
                table.append("v%d-%d,%d,%d,%s\n".formatted(host, index, a, b, host + index == 0 ? "h1" : "h" + host));
            }
        }
        LocalRun input = LocalRun.readInput(parent, table.toString(), Map.of("a", "1000", "b", "1000"));

        LocalRun searched = new LocalRun(input.workload(), parent.resolve("searched"));
        RunResult optimum = searched.solveRun(new SolveOptions());
        try (Run run = Run.create(input.workload(), input.directory(), new SolveOptions().setWorkerCount(1))) {
            run.cancel();
            assertThat(run.solve(round -> {}).lastRound().isOptimal()).isFalse();
        }
        // It stands for a plan with which the client's search for few moves has saved a host.
        SitePlans.Cluster plans;
        try (OutputDirectory output = searched.openDirectory()) {
            ResultBuilder builder = new ResultBuilder(output, searched.workload());
            plans = builder.getPlans(builder.readResult().orElseThrow());
        }
        ResultBuilder.CheckedPlan plan = new ResultBuilder.CheckedPlan(
                DeliveredPlan.fromContent(input.workload(), plans.problem(), plans.content()),
                plans.content(),
                OptionalInt.empty());

        try (OutputDirectory output = input.openDirectory()) {
            RunResult result = new ResultFiles(output)
                    .publishResult(new ResultBuilder(output, input.workload())
                            .buildResult(plan, new Stop(StopReason.DEADLINE), optimum.bound(), Duration.ZERO));

            assertThat(result.isOptimal()).isTrue();
            assertThat(result.getOutcome()).isEqualTo(Outcome.EXECUTABLE);
        }
        input.auditFiles();
    }
}
