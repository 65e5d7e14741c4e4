package io.roundpack.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.roundpack.engine.testing.InProcessBackend;
import io.roundpack.engine.testing.InterceptedBackend;
import io.roundpack.engine.testing.SyntheticTree;
import io.roundpack.store.WriteRejectedException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

/** A driver that writes each commit while the next job runs. */
class BackgroundCommitTest {
    private static final SyntheticTree TREE = new SyntheticTree.RandomCosts(3, 8, 3, 20);

    private final TestRun run = TestRun.createMixed(TREE);

    private RunDriver createDriver(InterceptedBackend.Interceptor interceptor) {
        return new RunDriver(
                "test",
                run.store,
                new InterceptedBackend(
                        new InProcessBackend(run.function, 4, InProcessBackend.Faults.NONE), interceptor),
                run.function);
    }

    @Test
    void theNextJobRunsDuringACommitAndTheRoundsAreThoseOfASequentialDriver() throws Exception {
        TestRun sequential = TestRun.createMixed(TREE);
        sequential.runUntilOptimal();
        Semaphore startedJobs = new Semaphore(0);
        List<String> reportedDigests = new ArrayList<>();

        createDriver((backend, job) -> {
                    startedJobs.release();
                    return backend.runJob(job);
                })
                .startRun(run.options, RunLimits.NONE, report -> {
                    if (!report.isOptimal()) {
                        startedJobs.acquireUninterruptibly();
                    }
                    reportedDigests.add(report.stateDigest());
                });

        assertThat(run.readDigests()).isEqualTo(sequential.readDigests()).isEqualTo(reportedDigests);
    }

    @Test
    void aFailedCommitEndsTheRunningJobAndIsThrown() throws Exception {
        AtomicInteger jobCount = new AtomicInteger();
        RunDriver driver = createDriver((backend, job) -> {
            if (jobCount.incrementAndGet() > 1) {
                Thread.sleep(Long.MAX_VALUE);
            }
            return backend.runJob(job);
        });

        assertThatThrownBy(() -> driver.startRun(run.options, RunLimits.NONE, report -> {
                    // Fences the driver, so that the commit of round 1 fails.
                    assertThatCode(run.store::acquireEpoch).doesNotThrowAnyException();
                }))
                .isInstanceOf(WriteRejectedException.class);
        assertThat(run.store.countCommits()).isEqualTo(1);
    }

    @Test
    void aJobCarriesTheWorkerTimeSinceTheBoundsLastMoved() throws Exception {
        List<Duration> stalledWork = new ArrayList<>();
        createDriver((backend, job) -> {
                    stalledWork.add(job.progress().stalledWork());
                    return backend.runJob(job);
                })
                .startRun(run.options, RunLimits.NONE, report -> {});

        List<RoundReport> rounds = run.readReports();
        RoundReport lastProgress = rounds.get(0);
        for (RoundReport round : rounds.subList(0, stalledWork.size())) {
            if (round.incumbentObjective() - round.lowerBound()
                    < lastProgress.incumbentObjective() - lastProgress.lowerBound()) {
                lastProgress = round;
            }
            assertThat(stalledWork.get(round.round()))
                    .isEqualTo(round.totalWorkerTime().minus(lastProgress.totalWorkerTime()));
        }
        assertThat(lastProgress.round()).isPositive();
        assertThat(stalledWork).anyMatch(work -> !work.isZero());
    }
}
