package io.roundpack.cli.run;

import static io.roundpack.model.BadInputException.quoteText;

import io.roundpack.api.FleetResult;
import io.roundpack.api.FleetRun;
import io.roundpack.cli.Console;
import io.roundpack.engine.StopReason;
import io.roundpack.formats.hosts.NextHostsCsv;
import io.roundpack.formats.output.PlanCsv;
import io.roundpack.formats.output.SiteFiles;
import io.roundpack.model.HostAction;
import io.roundpack.model.Plan;
import io.roundpack.model.SkippedCluster;
import io.roundpack.output.RunResult;
import io.roundpack.output.Stop;
import io.roundpack.planning.ClaimText;
import io.roundpack.planning.InputSummary;
import io.roundpack.planning.MoveText;
import io.roundpack.planning.PlanRisks;
import io.roundpack.planning.PlanSummary;
import io.roundpack.report.Savings;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.ToIntFunction;

/** Presents the runs of an input with several clusters, under the output options of {@code presenter}. */
record SitePresenter(RunPresenter presenter, Path directory) {
    private record Column(String header, Function<List<RunResult>, String> formatter) {
        static Column forCount(String header, ToIntFunction<RunResult> value) {
            return new Column(
                    header,
                    results -> Integer.toString(results.stream().mapToInt(value).sum()));
        }

        static Column forCost(String header, Function<RunResult, Optional<BigDecimal>> value) {
            return new Column(
                    header,
                    results -> RunResult.sumCosts(results, value)
                            .map(BigDecimal::toPlainString)
                            .orElse(""));
        }
    }

    private static final List<Column> COST_COLUMNS = List.of(
            Column.forCost("Cost", RunResult::getCost), Column.forCost("Cost bound", RunResult::getCostLowerBound));

    private static final List<Column> COLUMNS = List.of(
            Column.forCount(
                    "VMs", result -> result.plan().getWorkload().getInputVms().size()),
            Column.forCount("Hosts", RunResult::getHostCount),
            Column.forCount("Lower bound", RunResult::getLowerBound),
            new Column(
                    "Gap",
                    results -> RunResult.haveOneObjective(results)
                            ? Long.toString(results.stream()
                                    .mapToLong(RunResult::getGap)
                                    .sum())
                            : ""));
    private static final List<Column> CHANGE_COLUMNS = List.of(
            Column.forCount("Moves", result -> result.plan().listMigrations().size()),
            Column.forCount(
                    "Power off", result -> result.plan().listHostsToPowerOff().size()),
            createHostColumn("Power on", HostAction.Kind.POWER_ON),
            createHostColumn("Add", HostAction.Kind.ADD));

    private static Column createHostColumn(String header, HostAction.Kind kind) {
        return Column.forCount(header, result -> result.plan().listHosts(kind).size());
    }

    /** Solves {@code fleet} and returns the exit status. */
    int solveFleet(FleetRun fleet) throws IOException, InterruptedException {
        presenter.attachProcess(directory, fleet::cancel, fleet::detach);
        return presentResult(fleet.solve(
                cluster -> presenter.createListener(quoteText(cluster) + ": ", fleet.getObjectiveUnit(cluster))));
    }

    /** Prints the summary and the warnings, and returns the exit status. */
    int presentResult(FleetResult fleet) {
        List<RunResult> results = fleet.clusterResults();
        boolean hasCurrentHosts = results.get(0).plan().getWorkload().hasCurrentHosts();
        presenter.printLine("");
        formatTable(results, hasCurrentHosts).forEach(presenter::printLine);
        presenter.printLine("");
        fleet.getAnswer()
                .ifPresent(answer -> presenter.printLine("Answer:       "
                        + RunPresenter.explainAnswer(
                                answer, fleet.limits().maxHosts().orElseThrow())));
        if (hasCurrentHosts) {
            Savings.describeSaving(results).ifPresent(presenter::printLine);
            fleet.describeLimitBound().ifPresent(text -> presenter.printLine("Move limit:   " + text));
            MoveText.describeMemory(fleet.listPlans()).ifPresent(text -> presenter.printLine("Memory moved: " + text));
            fleet.describeDuration().ifPresent(text -> presenter.printLine("Duration:     " + text));
            presenter.printLine(PlanRisks.describeFailures(fleet.listPlans()));
        }
        presenter.printLine("Proof check:  "
                + ClaimText.describeProofCheck(
                        results.stream().map(RunResult::bound).toList()));
        presenter.printLine("Placement:    " + directory.resolve(PlanCsv.PLACEMENT_FILE_NAME));
        if (results.stream().anyMatch(result -> result.plan().getWorkload().toleratesFailure())) {
            presenter.printLine("Restarts:     " + directory.resolve(PlanCsv.RESTARTS_FILE_NAME));
        }
        if (hasCurrentHosts) {
            presenter.printLine("Plan:         " + directory.resolve(PlanCsv.MIGRATIONS_FILE_NAME) + ", "
                    + directory.resolve(PlanCsv.HOSTS_FILE_NAME));
            presenter.printLine("Next hosts:   " + directory.resolve(NextHostsCsv.FILE_NAME));
        }
        presenter.printLine("Result:       " + directory.resolve(SiteFiles.RESULT_FILE_NAME));
        presenter.printReportPath(directory);
        StopReason reason = results.stream()
                .map(RunResult::stop)
                .min(Comparator.comparing(Stop::formatReason, SiteFiles.STOP_REASON_ORDER))
                .orElseThrow()
                .reason();
        presenter.printLine((StopText.isFinal(reason) ? "To verify:    " : "To resume:    ")
                + StopText.suggestCommand(reason, /* deadlinePassed= */ false, directory));
        InputSummary.listInputWarnings(results.get(0).plan().getWorkload().getSource())
                .forEach(Console::printWarning);
        for (RunResult result : results) {
            presenter.reportProblems(result, directory, "Cluster " + quoteCluster(result.plan()) + ": ");
        }
        MoveText.describeSearchedTotal(results).ifPresent(Console::printWarning);
        reportRefusals(fleet.listRefusedClusters());
        fleet.explainExceededLimit().ifPresent(Console::printError);
        if (fleet.hasTotalGap()) {
            presenter.reportExcessGap(fleet.getGap(), fleet.getMaxGap(), directory);
        } else {
            results.stream()
                    .filter(result -> result.getGap() > result.maxGap().orElse(Integer.MAX_VALUE))
                    .forEach(result -> Console.printError(
                            "The gap of cluster " + quoteCluster(result.plan()) + " (" + result.getGap()
                                    + ") exceeds --max-gap (" + result.maxGap().orElseThrow() + ")."));
        }
        return presenter.reportOutcome(fleet.getOutcome());
    }

    static void reportRefusals(List<SkippedCluster> refusedClusters) {
        refusedClusters.forEach(cluster -> Console.printError(PlanRisks.describeRefusal(cluster)));
    }

    private static List<String> formatTable(List<RunResult> results, boolean hasCurrentHosts) {
        List<Column> columns = new ArrayList<>(COLUMNS);
        if (results.stream().anyMatch(result -> result.getCost().isPresent())) {
            columns.addAll(columns.size() - 1, COST_COLUMNS);
        }
        if (hasCurrentHosts) {
            columns.addAll(CHANGE_COLUMNS);
        }
        List<List<String>> rows = new ArrayList<>();
        rows.add(createRow("Cluster", columns.stream().map(Column::header).toList(), "Stopped", "Outcome"));
        for (RunResult result : results) {
            rows.add(createRow(
                    quoteCluster(result.plan()),
                    sumColumns(columns, List.of(result)),
                    result.stop().formatReason(),
                    result.getOutcome().formatName()));
        }
        rows.add(createRow("Total", sumColumns(columns, results), "", ""));
        return PlanSummary.alignColumns(rows);
    }

    private static List<String> sumColumns(List<Column> columns, List<RunResult> results) {
        return columns.stream().map(column -> column.formatter.apply(results)).toList();
    }

    private static List<String> createRow(String first, List<String> middle, String... last) {
        List<String> row = new ArrayList<>(middle);
        row.add(0, first);
        row.addAll(List.of(last));
        return row;
    }

    private static String quoteCluster(Plan plan) {
        return quoteText(String.valueOf(plan.getWorkload().getSource().cluster()));
    }
}
