package io.roundpack.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.roundpack.batch.BatchBackend;
import io.roundpack.batch.Job;
import io.roundpack.batch.JobResult;
import io.roundpack.engine.plan.PlanningOptions;
import io.roundpack.engine.testing.InProcessBackend;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** Runs that are planned for more slots than their backend has workers. */
class SlotLimitTest {
    private static final int SLOT_COUNT = 64;
    private static final int ROUND_COUNT = 6;

    /** Abandons every job whose minimum it cannot meet, and records the minimums. */
    private static final class LimitedBackend implements BatchBackend {
        final List<Integer> minWorkerCounts = new ArrayList<>();
        final InProcessBackend delegate;
        final int workerCount;

        LimitedBackend(TestRun run, int workerCount) {
            this.delegate = new InProcessBackend(run.function, workerCount, InProcessBackend.Faults.NONE);
            this.workerCount = workerCount;
        }

        @Override
        public JobResult runJob(Job job) throws IOException {
            minWorkerCounts.add(job.minWorkerCount());
            return workerCount >= job.minWorkerCount()
                    ? delegate.runJob(job)
                    : new JobResult(
                            JobResult.Status.INCOMPLETE,
                            Collections.nCopies(job.tasks().size(), Optional.empty()),
                            Map.of(),
                            List.of(),
                            Duration.ZERO);
        }

        @Override
        public void cancelJobs(String owner) {}

        @Override
        public int getWorkerCount() {
            return workerCount;
        }
    }

    private static TestRun createRun() {
        return TestRun.createEndless(SLOT_COUNT, PlanningOptions.DEFAULT.withBudgetRange(10_000, 10_000));
    }

    /** Starts a new driver, which knows only the committed state, and returns the minimum of each of its jobs. */
    private static List<Integer> runRounds(TestRun run, int workerCount, int maxRound) throws Exception {
        LimitedBackend backend = new LimitedBackend(run, workerCount);
        new RunDriver("test", run.store, backend, run.function, backend.delegate.getTicker())
                .startRun(run.options, RunLimits.NONE.withMaxRound(maxRound), report -> {});
        return backend.minWorkerCounts;
    }

    @Test
    void roundsNarrowAfterOneThatLacksWorkersAndWidenWhenWorkersReturn() throws Exception {
        TestRun run = createRun();

        assertThat(runRounds(run, 8, 2)).containsExactly(16, 2);
        assertThat(runRounds(run, 8, 4)).containsExactly(4, 2);
        assertThat(runRounds(run, SLOT_COUNT, 7)).containsExactly(4, 16, 16);
        assertThat(run.readReports()).filteredOn(RoundReport::cutShort).hasSize(1);
    }

    @Test
    void completeRoundsDoNotDependOnTheWorkerCount() throws Exception {
        TestRun expected = createRun();
        expected.runUntilRound(ROUND_COUNT);
        TestRun run = createRun();

        run.createDriver(1, (backend, job) -> backend.runJob(job))
                .startRun(run.options, RunLimits.NONE.withMaxRound(ROUND_COUNT), report -> {});

        assertThat(run.readDigests()).isEqualTo(expected.readDigests());
    }
}
