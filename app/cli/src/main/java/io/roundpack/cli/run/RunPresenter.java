package io.roundpack.cli.run;

import com.google.protobuf.ByteString;
import io.roundpack.api.ProgressListener;
import io.roundpack.api.Run;
import io.roundpack.cli.Console;
import io.roundpack.cli.Signals;
import io.roundpack.engine.RoundReport;
import io.roundpack.engine.StopReason;
import io.roundpack.model.files.PlanCsv;
import io.roundpack.output.Json;
import io.roundpack.output.OutputDirectory;
import io.roundpack.output.ResultFiles;
import io.roundpack.output.RunResult;
import io.roundpack.planning.MoveText;
import io.roundpack.planning.PlanSummary;
import io.roundpack.report.GapDiagnosis;
import io.roundpack.report.ReportHtml;
import io.roundpack.runtime.Logging;
import io.roundpack.store.AtomicFiles;
import java.io.FileOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;
import java.util.Optional;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** The progress lines, the summary and the exit status of the commands that write a result. */
final class RunPresenter {
    private static final int EXIT_HOSTS_DO_NOT_SUFFICE = 3;
    private static final int EXIT_ANSWER_UNKNOWN = 4;

    @Option(
            names = {"-q", "--quiet"},
            description = "Print only warnings and errors.")
    private boolean quiet;

    @Spec(Spec.Target.MIXEE)
    private CommandSpec command;

    private int maxGap = Integer.MAX_VALUE;

    @Option(
            names = "--max-gap",
            paramLabel = "N",
            description = "Exit with status 1 if the hosts exceed the lower bound by more than N.")
    void setMaxGap(int newMaxGap) {
        if (newMaxGap < 0) {
            throw new ParameterException(command.commandLine(), "--max-gap (" + newMaxGap + ") must not be negative.");
        }
        maxGap = newMaxGap;
    }

    void printLine(String line) {
        if (!quiet) {
            Console.printLine(line);
        }
    }

    /** Solves {@code run} and returns the exit status. */
    int solveRun(Run run, Path directory) throws IOException, InterruptedException {
        attachProcess(directory, run::cancel, run::detach);
        printLine("Run " + run.getId());
        return presentResult(run.solve(createListener("")), directory);
    }

    /** Sends this process's log to {@code directory}, and its signals to the given actions. */
    void attachProcess(Path directory, Runnable cancelAction, Runnable detachAction) throws IOException {
        Path logFile = OutputDirectory.getLogFile(directory);
        AtomicFiles.createFile(logFile, ByteString.EMPTY);
        Logging.redirectLog(new FileOutputStream(logFile.toFile(), /* append= */ true));
        // Only Ctrl-C stops a cluster's run. A shutdown of this machine or a closed terminal must not.
        Signals.handleSignal("INT", () -> {
            cancelAction.run();
            printLine("Stopping, and writing the best result so far.");
        });
        Signals.handleSignal("TERM", detachAction);
        Signals.handleSignal("HUP", detachAction);
    }

    /** Returns a listener whose lines start with {@code prefix}. */
    ProgressListener createListener(String prefix) {
        return new ProgressListener() {
            @Override
            public void onRoundCommitted(RoundReport round) {
                printLine(prefix + formatRound(round));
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
        printLine("Lower bound:  " + result.getLowerBound());
        printLine("Gap:          " + result.getGap() + (result.isOptimal() ? " (optimal)" : " (feasible)"));
        GapDiagnosis.explainGap(
                        result.getHostCount(),
                        result.getLowerBound(),
                        result.lastRound().estimates())
                .ifPresent(text -> printLine("Estimate:     " + text));
        result.getAnswer()
                .ifPresent(answer -> printLine("Answer:       "
                        + explainAnswer(answer, result.maxHosts().orElseThrow())));
        printLine("Stopped:      " + explanation);
        printLine(String.format(
                Locale.ROOT,
                "Cost:         %d rounds, %.1f s, %.1f worker-seconds",
                result.lastRound().round(),
                Json.toSeconds(result.wallTime()),
                Json.toSeconds(result.lastRound().totalWorkerTime())));
        printLine("Placement:    " + directory.resolve(PlanCsv.PLACEMENT_FILE_NAME));
        printLine("Result:       " + directory.resolve(ResultFiles.RESULT_FILE_NAME));
        if (Files.exists(directory.resolve(ReportHtml.FILE_NAME))) {
            printLine("Report:       " + directory.resolve(ReportHtml.FILE_NAME));
        } else {
            Console.printWarning("The result has no report. See " + OutputDirectory.getLogFile(directory) + ".");
        }
        printLine((StopText.isFinal(result.stop().reason()) ? "To verify:    " : "To resume:    ")
                + StopText.suggestCommand(result.stop().reason(), /* deadlinePassed= */ false, directory));
        PlanSummary.describePlan(result.plan(), result.moves()).forEach(this::printLine);
        if (reportProblems(result, directory, "") || reportExcessGap(result.getGap(), directory)) {
            return ExitCode.SOFTWARE;
        }
        return switch (result.getAnswer().orElse(RunResult.Answer.YES)) {
            case YES -> ExitCode.OK;
            case NO -> EXIT_HOSTS_DO_NOT_SUFFICE;
            case UNKNOWN -> EXIT_ANSWER_UNKNOWN;
        };
    }

    /** Prints the warnings and errors of {@code result} after {@code prefix}, and returns whether it is a failure. */
    boolean reportProblems(RunResult result, Path directory, String prefix) {
        PlanSummary.listWarnings(result.plan(), result.moves())
                .forEach(warning -> Console.printWarning(prefix + warning));
        String explanation = prefix + StopText.explainStop(result.stop());
        if (result.stop().reason() == StopReason.FAILED) {
            Console.printError(explanation + " See " + OutputDirectory.getLogFile(directory) + ".");
            return true;
        }
        if (StopText.isAbnormal(result.stop().reason())) {
            Console.printWarning(explanation);
        } else if (!result.stop().cause().isEmpty()) {
            Console.printWarning(
                    prefix + "A task failed on every attempt: " + result.stop().cause());
        }
        Optional<String> moveError =
                result.moves().flatMap(moves -> MoveText.explainExceededLimit(result.plan(), moves));
        moveError.ifPresent(message -> Console.printError(prefix + message));
        return moveError.isPresent();
    }

    /** Prints an error and returns true if {@code gap} exceeds --max-gap. */
    boolean reportExcessGap(int gap, Path directory) {
        if (gap > maxGap) {
            Console.printError("The gap (" + gap + ") exceeds --max-gap (" + maxGap + "). The placement in " + directory
                    + " is feasible.");
        }
        return gap > maxGap;
    }

    private static String explainAnswer(RunResult.Answer answer, int maxHosts) {
        return switch (answer) {
            case YES -> "Yes, " + maxHosts + " hosts suffice.";
            case NO -> "No, it is proven that " + maxHosts + " hosts do not suffice.";
            case UNKNOWN -> "It is unknown whether " + maxHosts + " hosts suffice.";
        };
    }

    private static String formatRound(RoundReport round) {
        return String.format(
                Locale.ROOT,
                "round %3d  %7.1f s  hosts %d  bound %d  gap %d  tasks %d  nodes %d  open subtrees %d%s%s",
                round.round(),
                Json.toSeconds(round.totalWallTime()),
                round.incumbentObjective(),
                round.lowerBound(),
                round.incumbentObjective() - round.lowerBound(),
                round.taskCount(),
                round.getNodeCount(),
                round.openSubtreeCount(),
                round.findRefinementObjective().stream()
                        .mapToObj(count -> "  moves " + count)
                        .findFirst()
                        .orElse(""),
                round.cutShort() ? "  (cut short)" : "");
    }
}
