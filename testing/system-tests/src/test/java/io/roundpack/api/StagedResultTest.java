package io.roundpack.api;

import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import io.grpc.Deadline;
import io.roundpack.deadline.OutputDelay;
import io.roundpack.deadline.RunDeadlines;
import io.roundpack.deadline.StagingGroup;
import io.roundpack.deadline.StagingSchedule;
import io.roundpack.engine.RunLimits;
import io.roundpack.engine.RunOptions;
import io.roundpack.engine.StopReason;
import io.roundpack.engine.TimeForecast;
import io.roundpack.engine.testing.InProcessBackend;
import io.roundpack.model.InputOptions;
import io.roundpack.model.Outcome;
import io.roundpack.model.input.WorkloadReader;
import io.roundpack.output.RunResult;
import io.roundpack.output.Stop;
import io.roundpack.result.Delivery;
import io.roundpack.result.ResultFiles;
import io.roundpack.result.ResultProducer;
import io.roundpack.result.StagedFinisher;
import io.roundpack.runtime.TaskCode;
import io.roundpack.setup.RunSetup;
import io.roundpack.system.harness.ExpectedFailure;
import io.roundpack.system.harness.ProcessHarness;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Neither an estimate that is too high nor an output that is too slow decides a run. */
class StagedResultTest {
    static final OutputDelay HIGH_ESTIMATE = new OutputDelay(Duration.ofHours(1), Duration.ZERO, Duration.ZERO, true);

    @TempDir
    private Path parent;

    private final AtomicLong clockNanos = new AtomicLong();
    private final CountDownLatch stagingStart = new CountDownLatch(1);
    private final Deadline.Ticker ticker = new Deadline.Ticker() {
        @Override
        public long nanoTime() {
            long nanos = clockNanos.get();
            if (Thread.currentThread().getName().startsWith("roundpack-staging")) {
                stagingStart.countDown();
            }
            return nanos;
        }
    };

    /** Round 0 has 3 hosts and a bound of 2. */
    private Run createRun() throws IOException {
        Path input = Files.writeString(
                parent.resolve("vms.csv"), "name,cpu,current_host\na,5,h1\nb,4,h1\nc,4,h2\nd,3,h3\ne,2,h4\nf,2,h5\n");
        return Run.create(
                WorkloadReader.readWorkload(input, InputOptions.forHost(Map.of("cpu", "10"))),
                parent.resolve("run"),
                new SolveOptions().setWorkerCount(1));
    }

    @Test
    void anEstimateThatExceedsTheDeadlineLeavesTheSearchItsTime() throws Exception {
        try (Run run = createRun()) {
            RunResult result = run.solve(round -> {}, HIGH_ESTIMATE);

            assertThat(result.getOutcome()).isEqualTo(Outcome.EXECUTABLE);
            assertThat(result.isOptimal()).isTrue();
        }
    }

    /** The runs that have caused the estimate have ended, since no such outputs are pending. */
    @Test
    @ExpectedFailure("the night must get a search")
    void theReserveForABurstThatHasEndedLeavesTheSearchItsTime() throws Exception {
        try (Run run = createRun()) {
            OutputDelay burst = new OutputDelay(Duration.ofHours(1), Duration.ZERO, Duration.ofHours(1), true);

            assertThat(run.solve(round -> {}, burst).getOutcome())
                    .as("the night must get a search")
                    .isEqualTo(Outcome.EXECUTABLE);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anEstimateThatExceedsTheDeadlineLeavesTheSearchOfASiteItsTime(boolean limitsTotals) throws Exception {
        Path input = Files.writeString(
                parent.resolve("vms.csv"),
                "name,cpu,current_host,cluster\n"
                        + "a,5,h1,x\nb,4,h1,x\nc,4,h2,x\nd,3,h3,x\ne,2,h4,x\nf,2,h5,x\n"
                        + "g,5,i1,y\nh,4,i1,y\ni,4,i2,y\nj,3,i3,y\nk,2,i4,y\nl,2,i5,y\n");
        SolveOptions options = new SolveOptions().setWorkerCount(1);
        try (FleetRun fleet = FleetRun.create(
                WorkloadReader.readFleet(input, InputOptions.forHost(Map.of("cpu", "10"))),
                parent.resolve("run"),
                limitsTotals ? options.setMaxMoves(12) : options)) {
            FleetResult result = fleet.solve(cluster -> round -> {}, HIGH_ESTIMATE);

            assertThat(result.getOutcome()).isEqualTo(Outcome.EXECUTABLE);
            assertThat(result.clusterResults()).allMatch(RunResult::isOptimal);
        }
        try (ProcessHarness harness = new ProcessHarness(parent)) {
            harness.runCommand("verify", parent.resolve("run"));
        }
    }

    /** The setup is that of a command whose wall clock was an hour behind when it started. */
    @Test
    void aStepOfTheWallClockDuringTheSetupKeepsTheDeadline() throws Exception {
        long stepMillis = Duration.ofHours(1).toMillis();
        try (Run run = createRun()) {
            RunSetup setup = run.getSetup();
            RunSetup stepped = new RunSetup(
                    setup.workload(),
                    setup.runFile().toBuilder()
                            .setDeadlineUnixMillis(setup.runFile().getDeadlineUnixMillis() - stepMillis)
                            .build(),
                    setup.backend(),
                    setup.mode(),
                    setup.startNanos(),
                    setup.startUnixMillis() - stepMillis,
                    setup.connectDeadline(),
                    null,
                    setup.directory(),
                    setup.writeTime(),
                    null);

            assertThat(stepped.createDeadlines().result().timeRemaining(MINUTES))
                    .isBetween(20L, 30L);
        }
    }

    /** Of 60 minutes, the writes take 10. The last round's result ends only once the staged one has not been selected. */
    @ParameterizedTest
    @CsvSource({
        "55, DEADLINE, false, true, DEADLINE_WITHOUT_SEARCH",
        "55, DEADLINE, true, true, DEADLINE",
        "55, CANCELLED, false, true, CANCELLED",
        "55, CLUSTER_UNREACHABLE, true, true, CLUSTER_UNREACHABLE",
        "55, FAILED, false, false, FAILED",
        "55, TASKS_FAILED, false, false, TASKS_FAILED",
        "61, DEADLINE, true, false, OPTIMAL",
        "45, DEADLINE, true, false, OPTIMAL",
        "45, DEADLINE, false, false, DEADLINE_WITHOUT_SEARCH"
    })
    void theStagedResultReplacesOnlyOneThatWouldBeLate(
            int elapsedMinutes,
            StopReason reason,
            boolean hasLaterRounds,
            boolean expectsStaged,
            StopReason expectedReason)
            throws Exception {
        CountDownLatch testEnd = new CountDownLatch(expectsStaged ? 1 : 0);
        try (Run run = createRun();
                StagingGroup group = StagingGroup.createForSingleRun()) {
            ResultFiles files = new ResultFiles(run.getDirectory());
            StagingSchedule schedule = createSchedule(Duration.ofMinutes(10));
            ResultProducer producer = new ResultProducer(run.getSetup(), schedule.estimated());
            commitRounds(run, Duration.ZERO);
            try (StagedFinisher finisher = new StagedFinisher(schedule, group, producer, files)) {
                finisher.awaitCores();
                assertThat(finisher.forecastTime(1).remainingTime()).isGreaterThanOrEqualTo(Duration.ofMinutes(20));
                commitRounds(run, hasLaterRounds ? Duration.ofHours(1) : Duration.ZERO);
                clockNanos.set(MINUTES.toNanos(elapsedMinutes));
                Duration minWallTime = measureWallTime(run);

                Delivery delivery = finisher.finishResult(new Stop(reason), () -> {
                    Uninterruptibles.awaitUninterruptibly(testEnd);
                    return producer.buildResult(run.getDirectory().getRunFile().getDefinition(), new Stop(reason));
                });

                RunResult result = files.publishResult(delivery);
                assertThat(result.stop().isLateOutput()).isEqualTo(expectsStaged);
                assertThat(result.stop().reason()).isEqualTo(expectedReason);
                assertThat(result.isOptimal()).isEqualTo(hasLaterRounds && !expectsStaged);
                assertThat(result.wallTime()).isBetween(minWallTime, measureWallTime(run));
            }
        } finally {
            testEnd.countDown();
        }
        if (expectsStaged) {
            try (ProcessHarness harness = new ProcessHarness(parent)) {
                assertThat(harness.runCommand("status", parent.resolve("run"), "--json")
                                .readStdout())
                        .contains("was prepared earlier", hasLaterRounds ? "A later round" : "the same incumbent")
                        .satisfies(status -> assertThat(reason == StopReason.DEADLINE && status.contains("interrupted"))
                                .as("whether a run that has reached its deadline shows as interrupted")
                                .isFalse());
                harness.runCommand("verify", parent.resolve("run"), "--full");
                assertThat(harness.runCommand("resume", parent.resolve("run")).readStdout())
                        .contains("(optimal)");
            }
        }
    }

    @Test
    void aLaterRoundIsNamedBesideTheCauseOfAnInterruption() {
        Stop stop = new Stop(StopReason.CLUSTER_UNREACHABLE, "No master answers.")
                .markLateOutput(StopReason.DEADLINE, /* hasBetterRound= */ true);

        assertThat(stop.reason()).isEqualTo(StopReason.CLUSTER_UNREACHABLE);
        assertThat(stop.cause()).contains("resume delivers", "No master answers.");
    }

    /** The builder's step stands for the ordering of a new incumbent's moves. It lasts until it is interrupted. */
    @Test
    void aBetterRoundWhoseOutputIsSlowerThanTheStagedOneIsOnTime() throws Exception {
        assertThat(publishWithSlowOutput().stop().cause()).contains("resume delivers");

        try (Run run = Run.open(parent.resolve("run"), new SolveOptions().setDeadline(Duration.ofMillis(1)))) {
            assertThat(run.solve(round -> {}).isOptimal()).isTrue();
        }
    }

    @Test
    @ExpectedFailure("the result must be that of the last round")
    void aBetterRoundWhoseOutputIsSlowerThanTheStagedOneIsDelivered() throws Exception {
        assertThat(publishWithSlowOutput().isOptimal())
                .as("the result must be that of the last round")
                .isTrue();
    }

    /** Checks that the result is on time, although the output of the last round is not. */
    private RunResult publishWithSlowOutput() throws Exception {
        CountDownLatch interruption = new CountDownLatch(1);
        try (Run run = createRun();
                StagingGroup group = StagingGroup.createForSingleRun()) {
            ResultFiles files = new ResultFiles(run.getDirectory());
            StagingSchedule schedule = createSchedule(Duration.ofMinutes(10));
            ResultProducer producer = new ResultProducer(run.getSetup(), schedule.estimated());
            commitRounds(run, Duration.ZERO);
            try (StagedFinisher finisher = new StagedFinisher(schedule, group, producer, files)) {
                finisher.awaitCores();
                clockNanos.set(finisher.forecastTime(1).remainingTime().toNanos());
                commitRounds(run, Duration.ofHours(1));

                RunResult result = files.publishResult(finisher.finishResult(new Stop(StopReason.DEADLINE), () -> {
                    clockNanos.set(MINUTES.toNanos(50));
                    try {
                        MINUTES.sleep(1);
                        clockNanos.set(MINUTES.toNanos(80));
                    } catch (InterruptedException e) {
                        interruption.countDown();
                    }
                    return producer.buildResult(
                            run.getDirectory().getRunFile().getDefinition(), new Stop(StopReason.DEADLINE));
                }));

                assertThat(schedule.estimated().result().isExpired()).isFalse();
                interruption.await();
                return result;
            }
        }
    }

    /** At the end of the search, the reserve has room for one output and its margin. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void onlyARoundThatIsStagedSpendsItsMarginOnFewerMoves(boolean hasLaterRounds) throws Exception {
        try (Run run = createRun();
                StagingGroup group = StagingGroup.createForSingleRun()) {
            StagingSchedule schedule = createSchedule(Duration.ofMinutes(10));
            ResultProducer producer = new ResultProducer(run.getSetup(), schedule.estimated());
            try (StagedFinisher finisher =
                    new StagedFinisher(schedule, group, producer, new ResultFiles(run.getDirectory()))) {
                stageInitialRound(run, finisher, Duration.ofMinutes(1));
                commitRounds(run, hasLaterRounds ? Duration.ofHours(1) : Duration.ZERO);
                clockNanos.set(MINUTES.toNanos(45));
                AtomicReference<Duration> fallbackTime = new AtomicReference<>();

                var unused = finisher.finishResult(new Stop(StopReason.CANCELLED), () -> {
                    fallbackTime.set(producer.getFallbackTime());
                    return producer.buildResult(
                            run.getDirectory().getRunFile().getDefinition(), new Stop(StopReason.CANCELLED));
                });

                assertThat(fallbackTime.get()).matches(time -> time.isZero() == hasLaterRounds);
            }
        }
    }

    /** The output of round 0 takes 12 of 60 minutes, so the regular reserve is that of a searched plan. */
    @Test
    void aLargeRunWhoseFirstRoundIsLostUsesThreeQuartersOfItsTime() throws Exception {
        try (Run run = createRun();
                StagingGroup group = StagingGroup.createForSingleRun()) {
            StagingSchedule schedule = createSchedule(Duration.ZERO);
            ResultProducer producer = new ResultProducer(run.getSetup(), schedule.estimated());
            try (StagedFinisher finisher =
                    new StagedFinisher(schedule, group, producer, new ResultFiles(run.getDirectory()))) {
                stageInitialRound(run, finisher, Duration.ofMinutes(12));

                TimeForecast forecast = finisher.forecastTime(1);
                assertThat(forecast.remainingTime()).isLessThan(Duration.ofMinutes(30 - 12));
                assertThat(forecast.remainingTime().plus(forecast.overtime().orElseThrow()))
                        .isGreaterThan(Duration.ofMinutes(45 - 12));

                commitRounds(run, Duration.ofHours(1));
                finisher.recordRounds();
                finisher.awaitResult();
                assertThat(finisher.forecastTime(1).overtime()).isEmpty();
            }
        }
    }

    private void stageInitialRound(Run run, StagedFinisher finisher, Duration stagingTime) throws Exception {
        commitRounds(run, Duration.ZERO);
        // The staging reads the log after it has started its stopwatch.
        synchronized (run.getDirectory().getRoundLog()) {
            finisher.recordRounds();
            stagingStart.await();
            clockNanos.set(stagingTime.toNanos());
        }
        finisher.awaitResult();
    }

    /** Returns the schedule of 60 minutes, for an estimate that exceeds them. */
    private StagingSchedule createSchedule(Duration writeTime) {
        Deadline deadline = Deadline.after(60, MINUTES, ticker);
        Deadline expired = deadline.offset(-60, MINUTES);
        return StagingSchedule.create(
                        new RunDeadlines(expired, expired, deadline, Duration.ofHours(1)), writeTime, Duration.ZERO)
                .orElseThrow();
    }

    private static Duration measureWallTime(Run run) {
        return Duration.ofNanos(System.nanoTime() - run.getSetup().startNanos());
    }

    private static void commitRounds(Run run, Duration timeLimit) throws Exception {
        new InProcessBackend(TaskCode.createTaskFunction(), 1, InProcessBackend.Faults.NONE)
                .createDriver(run.getDirectory().getStore())
                .startRun(
                        RunOptions.fromSpec(
                                run.getDirectory().getRunFile().getDefinition().getSpec()),
                        RunLimits.NONE.withTimeLimit(timeLimit),
                        report -> {});
        var unused = run.getDirectory().getRoundLog().appendNewRounds();
    }
}
