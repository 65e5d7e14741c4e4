package io.roundpack.system.harness;

import static org.assertj.core.api.Assertions.assertThat;

import io.roundpack.cli.Main;
import io.roundpack.runtime.JavaCommand;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/** Runs commands as separate processes with a private ROUNDPACK_HOME, and kills those that remain when it is closed. */
public final class ProcessHarness implements AutoCloseable {
    private final Path directory;
    private final List<RoundpackProcess> processes = new ArrayList<>();

    /** Keeps all files under {@code directory}, which is also the working directory of each command. */
    public ProcessHarness(Path directory) {
        this.directory = directory;
    }

    public Path resolvePath(String name) {
        return directory.resolve(name);
    }

    /**
     * Writes an executable file through another process. If this one wrote it, a child that another test starts at that moment
     * would inherit the descriptor, and the program would fail with "Text file busy".
     */
    public Path writeProgram(String name, String text) throws IOException {
        Path source = Files.writeString(resolvePath(name + ".source"), text);
        startProcess(List.of("install"), source, resolvePath(name)).expectExit(0);
        return resolvePath(name);
    }

    /** Runs a command and asserts that it succeeds. */
    public RoundpackProcess runCommand(Object... arguments) {
        return startCommand(arguments).expectExit(0);
    }

    /** Starts a command. Each argument is converted to a string, and a list to one argument per element. */
    public RoundpackProcess startCommand(Object... arguments) {
        return startProcess(createLauncher(arguments), arguments);
    }

    /** Starts a command in a JVM without compilers, which is many times slower. */
    public RoundpackProcess startInterpreted(Object... arguments) {
        List<String> launcher = new ArrayList<>(createLauncher(arguments));
        launcher.add(launcher.indexOf("-cp"), "-Xint");
        return startProcess(launcher, arguments);
    }

    /** Starts check_run.py on an output directory. */
    public RoundpackProcess startStandaloneChecker(Object outputDirectory) {
        Path script = Path.of("../../solver/verifier/standalone/check_run.py").toAbsolutePath();
        return startProcess(List.of("python3", script.toString()), outputDirectory);
    }

    /** Starts a command from a build that differs from this one in its code version. */
    public RoundpackProcess startOtherVersion(Object... arguments) throws IOException {
        Path classes = directory.resolve("other-version");
        Path resources = Files.createDirectories(classes.resolve("io/roundpack/runtime"));
        if (Files.notExists(resources.resolve("task-code.txt"))) {
            Files.writeString(resources.resolve("task-code.txt"), "other sources");
        }
        List<String> launcher = new ArrayList<>(createLauncher(arguments));
        int classPathIndex = launcher.indexOf("-cp") + 1;
        launcher.set(classPathIndex, classes + File.pathSeparator + launcher.get(classPathIndex));
        return startProcess(launcher, arguments);
    }

    /** Starts {@code launcher} with {@code arguments}. */
    public synchronized RoundpackProcess startProcess(List<String> launcher, Object... arguments) {
        List<String> words = flattenArguments(Arrays.asList(arguments)).toList();
        Path stdoutFile = directory.resolve("process-" + processes.size() + ".stdout");
        Path stderrFile = directory.resolve("process-" + processes.size() + ".stderr");
        ProcessBuilder builder = new ProcessBuilder(
                        Stream.concat(launcher.stream(), words.stream()).toArray(String[]::new))
                .directory(directory.toFile())
                .redirectOutput(stdoutFile.toFile())
                .redirectError(stderrFile.toFile());
        if (isInterruptIgnored()) {
            builder.command().addAll(0, List.of("env", "--default-signal=INT"));
        }
        builder.environment().put("ROUNDPACK_HOME", directory.resolve("home").toString());
        try {
            RoundpackProcess process = new RoundpackProcess(words, builder.start(), stdoutFile, stderrFile);
            processes.add(process);
            return process;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public synchronized void close() {
        processes.forEach(RoundpackProcess::killProcessTree);
        // A refuted bound leaves the exit status at 0.
        assertThat(processes)
                .filteredOn(process -> process.readStderr().contains("has refuted the search's bound"))
                .as("the commands with a false bound")
                .isEmpty();
    }

    private static List<String> createLauncher(Object... arguments) {
        // Only a worker runs long enough to gain from the optimizing JIT compiler.
        int compilationLevel = arguments[0].equals("worker") ? 4 : 1;
        return JavaCommand.createCommand(
                Main.class, List.of("-XX:+UseSerialGC", "-XX:TieredStopAtLevel=" + compilationLevel));
    }

    /** A script's background job ignores SIGINT. Its descendants inherit that, and a JVM then installs no handler. */
    private static boolean isInterruptIgnored() {
        try (Stream<String> lines = Files.lines(Path.of("/proc/self/status"))) {
            // SIGINT is bit 1 of the hexadecimal mask.
            return lines.anyMatch(line -> line.matches("SigIgn:.*[2367abef]"));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static Stream<String> flattenArguments(List<?> arguments) {
        return arguments.stream()
                .flatMap(argument ->
                        argument instanceof List<?> list ? flattenArguments(list) : Stream.of(argument.toString()));
    }
}
