package io.roundpack.api;

import static io.roundpack.system.harness.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.Status;
import io.roundpack.model.Outcome;
import io.roundpack.output.RunResult;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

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
            var unused = client.setMaxGap(client.getRunStatus(runId), 0, 1, client.createDeadline());
        });

        assertThat(resumeRun(new SolveOptions().setMaxGap(9)).maxGap()).hasValue(9);

        assertThat(fetchRun("run", new SolveOptions()).maxGap()).hasValue(0);
    }

    @Test
    void aFetchRaisesTheLimitOfNoOtherDirectory() throws Exception {
        finishRun(new SolveOptions().setMaxRounds(0).setMaxGap(0));

        assertThat(fetchRun("copy", new SolveOptions().setMaxGap(9)).maxGap()).hasValue(9);

        assertThat(resumeRun(new SolveOptions()).maxGap()).hasValue(0);
        assertThat(fetchRun("copy", new SolveOptions()).maxGap()).hasValue(9);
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
