package io.roundpack.system.faults;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Sets;
import io.roundpack.api.Backend;
import io.roundpack.engine.RoundReport;
import io.roundpack.engine.StopReason;
import io.roundpack.runtime.JavaCommand;
import io.roundpack.system.harness.Conditions;
import io.roundpack.system.harness.ProcessHarness;
import io.roundpack.system.harness.RealTime;
import io.roundpack.system.harness.RoundpackProcess;
import io.roundpack.system.harness.TestCluster;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** Three master processes and two worker processes, under faults that land while runs are searching. */
@Execution(ExecutionMode.CONCURRENT)
class ClusterFaultTest {
    private static final int MASTER_COUNT = 3;
    private static final Duration DISTANT_DEADLINE = Duration.ofMinutes(30);
    private static final Set<Phase> PHASES = EnumSet.complementOf(EnumSet.of(Phase.COMBINE));
    /** These masters are too short-lived to repay the optimizing compiler. */
    private static final List<String> MASTER_OPTIONS = List.of("-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1");

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    private Path directory;

    private ProcessHarness harness;
    private TestCluster cluster;
    private FaultSwitches switches;
    private final Map<Integer, RoundpackProcess> masters = new HashMap<>();
    private final List<RoundpackProcess> workers = new ArrayList<>();
    private final List<RecordedRun> runs = new ArrayList<>();

    @BeforeEach
    void startCluster() throws IOException {
        harness = new ProcessHarness(directory);
        cluster = new TestCluster(harness, MASTER_COUNT);
        switches = new FaultSwitches(directory.resolve("switches"));
        startAllNodes(2);
    }

    @AfterEach
    void stopCluster() throws IOException {
        harness.close();
        cluster.close();
        for (RecordedRun run : runs) {
            run.close();
        }
    }

    /** Each of the runs is held in another phase, so one fault covers them all. */
    @Test
    void leaderPausedOrKilledInEachPhaseChangesNoRound() throws Exception {
        startRuns(PHASES.size(), DISTANT_DEADLINE);

        RoundpackProcess pausedLeader = masters.get(holdEveryPhase());
        pausedLeader.sendSignal("STOP");
        releaseEveryPhase();
        RecordedRun.waitForRounds(runs, 2);
        pausedLeader.sendSignal("CONT");
        RecordedRun.waitForRounds(runs, 2);

        masters.get(holdEveryPhase()).kill();
        releaseEveryPhase();
        runs.get(0).resendSubmission();
        RecordedRun.waitForRounds(runs, 2);

        assertThat(cluster.getClient().listRuns()).hasSameSizeAs(runs);
        checkPromises();
    }

    @Test
    void lostAndDamagedDisksAndFailingWorkersLoseNoRound() throws Exception {
        startRuns(1, DISTANT_DEADLINE);

        workers.get(0).sendSignal("STOP");
        RecordedRun.waitForRounds(runs, 3);
        workers.get(0).sendSignal("CONT");

        int replaced = cluster.waitForLeader();
        masters.get(replaced).kill();
        Files.move(cluster.getDataDirectory(replaced), directory.resolve("lost-disk"));
        startMaster(replaced);
        cluster.waitUntilHealthy(2);
        RecordedRun.waitForRounds(runs, 2);

        killAllNodes();
        truncateFiles(cluster.getDataDirectory((replaced + 1) % MASTER_COUNT));
        startAllNodes(1);
        RecordedRun.waitForRounds(runs, 2);

        Files.createDirectories(switches.directory());
        Files.createFile(switches.getTaskFailureFile());
        Conditions.waitUntil(
                "a round with a task that failed on every attempt",
                () -> runs.get(0).getHistory().listObservations().stream()
                        .anyMatch(observation -> observation.round().cutShort()
                                && observation.round().attempts().failed() > 0));
        checkPromises();
    }

    @Test
    @RealTime
    void outageAcrossTheDeadlineReturnsTheLastAnnouncedRound() throws Exception {
        // The first run warms every process up, so that the outage starts well before the second one's deadline.
        startRuns(1, DISTANT_DEADLINE);
        startRuns(2, Duration.ofSeconds(15));
        RecordedRun run = runs.get(1);

        killAllNodes();

        assertThat(run.awaitStop().reason()).isEqualTo(StopReason.CLUSTER_UNREACHABLE);
        startAllNodes(0);
        checkPromises();
        assertThat(cluster.getClient().getRunStatus(run.getId()).getStop().getReason())
                .isIn(StopReason.DEADLINE, StopReason.DEADLINE_WITHOUT_SEARCH);
    }

    private void startRuns(int runCount, Duration deadline) throws IOException {
        RecordedRun.Settings settings = new RecordedRun.Settings(deadline, 2, Duration.ofMillis(10), true);
        while (runs.size() < runCount) {
            runs.add(new RecordedRun(directory.resolve("run-" + runs.size()), cluster.getBackend(), settings));
        }
        RecordedRun.waitForRounds(runs, deadline.equals(DISTANT_DEADLINE) ? 3 : 1);
    }

    private void checkPromises() throws IOException, InterruptedException {
        runs.forEach(RecordedRun::cancelRun);
        Map<RecordedRun, List<RoundReport>> roundsByRun = new HashMap<>();
        for (RecordedRun run : runs) {
            roundsByRun.put(run, run.fetchVerifiedRounds());
        }
        int roundCount = roundsByRun.values().stream()
                .mapToInt(History::countComparableRounds)
                .max()
                .orElseThrow();
        List<RoundReport> cleanRounds = runs.get(0).repeatRun(Backend.createDefault(), roundCount);
        roundsByRun.forEach((run, rounds) ->
                run.getHistory().checkPromises(rounds, cleanRounds.subList(0, History.countComparableRounds(rounds))));
    }

    /** Returns the leader's index once a different run waits in each phase. */
    private int holdEveryPhase() throws IOException {
        // A run that is held in MAP continues through a speculative attempt, so that phase comes last.
        for (Set<Phase> phases : List.of(Sets.difference(PHASES, Set.of(Phase.MAP)), Set.of(Phase.MAP))) {
            for (Phase phase : phases) {
                switches.requestHold(phase);
            }
            Conditions.waitUntil(
                    "a run in each of " + phases, () -> phases.stream().allMatch(switches::isHeld));
        }
        return cluster.waitForLeader();
    }

    private void releaseEveryPhase() throws IOException {
        for (Phase phase : PHASES) {
            switches.releaseHold(phase);
        }
    }

    private void startAllNodes(int workerCount) {
        IntStream.range(0, MASTER_COUNT).forEach(this::startMaster);
        while (workers.size() < workerCount) {
            workers.add(startNode(JavaCommand.createWorkerOptions(1L << 30), "worker", "--slots=1"));
        }
        cluster.waitUntilHealthy(workerCount);
    }

    private void killAllNodes() {
        masters.values().forEach(RoundpackProcess::kill);
        workers.forEach(RoundpackProcess::kill);
        workers.clear();
    }

    /** The launch delay keeps the number of rounds small, and so the time to repeat them. */
    private void startMaster(int index) {
        masters.put(
                index,
                startNode(
                        MASTER_OPTIONS,
                        "master",
                        "--index=" + index,
                        "--data=" + cluster.getDataDirectory(index),
                        "--launch-delay=PT0.3S"));
    }

    private RoundpackProcess startNode(List<String> jvmOptions, String... arguments) {
        return harness.startProcess(
                JavaCommand.createCommand(FaultyNode.class, jvmOptions),
                cluster.getClusterOption(),
                "--credentials=" + cluster.getBackend().credentialsDirectory(),
                "--switches=" + switches.directory(),
                List.of(arguments));
    }

    private static void truncateFiles(Path dataDirectory) throws IOException {
        try (Stream<Path> paths = Files.walk(dataDirectory)) {
            for (Path file : paths.filter(Files::isRegularFile).toList()) {
                try (FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
                    channel.truncate(100);
                }
            }
        }
    }
}
