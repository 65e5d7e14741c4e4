package io.roundpack.api;

import static io.roundpack.system.harness.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.Status;
import io.roundpack.model.Outcome;
import io.roundpack.model.input.WorkloadReader;
import io.roundpack.output.OutputDirectory;
import io.roundpack.output.RunResult;
import io.roundpack.output.proto.RunFile;
import io.roundpack.service.client.GapChanges;
import io.roundpack.service.proto.GapChange;
import io.roundpack.service.proto.RunStatus;
import io.roundpack.system.harness.ExpectedFailure;
import io.roundpack.system.harness.RunServiceProxy;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** No directory of a cluster's run accepts a gap above the last limit that any of them was given. */
class ClusterMaxGapTest extends SingleMasterTestBase {
    private String runId = "";

    ClusterMaxGapTest(@TempDir Path parent) throws IOException {
        super(parent);
    }

    @Test
    void aNewDirectoryHasTheLastLimitOnTheGap() throws Exception {
        finishRun(new SolveOptions().setMaxRounds(0));
        try (Run run = Run.open(directory, new SolveOptions().setMaxGap(0))) {
            run.submit();
        }

        RunResult result = fetchRun("copy", new SolveOptions());

        assertThat(result.maxGap()).hasValue(0);
        assertThat(result.getOutcome()).isEqualTo(Outcome.MAX_GAP_EXCEEDED);
    }

    @Test
    void theResumeOfAFinalResultSendsAndAdoptsTheLimit() throws Exception {
        finishRun(new SolveOptions().setMaxHosts(4).setMaxGap(50));
        assertThat(resumeRun(new SolveOptions()).stop().formatReason()).isEqualTo("target_decided");

        assertThat(resumeRun(new SolveOptions().setMaxGap(7)).maxGap()).hasValue(7);
        assertThat(fetchRun("copy", new SolveOptions()).maxGap()).hasValue(7);
        assertThat(fetchRun("copy", new SolveOptions().setMaxGap(0)).maxGap()).hasValue(0);
        assertThat(resumeRun(new SolveOptions()).getOutcome()).isEqualTo(Outcome.MAX_GAP_EXCEEDED);
        assertThat(resumeRun(new SolveOptions().setMaxGap(50)).maxGap()).hasValue(50);
        assertThat(fetchRun("copy", new SolveOptions()).maxGap()).hasValue(50);
    }

    @Test
    void aLimitThatTheLeaderCannotStoreIsSentLater() throws Exception {
        finishRun(new SolveOptions().setMaxRounds(0));
        assertThat(fetchRun("copy", new SolveOptions().setMaxGap(9)).maxGap()).hasValue(9);
        proxy.setRequestHook("SetMaxGap", () -> {
            throw Status.UNIMPLEMENTED.asRuntimeException();
        });

        assertThat(resumeRun(new SolveOptions().setMaxGap(0)).getOutcome()).isEqualTo(Outcome.MAX_GAP_EXCEEDED);
        assertThat(fetchRun("run", new SolveOptions()).maxGap()).hasValue(0);
        proxy.setRequestHook("SetMaxGap", () -> {});

        assertThat(fetchRun("run", new SolveOptions()).maxGap()).hasValue(0);
        assertThat(fetchRun("copy", new SolveOptions()).maxGap()).hasValue(0);
    }

    @Test
    void aRepeatedRequestUndoesNoLaterLimit() throws Exception {
        finishRun(new SolveOptions().setMaxRounds(0));
        proxy.loseNextResponse("SetMaxGap", () -> {
            var unused = client.setMaxGap(
                    client.getRunStatus(runId),
                    GapChange.newBuilder().setChangeId(1).setMaxGap(0).build(),
                    client.createDeadline());
        });

        assertThat(resumeRun(new SolveOptions().setMaxGap(9)).maxGap()).hasValue(0);

        assertThat(fetchRun("run", new SolveOptions()).maxGap()).hasValue(0);
    }

    @Test
    void aFetchRaisesTheLimitOfNoOtherDirectory() throws Exception {
        finishRun(new SolveOptions().setMaxRounds(0).setMaxGap(0));

        assertThat(fetchRun("copy", new SolveOptions().setMaxGap(9)).maxGap()).hasValue(9);

        assertThat(resumeRun(new SolveOptions()).maxGap()).hasValue(0);
        assertThat(fetchRun("copy", new SolveOptions()).maxGap()).hasValue(9);
    }

    @Test
    void aFetchRaisesNoLimitThatAnEarlierReleaseStored() throws Exception {
        finishRun(new SolveOptions().setMaxRounds(0));
        RunFile stored = OutputDirectory.readRunFile(directory);
        OutputDirectory.openRun(
                        directory, stored, stored.toBuilder().setMaxGap(0).build())
                .close();

        assertThat(fetchRun("copy", new SolveOptions().setMaxGap(9)).maxGap()).hasValue(9);

        assertThat(fetchRun("run", new SolveOptions()).maxGap()).hasValue(0);
    }

    @Test
    void aFetchLowersAnotherDirectoryOnlyToItsOwnLimit() throws Exception {
        finishRun(new SolveOptions().setMaxRounds(0).setMaxGap(0));
        assertThat(fetchRun("run", new SolveOptions().setMaxGap(9)).maxGap()).hasValue(9);

        assertThat(fetchRun("copy", new SolveOptions().setMaxGap(7)).maxGap()).hasValue(7);

        assertThat(fetchRun("run", new SolveOptions()).maxGap()).hasValue(7);
        assertThat(fetchRun("new", new SolveOptions()).maxGap()).hasValue(0);
    }

    @ParameterizedTest
    @CsvSource({"9, 2, true", "9, 2, false", "2, 9, true"})
    void theLowerOfADelayedAndAnUnseenLimitApplies(int delayedLimit, int unseenLimit, boolean isFetch)
            throws Exception {
        finishRun(new SolveOptions().setMaxHosts(4).setMaxGap(5));
        var unused = fetchRun("copy", new SolveOptions());
        resumeWithUnsentLimit(delayedLimit);
        try (Run copy = Run.open(harness.resolvePath("copy"), new SolveOptions().setMaxGap(unseenLimit))) {
            copy.submit();
        }

        RunResult result = isFetch ? fetchRun("run", new SolveOptions()) : resumeRun(new SolveOptions());

        assertThat(result.maxGap()).hasValue(2);
        assertThat(fetchRun("copy", new SolveOptions()).maxGap()).hasValue(2);
    }

    @Test
    void aDelayedLimitReplacesOneThatItsDirectoryHasSeen() throws Exception {
        finishRun(new SolveOptions().setMaxHosts(4));
        assertThat(resumeRun(new SolveOptions().setMaxGap(0)).maxGap()).hasValue(0);
        resumeWithUnsentLimit(9);

        assertThat(resumeRun(new SolveOptions()).maxGap()).hasValue(9);

        assertThat(fetchRun("copy", new SolveOptions()).maxGap()).hasValue(9);
    }

    @Test
    void aLimitThatAnEarlierReleaseHasStoredIsNotRaisedByOlderChanges() throws Exception {
        finishRun(new SolveOptions().setMaxHosts(4));
        assertThat(resumeRun(new SolveOptions().setMaxGap(9)).maxGap()).hasValue(9);
        try (Run run = Run.open(directory, new SolveOptions())) {
            OutputDirectory output = run.getDirectory();
            output.writeRunFile(output.getRunFile().toBuilder()
                    .clearMaxGapChangeId()
                    .setMaxGap(0)
                    .build());
        }

        assertThat(fetchRun("run", new SolveOptions()).maxGap()).hasValue(0);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, GapChanges.MAX_CHANGE_COUNT})
    void aRestoredBackupRaisesNoLimitAndAcceptsANewOne(int earlierChangeCount) throws Exception {
        finishRun(new SolveOptions().setMaxHosts(4).setMaxGap(50));
        storeFetchLimits(earlierChangeCount, 50);
        assertThat(resumeRun(new SolveOptions().setMaxGap(9)).maxGap()).hasValue(9);
        backUpMaster();
        assertThat(fetchRun("run", new SolveOptions().setMaxGap(0)).maxGap()).hasValue(0);
        assertThat(fetchRun("copy", new SolveOptions()).maxGap()).hasValue(0);

        restoreMaster();

        assertThat(fetchRun("new", new SolveOptions()).maxGap()).hasValue(9);
        for (String name : List.of("run", "copy", "run")) {
            assertThat(fetchRun(name, new SolveOptions()).getOutcome()).isEqualTo(Outcome.MAX_GAP_EXCEEDED);
        }
        assertThat(resumeRun(new SolveOptions().setMaxGap(7)).maxGap()).hasValue(7);
        for (String name : List.of("run", "copy", "new")) {
            assertThat(fetchRun(name, new SolveOptions()).maxGap()).hasValue(7);
        }
    }

    @Test
    void anAttachedClientAdoptsANewLimit() throws Exception {
        try (Run run = createRun(new SolveOptions().setMaxGap(9))) {
            runId = run.getId();
            FutureTask<RunResult> result = new FutureTask<>(() -> run.solve(round -> {}));
            new Thread(result).start();
            waitUntil("round 0", () -> run.getDirectory().getStore().countCommits() > 0);

            var unusedResult = fetchRun("copy", new SolveOptions().setMaxGap(0));
            var unusedStatus = client.cancelRun(runId);

            assertThat(result.get().maxGap()).hasValue(0);
        }
    }

    @Test
    void theResumeOfAFinalResultStoresTheClusterThatHasItsLimit() throws Exception {
        finishRun(new SolveOptions().setMaxHosts(4));
        assertThat(resumeRun(new SolveOptions()).stop().formatReason()).isEqualTo("target_decided");

        try (RunServiceProxy moved = new RunServiceProxy(proxy.getBackend())) {
            var unused = resumeRun(new SolveOptions().setBackend(moved.getBackend()));

            assertThat(Backend.readSettings(OutputDirectory.readRunFile(directory)))
                    .isEqualTo(moved.getBackend());
        }
    }

    @Test
    @ExpectedFailure("the limit of the new directory")
    void aNewDirectoryHasTheLastLimitUnderALeaderOfAnEarlierRelease() throws Exception {
        finishRun(new SolveOptions().setMaxHosts(4));
        proxy.setRequestHook("SetMaxGap", () -> {
            throw Status.UNIMPLEMENTED.asRuntimeException();
        });

        assertThat(resumeRun(new SolveOptions().setMaxGap(0)).maxGap()).hasValue(0);

        assertThat(fetchRun("copy", new SolveOptions()).maxGap())
                .as("the limit of the new directory")
                .hasValue(0);
    }

    @Test
    @ExpectedFailure("the lifted limit")
    void aLimitThatAFetchHasLiftedOutlastsAFullLog() throws Exception {
        finishRun(new SolveOptions().setMaxHosts(4));
        assertThat(resumeRun(new SolveOptions().setMaxGap(0)).maxGap()).hasValue(0);
        assertThat(fetchRun("run", new SolveOptions().setMaxGap(9)).maxGap()).hasValue(9);

        storeFetchLimits(GapChanges.MAX_CHANGE_COUNT, 9);

        assertThat(fetchRun("run", new SolveOptions()).maxGap())
                .as("the lifted limit")
                .hasValue(9);
    }

    @Test
    void aFetchWithAHigherLimitStillSendsAnUnsentLowerOne() throws Exception {
        finishRun(new SolveOptions().setMaxHosts(4).setMaxGap(5));
        resumeWithUnsentLimit(0);

        assertThat(fetchRun("run", new SolveOptions().setMaxGap(9)).maxGap()).hasValue(9);

        assertThat(fetchRun("copy", new SolveOptions()).maxGap()).hasValue(0);
        assertThat(fetchRun("run", new SolveOptions()).maxGap()).hasValue(9);
    }

    @Test
    void anAttachedClientWithAnUnsentLimitAdoptsALaterLowerOne() throws Exception {
        try (Run run = createRun(new SolveOptions().setMaxGap(5))) {
            run.submit();
            runId = run.getId();
        }
        proxy.setRequestHook("SetMaxGap", () -> {
            throw Status.UNIMPLEMENTED.asRuntimeException();
        });
        try (Run run = Run.open(directory, new SolveOptions().setMaxGap(9))) {
            FutureTask<RunResult> result = new FutureTask<>(() -> run.solve(round -> {}));
            new Thread(result).start();
            waitUntil("round 0", () -> run.getDirectory().getStore().countCommits() > 0);

            storeFetchLimits(1, 0);
            var unused = client.cancelRun(runId);

            assertThat(result.get().maxGap()).hasValue(0);
        }
    }

    @Test
    void theResumeOfAnOptimalResultStoresANewCluster() throws Exception {
        Path input = Files.writeString(harness.resolvePath("vms.csv"), "name,cpu\na,6\n");
        try (Run run = Run.create(
                WorkloadReader.readWorkload(input, HOST),
                directory,
                new SolveOptions().setBackend(proxy.getBackend()))) {
            assertThat(run.solve(round -> {}).isOptimal()).isTrue();
        }

        try (RunServiceProxy moved = new RunServiceProxy(proxy.getBackend())) {
            var unused = resumeRun(new SolveOptions().setBackend(moved.getBackend()));

            assertThat(Backend.readSettings(OutputDirectory.readRunFile(directory)))
                    .isEqualTo(moved.getBackend());
        }
    }

    /** Stores what {@code count} fetches with {@code maxGap} would. */
    private void storeFetchLimits(int count, int maxGap) throws IOException {
        RunStatus status = client.getRunStatus(runId);
        for (int changeId = 1; changeId <= count; changeId++) {
            GapChange change = GapChange.newBuilder()
                    .setChangeId(changeId)
                    .setMaxGap(maxGap)
                    .setLowersOnly(true)
                    .build();
            status = client.setMaxGap(status, change, client.createDeadline());
        }
    }

    private void resumeWithUnsentLimit(int maxGap) throws IOException {
        Run.open(directory, new SolveOptions().setMaxGap(maxGap)).close();
    }

    private RunResult resumeRun(SolveOptions options) throws IOException, InterruptedException {
        try (Run run = Run.open(directory, options)) {
            return run.solve(round -> {});
        }
    }

    private RunResult fetchRun(String directoryName, SolveOptions options) throws IOException {
        return Run.fetch(proxy.getBackend(), runId, harness.resolvePath(directoryName), options);
    }

    private void finishRun(SolveOptions options) throws IOException {
        try (Run run = createRun(options)) {
            run.submit();
            runId = run.getId();
        }
        waitUntil("the end of the run", () -> client.getRunStatus(runId).hasStop());
    }
}
