package io.roundpack.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import com.google.common.base.Ticker;
import com.google.common.collect.Comparators;
import io.roundpack.deadline.OutputDelay;
import io.roundpack.deadline.WriteTime;
import io.roundpack.engine.StopReason;
import io.roundpack.model.InputOptions;
import io.roundpack.model.Workload;
import io.roundpack.model.input.WorkloadReader;
import io.roundpack.output.RunResult;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordedEvent;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WriteTimeTest {
    /** Those of a commit that is in progress, of the epoch that fences it, and of an earlier result's removal. */
    private static final int ABANDONMENT_SYNC_COUNT = 5;

    private final Path parent;
    private final Path directory;

    WriteTimeTest(@TempDir Path parent) {
        this.parent = parent;
        directory = parent.resolve("run");
    }

    @Test
    void theReserveCountsEveryFsyncOfTheOutput() throws Exception {
        List<Workload> workloads = readClusters();
        Path events = parent.resolve("events.jfr");
        try (Recording recording = new Recording()) {
            recording.enable("jdk.FileForce").withoutThreshold().withStackTrace();
            recording.start();
            try (FleetRun fleet = FleetRun.create(
                    workloads, directory, new SolveOptions().setWorkerCount(1).setMaxRounds(0))) {
                var unused = fleet.solve(cluster -> round -> {});
            }
            recording.dump(events);
        }
        List<RecordedEvent> syncs = RecordingFile.readAllEvents(events).stream()
                .filter(event -> String.valueOf(event.<String>getValue("path")).startsWith(directory.toString()))
                .toList();

        long setupCount = countSyncs(syncs, "RunSetup");
        assertThat(setupCount).isGreaterThanOrEqualTo(2 * WriteTime.SETUP_SYNC_COUNT);
        // A transaction syncs on threads of its own.
        assertThat(countSyncs(syncs, "ResultProducer") + countSyncs(syncs, "FileTransaction"))
                .isBetween(
                        1L, 2L * (WriteTime.RESULT_SYNC_COUNT - ABANDONMENT_SYNC_COUNT) + WriteTime.TOTALS_SYNC_COUNT);
    }

    @Test
    void aRunWhoseWritesNeedAllItsTimeDeliversRoundZeroAtOnce() throws Exception {
        SolveOptions options = new SolveOptions().setWorkerCount(1).setDeadline(Duration.ofHours(1));
        try (Run run = Run.create(readClusters().get(0), directory, options)) {
            OutputDelay writes = new OutputDelay(Duration.ofHours(1), Duration.ofHours(1), Duration.ZERO, true);
            RunResult result = run.solve(round -> {}, writes);

            assertThat(result.lastRound().round()).isZero();
            assertThat(result.stop().reason()).isEqualTo(StopReason.DEADLINE_WITHOUT_SEARCH);
        }
    }

    @Test
    void aSiteReservesTheTimeOfItsOutputOnce() throws Exception {
        List<Workload> workloads = readClusters();
        SolveOptions options = new SolveOptions().setWorkerCount(1).setDeadline(Duration.ofHours(1));
        try (FleetRun fleet = FleetRun.create(workloads, directory, options)) {
            // By this much, the deadline of each of two runs precedes the fleet's.
            Duration reserve = Duration.ofMillis(360);

            assertThat(reserve.plus(fleet.estimateOutputDelay()))
                    .isEqualTo(Comparators.max(reserve, fleet.estimateOutputTime()));
        }
    }

    @Test
    void oneStalledFsyncIsNotTakenForASlowDisk() throws IOException {
        Iterator<Long> hours = List.of(0L, 100L, 100L, 101L).iterator();
        Ticker ticker = new Ticker() {
            @Override
            public long read() {
                return Duration.ofHours(hours.next()).toNanos();
            }
        };

        assertThat(WriteTime.probeDirectory(parent, ticker)
                        .estimateWrites(1, Duration.ZERO)
                        .toHours())
                .isOne();
    }

    @Test
    void theWritesOfAFleetScaleWithTheSetupOfAllItsRuns() {
        WriteTime span =
                WriteTime.computeSpan(List.of(new WriteTime(300, List.of(500L)), new WriteTime(100, List.of(200L))));

        assertThat(span.estimateWrites(2 * WriteTime.SETUP_SYNC_COUNT, Duration.ZERO))
                .isEqualTo(Duration.ofNanos(800));
    }

    @ParameterizedTest
    @CsvSource({
        "a slow disk, 2 4 9 11 14, 0, 14",
        "one stall, 1 101 102 103, 0, 6",
        "two stalls, 1 101 102 202, 0, 202",
        "a large input, 20 21 22, 30, 22"
    })
    void onlyAnUnexplainedSingleStepIsShortened(
            String name, String stepEndSeconds, int cpuSeconds, int expectedSeconds) {
        WriteTime time = new WriteTime(
                0,
                Splitter.on(' ')
                        .splitToStream(stepEndSeconds)
                        .map(seconds ->
                                Duration.ofSeconds(Long.parseLong(seconds)).toNanos())
                        .toList());

        assertThat(time.estimateWrites(WriteTime.SETUP_SYNC_COUNT, Duration.ofSeconds(cpuSeconds)))
                .as(name)
                .isEqualTo(Duration.ofSeconds(expectedSeconds));
    }

    /** Round 0 proves no bound of 4 hosts. */
    private List<Workload> readClusters() throws IOException {
        String rows = "a%1$s,6,h1%1$s,%1$s\nb%1$s,6,h1%1$s,%1$s\nc%1$s,7,h2%1$s,%1$s\nd%1$s,7,h3%1$s,%1$s\n";
        return WorkloadReader.readFleet(
                Files.writeString(
                        parent.resolve("vms.csv"),
                        "name,cpu,current_host,cluster\n" + rows.formatted("x") + rows.formatted("y")),
                InputOptions.forHost(Map.of("cpu", "10")));
    }

    private static long countSyncs(List<RecordedEvent> syncs, String callerName) {
        return syncs.stream()
                .filter(event -> event.getStackTrace().getFrames().stream()
                        .map(frame -> frame.getMethod().getType().getName() + "."
                                + frame.getMethod().getName())
                        .anyMatch(name -> name.contains("." + callerName)))
                .count();
    }
}
