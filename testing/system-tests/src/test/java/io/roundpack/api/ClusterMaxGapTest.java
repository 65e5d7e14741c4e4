package io.roundpack.api;

import static io.roundpack.system.harness.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.roundpack.model.Outcome;
import io.roundpack.model.input.WorkloadReader;
import io.roundpack.output.OutputDirectory;
import io.roundpack.output.RunResult;
import io.roundpack.system.harness.RunServiceProxy;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The limit on the gap belongs to its directory, and the submitted one is the default. */
class ClusterMaxGapTest extends SingleMasterTestBase {
    private String runId = "";

    ClusterMaxGapTest(@TempDir Path parent) throws IOException {
        super(parent);
    }

    @Test
    void aNewDirectoryHasTheSubmittedLimit() throws Exception {
        finishRun(new SolveOptions().setMaxRounds(0).setMaxGap(0));
        assertThat(fetchRun("run", new SolveOptions().setMaxGap(9)).getOutcome())
                .isEqualTo(Outcome.EXECUTABLE);

        RunResult result = fetchRun("copy", new SolveOptions());

        assertThat(result.maxGap()).hasValue(0);
        assertThat(result.getOutcome()).isEqualTo(Outcome.MAX_GAP_EXCEEDED);
    }

    @Test
    void eachDirectoryKeepsItsOwnLimit() throws Exception {
        finishRun(new SolveOptions().setMaxHosts(4).setMaxGap(5));
        assertThat(resumeRun(new SolveOptions().setMaxGap(9)).maxGap()).hasValue(9);
        assertThat(fetchRun("copy", new SolveOptions().setMaxGap(0)).maxGap()).hasValue(0);

        assertThat(fetchRun("run", new SolveOptions()).maxGap()).hasValue(9);
        assertThat(resumeRun(new SolveOptions().setMaxGap(7)).maxGap()).hasValue(7);
        assertThat(fetchRun("copy", new SolveOptions()).maxGap()).hasValue(0);
        assertThat(fetchRun("new", new SolveOptions()).maxGap()).hasValue(5);
    }

    @Test
    void theResumeOfAFinalResultStoresANewCluster() throws Exception {
        finishRun(new SolveOptions().setMaxHosts(4));
        assertThat(resumeRun(new SolveOptions()).stop().formatReason()).isEqualTo("target_decided");

        try (RunServiceProxy moved = new RunServiceProxy(proxy.getBackend())) {
            var unused = resumeRun(new SolveOptions().setBackend(moved.getBackend()));

            assertThat(Backend.readSettings(OutputDirectory.readRunFile(directory)))
                    .isEqualTo(moved.getBackend());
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
