package io.roundpack.batch.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.roundpack.batch.Attempt;
import io.roundpack.batch.CombineTree;
import io.roundpack.batch.Job;
import io.roundpack.batch.JobResult;
import io.roundpack.batch.cluster.scheduler.ClusterStatus;
import io.roundpack.batch.cluster.scheduler.Feature;
import io.roundpack.batch.cluster.scheduler.SchedulerOptions;
import io.roundpack.batch.cluster.simulation.FaultModel;
import io.roundpack.batch.cluster.simulation.HardwareModel;
import io.roundpack.batch.cluster.simulation.SimulatedCluster;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;

class SchedulerFaultTest {
    private static final FaultModel FAULTS = new FaultModel(0.08, 0.03, 0.002, 0.1);
    /** Above about 130 tasks, these summaries stay on the workers. */
    private static final EchoFunction FUNCTION =
            new EchoFunction("echo-1", Duration.ofSeconds(1), 32 << 10, input -> false);

    @Property(tries = 100, seed = "1", shrinking = ShrinkingMode.OFF)
    void noFaultOrFeatureChangesTheOutputs(
            @ForAll long seed,
            @ForAll Set<Feature> features,
            @ForAll @IntRange(min = 1, max = 60) int machineCount,
            @ForAll @IntRange(min = 1, max = 3) int slotsPerMachine,
            @ForAll @IntRange(min = 0, max = 9) int sizeStep) {
        SchedulerOptions options = new SchedulerOptions(features, Duration.ZERO, 0.1, Duration.ofSeconds(10));
        SimulatedCluster cluster = new SimulatedCluster(
                FUNCTION, options, HardwareModel.ofSize(machineCount, slotsPerMachine), FAULTS, seed);
        Job job = FUNCTION.createJob("owner", 1, 1 + 64 * sizeStep, Duration.ofHours(10));

        JobResult result = cluster.runJob(job);

        assertThat(result.status()).isEqualTo(JobResult.Status.COMPLETE);
        assertThat(result.results())
                .isEqualTo(job.tasks().stream()
                        .map(task -> Optional.of(task.input()))
                        .toList());
        assertSummaryCoversResults(FUNCTION, result);
        assertThat(result.attempts().stream()
                        .filter(attempt -> attempt.outcome() == Attempt.Outcome.SUCCEEDED)
                        .map(Attempt::taskIndex)
                        .sorted())
                .isEqualTo(IntStream.range(0, job.tasks().size()).boxed().toList());
        cluster.advanceTime(Duration.ofSeconds(10));
        assertThat(cluster.getStatus().workers().stream()
                        .mapToInt(ClusterStatus.WorkerStatus::attemptCount)
                        .sum())
                .isZero();
    }

    @Property(tries = 6, seed = "1", shrinking = ShrinkingMode.OFF)
    void lostCombinedSummariesAreRecomputed(@ForAll long seed, @ForAll boolean replication) {
        EchoFunction function = new EchoFunction("echo-1", Duration.ofSeconds(1), 128 << 10, input -> false);
        SchedulerOptions options = SchedulerOptions.DEFAULT.withFeature(Feature.SUMMARY_REPLICATION, replication);

        JobResult result = new SimulatedCluster(function, options, HardwareModel.ofSize(40, 1), FAULTS, seed)
                .runJob(function.createJob(530));

        assertThat(result.status()).isEqualTo(JobResult.Status.COMPLETE);
        assertSummaryCoversResults(function, result);
    }

    @Test
    void aJobAtItsTimeLimitKeepsTheSummariesOfItsFinishedTasks() {
        Duration timeLimit = Duration.ofSeconds(8);

        JobResult result =
                createCluster(new FaultModel(0, 0, 0, 0.1)).runJob(FUNCTION.createJob("owner", 1, 600, timeLimit));

        assertThat(result.status()).isEqualTo(JobResult.Status.INCOMPLETE);
        assertThat(result.elapsed()).isLessThanOrEqualTo(timeLimit);
        assertThat(result.results()).anyMatch(Optional::isPresent).anyMatch(Optional::isEmpty);
        assertSummaryCoversResults(FUNCTION, result);
    }

    @Test
    void equalSeedsGiveEqualHistories() {
        Job job = FUNCTION.createJob(200);

        List<Attempt> attempts = createCluster(FAULTS).runJob(job).attempts();

        assertThat(attempts).anyMatch(attempt -> attempt.outcome() == Attempt.Outcome.LOST);
        assertThat(createCluster(FAULTS).runJob(job).attempts()).isEqualTo(attempts);
    }

    private static SimulatedCluster createCluster(FaultModel faults) {
        return new SimulatedCluster(FUNCTION, SchedulerOptions.DEFAULT, HardwareModel.ofSize(30, 1), faults, 1);
    }

    private static void assertSummaryCoversResults(EchoFunction function, JobResult result) {
        Map<CombineTree.Node, ByteString> leaves = new HashMap<>();
        for (int index = 0; index < result.results().size(); index++) {
            CombineTree.Node leaf = CombineTree.Node.ofTask(index);
            result.results().get(index).ifPresent(input -> leaves.put(leaf, function.hashValues(List.of(input))));
        }
        JobResult central = new JobResult(result.status(), result.results(), leaves, List.of(), Duration.ZERO);
        assertThat(result.combineSummaries(function::hashValues))
                .isEqualTo(central.combineSummaries(function::hashValues));
    }
}
