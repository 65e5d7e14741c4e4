package io.roundpack.api;

import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import io.grpc.Deadline;
import io.roundpack.deadline.RunDeadlines;
import io.roundpack.deadline.StagingSchedule;
import io.roundpack.engine.RunLimits;
import io.roundpack.engine.RunOptions;
import io.roundpack.engine.StopReason;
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
import java.util.Optional;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Neither an estimate that is too high nor an output that is too slow decides a run. */
class StagedResultTest {
    @TempDir
    private Path parent;

    private final AtomicLong clockNanos = new AtomicLong();
    private final Deadline.Ticker ticker = new Deadline.Ticker() {
        @Override
        public long nanoTime() {
            return clockNanos.get();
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
            RunResult result = run.produceResult(
                            round -> {}, Duration.ofHours(1), Optional.of(new ResultFiles(run.getDirectory())))
                    .reported();

            assertThat(result.getOutcome()).isEqualTo(Outcome.EXECUTABLE);
            assertThat(result.isOptimal()).isTrue();
        }
    }

    /** The run of each cluster of an input takes this path. */
    @Test
    @ExpectedFailure("the search must get its share of the time")
    void anEstimateThatExceedsTheDeadlineLeavesTheSearchOfASiteItsTime() throws Exception {
        try (Run run = createRun()) {
            assertThat(run.produceResult(round -> {}, Duration.ofHours(1))
                            .reported()
                            .getOutcome())
                    .as("the search must get its share of the time")
                    .isEqualTo(Outcome.EXECUTABLE);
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
        "55, DEADLINE, false, true",
        "55, DEADLINE, true, false",
        "55, FAILED, false, false",
        "55, TASKS_FAILED, false, false",
        "61, DEADLINE, false, false",
        "45, DEADLINE, false, false"
    })
    void theStagedResultReplacesOnlyAnEqualOneThatWouldBeLate(
            int elapsedMinutes, StopReason reason, boolean hasLaterRounds, boolean expectsStaged) throws Exception {
        Deadline deadline = Deadline.after(60, MINUTES, ticker);
        Deadline expired = deadline.offset(-60, MINUTES);
        RunDeadlines estimated = new RunDeadlines(expired, expired, deadline, Duration.ofHours(1));
        CountDownLatch testEnd = new CountDownLatch(expectsStaged ? 1 : 0);
        try (Run run = createRun()) {
            ResultFiles files = new ResultFiles(run.getDirectory());
            ResultProducer producer = new ResultProducer(run.getSetup(), estimated);
            commitRounds(run, Duration.ZERO);
            try (StagedFinisher finisher = new StagedFinisher(
                    StagingSchedule.create(estimated, Duration.ofMinutes(10), Duration.ZERO)
                            .orElseThrow(),
                    producer,
                    files)) {
                assertThat(finisher.awaitSearchTime()).isGreaterThanOrEqualTo(Duration.ofMinutes(20));
                commitRounds(run, hasLaterRounds ? Duration.ofHours(1) : Duration.ZERO);
                clockNanos.set(MINUTES.toNanos(elapsedMinutes));

                Delivery delivery = finisher.finishResult(new Stop(reason), () -> {
                    Uninterruptibles.awaitUninterruptibly(testEnd);
                    return producer.buildResult(run.getDirectory().getRunFile().getDefinition(), new Stop(reason));
                });

                RunResult result = files.publishResult(delivery);
                assertThat(result.stop().isLateOutput()).isEqualTo(expectsStaged);
                assertThat(result.isOptimal()).isEqualTo(hasLaterRounds);
            }
        } finally {
            testEnd.countDown();
        }
        if (expectsStaged) {
            try (ProcessHarness harness = new ProcessHarness(parent)) {
                assertThat(harness.runCommand("status", parent.resolve("run"), "--json")
                                .readStdout())
                        .contains("was prepared earlier")
                        .doesNotContain("interrupted");
                harness.runCommand("verify", parent.resolve("run"), "--full");
                assertThat(harness.runCommand("resume", parent.resolve("run")).readStdout())
                        .contains("(optimal)");
            }
        }
    }

    /** Ordering the moves of a new incumbent obeys no timeout. The builder's step stands for it. */
    @Test
    @ExpectedFailure("the result of a better round must be on time")
    void aBetterRoundWhoseOutputIsSlowerThanTheStagedOneIsOnTime() throws Exception {
        Deadline deadline = Deadline.after(60, MINUTES, ticker);
        Deadline expired = deadline.offset(-60, MINUTES);
        RunDeadlines estimated = new RunDeadlines(expired, expired, deadline, Duration.ofHours(1));
        try (Run run = createRun()) {
            ResultProducer producer = new ResultProducer(run.getSetup(), estimated);
            commitRounds(run, Duration.ZERO);
            try (StagedFinisher finisher = new StagedFinisher(
                    StagingSchedule.create(estimated, Duration.ofMinutes(10), Duration.ZERO)
                            .orElseThrow(),
                    producer,
                    new ResultFiles(run.getDirectory()))) {
                clockNanos.set(finisher.awaitSearchTime().toNanos());
                commitRounds(run, Duration.ofHours(1));
                Stop stop = new Stop(StopReason.DEADLINE);

                Delivery delivery = finisher.finishResult(stop, () -> {
                    clockNanos.addAndGet(MINUTES.toNanos(30));
                    return producer.buildResult(run.getDirectory().getRunFile().getDefinition(), stop);
                });

                assertThat(delivery.reported().isOptimal()).isTrue();
                assertThat(deadline.isExpired())
                        .as("the result of a better round must be on time")
                        .isFalse();
            }
        }
    }

    /** The reserve is that of a searched plan, and the output of round 0 needs only half of it. */
    @Test
    @ExpectedFailure("less than a quarter of the time must remain")
    void aLargeRunWhoseFirstRoundIsLostUsesThreeQuartersOfItsTime() {
        Deadline deadline = Deadline.after(30, MINUTES, ticker);
        Deadline expired = deadline.offset(-30, MINUTES);
        StagingSchedule schedule = StagingSchedule.create(
                        new RunDeadlines(expired, expired, deadline, Duration.ofHours(1)), Duration.ZERO, Duration.ZERO)
                .orElseThrow();
        Duration outputTime = Duration.ofMinutes(6);

        Duration searchTime =
                RunDeadlines.getRemainingTime(schedule.createDeadlines(schedule.extrapolateFirstStaging(outputTime))
                        .search());

        assertThat(searchTime.plus(outputTime))
                .as("less than a quarter of the time must remain")
                .isGreaterThan(Duration.ofMinutes(30).multipliedBy(3).dividedBy(4));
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
