package io.roundpack.batch.slurm;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.roundpack.batch.Job;
import io.roundpack.batch.JobResult;
import io.roundpack.batch.JobResult.Status;
import io.roundpack.batch.Task;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A sound node returns a task's input. */
class ConfirmedJobTest {
    private static final String FAULTY_NODE = "faulty";
    private static final Job JOB = new Job(
            "run",
            1,
            "version",
            IntStream.range(0, 100)
                    .mapToObj(index -> new Task(ByteString.copyFromUtf8("task " + index), Duration.ofSeconds(1)))
                    .toList(),
            List.of(),
            ByteString.EMPTY,
            Duration.ofHours(1));

    private int passCount;

    @ParameterizedTest
    @ValueSource(ints = {2, 3, 4, 10, 50})
    void soundNodesOutvoteAFaultyOne(int soundNodeCount) throws Exception {
        List<String> nodes = new ArrayList<>(createNodes(soundNodeCount));
        nodes.add(FAULTY_NODE);

        JobResult result = runJob(nodes);

        assertThat(result.status()).isEqualTo(Status.COMPLETE);
        assertThat(result.results())
                .isEqualTo(JOB.tasks().stream()
                        .map(task -> Optional.of(task.input()))
                        .toList());
    }

    @Test
    void soundNodesNeedThreePasses() throws Exception {
        assertThat(runJob(createNodes(8)).status()).isEqualTo(Status.COMPLETE);
        assertThat(passCount).isEqualTo(3);
    }

    @Test
    void oneNodeOrTwoThatDisagreeConfirmNothing() throws Exception {
        for (List<String> nodes : List.of(List.of(FAULTY_NODE), List.of(FAULTY_NODE, "sound"), List.of(""))) {
            JobResult result = runJob(nodes);

            assertThat(result.status()).isEqualTo(Status.INCOMPLETE);
            assertThat(result.results()).allMatch(Optional::isEmpty);
        }
    }

    private static List<String> createNodes(int nodeCount) {
        return IntStream.range(0, nodeCount).mapToObj(index -> "node-" + index).toList();
    }

    /** Like the backend, it ignores an exclusion that leaves no node. */
    private JobResult runJob(List<String> nodes) throws Exception {
        Random random = new Random(nodes.size());
        return new ConfirmedJob(JOB).runJob((job, excludedNodes) -> {
            passCount++;
            List<String> permittedNodes = excludedNodes.containsAll(nodes)
                    ? nodes
                    : nodes.stream()
                            .filter(node -> !excludedNodes.contains(node))
                            .toList();
            List<String> nodeByTask = new ArrayList<>();
            List<Optional<ByteString>> results = new ArrayList<>();
            for (Task task : job.tasks()) {
                String node = permittedNodes.get(random.nextInt(permittedNodes.size()));
                nodeByTask.add(node);
                results.add(Optional.of(node.equals(FAULTY_NODE) ? ByteString.EMPTY : task.input()));
            }
            return new SlurmJobResult(
                    new JobResult(Status.COMPLETE, results, Map.of(), List.of(), Duration.ZERO), nodeByTask);
        });
    }
}
