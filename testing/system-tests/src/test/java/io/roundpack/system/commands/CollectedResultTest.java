package io.roundpack.system.commands;

import static io.roundpack.system.harness.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.primitives.Bytes;
import com.google.protobuf.ByteString;
import io.grpc.Deadline;
import io.roundpack.api.Backend;
import io.roundpack.api.Run;
import io.roundpack.api.SolveOptions;
import io.roundpack.check.CheckedBound;
import io.roundpack.engine.CommittedRun;
import io.roundpack.engine.RunStop;
import io.roundpack.engine.StopReason;
import io.roundpack.formats.output.SiteIndex;
import io.roundpack.model.Outcome;
import io.roundpack.output.OutputDirectory;
import io.roundpack.output.RunResult;
import io.roundpack.output.Stop;
import io.roundpack.output.proto.ClusterSettings;
import io.roundpack.output.proto.RunFile;
import io.roundpack.runtime.TaskCode;
import io.roundpack.service.client.ClusterClient;
import io.roundpack.service.client.RunFollower;
import io.roundpack.service.master.MasterNode;
import io.roundpack.service.proto.RunMetadata;
import io.roundpack.service.proto.RunStatus;
import io.roundpack.service.proto.RunUpdate;
import io.roundpack.store.Commit;
import io.roundpack.store.DirectoryRunStore;
import io.roundpack.store.RunMirror;
import io.roundpack.store.RunReader;
import io.roundpack.system.harness.InProcessMaster;
import io.roundpack.system.harness.RunServiceProxy;
import io.roundpack.system.harness.StoredResults;
import io.roundpack.system.harness.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What fetch and resume collect from a single master in this process, which has no worker unless a test starts one. */
class CollectedResultTest extends ApiTestBase {
    private static final Path RELEASED_RUNS =
            Path.of("src/test/resources/release-0.3.0").toAbsolutePath();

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
    void fetchKeepsTheDeadlineAndTheChangesThatTheClusterHasNotReceived() throws IOException {
        String runId = submitRun(new SolveOptions());
        long deadlineMillis = OutputDirectory.readRunFile(output.directory()).getDeadlineUnixMillis();
        Run.open(output.directory(), new SolveOptions().setMaxRounds(7)).close();
        Path copy = harness.resolvePath("copy");

        var unused = Run.fetch(cluster.getBackend(), runId, output.directory());
        unused = Run.fetch(cluster.getBackend(), runId, copy);

        assertThat(OutputDirectory.readRunFile(output.directory()).getDeadlineUnixMillis())
                .isEqualTo(deadlineMillis);
        assertThat(OutputDirectory.readRunFile(copy).getDeadlineUnixMillis()).isGreaterThan(deadlineMillis - 1000);
        try (Run run = Run.open(output.directory(), new SolveOptions())) {
            run.submit();
        }
        assertThat(cluster.getClient().getRunStatus(runId).getMaxRound()).isEqualTo(7);
    }

    @Test
    void aRunWithoutRoundsOfSearchIsNeverReportedAsNotSearched() throws IOException, InterruptedException {
        try (Run run = createRunWithCurrentHosts(
                90,
                new SolveOptions()
                        .setBackend(cluster.getBackend())
                        .setMaxRounds(0)
                        .setDeadline(Duration.ofSeconds(3)))) {
            RunResult result = run.solve(round -> {});

            assertThat(result.getGap()).isPositive();
            assertThat(result.getOutcome()).isIn(Outcome.EXECUTABLE, Outcome.MOVES_NOT_SEARCHED);
        }
        auditDirectory(output.directory());
    }

    @Test
    void aLimitOnRoundsThatTheMigrationPhaseHasUsedKeepsThePlanExecutable() throws IOException, InterruptedException {
        try (Run run = createRunWithCurrentHosts(90, new SolveOptions().setMaxRounds(0))) {
            assertThat(run.solve(round -> {}).getOutcome()).isEqualTo(Outcome.EXECUTABLE);
        }

        RunResult result = resumeRun(new SolveOptions().setMaxRounds(1));

        assertThat(result.lastRound().isOptimal()).isFalse();
        assertThat(result.getOutcome()).isEqualTo(Outcome.EXECUTABLE);
        auditDirectory(output.directory());
    }

    @Test
    void aLimitOnHostsThatRoundZeroMeetsNeedsNoSearch() throws IOException, InterruptedException {
        try (Run run =
                createRunWithCurrentHosts(90, new SolveOptions().setMaxHosts(27).setMaxMoves(2))) {
            RunResult result = run.solve(round -> {});

            assertThat(result.lastRound().isOptimal()).isFalse();
            assertThat(result.getOutcome()).isEqualTo(Outcome.MAX_HOSTS_UNKNOWN);
        }
        auditDirectory(output.directory());
    }

    @Test
    void aFetchJustAfterTheDeadlineDerivesTheSamePlanAsOneBeforeIt() throws IOException {
        String runId;
        try (Run run = createRunWithCurrentHosts(300, new SolveOptions().setBackend(cluster.getBackend()))) {
            run.submit();
            runId = run.getId();
        }
        RunResult early = Run.fetch(cluster.getBackend(), runId, output.directory());
        cluster.getClient().cancelRun(runId);
        cluster.getClient()
                .resumeRun(
                        runId,
                        Deadline.after(0, TimeUnit.SECONDS),
                        RunMetadata.newBuilder().setMaxRound(Integer.MAX_VALUE).build());
        waitUntil("the deadline", () -> cluster.getClient().getRunStatus(runId).hasStop());

        RunResult late = Run.fetch(cluster.getBackend(), runId, harness.resolvePath("copy"));

        assertThat(late.plan().listMigrations()).isEqualTo(early.plan().listMigrations());
    }

    /** The directory's two rounds are committed locally, so the cluster has as many other rounds, fewer or more. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void aDirectoryWithRoundsThatTheClusterLacksKeepsItsResult(int clusterRound) throws Exception {
        cluster.startWorker(1);
        String runId = submitRun(new SolveOptions().setWorkerCount(1).setMaxRounds(clusterRound));
        waitUntil(
                "the end of the run",
                () -> cluster.getClient().getRunStatus(runId).hasStop());
        RunFile runFile = OutputDirectory.readRunFile(output.directory());
        resumeRun(new SolveOptions().setBackend(Backend.createDefault()).setMaxRounds(1));
        OutputDirectory.openRun(output.directory(), runFile).close();
        Map<Path, String> files = hashResultFiles();

        assertThatThrownBy(() -> Run.fetch(cluster.getBackend(), runId, output.directory()))
                .hasMessageContaining("that its cluster lacks");
        Stop stop = resumeRun(new SolveOptions().setMaxRounds(2)).stop();

        assertThat(stop.reason()).isEqualTo(StopReason.FAILED);
        assertThat(stop.cause()).contains("that its cluster lacks");
        assertThat(hashResultFiles()).isEqualTo(files);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void fetchDeliversTheRoundsBeforeOneThatTheClusterHasLost(boolean losesCommitRecord) throws Exception {
        cluster.startWorker(1);
        RunResult solved =
                solveRun(new SolveOptions().setBackend(cluster.getBackend()).setMaxRounds(2));
        String runId = output.readResult().get("run_id").textValue();
        RunReader store = DirectoryRunStore.openReadOnly(output.directory().resolve("store"));
        master.close();
        Commit commit = store.readCommit(solved.lastRound().round());
        damageBlob(losesCommitRecord ? commit.toRecord().toByteString() : store.readBlob(commit.manifestId()));
        master = InProcessMaster.restartMaster(cluster);
        Path copy = harness.resolvePath("copy");

        RunResult fetched = Run.fetch(cluster.getBackend(), runId, copy);

        assertThat(fetched.lastRound().round()).isOne();
        assertThat(fetched.stop().reason()).isEqualTo(StopReason.FAILED);
        assertThat(fetched.stop().cause()).contains("no intact copy");
        auditDirectory(copy);
    }

    @Test
    void aResumeThatStartsJustBeforeTheDeadlineCollectsTheLastRound() throws Exception {
        String runId = finishRun();
        try (RunServiceProxy proxy = new RunServiceProxy(cluster.getBackend())) {
            proxy.setRequestHook("WatchRun", () -> Thread.sleep(1500));
            storeDeadline(System.currentTimeMillis() + 1000);

            RunResult result = resumeRun(new SolveOptions().setBackend(proxy.getBackend()));

            assertThat(result.lastRound().round())
                    .isEqualTo(cluster.getClient().getRunStatus(runId).getCommitCount() - 1)
                    .isPositive();
        }
    }

    @Test
    void aSubmittedRunThatIsSolvedAfterItsDeadlineHasTheStopOfItsCluster() throws Exception {
        try (Run run = createRun(new SolveOptions()
                .setBackend(cluster.getBackend())
                .setMaxRounds(0)
                .setClusterRequired(true)
                .setDeadline(Duration.ofSeconds(15)))) {
            run.submit();
            long deadlineMillis =
                    OutputDirectory.readRunFile(output.directory()).getDeadlineUnixMillis();
            waitUntil("the deadline", () -> System.currentTimeMillis() > deadlineMillis + 100);

            assertThat(run.solve(round -> {}).stop().reason()).isNotEqualTo(StopReason.CLUSTER_UNREACHABLE);
        }
    }

    /** With many clusters, the signal is likely to arrive during their publication. */
    @Test
    void aSignalEndsAFetchOnlyBetweenTheReplacementsOfResults() throws Exception {
        Path input = Files.writeString(
                harness.resolvePath("vms.csv"),
                IntStream.range(0, 40)
                        .mapToObj("vm%1$d,1,c%1$d\n"::formatted)
                        .collect(Collectors.joining("", "name,cpu,cluster\n", "")));
        harness.runCommand("solve", input, "--host=cpu=4", "-o", output, "--max-rounds=0", cluster.getClusterOption());
        List<Path> resultFiles = SiteIndex.findRunDirectories(output.directory()).stream()
                .map(directory -> directory.resolve("result.json"))
                .toList();

        for (int maxGap = 1; maxGap <= 3; maxGap++) {
            ProcessHandle fetch =
                    harness.startCommand("fetch", output, "--max-gap=" + maxGap).getHandle();
            while (fetch.isAlive()
                    && resultFiles.stream().allMatch(file -> Files.isRegularFile(file, LinkOption.NOFOLLOW_LINKS))) {
                Thread.onSpinWait();
            }
            fetch.destroy();
            waitUntil("the end of the fetch", () -> !fetch.isAlive());

            assertThat(resultFiles).allMatch(Files::exists);
        }
    }

    @Test
    void aLateResumeCollectsTheRoundsOfAnExtensionByAnotherClient() throws Exception {
        String runId = submitRun(new SolveOptions().setWorkerCount(1));
        extendRun(runId, Deadline.after(0, TimeUnit.SECONDS), Integer.MAX_VALUE);
        RunResult first = Run.fetch(cluster.getBackend(), runId, output.directory());
        int lastRound = first.lastRound().round() + 1;
        cluster.startWorker(1);
        extendRun(runId, Deadline.after(1, TimeUnit.HOURS), lastRound);
        extendRun(runId, Deadline.after(0, TimeUnit.SECONDS), lastRound);
        storeDeadline(0);

        assertThat(resumeRun(new SolveOptions()).lastRound().round()).isGreaterThanOrEqualTo(lastRound);
    }

    @Test
    void aFailureAfterNewRoundsKeepsAnExecutableResult() throws Exception {
        cluster.startWorker(1);
        RunResult first =
                solveRun(new SolveOptions().setBackend(cluster.getBackend()).setMaxRounds(0));
        assertThat(first.getOutcome()).isEqualTo(Outcome.EXECUTABLE);
        Map<Path, String> files = hashResultFiles();

        RunResult failed;
        try (Run run = Run.open(output.directory(), new SolveOptions())) {
            failed = run.solve(round -> {
                throw new IllegalStateException("The listener is faulty.");
            });
        }

        assertThat(failed.stop().reason()).isEqualTo(StopReason.FAILED);
        assertThat(failed.lastRound().round()).isPositive();
        assertThat(hashResultFiles()).isEqualTo(files);
        auditDirectory(output.directory());

        resumeRun(new SolveOptions().setMaxRounds(failed.lastRound().round()));
        assertThat(output.readResult().get("rounds").intValue()).isPositive();
        auditDirectory(output.directory());
    }

    @Test
    void aFailureAfterNewRoundsReplacesAResultThatIsNotExecutable() throws Exception {
        String runId = submitRun(new SolveOptions().setWorkerCount(1));
        assertThat(Run.fetch(cluster.getBackend(), runId, output.directory()).getOutcome())
                .isEqualTo(Outcome.NOT_SEARCHED);
        cluster.startWorker(1);

        try (Run run = Run.open(output.directory(), new SolveOptions())) {
            run.solve(round -> {
                throw new IllegalStateException("The listener is faulty.");
            });
        }

        assertThat(output.readResult().get("outcome").textValue()).isEqualTo("failed");
        assertThat(output.readResult().get("rounds").intValue()).isPositive();
    }

    @Test
    void fetchWritesTheInitialPlacementOfARunThatFailedBeforeItsFirstRound() throws Exception {
        String runId = submitRun(new SolveOptions());
        try (RunServiceProxy proxy = new RunServiceProxy(cluster.getBackend())) {
            proxy.setUpdateFilter(update -> RunUpdate.newBuilder()
                    .setStatus(RunStatus.newBuilder()
                            .setRunId(runId)
                            .setStop(RunStop.newBuilder().setReason(StopReason.FAILED))
                            .setCause("The disks are full."))
                    .build());

            RunResult result = Run.fetch(proxy.getBackend(), runId, output.directory());

            assertThat(result.stop()).isEqualTo(new Stop(StopReason.FAILED, "The disks are full."));
        }
        auditDirectory(output.directory());
    }

    @Test
    void aFetchBeforeTheDeadlineChecksAnOwedBound() throws Exception {
        RunResult first =
                solveRun(new SolveOptions().setBackend(cluster.getBackend()).setMaxRounds(0));
        RunFile runFile = OutputDirectory.readRunFile(output.directory());
        // The verdict of a check that was interrupted.
        StoredResults.writeResult(
                output.directory(), first.stop(), CheckedBound.createUnchecked(first.getLowerBound()));

        RunResult fetched =
                Run.fetch(cluster.getBackend(), runFile.getDefinition().getRunId(), output.directory());

        assertThat(fetched.bound().status()).isEqualTo(CheckedBound.Status.PASSED);
    }

    @Test
    void aFinalResultOfAnEarlierReleaseIsCorrectedWithoutItsCluster() throws Exception {
        copyDirectory(RELEASED_RUNS.resolve("unequal-hosts"));
        try (OutputDirectory directory =
                OutputDirectory.openRun(output.directory(), readAsClusterRun(output.directory()))) {
            directory.recordSubmission();
        }

        RunResult result = resumeRun(new SolveOptions());

        assertThat(result.getOutcome()).isEqualTo(Outcome.MAX_HOSTS_UNKNOWN);
        assertThat(output.readResult().get("outcome").textValue()).isEqualTo("max_hosts_unknown");
        auditDirectory(output.directory());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aResumeSubmitsARunThatAnEarlierReleaseCreatedDuringAnOutage(boolean hasInitialRound) throws Exception {
        cluster.startWorker(1);
        Path source = RELEASED_RUNS.resolve("current-hosts");
        try (OutputDirectory directory = OutputDirectory.createRun(output.directory(), readAsClusterRun(source))) {
            if (hasInitialRound) {
                RunReader store = DirectoryRunStore.openReadOnly(source.resolve("store"));
                new RunMirror(directory.getStore()).copyCommit(store.readCommit(0), store);
            }
        }

        RunResult result = resumeRun(new SolveOptions());

        assertThat(result.stop()).isEqualTo(new Stop(StopReason.OPTIMAL));
        auditDirectory(output.directory());
    }

    @Test
    void aFetchReplacesTheRoundZeroOfAClientOfAnEarlierRelease() throws Exception {
        String runId = finishRunWithOtherInitialRound();
        RunReader store = DirectoryRunStore.openReadOnly(RELEASED_RUNS.resolve("current-hosts/store"));

        RunResult result = Run.fetch(cluster.getBackend(), runId, output.directory());

        assertThat(result.stop()).isEqualTo(new Stop(StopReason.OPTIMAL));
        assertThat(DirectoryRunStore.openReadOnly(output.directory().resolve("store"))
                        .readCommit(0))
                .isNotEqualTo(store.readCommit(0));
        harness.runCommand("verify", output.directory());
    }

    @Test
    void theResultOfAReplacedRoundZeroStaysVerifiable() throws Exception {
        String runId = finishRunWithOtherInitialRound();
        // As a fetch does that is killed before it writes the result.
        DirectoryRunStore mirror = DirectoryRunStore.open(output.directory().resolve("store"));
        var unused = new RunFollower(cluster.getClient(), runId, mirror, () -> {}).copyResult();

        auditDirectory(output.directory());
        // Writes the cluster's rounds to rounds.jsonl.
        OutputDirectory.openRun(output.directory(), OutputDirectory.readRunFile(output.directory()))
                .close();
        harness.runCommand("verify", output.directory(), "--full");

        Files.writeString(output.directory().resolve("rounds.jsonl"), "{}\n");
        assertThatThrownBy(() -> auditDirectory(output.directory())).hasMessageContaining("rounds.jsonl");
    }

    /** Returns the id of a run that the cluster has solved, while the directory has the result of an earlier release's round 0. */
    private String finishRunWithOtherInitialRound() throws IOException {
        cluster.startWorker(1);
        Path source = RELEASED_RUNS.resolve("current-hosts");
        RunFile runFile = readAsClusterRun(source);
        String runId = runFile.getDefinition().getRunId();
        RunReader store = DirectoryRunStore.openReadOnly(source.resolve("store"));
        try (OutputDirectory directory = OutputDirectory.createRun(output.directory(), runFile)) {
            new RunMirror(directory.getStore()).copyCommit(store.readCommit(0), store);
        }
        StoredResults.writeResult(
                output.directory(),
                new Stop(StopReason.CLUSTER_UNREACHABLE),
                CheckedBound.createUnchecked(
                        new CommittedRun(store).readManifest(0).getLowerBound()));
        cluster.getClient()
                .submitRun(
                        runFile.getDefinition(),
                        Deadline.after(10, TimeUnit.MINUTES),
                        RunMetadata.newBuilder().setMaxRound(Integer.MAX_VALUE).build(),
                        TaskCode.getVersion());
        waitUntil(
                "the end of the run",
                () -> cluster.getClient().getRunStatus(runId).hasStop());
        return runId;
    }

    @Test
    void theClustersRoundZeroReplacesOneThatTheClientCommitsWhileItWaits() throws Exception {
        String runId = submitRun(new SolveOptions().setMaxRounds(0));
        waitUntil(
                "the end of the run",
                () -> cluster.getClient().getRunStatus(runId).hasStop());
        RunReader source = DirectoryRunStore.openReadOnly(RELEASED_RUNS.resolve("current-hosts/store"));
        DirectoryRunStore mirror = DirectoryRunStore.open(harness.resolvePath("mirror"));
        try (RunServiceProxy proxy = new RunServiceProxy(cluster.getBackend());
                ClusterClient client = proxy.getBackend().openClient()) {
            RunFollower follower = new RunFollower(client, runId, mirror, () -> {});
            proxy.setRequestHook("WatchRun", () -> follower.copyInitialRound(source));

            RunStatus status = follower.copyResult();

            assertThat(new CommittedRun(mirror).readManifest(0)).isEqualTo(status.getLastManifest());
        }
    }

    /** Returns the run file of {@code directory} with this test's cluster and a new deadline. */
    private RunFile readAsClusterRun(Path directory) throws IOException {
        return OutputDirectory.readRunFile(directory).toBuilder()
                .setCluster(ClusterSettings.newBuilder()
                        .addMasterAddresses(cluster.getBackend().formatMasters())
                        .setCredentialsDirectory(
                                cluster.getBackend().credentialsDirectory().toString()))
                .setDeadlineUnixMillis(
                        System.currentTimeMillis() + Duration.ofMinutes(10).toMillis())
                .build();
    }

    /** Returns the id of a run that has stopped after round 1, and whose deadline has passed on the cluster. */
    private String finishRun() throws IOException {
        cluster.startWorker(1);
        String runId = submitRun(new SolveOptions().setWorkerCount(1).setMaxRounds(1));
        waitUntil(
                "the end of the run",
                () -> cluster.getClient().getRunStatus(runId).hasStop());
        extendRun(runId, Deadline.after(0, TimeUnit.SECONDS), 1);
        return runId;
    }

    /** Returns when the run has stopped again. */
    private void extendRun(String runId, Deadline deadline, int maxRound) throws IOException {
        cluster.getClient()
                .resumeRun(
                        runId,
                        deadline,
                        RunMetadata.newBuilder().setMaxRound(maxRound).build());
        waitUntil(
                "the end of the run",
                () -> cluster.getClient().getRunStatus(runId).hasStop());
    }

    private void storeDeadline(long unixMillis) throws IOException {
        RunFile stored = OutputDirectory.readRunFile(output.directory());
        OutputDirectory.openRun(
                        output.directory(),
                        stored.toBuilder().setDeadlineUnixMillis(unixMillis).build())
                .close();
    }

    private void damageBlob(ByteString blob) throws IOException {
        for (Path file : hashFiles(cluster.getDataDirectory(0).resolve("packs")).keySet()) {
            byte[] content = Files.readAllBytes(file);
            int offset = Bytes.indexOf(content, blob.toByteArray());
            if (offset >= 0) {
                content[offset] ^= 1;
                Files.write(file, content);
            }
        }
    }

    private String submitRun(SolveOptions options) throws IOException {
        try (Run run = createRun(options.setBackend(cluster.getBackend()))) {
            run.submit();
            return run.getId();
        }
    }
}
