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

    /** Returns the completion of the logging setup, before which nothing may log. */
    static CompletableFuture<Void> prepareCommand(List<String> arguments) {
        boolean isSolve = arguments.indexOf("solve") == 0;
        // picocli would search all jars for Groovy, and load java.sql for converters that no option has.
        if (!Boolean.getBoolean("x.nopico")) {
        System.setProperty("picocli.disable.closures", "true");
        System.setProperty("picocli.converters.excludes", "java.sql.*,java.time.*");
        }
        if (isSolve && usesLocalWorkers(arguments) && !Boolean.getBoolean("x.sblate") && !Boolean.getBoolean("x.nosb")) {
            StandbyWorker.startWorker(guessWorkerCount(arguments));
        }
        if (isSolve) {
            WarmUp.startInput();
            if (!Boolean.getBoolean("x.noplat")) WarmUp.startPlatform();
        }
        return CompletableFuture.runAsync(() -> {
            Logging.redirectLog(OutputStream.nullOutputStream());
            startWarmUp(arguments);
        });
    }

    static void afterParser(List<String> arguments) {
        if (Boolean.getBoolean("x.sblate") && usesLocalWorkers(arguments)) StandbyWorker.startWorker(guessWorkerCount(arguments));
        if (Boolean.getBoolean("x.outlate")) WarmUp.startOutput();
        if (Boolean.getBoolean("x.twlate") && usesLocalWorkers(arguments)) WarmUp.startTransport(false);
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

    private static void startWarmUp(List<String> arguments) {
        boolean usesCluster = arguments.stream().anyMatch(argument -> argument.startsWith("--cluster"));
        boolean writesResult =
                !arguments.isEmpty() && List.of("solve", "resume", "fetch").contains(arguments.get(0));
        if (writesResult && !Boolean.getBoolean("x.outlate")) {
            WarmUp.startOutput();
        }
        if (writesResult && !Boolean.getBoolean("x.twlate") && !Boolean.getBoolean("x.notw") || usesCluster) {
            WarmUp.startTransport(usesCluster);
        }
    }
}
