package io.roundpack.batch.slurm;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.roundpack.batch.Task;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

class CapacityEstimateTest {
    private static final List<Task> TASKS = Collections.nCopies(12, new Task(ByteString.EMPTY, Duration.ofSeconds(10)));

    private final CapacityEstimate capacity = new CapacityEstimate(400);

    @Test
    void elementTimeFollowsTheShareOfOneElement() {
        assertThat(capacity.computeElementTime(TASKS, 400)).hasSeconds(20 + 4 * 10);
        assertThat(capacity.computeElementTime(TASKS, 4)).hasSeconds(20 + 4 * 30);
        capacity.recordLimit(2);
        assertThat(capacity.computeElementTime(TASKS, 400)).hasSeconds(20 + 4 * 60);
        capacity.recordRunningCount(6);
        assertThat(capacity.computeElementTime(TASKS, 400)).hasSeconds(20 + 4 * 20);
    }

    @Test
    void elementTimeGrowsAfterATimeout() {
        capacity.recordTimeout();

        assertThat(capacity.computeElementTime(TASKS, 400)).hasSeconds(20 + 8 * 10);
    }
}
