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
import java.util.Collections;
import java.util.List;
import java.util.Optional;

/**
 * Runs a program as a child of timeout(1). That parent enforces the timeout even if this process is killed, takes the program
 * out of the terminal's process group so that Ctrl-C aborts no migration, and shows the arguments in the process table for as
 * long as the program runs. See journal/apply.md.
 */
final class SupervisedProgram {
    static final int TIMEOUT_STATUS = 124;
    /** A higher exit status stands for a signal, or for a connection that ssh has lost. */
    static final int MAX_FAILURE_STATUS = 127;

    private static final List<String> SUPERVISOR = List.of("timeout", "--kill-after=10s");
    private static final int PROGRAM_INDEX = SUPERVISOR.size() + 1;
    /** Deletes the file $0, runs its arguments, and writes a status that is a failure to that file. It outlasts a signal to all processes. */
    private static final String RECORDING_SCRIPT = """
            trap : HUP INT TERM
            rm -f "$0" || exit 1
            "$@" && exit
            status=$?
            if ((status <= %d && status != %d)); then
                echo "The program exited with status $status." >"$0" && sync "$0"
            fi
            exit "$status"
            """.formatted(MAX_FAILURE_STATUS, TIMEOUT_STATUS);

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

    /** {@code failureFile} gets a failure even if this process has ended by then. */
    ProcessBuilder createBuilder(List<String> arguments, Duration timeout, Optional<Path> failureFile) {
        List<String> command = new ArrayList<>();
        // Without a duration, timeout only gives the shell its own process group. With -p, it reads no BASH_ENV.
        failureFile.ifPresent(file -> command.addAll(List.of(
                "timeout",
                "0",
                "bash",
                "--norc",
                "-p",
                "-c",
                RECORDING_SCRIPT,
                file.toAbsolutePath().toString())));
        command.addAll(SUPERVISOR);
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
                List<String> words = Splitter.on('\0').splitToList(new String(content, UTF_8));
                // The shell that records a failure has the same words after its own, and ends last.
                List<String> command =
                        words.subList(Math.max(0, Collections.indexOfSubList(words, SUPERVISOR)), words.size());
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
