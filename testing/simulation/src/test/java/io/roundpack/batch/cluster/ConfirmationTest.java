package io.roundpack.batch.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.roundpack.batch.Attempt;
import io.roundpack.batch.Job;
import io.roundpack.batch.JobResult;
import io.roundpack.batch.JobResult.Status;
import io.roundpack.batch.cluster.scheduler.SchedulerOptions;
import io.roundpack.batch.cluster.simulation.FaultModel;
import io.roundpack.batch.cluster.simulation.HardwareModel;
import io.roundpack.batch.cluster.simulation.SimulatedCluster;
import io.roundpack.batch.cluster.simulation.SimulatedWorker;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The faulty function pads its summaries. All durations are virtual. */
class ConfirmationTest {
    private static final EchoFunction SOUND = EchoFunction.DEFAULT;
    private static final EchoFunction FAULTY =
            new EchoFunction(SOUND.codeVersion(), SOUND.taskDuration(), 1, input -> false);
    /** The submitter combines this many summaries itself. */
    private static final Job JOB = SOUND.createJob(30).withConfirmation(true);

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
    void twoSoundMachinesOutvoteAllWorkersOfAFaultyOne(long seed) {
        int faultyCount = 1 + new Random(seed).nextInt(8);
        SimulatedCluster cluster = createCluster(faultyCount + 2, seed);
        List<SimulatedWorker> workers = cluster.getWorkers();
        for (SimulatedWorker worker : workers.subList(0, faultyCount)) {
            worker.moveToMachineOf(workers.get(0));
            worker.startProcess(FAULTY);
        }
        cluster.advanceTime(Duration.ofSeconds(1));

        JobResult result = cluster.runJob(JOB);

        assertThat(result.status()).isEqualTo(Status.COMPLETE);
        assertThat(result.summaries())
                .isEqualTo(createCluster(1, seed)
                        .runJob(JOB.withConfirmation(false))
                        .summaries());
        assertThat(result.attempts())
                .filteredOn(attempt -> attempt.outcome() == Attempt.Outcome.SUCCEEDED)
                .hasSize(JOB.tasks().size());
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void aResultThatIsCorruptedAfterItsComputationIsOutvoted(long seed) {
        SimulatedCluster cluster = createCluster(3, seed);
        cluster.getWorkers().get(0).corruptResults();
        cluster.advanceTime(Duration.ofSeconds(1));

        assertThat(cluster.runJob(JOB).results())
                .isEqualTo(createCluster(1, seed)
                        .runJob(JOB.withConfirmation(false))
                        .results());
    }

    @Test
    void workersOfOneMachineStartNoAttempt() {
        SimulatedCluster cluster = createCluster(4, 1);
        cluster.getWorkers()
                .forEach(worker -> worker.moveToMachineOf(cluster.getWorkers().get(0)));
        cluster.advanceTime(Duration.ofSeconds(1));

        JobResult result = cluster.runJob(JOB);

        assertThat(result.status()).isEqualTo(Status.INCOMPLETE);
        assertThat(result.attempts()).isEmpty();
    }

    @Test
    void twoMachinesThatDisagreeEndTheJobWithoutAResult() {
        SimulatedCluster cluster = createCluster(2, 1);
        cluster.getWorkers().get(0).startProcess(FAULTY);
        cluster.advanceTime(Duration.ofSeconds(1));

        JobResult result = cluster.runJob(JOB);

        assertThat(result.status()).isEqualTo(Status.INCOMPLETE);
        assertThat(result.results()).allMatch(taskResult -> taskResult.isEmpty());
        assertThat(result.elapsed()).isLessThan(Duration.ofSeconds(10));
    }

    private static SimulatedCluster createCluster(int workerCount, long seed) {
        return new SimulatedCluster(
                SOUND, SchedulerOptions.DEFAULT, HardwareModel.ofSize(workerCount, 1), FaultModel.NONE, seed);
    }
}
