package io.roundpack.batch.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.roundpack.batch.Job;
import io.roundpack.batch.JobResult;
import io.roundpack.batch.OwnerProgress;
import io.roundpack.batch.Task;
import io.roundpack.batch.TaskFunction;
import io.roundpack.batch.TaskOutput;
import io.roundpack.batch.cluster.scheduler.SchedulerOptions;
import io.roundpack.batch.cluster.simulation.FaultModel;
import io.roundpack.batch.cluster.simulation.HardwareModel;
import io.roundpack.batch.cluster.simulation.SimulatedCluster;
import io.roundpack.store.BlobReader;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** All durations here are virtual. */
class ImprovementProgressTest {
    private static final String CODE_VERSION = "test";

    /** Each task takes the duration that its input names. */
    private static final class DelayFunction implements TaskFunction {
        @Override
        public String getCodeVersion() {
            return CODE_VERSION;
        }

        @Override
        public TaskOutput runTask(ByteString input, BlobReader sharedInputs) {
            return new TaskOutput(input, ByteString.EMPTY, Duration.parse(input.toStringUtf8()));
        }

        @Override
        public ByteString combineSummaries(ByteString input, List<ByteString> summaries, BlobReader sharedInputs) {
            return ByteString.EMPTY;
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 8})
    void longTasksEndBesideATrickleOfTinyFirstResults(int slotCount) {
        SimulatedCluster cluster = new SimulatedCluster(
                new DelayFunction(), SchedulerOptions.DEFAULT, HardwareModel.ofSize(slotCount, 1), FaultModel.NONE, 1);
        cluster.getWorkers().forEach(worker -> worker.setSlowdown(1));
        List<JobResult> largeResults = new ArrayList<>();
        List<JobResult> tinyResults = new ArrayList<>();
        cluster.submitJob(createJob("large", slotCount, Duration.ofSeconds(6), false), largeResults::add);

        for (int index = 0; index < 10; index++) {
            cluster.advanceTime(Duration.ofSeconds(1));
            cluster.submitJob(createJob("tiny-" + index, slotCount, Duration.ofMillis(50), true), tinyResults::add);
            cluster.advanceTime(Duration.ofSeconds(2));
        }

        assertThat(largeResults).extracting(JobResult::status).containsExactly(JobResult.Status.COMPLETE);
        assertThat(tinyResults).hasSize(10).allMatch(result -> result.elapsed().toMillis() < 1000);
    }

    private static Job createJob(String owner, int taskCount, Duration taskDuration, boolean lacksResult) {
        Task task = new Task(ByteString.copyFromUtf8(taskDuration.toString()), taskDuration);
        Duration timeLimit = Duration.ofHours(1);
        return new Job(
                        owner,
                        1,
                        CODE_VERSION,
                        Collections.nCopies(taskCount, task),
                        List.of(),
                        ByteString.EMPTY,
                        timeLimit)
                .withProgress(new OwnerProgress(Duration.ZERO, Duration.ZERO, lacksResult));
    }
}
