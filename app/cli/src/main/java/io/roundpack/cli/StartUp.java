package io.roundpack.cli;

import io.roundpack.runtime.Logging;
import io.roundpack.runtime.StandbyWorker;
import io.roundpack.runtime.WarmUp;
import java.io.OutputStream;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Starts what a command will need on other threads, from its unparsed arguments, because parsing them is itself slow. See
 * journal/cold-start.md.
 */
final class StartUp {
    private StartUp() {}

    /** Starts what runs while the parser is built. Returns the completion of the logging setup, before which nothing may log. */
    static CompletableFuture<Void> prepareCommand(List<String> arguments) {
        // picocli would search all jars for Groovy, and load java.sql for converters that no option has.
        System.setProperty("picocli.disable.closures", "true");
        System.setProperty("picocli.converters.excludes", "java.sql.*,java.time.*");
        if (isSolve(arguments)) {
            WarmUp.startInput();
            WarmUp.startPlatform();
        }
        return CompletableFuture.runAsync(() -> {
            Logging.redirectLog(OutputStream.nullOutputStream());
            if (usesCluster(arguments)) {
                WarmUp.startTransport(/* usesTls= */ true);
            } else if (writesResult(arguments)) {
                WarmUp.startTasks();
            }
            if (writesResult(arguments)) {
                WarmUp.startOutput();
            }
        });
    }

    /** Starts what only local workers need. Any earlier, it would take the cores from the parser and the input. */
    static void prepareWorkers(List<String> arguments) {
        if (isSolve(arguments) && usesLocalWorkers(arguments)) {
            StandbyWorker.startWorker(guessWorkerCount(arguments));
        }
        if (writesResult(arguments) && !usesCluster(arguments)) {
            WarmUp.startTransport(/* usesTls= */ false);
        }
    }

    private static boolean isSolve(List<String> arguments) {
        return arguments.indexOf("solve") == 0;
    }

    private static boolean writesResult(List<String> arguments) {
        return !arguments.isEmpty() && List.of("solve", "resume", "fetch").contains(arguments.get(0));
    }

    private static boolean usesCluster(List<String> arguments) {
        return (" " + String.join(" ", arguments)).contains(" --cluster");
    }

    private static boolean usesLocalWorkers(List<String> arguments) {
        for (String argument : arguments) {
            if (argument.startsWith("--cluster") || argument.startsWith("--backend") || argument.equals("--help")) {
                return false;
            }
        }
        return true;
    }

    private static int guessWorkerCount(List<String> arguments) {
        Matcher option = Pattern.compile(" --workers[ =]([1-9]\\d{0,8})").matcher(String.join(" ", arguments));
        return option.find() ? Integer.parseInt(option.group(1)) : Integer.MAX_VALUE;
    }
}
