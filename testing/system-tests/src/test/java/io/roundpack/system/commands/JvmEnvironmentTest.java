package io.roundpack.system.commands;

import static java.nio.file.attribute.PosixFilePermissions.asFileAttribute;
import static java.nio.file.attribute.PosixFilePermissions.fromString;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableList;
import io.roundpack.cli.Main;
import io.roundpack.runtime.JavaCommand;
import io.roundpack.service.proto.WorkerGroup;
import io.roundpack.system.harness.Distribution;
import io.roundpack.system.harness.RoundpackProcess;
import io.roundpack.system.harness.TestCluster;
import java.io.File;
import java.io.IOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The JVM options, class loaders and runtimes that users' environments impose. */
class JvmEnvironmentTest extends CommandTestBase {
    /** Loads the program as mvn exec:java does: in a class loader of its own, outside of java.class.path. */
    static final class IsolatingLauncher {
        public static void main(String[] arguments) throws IOException, ReflectiveOperationException {
            List<URL> urls = new ArrayList<>();
            for (String entry : Files.readAllLines(Path.of(arguments[0]))) {
                urls.add(Path.of(entry).toUri().toURL());
            }
            ClassLoader loader = new URLClassLoader(urls.toArray(URL[]::new));
            Thread.currentThread().setContextClassLoader(loader);
            loader.loadClass(arguments[1]).getMethod("main", String[].class).invoke(null, (Object)
                    Arrays.copyOfRange(arguments, 2, arguments.length));
        }
    }

    @Test
    void workersStartWithAnInheritedCollectorAndInitialHeap() throws IOException {
        startOneRound(createLauncher("JAVA_TOOL_OPTIONS=-XX:+UseG1GC -Xms600m")).expectExit(0);

        assertThat(output.readResult().get("complete_tasks").intValue()).isPositive();
    }

    @Test
    void workersStartFromTheClassLoaderOfABuildTool() throws IOException {
        Path classPathFile = Files.write(
                harness.resolvePath("class-path"),
                Splitter.on(File.pathSeparator).split(System.getProperty("java.class.path")));
        List<String> launcher = new ArrayList<>(JavaCommand.createCommand(IsolatingLauncher.class, List.of()));
        launcher.set(
                launcher.indexOf("-cp") + 1,
                Path.of("target/test-classes").toAbsolutePath().toString());
        launcher.addAll(List.of(classPathFile.toString(), Main.class.getName()));

        startOneRound(launcher).expectExit(0);

        assertThat(output.readResult().get("complete_tasks").intValue()).isPositive();
    }

    @Test
    void aWorkerThatCannotStartEndsTheRunWithItsErrorAndRound0() throws IOException {
        // This variable overrides the command line, and the size exceeds only the workers' heap.
        List<String> launcher = createLauncher("_JAVA_OPTIONS=-Xms600m");

        assertThat(startOneRound(launcher).expectExit(1).readStderr())
                .contains("A worker process cannot start", "Initial heap size");
        assertThat(HARD_INSTANCE.checkResult(output).get("stop_reason").textValue())
                .isEqualTo("failed");
    }

    @Test
    void aJvmWithoutTheVectorOptionIsRefusedBeforeAnythingIsCreated() {
        List<String> launcher = new ArrayList<>(createLauncher());
        launcher.removeIf(argument -> argument.startsWith("--add-modules"));

        assertThat(startOneRound(launcher).expectExit(1).readStderr())
                .contains("requires the JVM option --add-modules=jdk.incubator.vector");
        assertThat(output.directory()).doesNotExist();
    }

    @Test
    void aClientThatRunsOutOfHeapNamesTheLimitAndHowToRaiseIt() throws IOException {
        Path input = Files.writeString(
                harness.resolvePath("large.csv"),
                "name,cpu,note\n" + ("vm,1," + "x".repeat(4000) + "\n").repeat(10_000));

        RoundpackProcess solve = harness.startProcess(
                JavaCommand.createCommand(Main.class, List.of("-Xmx64m")),
                "solve",
                input,
                "--host=cpu=64",
                "-o",
                output);

        assertThat(solve.expectExit(1).readStderr())
                .contains("error: The command ran out of memory", "ROUNDPACK_JAVA_OPTIONS=-Xmx")
                .doesNotContain("\tat ");
        assertThat(output.directory()).doesNotExist();
    }

    @Test
    void theLaunchScriptNamesTheModuleThatARuntimeLacks() throws IOException {
        Path javaHome = harness.resolvePath("jre");
        Files.createFile(
                Files.createDirectories(javaHome.resolve("bin")).resolve("java"),
                asFileAttribute(fromString("rwx------")));
        Files.writeString(
                javaHome.resolve("release"), "JAVA_VERSION=\"17.0.15\"\nMODULES=\"java.base java.logging\"\n");
        Path script = Path.of("../../app/cli/src/dist/bin/roundpack").toAbsolutePath();

        RoundpackProcess command =
                harness.startProcess(List.of("env", "JAVA_HOME=" + javaHome, script.toString()), "--version");

        assertThat(command.expectExit(1).readStderr()).contains("jdk.incubator.vector", javaHome.toString());
    }

    @Test
    void theClassArchiveIsAsReadableAsTheInstallationAndNeverRequired() throws IOException {
        Path source = Distribution.findInstallation();
        Path installation = Files.createDirectory(harness.resolvePath("installation"));
        harness.startProcess(List.of("cp", "-R"), source.resolve("bin"), source.resolve("lib"), installation)
                .expectExit(0);
        Files.setPosixFilePermissions(installation.resolve("lib/roundpack-cli.jar"), fromString("rw-r--r--"));
        String javaHome = "JAVA_HOME=" + System.getProperty("java.home");

        harness.startProcess(
                        List.of("env", javaHome, "sh", "-c", "umask 077; exec \"$0\" \"$1\""),
                        installation.resolve("bin/create-class-archive"),
                        Files.writeString(harness.resolvePath("class-list"), "java/lang/Object\n"))
                .expectExit(0);

        for (String name : List.of("lib/classes.jsa", "lib/classes.home")) {
            assertThat(Files.getPosixFilePermissions(installation.resolve(name)))
                    .isEqualTo(fromString("rw-r--r--"));
        }
        Files.delete(installation.resolve("lib/classes.home"));
        harness.startProcess(List.of("env", javaHome), installation.resolve("bin/roundpack"), "--version")
                .expectExit(0);
    }

    @Test
    void anInstalledWorkerExitsWhenOutOfHeapAndHasNoMoreSlotsThanItsHeapAllows() throws IOException {
        try (TestCluster cluster = new TestCluster(harness, 1)) {
            cluster.startMasters();
            RoundpackProcess worker = harness.startProcess(
                    List.of(
                            "env",
                            "JAVA_HOME=" + System.getProperty("java.home"),
                            "ROUNDPACK_JAVA_OPTIONS=-Xmx64m -XX:ActiveProcessorCount=4",
                            Distribution.findInstallation()
                                    .resolve("bin/roundpack")
                                    .toString()),
                    "worker",
                    cluster.getClusterOption());
            cluster.waitUntilHealthy(1);
            assertThat(cluster.getClient().getSnapshot().getWorkerGroups())
                    .extracting(WorkerGroup::getSlotCount)
                    .containsExactly(1);

            // The conflict relation of 20,000 distinct VMs in groups takes 50 MB.
            Path input = Files.writeString(
                    harness.resolvePath("large.csv"),
                    IntStream.rangeClosed(1, 20_000)
                            .mapToObj(vm -> "v" + vm + "," + (20_000 + vm) + ",g" + vm % 100 + "\n")
                            .collect(Collectors.joining("", "name,cpu,anti_affinity_group\n", "")));
            harness.startCommand("solve", input, "--host=cpu=100000", "-o", output, cluster.getClusterOption());

            assertThat(worker.expectExit(3).readStdout()).contains("OutOfMemoryError");
        }
    }

    private static List<String> createLauncher(String... variables) {
        return ImmutableList.<String>builder()
                .add("env")
                .add(variables)
                .addAll(JavaCommand.createCommand(Main.class, List.of("-Xmx1g", "-XX:TieredStopAtLevel=1")))
                .build();
    }

    private RoundpackProcess startOneRound(List<String> launcher) {
        return harness.startProcess(
                launcher, "solve", "hard.vbp", "-o", output, "--workers=1", "--max-budget=10ms", "--max-rounds=1");
    }
}
