package io.roundpack.cli.run;

import io.roundpack.api.ProgressListener;
import io.roundpack.api.Run;
import io.roundpack.cli.Console;
import io.roundpack.cli.Signals;
import io.roundpack.engine.RoundReport;
import io.roundpack.engine.StopReason;
import io.roundpack.formats.hosts.NextHostsCsv;
import io.roundpack.formats.output.PlanCsv;
import io.roundpack.model.ObjectiveUnit;
import io.roundpack.model.Outcome;
import io.roundpack.output.Json;
import io.roundpack.output.OutputDirectory;
import io.roundpack.output.RunResult;
import io.roundpack.planning.ClaimText;
import io.roundpack.planning.MoveText;
import io.roundpack.planning.PlanSummary;
import io.roundpack.report.GapDiagnosis;
import io.roundpack.report.ReportHtml;
import io.roundpack.report.Savings;
import io.roundpack.report.TreeForecast;
import io.roundpack.result.ResultFiles;
import io.roundpack.runtime.Logging;
import io.roundpack.store.AtomicFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.OptionalInt;
import picocli.CommandLine.Option;

/** The progress lines, the summary and the exit status of the commands that write a result. */
final class RunPresenter {
    /** For the help. picocli splits it at the first colon. */
    static final String EXIT_STATUSES =
            "0-11:0 if the plan may be executed, 1 for a failure or an exceeded limit, 2 for bad input,"
                    + " 3 and 4 for --max-hosts, 5 if a needed search did not run, 6 if cancelled elsewhere, 7 if hosts are missing, 8 if some clusters have no plan,"
                    + " 9 if a stopped VM has no storage, 10 if one must be relocated first, 11 if an earlier release may have misread the input.";

    @Option(
            names = {"-q", "--quiet"},
            description = "Print only warnings and errors.")
    private boolean quiet;

    void printLine(String line) {
        if (!quiet) {
            Console.printLine(line);
        }
    }

    /** Solves {@code run} and returns the exit status. */
    int solveRun(Run run, Path directory) throws IOException, InterruptedException {
        attachProcess(directory, run::cancel, run::detach);
        printLine("Run " + run.getId());
        return presentResult(run.solve(createListener("", run.getObjectiveUnit())), directory);
    }

    /** Sends this process's log to {@code directory}, and its signals to the given actions. */
    void attachProcess(Path directory, Runnable cancelAction, Runnable detachAction) throws IOException {
        Path logFile = OutputDirectory.getLogFile(directory);
        AtomicFiles.createDirectories(OutputDirectory.getLogDirectory(directory));
        Logging.redirectLog(AtomicFiles.openLog(logFile));
        // Only Ctrl-C stops a cluster's run. A shutdown of this machine or a closed terminal must not.
        Signals.handleSignal("INT", () -> {
            cancelAction.run();
            printLine("Stopping, and writing the best result so far.");
        });
        Signals.handleSignal("TERM", detachAction);
        Signals.handleSignal("HUP", detachAction);
    }

    /** Returns a listener whose lines start with {@code prefix}. */
    ProgressListener createListener(String prefix, ObjectiveUnit unit) {
        return new ProgressListener() {
            @Override
            public void onRoundCommitted(RoundReport round) {
                printLine(prefix + formatRound(round, unit));
            }

            @Override
            public void onWarning(String message) {
                Console.printWarning(prefix + message);
            }
        };
    }

    /** Prints the summary and the warnings, and returns the exit status. */
    int presentResult(RunResult result, Path directory) {
        String explanation = StopText.explainStop(result.stop());
        printLine("");
        printLine("Hosts:        " + result.getHostCount());
        ObjectiveUnit unit = result.plan().getWorkload().getObjectiveUnit();
        result.getCost().ifPresent(cost -> printLine("Host cost:    " + cost.toPlainString()));
        printLine("Lower bound:  " + unit.formatQuantity(result.bound().hostCount()));
        printLine("Gap:          " + result.getGap()
                + (result.isOptimal() ? " (optimal)" : " (feasible" + describeCostGap(result) + ")"));
        Savings.describeSaving(List.of(result)).ifPresent(this::printLine);
        MoveText.describeLimitBound(result).ifPresent(text -> printLine("Move limit:   " + text));
        GapDiagnosis.explainGap(
                        Math.min(
                                result.plan().getObjective(), result.lastRound().incumbentObjective()),
                        result.lastRound().lowerBound(),
                        result.lastRound().estimates(),
                        unit)
                .ifPresent(text -> printLine("Estimate:     " + text));
        TreeForecast.fromRound(result.lastRound())
                .ifPresent(forecast -> printLine("Open tree:    " + forecast.formatSentences()));
        result.getAnswer()
                .ifPresent(answer -> printLine("Answer:       "
                        + explainAnswer(answer, result.maxHosts().orElseThrow())));
        printLine("Proof check:  " + ClaimText.describeProofCheck(List.of(result.bound())));
        printLine("Stopped:      " + explanation);
        printLine(String.format(
                Locale.ROOT,
                "Effort:       %d rounds, %.1f s, %.1f worker-seconds",
                result.lastRound().round(),
                Json.toSeconds(result.wallTime()),
                Json.toSeconds(result.lastRound().totalWorkerTime())));
        printLine("Placement:    " + directory.resolve(PlanCsv.PLACEMENT_FILE_NAME));
        printLine("Result:       " + directory.resolve(ResultFiles.RESULT_FILE_NAME));
        if (Files.exists(directory.resolve(NextHostsCsv.FILE_NAME))) {
            printLine("Next hosts:   " + directory.resolve(NextHostsCsv.FILE_NAME));
        }
        printReportPath(directory);
        printLine((StopText.isFinal(result.stop().reason()) ? "To verify:    " : "To resume:    ")
                + StopText.suggestCommand(result.stop().reason(), /* deadlinePassed= */ false, directory));
        PlanSummary.describePlan(result.plan(), result.moves(), !result.bound().isOwed())
                .forEach(this::printLine);
        reportProblems(result, directory, "");
        reportExcessGap(result.getGap(), result.maxGap(), directory);
        return reportOutcome(result.getOutcome());
    }

    private static String describeCostGap(RunResult result) {
        int objective = result.plan().getObjective();
        return result.getCost().isPresent()
                ? String.format(
                        Locale.ROOT,
                        ", %.2f%% of the cost",
                        100.0 * (objective - result.bound().hostCount()) / objective)
                : "";
    }

    void printReportPath(Path directory) {
        if (Files.exists(directory.resolve(ReportHtml.FILE_NAME))) {
            printLine("Report:       " + directory.resolve(ReportHtml.FILE_NAME));
        } else {
            Console.printWarning("The result has no report. See " + OutputDirectory.getLogFile(directory) + ".");
        }
    }

    /** Prints the warnings and errors of {@code result} after {@code prefix}. */
    void reportProblems(RunResult result, Path directory, String prefix) {
        result.listCaveats().forEach(caveat -> Console.printWarning(prefix + caveat));
        PlanSummary.listWarnings(result.plan(), result.moves())
                .forEach(warning -> Console.printWarning(prefix + warning));
        String explanation = prefix + StopText.explainStop(result.stop());
        if (result.stop().reason() == StopReason.FAILED) {
            Console.printError(explanation + " See " + OutputDirectory.getLogFile(directory) + ".");
            return;
        }
        if (StopText.isAbnormal(result.stop())) {
            Console.printWarning(explanation);
        } else if (!result.stop().cause().isEmpty()) {
            Console.printWarning(
                    prefix + "The run had an error: " + result.stop().cause());
        }
        result.moves()
                .flatMap(moves -> MoveText.explainExceededLimit(result.plan(), moves))
                .ifPresent(message -> Console.printError(prefix + message));
    }

    void reportExcessGap(int gap, OptionalInt maxGap, Path directory) {
        if (gap > maxGap.orElse(Integer.MAX_VALUE)) {
            Console.printError("The gap (" + gap + ") exceeds --max-gap (" + maxGap.getAsInt() + "). The placement in "
                    + directory + " is feasible.");
        }
    }

    /** Returns the exit status, after an error line if no earlier line accounts for it. */
    int reportOutcome(Outcome outcome) {
        String explanation = switch (outcome) {
            case CANCELLED -> "The run was cancelled, so its plan is not to be executed.";
            case NOT_SEARCHED -> "No search ran, so the plan is only the initial placement.";
            case MOVES_NOT_SEARCHED ->
                "The search for few moves did not run or ended early, so the plan is not to be executed. Resume the run with a new --deadline.";
            case HOSTS_MISSING -> "The plan cannot be executed: it needs hosts that --hosts does not list.";
            case STORAGE_MISSING ->
                "The plan cannot be executed: a stopped VM must leave its host, and no other was found that has storage for it and suits its pin and groups. It has no to_host in "
                        + PlanCsv.UNPLANNED_FILE_NAME + ".";
            case RELOCATION_REQUIRED ->
                "The plan uses the storage of a stopped VM. Execute it only after the relocations in "
                        + PlanCsv.UNPLANNED_FILE_NAME + ".";
            case INPUT_OUTDATED ->
                "An earlier release may have dropped a rule of the input, so the plan is not to be executed.";
            case CLUSTERS_REFUSED -> "Some clusters have no plan. The plans of the others may be executed.";
            case FAILED,
                    MAX_MOVES_EXCEEDED,
                    WINDOW_EXCEEDED,
                    MAX_GAP_EXCEEDED,
                    MAX_HOSTS_INSUFFICIENT,
                    MAX_HOSTS_UNKNOWN,
                    EXECUTABLE -> "";
        };
        if (!explanation.isEmpty()) {
            Console.printError(explanation);
        }
        return outcome.getExitStatus();
    }

    static String explainAnswer(RunResult.Answer answer, int maxHosts) {
        return switch (answer) {
            case YES -> "Yes, " + maxHosts + " hosts suffice.";
            case NO -> "No, it is proven that " + maxHosts + " hosts do not suffice.";
            case UNKNOWN -> "It is unknown whether " + maxHosts + " hosts suffice.";
        };
    }

    private static String formatRound(RoundReport round, ObjectiveUnit unit) {
        return String.format(
                Locale.ROOT,
                "round %3d  %7.1f s  %s %s  bound %s  gap %d  tasks %d  nodes %d  open subtrees %d%s%s%s",
                round.round(),
                Json.toSeconds(round.totalWallTime()),
                unit.objective().formatName(),
                unit.formatQuantity(round.incumbentObjective()),
                unit.formatQuantity(round.lowerBound()),
                unit.toScaledInteger(round.incumbentObjective() - round.lowerBound()),
                round.taskCount(),
                round.getNodeCount(),
                round.openSubtreeCount(),
                round.findRefinementObjective().stream()
                        .mapToObj(count -> "  moves " + count)
                        .findFirst()
                        .orElse(""),
                TreeForecast.fromRound(round)
                        .map(forecast -> "  " + forecast.formatBriefly())
                        .orElse(""),
                round.cutShort() ? "  (cut short)" : "");
    }
}
