package io.roundpack.drivers.command;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * Runs a program as a child of timeout(1). That parent enforces the timeout even if this process is killed, takes the program
 * out of the terminal's process group so that Ctrl-C aborts no migration, and shows the arguments in the process table for as
 * long as the program runs. See journal/apply.md.
 */
final class SupervisedProgram {
    private static final List<String> SUPERVISOR = List.of("timeout", "--kill-after=10s");
    private static final int PROGRAM_INDEX = SUPERVISOR.size() + 1;

    private final Path path;
    private final Path realPath;

    SupervisedProgram(Path path) {
        this.path = path;
        try {
            realPath = path.toRealPath();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    String getId() {
        return realPath.toString();
    }

    ProcessBuilder createBuilder(List<String> arguments, Duration timeout) {
        List<String> command = new ArrayList<>(SUPERVISOR);
        // A duration of 0 would disable the timeout.
        command.add(BigDecimal.valueOf(Math.max(1, timeout.toMillis()), 3).toPlainString());
        command.add(path.toString());
        command.addAll(arguments);
        return new ProcessBuilder(command);
    }

    /** Returns the arguments of each running instance of the program, whichever process started it. */
    List<List<String>> listRunningArguments() {
        List<List<String>> instances = new ArrayList<>();
        ProcessHandle.allProcesses().forEach(process -> {
            try {
                // ProcessHandle.Info omits the arguments of a long command line.
                byte[] content = Files.readAllBytes(Path.of("/proc", Long.toString(process.pid()), "cmdline"));
                List<String> command = Splitter.on('\0').splitToList(new String(content, UTF_8));
                if (command.size() > PROGRAM_INDEX + 1
                        && command.subList(0, SUPERVISOR.size()).equals(SUPERVISOR)
                        && Files.isSameFile(Path.of(command.get(PROGRAM_INDEX)), realPath)) {
                    // The last argument is terminated too.
                    instances.add(command.subList(PROGRAM_INDEX + 1, command.size() - 1));
                }
            } catch (IOException e) {
                // The process has ended, or runs a program that this user cannot read.
            }
        });
        return instances;
    }
}
