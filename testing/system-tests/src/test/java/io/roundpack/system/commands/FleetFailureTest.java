package io.roundpack.system.commands;

import static io.roundpack.system.harness.Conditions.waitUntil;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.roundpack.api.Backend;
import io.roundpack.api.FleetResult;
import io.roundpack.api.FleetRun;
import io.roundpack.api.Run;
import io.roundpack.api.RunDeletedException;
import io.roundpack.api.SolveOptions;
import io.roundpack.engine.StopReason;
import io.roundpack.formats.output.SiteIndex;
import io.roundpack.model.Outcome;
import io.roundpack.model.Plan;
import io.roundpack.model.input.WorkloadReader;
import io.roundpack.output.OutputDirectory;
import io.roundpack.output.proto.RunFile;
import io.roundpack.rpc.Credentials;
import io.roundpack.service.master.MasterNode;
import io.roundpack.system.harness.InProcessMaster;
import io.roundpack.system.harness.RoundpackProcess;
import io.roundpack.system.harness.RunServiceProxy;
import io.roundpack.system.harness.StoredResults;
import io.roundpack.system.harness.TestCluster;
import io.roundpack.verifier.output.SiteAudit;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A command on several clusters replaces their results and the totals together, or none. The master runs in this process. */
class FleetFailureTest extends ApiTestBase {
    private TestCluster cluster;
    private MasterNode master;

    @BeforeEach
    void startMaster() throws IOException {
        cluster = new TestCluster(harness, 1);
        master = InProcessMaster.startMaster(cluster);
    }

    @AfterEach
    void stopMaster() throws IOException {
        cluster.close();
        master.close();
    }

    @Test
    void aResumeBesideADeletedRunChangesNoResultAndKeepsTheNewRounds() throws Exception {
        cluster.startWorker(1);
        solveFleet(createOptions().setMaxRounds(0));
        harness.runCommand("delete", getRunDirectory(0));
        Map<Path, String> files = hashResultFiles();
        int roundCount = countRounds(1);
        SolveOptions options = new SolveOptions().setMaxRounds(roundCount);

        assertThatThrownBy(() -> resumeFleet(options, ""))
                .isInstanceOf(RunDeletedException.class)
                .hasMessageNotContaining("one cluster alone");

        assertThat(hashResultFiles()).isEqualTo(files);
        assertThat(countRounds(1)).isGreaterThan(roundCount);
        harness.runCommand("verify", output);
        harness.startStandaloneChecker(output).expectExit(0);
        try (Run run = Run.open(getRunDirectory(1), options)) {
            assertThat(run.solve(round -> {}).lastRound().round()).isGreaterThanOrEqualTo(roundCount);
        }
    }

    @ParameterizedTest
    @CsvSource({"100, executable", "0, max_gap_exceeded"})
    void aFailedSearchOfOneClusterKeepsTheTotals(int maxGap, String outcome) throws Exception {
        solveFleet(new SolveOptions().setMaxRounds(0).setMaxGap(maxGap));
        assertThat(output.readResult().get("outcome").textValue()).isEqualTo(outcome);
        Map<Path, String> files = hashResultFiles();

        assertThat(resumeFleet(new SolveOptions().setMaxRounds(countRounds(0)), "c0")
                        .getOutcome())
                .isEqualTo(Outcome.FAILED);

        assertThat(hashResultFiles()).isEqualTo(files);
        harness.runCommand("verify", output);
    }

    @Test
    void noTotalsOutlastARefutedBoundBesideADamagedCluster() throws Exception {
        solveFleet(new SolveOptions().setMaxRounds(0));
        // A fetch repeats this verdict.
        StoredResults.editRecord(
                getRunDirectory(0),
                record -> record.getBoundBuilder().setStatus("FAILED").setDefect("a false claim"));
        Path runFile = Files.move(getRunDirectory(1).resolve("run.pb"), harness.resolvePath("run.pb"));

        assertThatThrownBy(() -> FleetRun.fetch(output.directory(), new SolveOptions().setMaxGap(100)))
                .isInstanceOf(IOException.class);

        assertThat(output.directory().resolve("result.json")).doesNotExist();
        Files.move(runFile, getRunDirectory(1).resolve("run.pb"));
        var unused = FleetRun.fetch(output.directory(), new SolveOptions().setMaxGap(100));
        assertThat(output.readPossiblyRefutedResult().get("proof_check").textValue())
                .isEqualTo("failed");
        assertThat(output.readPossiblyRefutedResult().get("status").textValue()).isEqualTo("feasible");
        harness.runCommand("verify", output);
    }

    @Test
    void noTotalsOutlastABoundThatACommandOnOneClusterHasRefuted() throws Exception {
        solveFleet(new SolveOptions().setDeadline(Duration.ofMillis(1)));
        StoredResults.editRecord(
                getRunDirectory(0),
                record -> record.getBoundBuilder().setStatus("FAILED").setDefect("a false claim"));

        FleetRun.open(output.directory(), new SolveOptions()).close();

        assertThat(output.directory().resolve("result.json")).doesNotExist();
        assertThat(FleetRun.fetch(output.directory(), new SolveOptions().setMaxGap(100))
                        .clusterResults()
                        .get(0)
                        .stop()
                        .cause())
                .contains("a false claim");
    }

    @Test
    void aFailedSearchOfOneClusterIsTheOutcomeOfTotalsWithoutASearch() throws Exception {
        solveFleet(new SolveOptions().setDeadline(Duration.ofMillis(1)));

        resumeFleet(new SolveOptions().setDeadline(Duration.ofHours(1)).setMaxRounds(1), "c0");

        assertThat(output.readResult().get("outcome").textValue()).isEqualTo("failed");
        harness.runCommand("verify", output);
    }

    @Test
    void aFailedSearchOfOneClusterReplacesCancelledTotalsWithoutASearch() throws Exception {
        try (FleetRun fleet = createFleet(2, 60, createOptions())) {
            fleet.submit();
            for (String runId : fleet.listRunIds()) {
                cluster.getClient().cancelRun(runId);
            }
        }
        assertThat(FleetRun.fetch(output.directory(), new SolveOptions()).getOutcome())
                .isEqualTo(Outcome.CANCELLED);

        resumeFleet(new SolveOptions().setBackend(Backend.createDefault()).setMaxRounds(1), "c0");

        assertThat(output.readResult().get("outcome").textValue()).isEqualTo("failed");
        harness.runCommand("verify", output);
    }

    @Test
    void aLimitThatAllClustersHaveReachedIsRemovedWithoutTotals() throws Exception {
        solveFleet(new SolveOptions().setMaxRounds(0));
        Files.delete(output.directory().resolve("result.json"));

        FleetRun.open(output.directory(), new SolveOptions()).close();

        assertThat(OutputDirectory.readRunFile(getRunDirectory(0)).getMaxRound())
                .isEqualTo(Integer.MAX_VALUE);
    }

    @Test
    void aLimitOnRoundsIsRemovedOnlyAfterAllClustersHaveStopped() throws Exception {
        createFleet(2, 60, new SolveOptions().setMaxRounds(0)).close();
        // As a command that is killed after the result of one cluster.
        try (Run run = Run.open(getRunDirectory(0), new SolveOptions())) {
            assertThat(run.solve(round -> {}).stop().reason()).isEqualTo(StopReason.MAX_ROUNDS);
        }

        FleetRun.open(output.directory(), new SolveOptions()).close();

        assertThat(OutputDirectory.readRunFile(getRunDirectory(0)).getMaxRound())
                .isZero();
        resumeFleet(new SolveOptions(), "");
        FleetRun.open(output.directory(), new SolveOptions()).close();
        assertThat(OutputDirectory.readRunFile(getRunDirectory(0)).getMaxRound())
                .isEqualTo(Integer.MAX_VALUE);
    }

    /** Round 0 proves the host count of the first cluster, whose VMs fit one host. */
    @Test
    void theTotalsHaveTheStopReasonOfTheStatus() throws Exception {
        Path input = writeCurrentHosts(2, 60);
        Files.writeString(input, Files.readString(input).replaceAll("(,[0-9]+){5}(,esx[0-9]+,c0)", ",1,1,1,1,1$2"));
        try (FleetRun fleet = FleetRun.create(
                WorkloadReader.readFleet(input, HOST),
                output.directory(),
                new SolveOptions().setWorkerCount(1).setDeadline(Duration.ofMillis(1)))) {
            fleet.solve(name -> round -> {});
        }

        assertThat(output.readResult().get("stop_reason").textValue())
                .as("the stop_reason of the totals")
                .isEqualTo(readStatus(output).get("stop_reason").textValue());
    }

    @Test
    void theStatusReportsAFirstRunOfAnotherInput() throws Exception {
        try (FleetRun fleet = createFleet(2, 3, new SolveOptions().setDeadline(Duration.ofMillis(1)))) {
            fleet.solve(name -> round -> {});
        }
        Path foreignRun = Files.move(getRunDirectory(0), harness.resolvePath("foreign-run"));
        Files.move(output.directory(), harness.resolvePath("foreign-fleet"));
        solveFleet(new SolveOptions().setDeadline(Duration.ofMillis(1)));
        Files.move(getRunDirectory(0), harness.resolvePath("own-run"));
        Files.move(foreignRun, getRunDirectory(0));

        RoundpackProcess status = harness.startCommand("status", output).expectExit(1);

        assertThat(status.readStderr()).contains("another cluster or input", "\"c0\"");
        assertThat(status.readStdout()).containsPattern("state: +failed").doesNotContain("hosts:", " resume ");
        assertThatThrownBy(() -> resumeFleet(new SolveOptions(), "")).hasMessageContaining("\"c0\"");
    }

    @ParameterizedTest
    @ValueSource(strings = {"result.pb", "store/result-00000001.pb"})
    void aDamagedResultRecordIsRestoredFromItsCopy(String name) throws Exception {
        solveFleet(new SolveOptions().setDeadline(Duration.ofMillis(1)));
        Map<Path, String> files = hashResultFiles();
        Path file = Files.writeString(getRunDirectory(0).resolve(name), "damaged");

        assertThat(harness.startCommand("verify", output).expectExit(1).readStderr())
                .contains(name + " is missing or damaged");
        var unused = FleetRun.fetch(output.directory(), new SolveOptions());

        assertThat(hashResultFiles()).isEqualTo(files);
        assertThat(file).content(ISO_8859_1).isNotEqualTo("damaged");
        harness.runCommand("verify", output);
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "name,host\nvm", "name,host\n\"vm"})
    void statusAdvisesAResumeForAClusterTableThatIsCutShort(String content) throws Exception {
        solveFleet(new SolveOptions().setDeadline(Duration.ofMillis(1)));
        Files.writeString(getRunDirectory(0).resolve("placement.csv"), content);

        assertThat(harness.runCommand("status", output).readStdout()).contains("resume");
    }

    @Test
    void failedTotalsJoinNoDamagedTableThatAFailedClusterHasKept() throws Exception {
        solveFleet(new SolveOptions().setDeadline(Duration.ofMillis(1)));
        // This cluster fails without a new round, because its master does not accept the credentials.
        Path credentials = harness.resolvePath("other-credentials");
        Credentials.generateFiles(credentials);
        Path runDirectory = getRunDirectory(1);
        RunFile.Builder runFile = OutputDirectory.readRunFile(runDirectory).toBuilder();
        OutputDirectory.openRun(
                        runDirectory,
                        new Backend.Cluster(cluster.getBackend().masters(), credentials)
                                .writeSettings(runFile)
                                .build())
                .close();
        Map<Path, String> files = hashOutput("placement\\.csv");
        Files.writeString(runDirectory.resolve("placement.csv"), "name,host\n");

        FleetResult result =
                resumeFleet(new SolveOptions().setDeadline(Duration.ofHours(1)).setMaxRounds(1), "c0");

        assertThat(result.clusterResults()).allMatch(run -> run.getOutcome() == Outcome.FAILED);
        assertThat(runDirectory.resolve("placement.csv")).content().hasLineCount(61);
        assertThat(hashOutput("placement\\.csv"))
                .containsEntry(runDirectory.resolve("placement.csv"), files.get(runDirectory.resolve("placement.csv")));
        harness.runCommand("verify", output);
    }

    @Test
    void aFailedFetchStoresItsOptionsInNoCluster() throws Exception {
        cluster.startWorker(1);
        solveFleet(createOptions().setMaxRounds(0));
        harness.runCommand("delete", getRunDirectory(0));
        Map<Path, String> files = hashResultFiles();
        Map<Path, String> runFiles = hashOutput("run\\.pb");

        try (RunServiceProxy proxy = new RunServiceProxy(cluster.getBackend())) {
            assertThatThrownBy(() ->
                            FleetRun.fetch(proxy.getBackend(), output.directory(), new SolveOptions().setMaxGap(0)))
                    .isInstanceOf(IOException.class);
        }

        assertThat(hashOutput("run\\.pb")).isEqualTo(runFiles);
        assertThat(hashResultFiles()).isEqualTo(files);
        assertThat(Run.fetch(cluster.getBackend(), readRunId(1), harness.resolvePath("copy"))
                        .maxGap())
                .isEmpty();
    }

    @Test
    void totalsThatCannotBeWrittenChangeTheResultOfNoCluster() throws Exception {
        solveFleet(new SolveOptions().setMaxRounds(0).setMaxMoves(10));
        Path blockedFile = output.directory().resolve("hosts.csv");
        Files.delete(blockedFile);
        Files.createDirectory(blockedFile);
        Map<Path, String> files = hashResultFiles();
        SolveOptions options = new SolveOptions().setMaxRounds(countRounds(0));

        assertThatThrownBy(() -> resumeFleet(options, "")).hasMessageContaining("hosts.csv");

        assertThat(hashResultFiles()).isEqualTo(files);
        Files.delete(blockedFile);
        assertThat(resumeFleet(options, "").countMoves()).isLessThanOrEqualTo(10);
        harness.runCommand("verify", output);
    }

    @Test
    void aKillDuringAFetchLeavesTotalsThatFollowFromTheClusters() throws Exception {
        cluster.startWorker(1);
        try (FleetRun fleet = createFleet(20, 3, createOptions().setMaxRounds(0))) {
            fleet.solve(name -> round -> {});
        }
        List<Path> resultFiles = SiteIndex.findRunDirectories(output.directory()).stream()
                .map(directory -> directory.resolve("result.json"))
                .toList();

        ProcessHandle fetch =
                harness.startCommand("fetch", output, "--max-gap=1").getHandle();
        while (fetch.isAlive() && resultFiles.stream().noneMatch(Files::isSymbolicLink)) {
            Thread.onSpinWait();
        }
        fetch.destroyForcibly();
        waitUntil("the end of the fetch", () -> !fetch.isAlive());

        harness.runCommand("verify", output);
        harness.startStandaloneChecker(output).expectExit(0);
        harness.runCommand("fetch", output);
        assertThat(listPaths(output.directory())).noneMatch(Files::isSymbolicLink);
        harness.runCommand("verify", output);
    }

    @ParameterizedTest
    @CsvSource({"resume, false", "fetch, false", "resume, true", "fetch, true"})
    void aDamagedRunFileDeniesNoOtherClusterItsResult(String command, boolean isMissing) throws Exception {
        cluster.startWorker(1);
        try (FleetRun fleet = createFleet(2, 3, createOptions().setMaxRounds(0))) {
            fleet.submit();
        }
        Path file = getRunDirectory(0).resolve("run.pb");
        byte[] content = Files.readAllBytes(file);
        Files.write(file, Arrays.copyOf(content, 40));
        if (isMissing) {
            Files.delete(file);
        }

        assertThat(harness.startCommand(command, output).expectExit(1).readStderr())
                .contains(file.toString());

        auditDirectory(getRunDirectory(1));
        assertThat(output.directory().resolve("result.json")).doesNotExist();
        Files.write(file, content);
        assertThat(resumeFleet(new SolveOptions(), "").getOutcome()).isEqualTo(Outcome.EXECUTABLE);
    }

    @Test
    void aDamagedRunFileLeavesNoOtherRunActiveAfterACancellation() throws Exception {
        try (FleetRun fleet = createFleet(2, 60, createOptions())) {
            fleet.submit();
        }
        Files.writeString(getRunDirectory(0).resolve("run.pb"), "damaged");

        harness.startCommand("cancel", output).expectExit(1);

        assertThat(cluster.getClient().getRunStatus(readRunId(1)).hasStop()).isTrue();
    }

    @Test
    void theRunOfAnotherClusterJoinsNoTotals() throws Exception {
        solveFleet(new SolveOptions().setDeadline(Duration.ofMillis(1)));
        Path temporary = Files.move(getRunDirectory(0), harness.resolvePath("temporary"));
        Files.move(getRunDirectory(1), getRunDirectory(0));
        Files.move(temporary, getRunDirectory(1));
        Map<Path, String> files = hashResultFiles();

        assertThatThrownBy(() -> resumeFleet(new SolveOptions(), ""))
                .isInstanceOf(IOException.class)
                .hasMessageContaining("another cluster or input");

        assertThat(hashResultFiles()).isEqualTo(files);
    }

    @Test
    void aRunWithOtherMoveOptionsJoinsNoTotals() throws Exception {
        solveFleet(new SolveOptions().setDeadline(Duration.ofMillis(1)).setMaxParallelMoves(8));
        Path foreignRun = Files.move(getRunDirectory(0), harness.resolvePath("foreign-run"));
        Files.move(output.directory(), harness.resolvePath("foreign-fleet"));
        solveFleet(new SolveOptions().setDeadline(Duration.ofMillis(1)).setMaxParallelMoves(1));
        Files.move(getRunDirectory(0), harness.resolvePath("own-run"));
        Files.move(foreignRun, getRunDirectory(0));
        Map<Path, String> files = hashResultFiles();

        assertThatThrownBy(() -> resumeFleet(new SolveOptions(), ""))
                .isInstanceOf(IOException.class)
                .hasMessageContaining("different options for moves");
        List<Plan> plans = List.of(
                StoredResults.readResult(getRunDirectory(0)).result().plan(),
                StoredResults.readResult(getRunDirectory(1)).result().plan());
        assertThatThrownBy(
                        () -> SiteAudit.auditSite(output.directory(), SiteIndex.readIndex(output.directory()), plans))
                .hasMessageContaining("differ in max_parallel_moves");
        assertThat(harness.startCommand("status", output).expectExit(1).readStderr())
                .contains("differ in max_parallel_moves");

        assertThat(hashResultFiles()).isEqualTo(files);
    }

    @Test
    void aMissingResultRecordIsWrittenAgain() throws Exception {
        solveFleet(new SolveOptions().setDeadline(Duration.ofMillis(1)).setMaxMoves(10));
        Path file = getRunDirectory(0).resolve("result.pb");
        Files.delete(file);

        assertThat(resumeFleet(new SolveOptions(), "").getOutcome()).isEqualTo(Outcome.NOT_SEARCHED);

        assertThat(file).exists();
        auditDirectory(getRunDirectory(0));
    }

    @Test
    void aClusterWhoseReplacementWasInterruptedIsPartOfTheRollback() throws Exception {
        solveFleet(new SolveOptions().setDeadline(Duration.ofMillis(1)));
        Files.delete(getRunDirectory(0).resolve("run.pb"));
        Files.delete(getRunDirectory(1).resolve("result.json"));
        Map<Path, String> files = hashResultFiles();

        assertThatThrownBy(() -> resumeFleet(new SolveOptions(), "")).hasMessageContaining("keep their results");

        assertThat(hashResultFiles()).isEqualTo(files);
    }

    @Test
    void aMissingRunFileHidesNoOtherClusterFromTheStatus() throws Exception {
        solveFleet(new SolveOptions().setDeadline(Duration.ofMillis(1)));
        Path file = getRunDirectory(0).resolve("run.pb");
        Files.delete(file);

        RoundpackProcess status = harness.startCommand("status", output).expectExit(1);

        assertThat(status.readStdout()).contains(readRunId(1));
        assertThat(status.readStderr()).contains(file.toString());
    }

    @Test
    void theNextCommandsBesideADeletedRunLeadToTotalsWithinTheLimit() throws Exception {
        cluster.startWorker(1);
        try (FleetRun fleet = createFleet(2, 3, createOptions().setMaxMoves(1))) {
            fleet.submit();
        }
        try (Run run = Run.open(getRunDirectory(0), new SolveOptions())) {
            run.solve(round -> {});
        }
        harness.runCommand("delete", getRunDirectory(0));
        String runId = readRunId(1);
        waitUntil(
                "the end of the other run",
                () -> cluster.getClient().getRunStatus(runId).hasStop());

        assertThat(readStatus(output).get("next_command").textValue())
                .endsWith("resume " + getRunDirectory(0) + " --backend local");
        try (Run run = Run.open(getRunDirectory(0), new SolveOptions().setBackend(Backend.createDefault()))) {
            run.solve(round -> {});
        }

        assertThat(FleetRun.fetch(output.directory(), new SolveOptions()).countMoves())
                .isLessThanOrEqualTo(1);
    }

    private SolveOptions createOptions() {
        return new SolveOptions().setBackend(cluster.getBackend()).setClusterRequired(true);
    }

    private FleetRun createFleet(int clusterCount, int vmCount, SolveOptions options) throws IOException {
        return FleetRun.create(
                WorkloadReader.readFleet(writeCurrentHosts(clusterCount, vmCount), HOST),
                output.directory(),
                options.setWorkerCount(1).setPlanningOverride(planning -> planning.withBudgetRange(1, 1000)));
    }

    private void solveFleet(SolveOptions options) throws IOException, InterruptedException {
        try (FleetRun fleet = createFleet(2, 60, options)) {
            fleet.solve(name -> round -> {});
        }
    }

    /** The search of the cluster {@code failingCluster}, if any, fails after its first round. */
    @CanIgnoreReturnValue
    private FleetResult resumeFleet(SolveOptions options, String failingCluster)
            throws IOException, InterruptedException {
        try (FleetRun fleet = FleetRun.open(output.directory(), options)) {
            return fleet.solve(name -> round -> {
                if (name.equals(failingCluster)) {
                    throw new IllegalStateException("The listener is faulty.");
                }
            });
        }
    }

    private int countRounds(int index) throws IOException {
        return Files.readAllLines(getRunDirectory(index).resolve("rounds.jsonl"))
                .size();
    }

    private String readRunId(int index) throws IOException {
        return OutputDirectory.readRunFile(getRunDirectory(index))
                .getDefinition()
                .getRunId();
    }

    private Path getRunDirectory(int index) throws IOException {
        return SiteIndex.findRunDirectories(output.directory()).get(index);
    }
}
