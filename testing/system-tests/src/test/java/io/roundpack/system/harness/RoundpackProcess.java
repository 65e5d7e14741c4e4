package io.roundpack.system.harness;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** One running or finished command. Its output goes to files, so it never blocks on a pipe. */
public final class RoundpackProcess {
    private final List<String> arguments;
    private final Process process;
    private final Path stdoutFile;
    private final Path stderrFile;

    RoundpackProcess(List<String> arguments, Process process, Path stdoutFile, Path stderrFile) {
        this.arguments = arguments;
        this.process = process;
        this.stdoutFile = stdoutFile;
        this.stderrFile = stderrFile;
    }

    public ProcessHandle getHandle() {
        return process.toHandle();
    }

    public String readStdout() {
        return readFile(stdoutFile);
    }

    public String readStderr() {
        return readFile(stderrFile);
    }

    /** Waits until the process exits and asserts its exit status. */
    public RoundpackProcess expectExit(int expectedStatus) {
        Conditions.waitUntil(() -> "exit of " + this, () -> !process.isAlive());
        assertThat(process.exitValue()).as(this::toString).isEqualTo(expectedStatus);
        return this;
    }

    /** Waits until stdout contains {@code expectedText}, and fails if the process exits first. */
    public RoundpackProcess waitForOutput(String expectedText) {
        Conditions.waitUntil(
                () -> "\"" + expectedText + "\" from " + this,
                () -> !process.isAlive() || readStdout().contains(expectedText));
        assertThat(readStdout()).as(this::toString).contains(expectedText);
        return this;
    }

    /** Sends a signal such as INT, TERM, STOP or CONT. */
    public void sendSignal(String signal) {
        sendSignal(getHandle(), signal);
    }

    /** Sends a signal to a process that may have exited. */
    public static void sendSignal(ProcessHandle target, String signal) {
        if (!target.isAlive()) {
            return;
        }
        try {
            new ProcessBuilder("sh", "-c", "kill -s " + signal + " " + target.pid())
                    .start()
                    .onExit()
                    .join();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Sends SIGKILL to this process only, and waits until it has exited. */
    public void kill() {
        process.destroyForcibly().onExit().join();
    }

    /** Sends SIGKILL to this process and all its descendants. */
    public void killProcessTree() {
        Stream.concat(Stream.of(getHandle()), process.descendants()).toList().forEach(ProcessHandle::destroyForcibly);
        process.onExit().join();
    }

    @Override
    public String toString() {
        return "roundpack " + String.join(" ", arguments) + "\nstdout:\n" + readStdout() + "stderr:\n" + readStderr();
    }

    private static String readFile(Path file) {
        try {
            return Files.readString(file);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
