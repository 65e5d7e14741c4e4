package io.roundpack.system.commands;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import io.roundpack.batch.slurm.PrivateSlurmCluster;
import io.roundpack.cli.Main;
import io.roundpack.runtime.JavaCommand;
import io.roundpack.runtime.Logging;
import io.roundpack.system.harness.ExpectedFailure;
import io.roundpack.system.harness.ProcessHarness;
import io.roundpack.system.harness.RoundpackProcess;
import io.roundpack.system.harness.RunOutput;
import io.roundpack.system.harness.TestInstance;
import java.io.File;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SlurmRunTest {
    private static final TestInstance INSTANCE = TestInstance.createHardInstance();
    private static final List<String> PLANNING_OPTIONS =
            List.of("--workers=2", "--max-rounds=3", "--launch-cost=1s", "--max-budget=1s", "--no-heuristics");

    @TempDir
    private static Path clusterDirectory;

    @AutoClose
    private static PrivateSlurmCluster cluster;

    @AutoClose
    private ProcessHarness harness;

    private Path input;
    private RunOutput output;

    @BeforeAll
    static void startCluster() throws Exception {
        // Unconfigured, the log has three debug lines for each Slurm command.
        Logging.redirectLog(OutputStream.nullOutputStream());
        cluster = PrivateSlurmCluster.startCluster(clusterDirectory);
    }

    @BeforeEach
    void createInput(@TempDir Path directory) throws IOException {
        harness = new ProcessHarness(directory);
        input = INSTANCE.writeVbp(harness.resolvePath("vms.vbp"));
        output = new RunOutput(harness.resolvePath("run"));
    }

    private RoundpackProcess startOnSubmitHost(Object... arguments) {
        // A user's own filters must not hide the run's jobs from it.
        List<String> launcher = new ArrayList<>(List.of("env", "SQUEUE_PARTITION=other", "SCANCEL_PARTITION=other"));
        cluster.getEnvironment().forEach((name, value) -> launcher.add(name + "=" + value));
        launcher.add("PATH=" + harness.resolvePath("bin") + File.pathSeparator + System.getenv("PATH"));
        launcher.addAll(JavaCommand.createCommand(Main.class, List.of()));
        return harness.startProcess(launcher, arguments);
    }

    /** Waits until an element other than {@code excludedElement} has claimed an attempt, and returns its job id. */
    private String waitForBusyElement(String excludedElement) {
        List<String> elements = new ArrayList<>();
        PrivateSlurmCluster.waitUntil(() -> {
            for (String jobName : cluster.runCommand("squeue", "--noheader", "--format=%j")
                    .lines()
                    .toList()) {
                Path claims = output.directory().resolve(Path.of("slurm", jobName, "claimed"));
                if (Files.exists(claims)) {
                    MoreFiles.listFiles(claims)
                            .forEach(claim -> elements.add(claim.toString().replaceAll(".*@|-\\d+$", "")));
                }
            }
            elements.removeIf(excludedElement::equals);
            return !elements.isEmpty();
        });
        return elements.get(0);
    }

    @Test
    void cancelledAndRequeuedTasksAndAKilledDriverGiveTheDigestsOfALocalRun() throws Exception {
        RunOutput localOutput = new RunOutput(harness.resolvePath("local"));
        harness.runCommand("solve", input, "--output", localOutput, PLANNING_OPTIONS);

        RoundpackProcess solve =
                startOnSubmitHost("solve", input, "--output", output, "--backend=slurm", PLANNING_OPTIONS);
        String cancelledElement = waitForBusyElement("");
        assertThat(cluster.runCommand("scancel", cancelledElement)).isEmpty();
        assertThat(cluster.runCommand("scontrol", "requeue", waitForBusyElement(cancelledElement)))
                .isEmpty();
        output.waitForRound(2);
        solve.kill();
        startOnSubmitHost("resume", output).expectExit(0);

        assertThat(output.readRounds())
                .anyMatch(round ->
                        round.get("attempts").intValue() > round.get("tasks").intValue());
        assertThat(output.readStateDigests()).hasSize(4).isEqualTo(localOutput.readStateDigests());
        assertThat(output.directory().resolve("slurm")).isDirectoryNotContaining(Files::isDirectory);
        INSTANCE.checkResult(output);
        harness.runCommand("verify", output);
        cluster.waitUntilQueueIsEmpty();
    }

    @Test
    void requeuedDriverContinuesItsRun() throws Exception {
        RunOutput localOutput = new RunOutput(harness.resolvePath("local"));
        harness.runCommand("solve", input, "--output", localOutput, PLANNING_OPTIONS);
        Path script = Files.writeString(harness.resolvePath("driver.sh"), "#!/bin/sh\nexec \"$@\"\n");
        List<String> command = new ArrayList<>(List.of(
                "sbatch",
                "--parsable",
                "--requeue",
                "--output=" + harness.resolvePath("driver.log"),
                script.toString()));
        command.addAll(JavaCommand.createCommand(Main.class, List.of()));
        command.addAll(List.of("solve", input.toString(), "--output=" + output.directory(), "--backend=slurm"));
        command.addAll(PLANNING_OPTIONS);

        String jobId = cluster.runCommand(command.toArray(String[]::new));
        output.waitForRound(1);
        assertThat(cluster.runCommand("scontrol", "requeue", jobId)).isEmpty();
        cluster.waitUntilQueueIsEmpty();

        assertThat(cluster.runCommand("scontrol", "show", "job", jobId)).contains("JobState=COMPLETED", "Restarts=1");
        assertThat(output.readStateDigests()).isEqualTo(localOutput.readStateDigests());
        INSTANCE.checkResult(output);
    }

    @Test
    void roundsNarrowToTheElementsThatSlurmGrants() throws IOException {
        startOnSubmitHost("solve", input, "--output", output, "--backend=slurm", "--workers=400", "--max-rounds=2")
                .expectExit(0);

        assertThat(output.readRounds())
                .extracting(round -> round.get("cut_short").booleanValue())
                .containsExactly(false, true, false);
        assertThat(output.readRounds().get(2).get("tasks").intValue()).isLessThan(50);
        harness.runCommand("verify", output);
    }

    @Test
    void onlyARestartOfTheSameJobWithTheSameInputContinuesARun() throws IOException {
        startInJob("7", List.of()).expectExit(0);

        assertThat(startInJob("7", List.of()).expectExit(2).readStderr()).contains("already holds a run");
        List<String> restart = List.of("SLURM_RESTART_COUNT=1");
        assertThat(startInJob("8", restart).expectExit(2).readStderr()).contains("already holds a run");
        startInJob("7", restart).expectExit(0);
        Files.writeString(input, "1\n10\n1\n5 1\n");
        assertThat(startInJob("7", restart).expectExit(2).readStderr()).contains("its input has changed");
    }

    @Test
    void aJobKeepsTheRecordOfOneThatIsCreatingTheRun() throws IOException {
        Path record =
                Files.writeString(Files.createDirectories(output.directory()).resolve("slurm-job"), "job 7");

        try (FileChannel channel = FileChannel.open(record, StandardOpenOption.WRITE);
                FileLock unused = channel.lock()) {
            startInJob("8", List.of()).expectExit(2);
        }

        assertThat(record).hasContent("job 7");
        // Job 7 has died without a run.
        startInJob("8", List.of()).expectExit(0);
        startInJob("8", List.of("SLURM_RESTART_COUNT=1")).expectExit(0);
    }

    @Test
    void aControllerThatStopsAfterItsConfigurationFailsNoRun() throws IOException {
        Path wrappers = Files.createDirectory(harness.resolvePath("bin"));
        Path wrapper = Files.writeString(wrappers.resolve("scontrol"), """
                #!/bin/bash
                PATH=${PATH#*:} scontrol "$@" | sed 's/is UP/is DOWN/'
                exit 1
                """);
        assertThat(wrapper.toFile().setExecutable(true)).isTrue();

        startOnSubmitHost("solve", input, "--output", output, "--backend=slurm", "--workers=1", "--max-rounds=1")
                .expectExit(0);
    }

    /** The limit needs an accounting database, so a wrapper enforces it, with Slurm's message. */
    @Test
    void anArrayAboveMaxSubmitJobsIsMadeSmaller() throws IOException {
        rejectSubmissions("QOSMaxSubmitJobPerUserLimit", "[[ \" $* \" == *\" --array=0-0 \"* ]]");

        startOnSubmitHost("solve", input, "--output", output, "--backend=slurm", "--workers=4", "--max-rounds=1")
                .expectExit(0);

        assertThat(output.readResult().get("complete_tasks").intValue()).isGreaterThan(1);
    }

    /** The long form of the exclusion is also an option of solve. */
    @Test
    void aFirstArrayWaitsWhileMaxSubmitJobsIsReached() throws IOException {
        rejectSubmissions("AssocMaxSubmitJobLimit", "! mkdir \"$0.first\" && ! mkdir \"$0.second\"");

        startOnSubmitHost(
                        "solve",
                        input,
                        "--output",
                        output,
                        "--backend=slurm",
                        "--workers=1",
                        "--max-rounds=1",
                        "--sbatch-option=--exclude=drained")
                .expectExit(0);

        assertThat(output.readResult().get("complete_tasks").intValue()).isPositive();
    }

    @ParameterizedTest
    @ValueSource(strings = {"AssocMaxSubmitJobLimit", "QOSMaxSubmitJobPerUserLimit"})
    void aSubmitLimitThatNoJobFillsFailsTheCommand(String limitName) throws IOException {
        rejectSubmissions(limitName, "false");

        RoundpackProcess solve =
                startOnSubmitHost("solve", input, "--output", output, "--backend=slurm", "--workers=1");

        assertThat(solve.expectExit(1).readStderr()).contains(limitName);
    }

    /** Installs an sbatch that reports a full MaxSubmitJobs unless the shell's {@code acceptingCondition} holds. */
    private void rejectSubmissions(String limitName, String acceptingCondition) throws IOException {
        Path wrapper = Files.writeString(
                Files.createDirectory(harness.resolvePath("bin")).resolve("sbatch"),
                """
                #!/bin/bash
                %s && PATH=${PATH#*:} exec sbatch "$@"
                echo "sbatch: error: %s"
                printf "sbatch: error: Batch job submission failed: Job violates accounting/QOS policy "
                echo "(job submit limit, user's size and/or time limits)"
                exit 1
                """.formatted(acceptingCondition, limitName));
        assertThat(wrapper.toFile().setExecutable(true)).isTrue();
    }

    @Test
    void aResumeWithoutTheProgramsOfSlurmFails() throws IOException {
        startOnSubmitHost("solve", input, "--output", output, "--backend=slurm", "--workers=1", "--max-rounds=1")
                .expectExit(0);
        List<String> launcher = new ArrayList<>(List.of("env", "PATH=" + harness.resolvePath("absent")));
        cluster.getEnvironment().forEach((name, value) -> launcher.add(name + "=" + value));
        launcher.addAll(JavaCommand.createCommand(Main.class, List.of()));

        RoundpackProcess resume = harness.startProcess(launcher, "resume", output, "--deadline=1m");

        assertThat(resume.expectExit(1).readStderr()).contains("must be on PATH");
    }

    private RoundpackProcess startInJob(String jobId, List<String> variables) {
        List<String> launcher = new ArrayList<>(List.of("env", "SLURM_JOB_ID=" + jobId));
        launcher.addAll(variables);
        launcher.addAll(JavaCommand.createCommand(Main.class, List.of()));
        return harness.startProcess(launcher, "solve", input, "--output", output, "--max-rounds=0");
    }

    /** Real multi-cluster operation needs an accounting database, so wrappers record the option and remove it. */
    @Test
    void everySlurmCommandAddressesTheClusterOfSbatch() throws IOException {
        Path log = harness.resolvePath("commands.log");
        Path wrappers = Files.createDirectory(harness.resolvePath("bin"));
        for (String name : List.of("sbatch", "squeue", "scancel", "scontrol")) {
            Path wrapper = Files.writeString(wrappers.resolve(name), """
                    #!/bin/bash
                    words=() cluster=default
                    for word; do
                        if [[ $word == --clusters=* ]]; then cluster=${word#*=}; else words+=("$word"); fi
                    done
                    echo "%1$s $cluster" >>'%2$s'
                    PATH=${PATH#*:} exec %1$s "${words[@]}"
                    """.formatted(name, log));
            assertThat(wrapper.toFile().setExecutable(true)).isTrue();
        }

        RoundpackProcess solve = startOnSubmitHost(
                "solve",
                input,
                "--output",
                output,
                "--backend=slurm",
                "--sbatch-option=--clusters=remote",
                "--sbatch-option=--begin=now+1hour");
        PrivateSlurmCluster.waitUntil(
                () -> Files.exists(log) && Files.readString(log).contains("squeue"));
        solve.sendSignal("TERM");
        solve.expectExit(5);

        assertThat(Files.readAllLines(log))
                .containsOnly("scontrol remote", "sbatch remote", "squeue remote", "scancel remote");
        cluster.waitUntilQueueIsEmpty();
    }

    @Test
    void rejectedSubmissionFailsTheCommandAndKeepsTheInitialPlacement() throws IOException {
        RoundpackProcess solve = startOnSubmitHost(
                        "solve", input, "--output", output, "--backend=slurm", "--sbatch-option=--partition=absent")
                .expectExit(1);

        assertThat(solve.readStderr()).contains("invalid partition specified: absent");
        assertThat(INSTANCE.checkResult(output).get("stop_reason").textValue()).isEqualTo("failed");
    }

    @Test
    void elementsWithoutTheLocaleOfTheSubmitHostOpenANonAsciiDirectory() throws IOException {
        // Under the C locale, this JVM can neither pass such a name nor delete it.
        String script = "d=$(printf 'run-\\346\\235\\261'); \"$@\" --output \"$d\"; s=$?; rm -r \"$d\"; exit $s";
        List<String> launcher = new ArrayList<>(List.of("env", "LC_ALL=C.UTF-8"));
        cluster.getEnvironment().forEach((name, value) -> launcher.add(name + "=" + value));
        launcher.addAll(List.of("sh", "-c", script, "sh"));
        launcher.addAll(JavaCommand.createCommand(Main.class, List.of()));

        harness.startProcess(
                        launcher,
                        "solve",
                        input,
                        "--backend=slurm",
                        "--workers=1",
                        "--max-rounds=1",
                        "--sbatch-option=--export=NONE")
                .expectExit(0);
    }

    @Test
    void anArrayThatCannotBeCancelledHasNoTaskLeft() throws Exception {
        // Like a call to a paused controller, it outlasts the command.
        stopRunWithScancel("while kill -0 $PPID; do sleep 0.1; done");
        try (Stream<Path> files = Files.walk(output.directory().resolve("slurm"))) {
            assertThat(files).noneMatch(file -> file.toString().contains("/queued/"));
        } finally {
            startOnSubmitHost("resume", output, "--backend=local", "--max-rounds=0")
                    .expectExit(0);
        }

        assertThat(cluster.listElements("PENDING")).isEmpty();
        assertThat(output.directory().resolve("slurm")).isDirectoryNotContaining(Files::isDirectory);
    }

    @Test
    @ExpectedFailure("the pending elements")
    void anArrayLeavesTheQueueAfterAnOutageAtTheEndOfItsCommand() throws Exception {
        stopRunWithScancel("echo 'Unable to contact slurm controller'; exit 1");
        List<String> elements = cluster.listElements("PENDING");
        cluster.runCommand("scancel", "--me");
        cluster.waitUntilQueueIsEmpty();

        assertThat(elements).as("the pending elements").isEmpty();
    }

    /** Ends a run whose array is pending, with the shell's {@code script} in place of scancel. */
    private void stopRunWithScancel(String script) throws IOException {
        Path wrappers = Files.createDirectory(harness.resolvePath("bin"));
        Path wrapper = Files.writeString(wrappers.resolve("scancel"), "#!/bin/sh\n" + script + "\n");
        assertThat(wrapper.toFile().setExecutable(true)).isTrue();
        RoundpackProcess solve =
                startOnSubmitHost("solve", input, "--output", output, "--backend=slurm", "--sbatch-option=--hold");
        PrivateSlurmCluster.waitUntil(() -> !cluster.listElements("PENDING").isEmpty());
        solve.sendSignal("TERM");
        solve.expectExit(5);
        Files.delete(wrapper);
    }

    @Test
    void aResumeWithoutSlurmCancelsTheArrayOfAKilledDriver() throws Exception {
        RoundpackProcess solve =
                startOnSubmitHost("solve", input, "--output", output, "--backend=slurm", "--sbatch-option=--hold");
        PrivateSlurmCluster.waitUntil(() -> !cluster.listElements("PENDING").isEmpty());
        solve.kill();

        startOnSubmitHost("resume", output, "--backend=local", "--max-rounds=0").expectExit(0);

        assertThat(cluster.listElements("PENDING")).isEmpty();
        assertThat(output.directory().resolve("slurm")).isDirectoryNotContaining(Files::isDirectory);
    }
}
