package io.roundpack.cli.apply;

import static io.roundpack.model.BadInputException.quoteText;

import io.roundpack.apply.ApplyEvent;
import io.roundpack.apply.ApplyListener;
import io.roundpack.cli.Console;
import io.roundpack.drivers.Action;
import io.roundpack.formats.output.ApplyResult;
import java.time.ZoneId;
import java.time.format.DateTimeFormatter;
import java.util.Locale;

/** Prints the progress and the result of {@code apply}. */
record ApplyPresenter(boolean isDryRun, boolean isQuiet) implements ApplyListener {
    private static final int MAX_PROBLEM_COUNT = 20;
    private static final DateTimeFormatter TIME_FORMAT =
            DateTimeFormatter.ofPattern("HH:mm:ss", Locale.ROOT).withZone(ZoneId.systemDefault());

    @Override
    public void onEvent(ApplyEvent event, int endedMoveCount, int moveCount) {
        Action action = event.action();
        String subject = action == null ? "" : action.formatText() + ". " + event.detail();
        String text = switch (event.kind()) {
            case BOUND -> "Result " + event.detail();
            case WINDOW_SET -> "The window ends at " + event.detail() + ".";
            case COMPARED -> event.detail();
            case REPLANNING -> "Planning again. " + event.detail();
            case PLANNED -> "Plan " + event.index() + " has " + moveCount + " moves.";
            case STARTED -> (isDryRun ? "Would " : "Started: ") + subject;
            case COMPLETED -> isDryRun ? "" : "Completed: " + subject;
            case FAILED -> "Failed: " + subject;
            case UNKNOWN -> "Outcome unknown: " + subject;
            case RESET -> "To be repeated: " + subject;
            case OBSOLETE -> "Not needed: " + subject;
            case CLEARED -> "No longer failed: " + subject;
            case SKIPPED -> "Skipped: " + subject;
            case LEFT_DISABLED -> "The driver cannot " + subject + "It stays disabled.";
            case ENDED -> "";
        };
        if (!text.isEmpty()) {
            String progress =
                    isDryRun ? "" : TIME_FORMAT.format(event.time()) + " [" + endedMoveCount + "/" + moveCount + "] ";
            printLine(progress + formatPrefix(event.cluster()) + text.strip());
        }
    }

    @Override
    public void onWarning(String message) {
        Console.printWarning(message);
    }

    void printResult(ApplyResult result) {
        for (ApplyResult.Cluster cluster : result.clusters()) {
            String prefix = formatPrefix(cluster.name());
            cluster.problems().stream().limit(MAX_PROBLEM_COUNT).forEach(problem -> onWarning(prefix + problem));
            if (cluster.problems().size() > MAX_PROBLEM_COUNT) {
                onWarning(prefix + (cluster.problems().size() - MAX_PROBLEM_COUNT) + " more problems"
                        + (isDryRun ? "." : " are in apply/result.json."));
            }
            printLine(prefix + "Moves: " + cluster.completedMoveCount() + " (planned: " + cluster.plannedMoveCount()
                    + ", failed attempts: " + cluster.failedMoveCount() + ", further plans: " + cluster.replanCount()
                    + "). Hosts powered off: " + cluster.poweredOffHosts().size() + ", powered on: "
                    + cluster.poweredOnHosts().size()
                    + (cluster.disabledHosts().isEmpty()
                            ? ""
                            : ", left disabled: " + cluster.disabledHosts().size())
                    + ".");
        }
        String amount = switch (result.getStatus()) {
            case ALL -> "All of the plan";
            case PART -> "A part of the plan";
            case NONE -> "None of the plan";
        };
        printLine(amount + (isDryRun ? " would be done. This dry run has changed nothing." : " is done."));
    }

    private static String formatPrefix(String cluster) {
        return cluster.isEmpty() ? "" : "Cluster " + quoteText(cluster) + ": ";
    }

    private void printLine(String line) {
        if (!isQuiet) {
            Console.printLine(line);
        }
    }
}
