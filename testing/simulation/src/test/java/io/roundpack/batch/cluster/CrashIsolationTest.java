package io.roundpack.batch.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.roundpack.batch.Attempt;
import io.roundpack.batch.Job;
import io.roundpack.batch.JobResult;
import io.roundpack.batch.JobResult.Status;
import io.roundpack.batch.OwnerProgress;
import io.roundpack.batch.Task;
import io.roundpack.batch.cluster.scheduler.SchedulerOptions;
import io.roundpack.batch.cluster.simulation.FaultModel;
import io.roundpack.batch.cluster.simulation.HardwareModel;
import io.roundpack.batch.cluster.simulation.SimulatedCluster;
import java.time.Duration;
import java.util.Collections;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** All durations here are virtual. A task takes 10 to 22 s, unless it exhausts its worker's heap after 3 s. */
class CrashIsolationTest {
    private static final String CRASHING_INPUT = "crash";
    private static final Duration TASK_DURATION = Duration.ofSeconds(10);
    private static final Duration TIME_LIMIT = Duration.ofSeconds(100);
    private static final EchoFunction FUNCTION = new EchoFunction("echo-1", TASK_DURATION, 0, input -> {
        if (input.equals(CRASHING_INPUT)) {
            throw new OutOfMemoryError("planted");
        }
        return false;
    });

    @ParameterizedTest
    @CsvSource({"1, 4", "2, 4", "8, 1", "8, 8"})
    void everyJobOfAnotherOwnerCompletesBesideOneThatCrashesWorkers(int machineCount, int slotsPerMachine) {
        SimulatedCluster cluster = createCluster(machineCount, slotsPerMachine);
        int slotCount = machineCount * slotsPerMachine;
        submitCrashingJobs(cluster, slotCount);

        for (int round = 0; round < 12; round++) {
            JobResult result = cluster.runJob(FUNCTION.createJob("night", 1, slotCount / 2, TIME_LIMIT)
                    .withProgress(round == 0 ? OwnerProgress.WITHOUT_RESULT : OwnerProgress.NONE));

            assertThat(result.status()).as("round %s", round).isEqualTo(Status.COMPLETE);
            assertThat(result.attempts())
                    .filteredOn(attempt -> attempt.outcome() == Attempt.Outcome.LOST && !attempt.speculative())
                    .hasSizeLessThanOrEqualTo((round == 0 ? 3 : 1) * slotCount / 2);
        }
    }

    @Test
    void aJobWhoseWorkersWereRestartedThreeTimesRegainsThem() {
        SimulatedCluster cluster = createCluster(17, 1);
        cluster.submitJob(FUNCTION.createJob("other", 1, 1, Duration.ofHours(1)), result -> {});
        for (int seconds = 2; seconds <= 6; seconds += 2) {
            cluster.scheduleAction(
                    Duration.ofSeconds(seconds),
                    () -> cluster.getWorkers().forEach(worker -> worker.startProcess(FUNCTION)));
        }

        // It runs 1, 4 and 11 tasks at once.
        JobResult result = cluster.runJob(FUNCTION.createJob("night", 1, 16, Duration.ofSeconds(7 + 3 * 22)));

        assertThat(result.status()).isEqualTo(Status.COMPLETE);
    }

    private static void submitCrashingJobs(SimulatedCluster cluster, int taskCount) {
        Job job = FUNCTION.createJob("crashing", 1, 1, TIME_LIMIT)
                .withTasks(Collections.nCopies(
                        taskCount, new Task(ByteString.copyFromUtf8(CRASHING_INPUT), TASK_DURATION)))
                .withProgress(OwnerProgress.WITHOUT_RESULT);
        cluster.submitJob(job, result -> submitCrashingJobs(cluster, taskCount));
    }

    private static SimulatedCluster createCluster(int machineCount, int slotsPerMachine) {
        return new SimulatedCluster(
                FUNCTION,
                SchedulerOptions.DEFAULT,
                HardwareModel.ofSize(machineCount, slotsPerMachine),
                FaultModel.NONE,
                1);
    }
}
