package io.roundpack.system.commands;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.roundpack.api.FleetRun;
import io.roundpack.api.ProgressListener;
import io.roundpack.api.Run;
import io.roundpack.api.SolveOptions;
import io.roundpack.engine.StopReason;
import io.roundpack.migration.MoveSummary.TradeOff;
import io.roundpack.model.InputOptions;
import io.roundpack.model.Outcome;
import io.roundpack.model.input.WorkloadReader;
import io.roundpack.output.RunResult;
import io.roundpack.output.Stop;
import io.roundpack.planning.MigrationPhase;
import io.roundpack.planning.MoveText;
import io.roundpack.system.harness.ExpectedFailure;
import io.roundpack.system.harness.StoredResults;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

/** A search for moves that ends after one short round, and leaves the incumbent as the plan on the fewest hosts. */
class NeedlessMovesTest extends ApiTestBase {
    /** Enough for the search by shards. */
    private static final int VM_COUNT = 2600;

    private static final int CAPACITY = 1_000_000;
    private static final InputOptions CPU_HOST = InputOptions.forHost(Map.of("cpu", Integer.toString(CAPACITY)));

    /** Each large VM fills a host with exactly one small VM, and now has another. One host is overloaded. */
    private Path writeNight(int smallClusterCount) throws IOException {
        List<String> lines = new ArrayList<>(List.of("name,cpu,current_host,cluster"));
        for (int pair = 0; pair < VM_COUNT / 2; pair++) {
            int demand = 340_000 + 100 * pair;
            lines.add("small%d,%d,esx%d,large".formatted(pair, demand, pair == 1 ? 0 : pair + 20));
            lines.add("large%d,%d,esx%d,large".formatted(pair, CAPACITY - demand, pair));
        }
        for (int cluster = 0; cluster < smallClusterCount; cluster++) {
            lines.add("a%d,1,x%d,small%d".formatted(cluster, cluster, cluster));
        }
        return Files.write(harness.resolvePath("night.csv"), lines);
    }

    private static SolveOptions createOptions() {
        return new SolveOptions()
                .setWorkerCount(1)
                .setMaxRounds(0)
                .setPlanningOverride(planning -> planning.withBudgetRange(1, 1_000_000));
    }

    private static ProgressListener cancelAfterFirstPass(Runnable cancellation) {
        return round -> {
            if (round.refinement().getOwnRound()) {
                cancellation.run();
            }
        };
    }

    /** Resumes with the limit that {@code advice} names for {@code results}, and returns that limit. */
    private int followAdvice(String advice, List<RunResult> results) throws IOException {
        Matcher matcher =
                Pattern.compile("Resume the run with --max-moves (\\d+)").matcher(advice);
        assertThat(matcher.find()).as(advice).isTrue();
        int maxMoves = Integer.parseInt(matcher.group(1));
        List<TradeOff> advisedRows =
                results.stream().map(NeedlessMovesTest::findAdvisedRow).toList();
        assertThat(advisedRows.stream().mapToInt(TradeOff::moveCount).sum()).isEqualTo(maxMoves);
        JsonNode before = output.readResult();
        Object rounds = hashOutput("rounds\\.jsonl");

        harness.runCommand("resume", output, "--max-moves", maxMoves);

        JsonNode after = output.readResult();
        assertThat(after.get("outcome").textValue()).isEqualTo("executable");
        // A cluster of a site whose stored plans all exceed its share gets a repair, which may save moves on the same
        // hosts.
        assertThat(after.get("migrations").intValue()).isBetween(results.size() > 1 ? 1 : maxMoves, maxMoves);
        assertThat(after.get("hosts").intValue())
                .isEqualTo(advisedRows.stream().mapToInt(TradeOff::hostCount).sum());
        assertThat(after.get("max_moves").intValue()).isEqualTo(maxMoves);
        assertThat(after.get("hosts").intValue())
                .isGreaterThan(before.get("hosts").intValue());
        assertThat(hashOutput("rounds\\.jsonl")).isEqualTo(rounds);
        harness.runCommand("verify", output, "--full");
        harness.startStandaloneChecker(output).expectExit(0);
        return maxMoves;
    }

    /** Returns the second row of {@code result} if it lacks a search for moves, and otherwise the first. */
    private static TradeOff findAdvisedRow(RunResult result) {
        return result.moves().orElseThrow().tradeOffs().get(result.moveSearchMissing() ? 1 : 0);
    }

    @Test
    void aDeadlineDoesNotMakeThePlanExecutableButTheAdvisedLimitDoes() throws Exception {
        RunResult cancelled;
        try (Run run =
                Run.create(WorkloadReader.readWorkload(writeNight(0), CPU_HOST), output.directory(), createOptions())) {
            cancelled = run.solve(cancelAfterFirstPass(run::cancel));
        }

        RunResult result =
                StoredResults.writeResult(output.directory(), new Stop(StopReason.DEADLINE), cancelled.bound());

        assertThat(result.migrationPhase()).contains(MigrationPhase.INCOMPLETE);
        assertThat(result.getHostCount()).isEqualTo(result.lastRound().incumbentObjective());
        assertThat(result.plan().countMovedVms()).isGreaterThanOrEqualTo(VM_COUNT / 2);
        assertThat(result.getOutcome()).isEqualTo(Outcome.MOVES_NOT_SEARCHED);
        auditDirectory(output.directory());

        int maxMoves = followAdvice(String.join(" ", result.listCaveats()), List.of(result));

        try (Run run =
                Run.open(output.directory(), new SolveOptions().setMaxRounds(0).setDeadline(Duration.ofHours(1)))) {
            RunResult later = run.solve(cancelAfterFirstPass(run::cancel));
            assertThat(later.lastRound().round())
                    .isGreaterThan(result.lastRound().round());
            assertThat(later.plan().listMigrations()).hasSizeLessThanOrEqualTo(maxMoves);
        }
        auditDirectory(output.directory());
        harness.startCommand("resume", output, "--max-moves=0").expectExit(1);
        assertThat(output.readResult().get("outcome").textValue()).isEqualTo("max_moves_exceeded");
    }

    @Test
    void aLimitBelowAllStoredPlansGetsTheValidCurrentPlacement() throws Exception {
        try (Run run = createRunWithCurrentHosts(60, new SolveOptions())) {
            run.cancel();
            assertThat(run.solve(round -> {}).moves().orElseThrow().tradeOffs()).allMatch(row -> row.moveCount() > 0);
        }

        RunResult result = Run.limitMoves(output.directory(), new SolveOptions().setMaxMoves(0));

        assertThat(result.plan().listMigrations()).isEmpty();
        auditDirectory(output.directory());
    }

    @Test
    void theAdvisedLimitOfASiteAppliesToItsTotal() throws Exception {
        List<RunResult> results;
        try (FleetRun fleet = FleetRun.create(
                WorkloadReader.readFleet(writeNight(1), CPU_HOST), output.directory(), createOptions())) {
            results = fleet.solve(
                            cluster -> cluster.equals("large") ? cancelAfterFirstPass(fleet::cancel) : round -> {})
                    .clusterResults();
        }
        assertThat(output.readResult().get("outcome").textValue()).isEqualTo("moves_not_searched");
        harness.startCommand("resume", output.directory().resolve("clusters/1-large"), "--max-moves=1")
                .expectExit(2);

        var unused = followAdvice(MoveText.describeSearchedTotal(results).orElseThrow(), results);
    }

    @Test
    @ExpectedFailure("a plan must exist while the search for hosts continues")
    void aLargeNightHasAPlanBeforeItsSearchForHostsEnds() throws Exception {
        SolveOptions options = createOptions().setMaxRounds(100);
        try (Run run = createRunWithCurrentHosts(VM_COUNT, options)) {
            RunResult result = run.solve(round -> {
                if (round.round() == 3) {
                    run.cancel();
                }
            });

            assertThat(result.lastRound().isOptimal()).isFalse();
            assertThat(output.readRounds())
                    .as("a plan must exist while the search for hosts continues")
                    .anyMatch(round -> round.has("migrations"));
        }
    }

    @Test
    void aRecordCannotStateASearchThatTheLedgerLacks() throws Exception {
        try (Run run =
                Run.create(WorkloadReader.readWorkload(writeNight(0), CPU_HOST), output.directory(), createOptions())) {
            assertThat(run.solve(cancelAfterFirstPass(run::cancel)).moveSearchMissing())
                    .isTrue();
        }

        StoredResults.forgeResult(
                output.directory(),
                record -> record.setMoveSearchMissing(false).setSearchedHostCount(record.getHostCount()));

        assertThat(harness.startCommand("verify", output).expectExit(1).readStderr())
                .contains("states a search for moves");
    }

    @Test
    void aResultOfRelease080KeepsItsOutcome() throws Exception {
        RunResult result;
        try (Run run =
                Run.create(WorkloadReader.readWorkload(writeNight(0), CPU_HOST), output.directory(), createOptions())) {
            result = run.solve(cancelAfterFirstPass(run::cancel));
        }

        StoredResults.editRecord(
                output.directory(),
                record -> record.clearMoveSearchMissing().setSearchedHostCount(result.getHostCount()));

        assertThat(StoredResults.readResult(output.directory()).result().getOutcome())
                .isEqualTo(Outcome.EXECUTABLE);
    }
}
