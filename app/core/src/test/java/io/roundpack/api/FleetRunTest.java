package io.roundpack.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.grpc.Deadline;
import io.roundpack.deadline.PendingOutput;
import io.roundpack.formats.output.SiteFiles;
import io.roundpack.formats.output.SiteIndex;
import io.roundpack.model.InputOptions;
import io.roundpack.model.Outcome;
import io.roundpack.model.Workload;
import io.roundpack.model.input.WorkloadReader;
import io.roundpack.output.OutputDirectory;
import io.roundpack.output.proto.RunFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FleetRunTest {
    private final Path parent;
    private final Path directory;

    FleetRunTest(@TempDir Path parent) {
        this.parent = parent;
        directory = parent.resolve("run");
    }

    @Test
    void theReserveCountsTheOtherRunsOfTheProcess() throws IOException {
        // No run of another test is due then.
        int deadlineDays = 555;
        try (FleetRun fleet = createFleet(new SolveOptions().setDeadline(Duration.ofDays(deadlineDays)));
                PendingOutput unused = PendingOutput.registerOutput(
                        Deadline.after(
                                OutputDirectory.readRunFile(getFirstRunDirectory())
                                                .getDeadlineUnixMillis()
                                        - System.currentTimeMillis(),
                                TimeUnit.MILLISECONDS),
                        Duration.ofHours(Runtime.getRuntime().availableProcessors()))) {
            assertThat(fleet.estimateOutputTime().toHours()).isOne();
        }
    }

    @Test
    void theTotalsFollowAResultThatAnotherCommandHasReplaced() throws Exception {
        FleetResult stale = solveAndResumeFirstCluster();

        FleetResult fleet = FleetRun.fetch(directory, new SolveOptions());

        assertThat(stale.clusterResults().get(0).isOptimal()).isFalse();
        assertThat(fleet.clusterResults().get(0).isOptimal()).isTrue();
        assertThat(SiteFiles.matchesClusters(directory, SiteIndex.readIndex(directory)))
                .isTrue();
    }

    /** The table of a locked directory cannot be written again. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aFetchJoinsNoDamagedTable(boolean isLocked) throws Exception {
        solveFleet();
        Path total = directory.resolve("placement.csv");
        String expected = Files.readString(total);
        Path path = getFirstRunDirectory();
        Path table = path.resolve("placement.csv");
        Files.write(table, Files.readAllLines(table).subList(0, 2));

        if (isLocked) {
            try (OutputDirectory unused = OutputDirectory.openRun(path, OutputDirectory.readRunFile(path))) {
                assertThatThrownBy(() -> FleetRun.fetch(directory, new SolveOptions().setMaxGap(5)))
                        .isInstanceOf(IOException.class);
            }
        } else {
            var unused = FleetRun.fetch(directory, new SolveOptions());
        }

        assertThat(total).hasContent(expected);
    }

    @Test
    void aFetchAppliesTheStoredLimitOnTheGapOfALocalRun() throws Exception {
        solveFleet();
        FleetRun.open(directory, new SolveOptions().setMaxGap(0)).close();

        assertThat(FleetRun.fetch(directory, new SolveOptions()).getOutcome()).isEqualTo(Outcome.MAX_GAP_EXCEEDED);
    }

    @Test
    void aRefusedResumeChangesTheSettingsOfNoCluster() throws Exception {
        solveFleet();
        RunFile expected = OutputDirectory.readRunFile(getFirstRunDirectory());
        Path path = directory.resolve("clusters/2-y");

        try (OutputDirectory unused = OutputDirectory.openRun(path, OutputDirectory.readRunFile(path))) {
            assertThatThrownBy(() -> FleetRun.open(directory, new SolveOptions().setMaxGap(5)))
                    .isInstanceOf(IOException.class);
        }

        assertThat(OutputDirectory.readRunFile(getFirstRunDirectory())).isEqualTo(expected);
    }

    @Test
    void aFailureOfOneClusterChangesNoTotals() throws Exception {
        solveFleet();
        String expected = Files.readString(directory.resolve("result.json"));
        Path locked = directory.resolve("clusters/2-y");

        try (OutputDirectory unused = OutputDirectory.openRun(locked, OutputDirectory.readRunFile(locked))) {
            assertThatThrownBy(() -> FleetRun.fetch(directory, new SolveOptions().setMaxGap(0)))
                    .isInstanceOf(IOException.class)
                    .hasMessageContaining("keep their results");
        }

        assertThat(directory.resolve("result.json")).hasContent(expected);
    }

    @Test
    void noClusterHasAPlanBeforeTheTotalsDivideTheLimitOnMoves() throws Exception {
        List<Workload> workloads = WorkloadReader.readFleet(
                Files.writeString(
                        parent.resolve("vms.csv"),
                        "name,cpu,cluster,current_host\na,1,x,h1\nb,1,x,h2\nc,1,y,h3\nd,1,y,h4\n"),
                InputOptions.forHost(Map.of("cpu", "10")));
        FleetRun.create(
                        workloads,
                        directory,
                        new SolveOptions().setWorkerCount(1).setMaxMoves(1))
                .close();
        // The command then ends after the first cluster's result, as if it were killed.
        Path runFile = directory.resolve("clusters/2-y/run.pb");
        Path moved = Files.move(runFile, parent.resolve("run.pb"));
        try (FleetRun fleet = FleetRun.open(directory, new SolveOptions())) {
            assertThatThrownBy(() -> fleet.solve(cluster -> round -> {})).isInstanceOf(IOException.class);
        }

        assertThat(getFirstRunDirectory().resolve("migrations.csv")).doesNotExist();

        Files.move(moved, runFile);
        try (FleetRun fleet = FleetRun.open(directory, new SolveOptions())) {
            assertThat(fleet.solve(cluster -> round -> {}).countMoves()).isOne();
        }
    }

    @Test
    void aFetchRestoresTheMissingResultFileOfALocalRun() throws Exception {
        solveFleet();
        Path file = getFirstRunDirectory().resolve("result.json");
        String expected = Files.readString(file);
        Files.delete(file);

        var unused = FleetRun.fetch(directory, new SolveOptions());

        assertThat(file).hasContent(expected);
    }

    @Test
    void aSubsetOfTheClustersIsRefusedBeforeAnyFileIsWritten() throws IOException {
        List<Workload> workloads = WorkloadReader.readFleet(
                Files.writeString(parent.resolve("vms.csv"), "name,cpu,cluster\na,6,x\nb,6,y\nc,7,z\n"),
                InputOptions.forHost(Map.of("cpu", "10")));

        assertThatThrownBy(() -> FleetRun.create(workloads.subList(0, 2), directory, new SolveOptions())
                        .close())
                .isInstanceOf(IllegalArgumentException.class)
                .hasMessageContaining("all the clusters of one input");
        assertThat(directory).doesNotExist();
    }

    @CanIgnoreReturnValue
    private FleetResult solveFleet() throws IOException, InterruptedException {
        try (FleetRun fleet = createFleet(new SolveOptions().setMaxRounds(0))) {
            return fleet.solve(cluster -> round -> {});
        }
    }

    /** Returns the results before the resume. */
    private FleetResult solveAndResumeFirstCluster() throws IOException, InterruptedException {
        FleetResult result = solveFleet();
        try (Run run = Run.open(getFirstRunDirectory(), new SolveOptions())) {
            assertThat(run.solve(round -> {}).isOptimal()).isTrue();
        }
        return result;
    }

    /** Round 0 proves no bound of 4 hosts for the first cluster. */
    private FleetRun createFleet(SolveOptions options) throws IOException {
        return FleetRun.create(
                WorkloadReader.readFleet(
                        Files.writeString(
                                parent.resolve("vms.csv"), "name,cpu,cluster\na,6,x\nb,6,x\nc,7,x\nd,7,x\ne,1,y\n"),
                        InputOptions.forHost(Map.of("cpu", "10"))),
                directory,
                options.setWorkerCount(1));
    }

    private Path getFirstRunDirectory() {
        return directory.resolve("clusters/1-x");
    }
}
