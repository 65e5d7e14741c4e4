package io.roundpack.engine.plan;

import static org.assertj.core.api.Assertions.assertThat;

import io.roundpack.engine.tree.NodeRange;
import io.roundpack.engine.tree.OpenRange;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SubtreeAssignerTest {
    @Test
    void firstTasksGetTheLargestSubtreesAndEveryTaskGetsOne() {
        List<RoundSchedule.Input> window = Stream.of(0, 3, 1, 4, 2)
                .map(sizeClass ->
                        new RoundSchedule.Input(0, new OpenRange(OpenRange.MAIN_TREE_ID, NodeRange.ROOT, 0, sizeClass)))
                .toList();

        assertThat(SubtreeAssigner.assignTasksBySize(window, 3)).containsExactly(2, 0, 1, 0, 1);
        assertThat(SubtreeAssigner.assignTasksBySize(window, 5)).containsExactly(4, 1, 3, 0, 2);
    }
}
