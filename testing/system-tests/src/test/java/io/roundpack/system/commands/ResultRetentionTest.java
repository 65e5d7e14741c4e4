package io.roundpack.system.commands;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assumptions.assumeThat;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import com.google.common.io.MoreFiles;
import io.roundpack.api.Backend;
import io.roundpack.api.FleetRun;
import io.roundpack.api.Run;
import io.roundpack.api.SolveOptions;
import io.roundpack.engine.RunDriver;
import io.roundpack.engine.RunLimits;
import io.roundpack.engine.RunOptions;
import io.roundpack.engine.RunStop;
import io.roundpack.engine.StopReason;
import io.roundpack.engine.testing.InProcessBackend;
import io.roundpack.formats.output.PlanCsv;
import io.roundpack.migration.MovePolicy;
import io.roundpack.model.InputOptions;
import io.roundpack.model.Outcome;
import io.roundpack.model.Plan;
import io.roundpack.model.input.WorkloadReader;
import io.roundpack.output.OutputDirectory;
import io.roundpack.output.RunResult;
import io.roundpack.output.Stop;
import io.roundpack.result.ResultBuilder;
import io.roundpack.result.ResultLedger;
import io.roundpack.rpc.Credentials;
import io.roundpack.runtime.TaskCode;
import io.roundpack.service.master.MasterNode;
import io.roundpack.service.proto.RunStatus;
import io.roundpack.store.BlobId;
import io.roundpack.store.ChecksummedFiles;
import io.roundpack.store.DirectoryRunStore;
import io.roundpack.system.harness.InProcessMaster;
import io.roundpack.system.harness.StoredResults;
import io.roundpack.system.harness.TestCluster;
import io.roundpack.system.harness.TestInstance;
import io.roundpack.verifier.ledger.LedgerAudit;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A delivered result is replaced only by a complete one, and the same round keeps its plan. */
class ResultRetentionTest extends ApiTestBase {
    private static final Path RESOURCES = Path.of("src/test/resources").toAbsolutePath();

    @Test
    void aResultThatCannotBeWrittenChangesNoFile() throws IOException, InterruptedException {
        solveRun(new SolveOptions().setMaxRounds(0));
        Path blockedFile = output.directory().resolve("root-prices.json");
        Files.delete(blockedFile);
        Files.createDirectory(blockedFile);
        Map<Path, String> files = hashResultFiles();

        assertThatThrownBy(() -> resumeRun(new SolveOptions().setMaxRounds(1))).isInstanceOf(IOException.class);

        assertThat(hashResultFiles()).isEqualTo(files);
        Files.delete(blockedFile);
        assertThat(resumeRun(new SolveOptions().setMaxRounds(1)).lastRound().round())
                .isOne();
        auditDirectory(output.directory());
    }

    @Test
    void eachDamagedPackIsNamedAndNoFileChanges() throws IOException {
        copyDirectory(RESOURCES.resolve("release-0.2.0/open-pool-tree"));
        Path path = output.directory();
        OutputDirectory.openRun(path, OutputDirectory.readRunFile(path)).close();
        for (Path pack : MoreFiles.listFiles(path.resolve("store/packs"))) {
            byte[] content = Files.readAllBytes(pack);
            byte[] damaged = content.clone();
            damaged[content.length / 2] ^= 1;
            Files.write(pack, damaged);
            Map<Path, String> files = hashFiles(path);

            assertThatThrownBy(() -> OutputDirectory.openRun(
                            path,
                            OutputDirectory.readRunFile(path).toBuilder()
                                    .setMaxGap(7)
                                    .build()))
                    .isInstanceOf(IOException.class)
                    .hasMessageContaining(pack.getFileName().toString());
            assertThatThrownBy(() -> LedgerAudit.auditRun(DirectoryRunStore.openReadOnly(path.resolve("store"))))
                    .as("no verdict on the ledger")
                    .isInstanceOf(IOException.class);

            assertThat(hashFiles(path)).isEqualTo(files);
            Files.write(pack, content);
        }
    }

    @ParameterizedTest
    @CsvSource({"release-0.2.0/open-pool-tree, 100", "format-1/open-pricing-tree, 0", "format-1/packing-frontier, 100"})
    void aNewLimitOnTheGapKeepsThePlanOfAnEarlierRelease(String name, int maxGap)
            throws IOException, InterruptedException {
        copyDirectory(RESOURCES.resolve(name));
        Map<Path, String> tables = hashOutput(".*\\.csv");
        int round = output.readResult().get("rounds").intValue();

        RunResult result = resumeRun(
                new SolveOptions().setMaxGap(maxGap).setMaxRounds(round).setDeadline(Duration.ofMinutes(5)));

        assertThat(hashOutput(".*\\.csv")).isEqualTo(tables);
        assertThat(result.getOutcome()).isEqualTo(maxGap == 0 ? Outcome.MAX_GAP_EXCEEDED : Outcome.EXECUTABLE);
        assertThat(output.readResult().get("max_gap").intValue()).isEqualTo(maxGap);
        auditDirectory(output.directory());
    }

    @ParameterizedTest
    @ValueSource(strings = {"root-prices.json", "hosts.csv", "migrations.csv"})
    void aMissingFileOfTheFirstReleaseKeepsItsPlacement(String fileName) throws Exception {
        copyDirectory(RESOURCES.resolve("format-1/run"));
        Map<Path, String> tables = hashOutput("placement\\.csv");
        List<String> hostRows = readHostRows();
        Files.delete(output.directory().resolve(fileName));

        resumeRun(new SolveOptions());

        assertThat(hashFiles(output.directory())).containsAllEntriesOf(tables);
        assertThat(readHostRows()).isEqualTo(hostRows);
        harness.runCommand("verify", output);
    }

    /** Omits the temporary hosts, which the order of the moves of release 0.1.0 may add. */
    private List<String> readHostRows() throws IOException {
        Path file = output.directory().resolve("hosts.csv");
        return Files.exists(file)
                ? Files.readAllLines(file).stream()
                        .filter(row -> !row.endsWith(",temporary"))
                        .toList()
                : List.of();
    }

    /** Releases 0.4.0 to 0.6.0 added an outcome to such a result, whose result.pb may be lost. */
    @ParameterizedTest
    @ValueSource(strings = {"", "\"outcome\": \"executable\","})
    void aResumeOrdersTheMovesOfTheFirstRelease(String addedField) throws Exception {
        copyDirectory(RESOURCES.resolve("format-1/run"));
        Map<Path, String> placement = hashOutput("placement\\.csv");
        Path file = output.directory().resolve("result.json");
        Files.writeString(file, Files.readString(file).replaceFirst("\\{", "{" + addedField));

        RunResult result = resumeRun(new SolveOptions());

        assertThat(result.plan().isOrdered()).isTrue();
        assertThat(readMigrations()).isNotEmpty().isEqualTo(result.plan().listMigrations());
        assertThat(hashOutput("placement\\.csv")).isEqualTo(placement);
        auditDirectory(output.directory());
    }

    @Test
    void theLossOfBothRecordsKeepsTheOrderedPlanOfTheFirstRelease() throws Exception {
        copyDirectory(RESOURCES.resolve("format-1/run"));
        resumeRun(new SolveOptions());
        Map<Path, String> placement = hashOutput("placement\\.csv");
        Files.delete(output.directory().resolve("result.pb"));
        Files.delete(output.directory().resolve("result.json"));

        resumeRun(new SolveOptions());

        assertThat(hashOutput("placement\\.csv"))
                .as("the placement without both records")
                .isEqualTo(placement);
    }

    @Test
    void anAuditIgnoresTheRoundsThatAreCommittedAfterItsStart() throws Exception {
        solveRun(new SolveOptions().setMaxRounds(0));
        Path path = output.directory();
        ResultLedger ledger = ResultLedger.readLedger(path);
        commitRoundWithoutResult(path);
        try (OutputDirectory directory = OutputDirectory.openRun(path, OutputDirectory.readRunFile(path))) {
            assertThat(directory.getRoundLog().finishLog()).hasSizeGreaterThan(1);
        }

        assertThatCode(ledger::auditFiles).doesNotThrowAnyException();
    }

    @Test
    void aLostRecordKeepsAnEditOfTheNextHosts() throws Exception {
        try (Run run = createRunWithCurrentHosts(6, new SolveOptions().setDeadline(Duration.ofMillis(1)))) {
            run.solve(round -> {});
        }
        Path file = output.directory().resolve("next-hosts.csv");
        String edited = Files.readString(file).replace("esx0", "renamed");
        Files.writeString(file, edited);
        Files.delete(output.directory().resolve("result.pb"));

        resumeRun(new SolveOptions());

        assertThat(file).hasContent(edited);
    }

    @Test
    void aFailedImportKeepsThePlanOfTheFirstRelease() throws Exception {
        copyDirectory(RESOURCES.resolve("format-1/run"));
        Path path = output.directory();
        Map<Path, String> files = hashResultFiles();
        Map<Path, String> tables = hashOutput("placement\\.csv");
        List<String> hostRows = readHostRows();
        Path blockedFile = Files.createDirectory(path.resolve("report.html"));

        assertThatThrownBy(() -> resumeRun(new SolveOptions())).isInstanceOf(IOException.class);

        assertThat(hashResultFiles()).isEqualTo(files);
        Files.delete(blockedFile);
        resumeRun(new SolveOptions());
        assertThat(hashFiles(path)).containsAllEntriesOf(tables);
        assertThat(readHostRows()).isEqualTo(hostRows);
        auditDirectory(path);
    }

    @Test
    void everyLostResultFileIsRestoredFromTheStore() throws Exception {
        try (Run run = createRunWithCurrentHosts(200, new SolveOptions().setDeadline(Duration.ofMillis(1)))) {
            run.solve(round -> {});
        }
        Map<Path, String> files = hashResultFiles();
        for (Path file :
                hashOutput(".*\\.(csv|html)|result\\..*|root-prices\\.json").keySet()) {
            Files.delete(file);
        }

        resumeRun(new SolveOptions());

        assertThat(hashResultFiles()).isEqualTo(files);
    }

    @Test
    void aChangedResultIsANewRecordWhoseHashIsItsId() throws Exception {
        solveRun(new SolveOptions().setMaxRounds(0));
        Map<Path, String> firstRecord = hashOutput("result-.*");
        String firstId = output.readResult().get("result_id").textValue();

        resumeRun(new SolveOptions().setMaxRounds(0).setMaxGap(100));

        assertThat(hashOutput("result-.*")).hasSize(2).containsAllEntriesOf(firstRecord);
        assertThat(StoredResults.listRecordFiles(output.directory()))
                .map(file ->
                        BlobId.hashContent(ChecksummedFiles.readContent(file)).toString())
                .containsExactly(firstId, output.readResult().get("result_id").textValue())
                .doesNotHaveDuplicates();
    }

    @ParameterizedTest
    @ValueSource(strings = {"0.2.0/current-hosts", "0.2.0/move-limit", "0.3.0/count-tree", "0.5.0/storage"})
    void aMissingRecordOfAnEarlierReleaseChangesNoTable(String name) throws Exception {
        copyDirectory(RESOURCES.resolve("release-" + name));
        assertResumeRestoresFile("result.pb");
    }

    @Test
    void aMissingRecordKeepsAPlanThatDependsOnTheRemainingTime() throws Exception {
        RunResult result;
        try (Run run = createRunWithCurrentHosts(200, new SolveOptions().setDeadline(Duration.ofMillis(1)))) {
            result = run.solve(round -> {});
        }
        Path path = output.directory();
        Files.delete(path.resolve("result.pb"));
        Files.delete(Iterables.getOnlyElement(StoredResults.listRecordFiles(path)));

        try (OutputDirectory directory = OutputDirectory.openRun(path, OutputDirectory.readRunFile(path))) {
            for (Duration fallbackTime : List.of(Duration.ZERO, Duration.ofSeconds(2))) {
                assertThat(new ResultBuilder(directory, result.plan().getWorkload())
                                .preparePlan(fallbackTime)
                                .delivered()
                                .plan()
                                .listMigrations())
                        .isEqualTo(result.plan().listMigrations());
            }
        }
        assertResumeRestoresFile("result.pb");
    }

    private void assertResumeRestoresFile(String fileName) throws Exception {
        Path path = output.directory();
        Map<Path, String> tables = hashOutput("(placement|hosts|unplanned)\\.csv");
        List<Plan.Migration> migrations = readMigrations();
        Files.deleteIfExists(path.resolve(fileName));

        resumeRun(new SolveOptions());

        assertThat(path.resolve(fileName)).exists();
        assertThat(hashFiles(path)).containsAllEntriesOf(tables);
        assertThat(readMigrations()).isEqualTo(migrations);
        harness.runCommand("verify", path);
    }

    private List<Plan.Migration> readMigrations() throws IOException {
        Path file = output.directory().resolve("migrations.csv");
        return output.readResult().has("migration_steps")
                ? PlanCsv.parseMigrations(Files.readAllBytes(file))
                : List.of();
    }

    @Test
    void aRewriteByAFetchKeepsTheOutcomeOfAnOwnCancellation() throws IOException, InterruptedException {
        try (TestCluster cluster = new TestCluster(harness, 1);
                MasterNode unused = InProcessMaster.startMaster(cluster)) {
            String runId;
            try (Run run = createRun(
                    new SolveOptions().setBackend(cluster.getBackend()).setClusterRequired(true))) {
                run.submit();
                runId = run.getId();
            }
            assertThat(cluster.getClient().cancelRun(runId).hasStop()).isTrue();
            Path path = output.directory();
            // The command that cancels a run writes this stop.
            RunResult first =
                    writeResultAgain(Run.fetch(cluster.getBackend(), runId, path), new Stop(StopReason.CANCELLED));

            assertThat(Run.fetch(cluster.getBackend(), runId, path, new SolveOptions().setMaxGap(100))
                            .getOutcome())
                    .isEqualTo(first.getOutcome())
                    .isNotEqualTo(Outcome.CANCELLED);

            for (String fileName : List.of("result.json", "result.pb")) {
                Files.delete(path.resolve(fileName));
                assertThat(Run.fetch(cluster.getBackend(), runId, path).getOutcome())
                        .as("without %s", fileName)
                        .isEqualTo(first.getOutcome());
            }
        }
    }

    @Test
    void aCancellationWithoutARecordedOriginIsNotRewrittenAsAnOwnOne() throws Exception {
        assertThat(fetchCancellationWithoutOrigin(new SolveOptions().setMaxGap(100)))
                .isEqualTo(Outcome.CANCELLED);
    }

    @Test
    void aPlainFetchReportsARemoteCancellationOfAnEarlierRelease() throws Exception {
        assertThat(fetchCancellationWithoutOrigin(new SolveOptions()))
                .as("the outcome of a remote cancellation")
                .isEqualTo(Outcome.CANCELLED);
    }

    /** A null {@code content} stands for a deleted file. */
    @ParameterizedTest
    @CsvSource({"run, {", "run, ''", "run,", "packing-frontier, {"})
    void aTruncatedResultOfTheFirstReleaseIsWrittenAgain(String name, @Nullable String content) throws Exception {
        copyDirectory(RESOURCES.resolve("format-1").resolve(name));
        Map<Path, String> tables = hashOutput("placement\\.csv");
        List<String> hostRows = readHostRows();
        Path file = output.directory().resolve("result.json");
        Files.delete(file);
        if (content != null) {
            Files.writeString(file, content);
        }

        assertThatCode(() -> resumeRun(new SolveOptions())).doesNotThrowAnyException();

        assertThat(hashFiles(output.directory())).containsAllEntriesOf(tables);
        assertThat(readHostRows()).isEqualTo(hostRows);
        auditDirectory(output.directory());
    }

    @Test
    void aFailureAfterNewRoundsReplacesACancelledResultWithoutASearch() throws Exception {
        RunResult first = solveRun(new SolveOptions().setDeadline(Duration.ofMillis(1)));
        Stop cancellation = Stop.fromStatus(RunStatus.newBuilder()
                .setStop(RunStop.newBuilder().setReason(StopReason.CANCELLED))
                .build());
        assertThat(writeResultAgain(first, cancellation).getOutcome()).isEqualTo(Outcome.CANCELLED);

        try (Run run = Run.open(
                output.directory(),
                new SolveOptions().setDeadline(Duration.ofHours(1)).setMaxRounds(1))) {
            run.solve(round -> {
                throw new IllegalStateException("The listener is faulty.");
            });
        }

        assertThat(output.readResult().get("rounds").intValue()).isOne();
        auditDirectory(output.directory());
    }

    private Outcome fetchCancellationWithoutOrigin(SolveOptions options) throws Exception {
        try (TestCluster cluster = new TestCluster(harness, 1);
                MasterNode unused = InProcessMaster.startMaster(cluster)) {
            String runId;
            try (Run run = createRun(
                    new SolveOptions().setBackend(cluster.getBackend()).setClusterRequired(true))) {
                run.submit();
                runId = run.getId();
            }
            assertThat(cluster.getClient().cancelRun(runId).hasStop()).isTrue();
            Path path = output.directory();
            assertThat(Run.fetch(cluster.getBackend(), runId, path).getOutcome())
                    .isEqualTo(Outcome.CANCELLED);
            // As release 0.2.0 wrote it after any cancellation.
            StoredResults.editRecord(
                    path, record -> record.clearIndex().clearCause().clearBound());
            Path jsonFile = path.resolve("result.json");
            Files.writeString(jsonFile, Files.readString(jsonFile).replaceFirst("\"outcome\".*", ""));

            return Run.fetch(cluster.getBackend(), runId, path, options).getOutcome();
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "root-prices.json", "result.pb", "result.json"})
    void aFailureWithoutANewRoundKeepsTheResult(String missingFileName) throws IOException, InterruptedException {
        try (TestCluster cluster = new TestCluster(harness, 1);
                MasterNode unused = InProcessMaster.startMaster(cluster)) {
            solveRun(new SolveOptions().setBackend(cluster.getBackend()).setMaxRounds(0));
            if (!missingFileName.isEmpty()) {
                Files.delete(output.directory().resolve(missingFileName));
            }
            Map<Path, String> files = hashResultFiles();
            Path otherCredentials = harness.resolvePath("other-credentials");
            Credentials.generateFiles(otherCredentials);

            RunResult result = resumeRun(new SolveOptions()
                    .setBackend(new Backend.Cluster(cluster.getBackend().masters(), otherCredentials)));

            assertThat(result.stop().reason()).isEqualTo(StopReason.FAILED);
            assertThat(hashResultFiles()).isEqualTo(files);
        }
    }

    private RunResult writeResultAgain(RunResult result, Stop stop) throws IOException {
        return StoredResults.writeResult(output.directory(), stop, result.bound());
    }

    @Test
    void aFailedFetchOfSeveralClustersLeavesCompleteTotals() throws IOException, InterruptedException {
        Path input = Files.writeString(
                harness.resolvePath("site.csv"),
                "name,cpu,current_host,cluster\na,6,e1,east\nb,6,e2,east\nc,6,w1,west\nd,6,w2,west\n");
        Path path = output.directory();
        try (FleetRun fleet = FleetRun.create(
                WorkloadReader.readFleet(input, InputOptions.forHost(Map.of("cpu", "10"))),
                path,
                new SolveOptions().setWorkerCount(1))) {
            fleet.solve(name -> round -> {});
        }
        Map<Path, String> files = hashResultFiles();
        assertThat(files).containsKeys(path.resolve("next-hosts.csv"), path.resolve("report.html"));

        try (TestCluster cluster = new TestCluster(harness, 1);
                MasterNode unused = InProcessMaster.startMaster(cluster)) {
            assertThatThrownBy(() -> FleetRun.fetch(cluster.getBackend(), path)).isInstanceOf(IOException.class);
            assertThat(hashResultFiles()).isEqualTo(files);

            // As a command leaves it that was killed before the totals.
            Files.delete(path.resolve("result.json"));
            Files.delete(path.resolve("next-hosts.csv"));
            assertThatThrownBy(() -> FleetRun.fetch(cluster.getBackend(), path)).isInstanceOf(IOException.class);
            assertThat(path.resolve("result.json")).doesNotExist();
            assertThat(FleetRun.fetch(path, new SolveOptions()).getOutcome()).isEqualTo(Outcome.EXECUTABLE);
            assertThat(hashResultFiles()).isEqualTo(files);
        }
    }

    @Test
    void aRunThatWasCreatedDuringAnOutageIsConfiguredOnce() throws IOException, InterruptedException {
        try (TestCluster cluster = new TestCluster(harness, 1);
                Run run = createRun(
                        new SolveOptions().setBackend(cluster.getBackend()).setMaxRounds(0))) {
            try (MasterNode unused = InProcessMaster.startMaster(cluster)) {
                run.submit();
                Map<Path, String> runFile = hashOutput("run\\.pb");
                // Any count but that of the cores, which a cluster without workers is planned for.
                cluster.startWorker(Runtime.getRuntime().availableProcessors() == 1 ? 2 : 1);
                cluster.waitUntilHealthy(1);

                assertThat(run.solve(round -> {}).stop().reason()).isEqualTo(StopReason.MAX_ROUNDS);
                assertThat(hashOutput("run\\.pb")).isEqualTo(runFile);
            }
        }
        auditDirectory(output.directory());
    }

    @Test
    void aResumeWithoutTimeKeepsThePlanWithinTheLimitOnMoves() throws IOException, InterruptedException {
        try (Run run = createRunWithCurrentHosts(600, new SolveOptions().setMaxMoves(200))) {
            run.solve(round -> run.cancel());
        }
        Map<Path, String> tables = hashOutput(".*\\.csv");

        resumeRun(new SolveOptions().setDeadline(Duration.ofMillis(1)));

        assertThat(hashOutput(".*\\.csv")).isEqualTo(tables);
        auditDirectory(output.directory());
    }

    @Test
    void aLaterRoundWithoutTimeForItsMovesDeliversNoWorsePlan() throws IOException, InterruptedException {
        RunResult first;
        try (Run run = createRunWithCurrentHosts(
                600,
                new SolveOptions()
                        .setMaxMoves(200)
                        .setPlanningOverride(planning -> planning.withBudgetRange(1, 1000)))) {
            first = run.solve(round -> run.cancel());
        }
        Path path = output.directory();
        commitRoundWithoutResult(path);

        RunResult second = resumeRun(new SolveOptions().setDeadline(Duration.ofMillis(1)));

        assertThat(second.lastRound().round()).isGreaterThan(first.lastRound().round());
        assertThat(second.getHostCount()).isLessThanOrEqualTo(first.getHostCount());
        assertThat(second.plan().listMigrations()).hasSizeLessThanOrEqualTo(200);
        auditDirectory(path);
    }

    /** At this price the plan stays the best one, although it is more than 10 moves above the counting bound. */
    @Test
    void anExecutablePlanStaysExecutableWhenANewIncumbentRestartsTheMigrationPhase() throws Exception {
        RunResult first;
        try (Run run = Run.create(
                WorkloadReader.readWorkload(
                        writeCurrentHosts(1, 300),
                        InputOptions.forHost(Maps.toMap(List.of("a", "b", "c", "d", "e"), name -> "750"))),
                output.directory(),
                new SolveOptions()
                        .setWorkerCount(2)
                        .setMovePolicy(new MovePolicy(OptionalInt.of(8), false, 0))
                        .setMaxRounds(1))) {
            first = run.solve(round -> {});
        }
        assertThat(first.getOutcome()).isEqualTo(Outcome.EXECUTABLE);

        try (Run run = Run.open(output.directory(), new SolveOptions().setMaxRounds(10))) {
            RunResult second = run.solve(round -> {
                if (round.incumbentObjective() < first.lastRound().incumbentObjective()) {
                    run.cancel();
                }
            });

            // On a slow machine, the cancellation may follow a further round with a better plan.
            assumeThat(second.getHostCount()).isEqualTo(first.getHostCount());
            assertThat(second.getOutcome()).isEqualTo(Outcome.EXECUTABLE);
        }
        assertThat(resumeRun(new SolveOptions().setDeadline(Duration.ofMillis(1)))
                        .getOutcome())
                .isEqualTo(Outcome.EXECUTABLE);
        auditDirectory(output.directory());
    }

    /** As a command that is killed after its first round. */
    private static void commitRoundWithoutResult(Path path) throws IOException, InterruptedException {
        RunDriver driver = new InProcessBackend(TaskCode.createTaskFunction(), 1, InProcessBackend.Faults.NONE)
                .createDriver(DirectoryRunStore.open(path.resolve("store")));
        driver.startRun(
                RunOptions.fromSpec(
                        OutputDirectory.readRunFile(path).getDefinition().getSpec()),
                RunLimits.NONE,
                report -> driver.cancelRun());
    }

    @Test
    void anotherPlanOfAnEarlierResultIsDeliveredForItsOwnRound() throws IOException, InterruptedException {
        try (Run run = createRunWithCurrentHosts(
                90,
                new SolveOptions()
                        .setMaxMoves(90)
                        .setPlanningOverride(planning -> planning.withBudgetRange(1, 1000)))) {
            run.solve(round -> run.cancel());
        }
        Path path = output.directory();
        commitRoundWithoutResult(path);
        RunResult earlier = StoredResults.readResult(path).result();
        int hostCount =
                Iterables.getLast(earlier.moves().orElseThrow().tradeOffs()).hostCount();

        assertThat(StoredResults.reviseResult(path, OptionalInt.of(hostCount))
                        .lastRound()
                        .round())
                .isEqualTo(earlier.lastRound().round());
        auditDirectory(path);
    }

    @Test
    void anImportedResultLosesTheBoundOfRoundedDemands() throws IOException {
        copyDirectory(RESOURCES.resolve("release-0.2.0/rounded"));
        Path path = output.directory();
        int statedBound = output.readResult().get("lower_bound").intValue();

        assertThat(StoredResults.reviseResult(path, OptionalInt.empty()).getLowerBound())
                .isLessThan(statedBound);
        harness.runCommand("verify", path);
    }

    @Test
    void aResultOfAnEarlierReleaseWithoutASearchIsDeliveredAgainAsNotSearched() throws Exception {
        try (Run run = createRun(new SolveOptions().setWorkerCount(1).setDeadline(Duration.ofMillis(1)))) {
            run.solve(round -> {});
        }
        Path path = output.directory();
        // As release 0.2.0 wrote it after Ctrl-C.
        StoredResults.editRecord(
                path,
                record -> record.setStop(RunStop.newBuilder().setReason(StopReason.CANCELLED))
                        .clearIndex()
                        .clearSearchMissing()
                        .clearBound());

        assertThat(StoredResults.reviseResult(path, OptionalInt.empty()).getOutcome())
                .isEqualTo(Outcome.NOT_SEARCHED);
    }

    @Test
    void aResumeOfAFinalResultRestoresEachMissingOrTruncatedFile() throws IOException, InterruptedException {
        Path input =
                Files.writeString(harness.resolvePath("vms.csv"), "name,cpu,current_host\na,4,h1\nb,4,h2\nc,6,h3\n");
        try (Run run = Run.create(
                WorkloadReader.readWorkload(input, InputOptions.forHost(Map.of("cpu", "10"))),
                output.directory(),
                new SolveOptions().setWorkerCount(1))) {
            assertThat(run.solve(round -> {}).stop().reason()).isEqualTo(StopReason.OPTIMAL);
        }
        Map<Path, String> tables = hashOutput(".*\\.(csv|html)|root-prices\\.json");
        assertThat(tables).hasSize(7);

        for (Path table : List.copyOf(tables.keySet())) {
            byte[] content = Files.readAllBytes(table);
            Files.write(table, Arrays.copyOf(content, content.length - 3));
            resumeRun(new SolveOptions());
            assertThat(hashFiles(output.directory())).containsAllEntriesOf(tables);

            Files.delete(table);
            resumeRun(new SolveOptions());
            assertThat(hashFiles(output.directory())).containsAllEntriesOf(tables);
        }
        auditDirectory(output.directory());
    }

    @Test
    void aResumeAddsTheOutcomeToTotalsOfAnEarlierReleaseThatAreNotExecutable() throws Exception {
        copyDirectory(RESOURCES.resolve("release-0.2.0/clusters-with-added-host"));

        harness.startCommand("resume", output).expectExit(7);

        assertThat(output.readResult().path("outcome").textValue()).isEqualTo("hosts_missing");
        harness.runCommand("verify", output);
    }

    @Test
    void aResumeRewritesAFinalResultThatStatesAnotherOutcome() throws IOException, InterruptedException {
        Path input = Files.writeString(harness.resolvePath("vms.csv"), "name,cpu\na,4\n");
        try (Run run = Run.create(
                WorkloadReader.readWorkload(input, InputOptions.forHost(Map.of("cpu", "10"))),
                output.directory(),
                new SolveOptions().setWorkerCount(1))) {
            run.solve(round -> {});
        }
        Path file = output.directory().resolve("result.json");
        Files.writeString(file, Files.readString(file).replace("executable", "storage_missing"));

        assertThat(resumeRun(new SolveOptions()).getOutcome()).isEqualTo(Outcome.EXECUTABLE);

        assertThat(output.readResult().get("outcome").textValue()).isEqualTo("executable");
    }

    @Test
    void aResumeAddsTheOutcomeToAResultOfAnEarlierReleaseThatIsNotExecutable() throws Exception {
        copyDirectory(RESOURCES.resolve("release-0.2.0/added-host"));
        Map<Path, String> tables = hashOutput("(placement|hosts)\\.csv");

        assertThat(resumeRun(new SolveOptions()).getOutcome()).isEqualTo(Outcome.HOSTS_MISSING);

        assertThat(output.readResult().path("outcome").textValue()).isEqualTo("hosts_missing");
        assertThat(hashFiles(output.directory())).containsAllEntriesOf(tables);
        auditDirectory(output.directory());
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void aResumeWithTheSamePlanKeepsAnEditOfTheNextHosts(int clusterCount) throws IOException {
        harness.runCommand(
                "solve",
                writeCurrentHosts(clusterCount, 6),
                TestInstance.HOST_OPTION,
                "--output",
                output,
                "--workers=1");
        Path file = output.directory().resolve("next-hosts.csv");
        String edited = Files.readString(file).replace("esx0", "renamed");
        Files.writeString(file, edited);

        harness.runCommand("resume", output);

        assertThat(file).hasContent(edited);
    }

    /** The client of that release balanced the placement, so no round holds it. */
    @Test
    void theImportedPlacementOfAnEarlierReleaseOutlastsAllResultFiles() throws IOException, InterruptedException {
        copyDirectory(RESOURCES.resolve("release-0.2.0/count-tree"));
        Map<Path, String> placement = hashOutput("placement\\.csv");
        resumeRun(new SolveOptions());
        for (Path file : hashOutput("placement\\.csv|result\\..*").keySet()) {
            Files.delete(file);
        }

        resumeRun(new SolveOptions());

        assertThat(hashOutput("placement\\.csv")).isEqualTo(placement);
    }

    @Test
    void aResultThatIsDeliveredAgainOwesTheProofOfMovesThatNoClientHasChecked() throws IOException {
        copyDirectory(RESOURCES.resolve("release-0.2.0/later-leader"));
        Path path = output.directory();

        StoredResults.reviseResult(path, OptionalInt.empty());

        assertThat(output.readResult().get("migrations_proof_check").textValue())
                .isEqualTo("owed");
        auditDirectory(path);
    }

    @Test
    void theResultOfAnEarlierClientVerifiesBesideTheMoveCertificatesOfALaterLeader() throws IOException {
        copyDirectory(RESOURCES.resolve("release-0.2.0/later-leader"));

        auditDirectory(output.directory());
    }
}
