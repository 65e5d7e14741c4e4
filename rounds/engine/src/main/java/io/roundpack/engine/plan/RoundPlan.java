package io.roundpack.engine.plan;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import io.roundpack.engine.proto.TaskInput;
import io.roundpack.engine.tree.OpenRange;
import io.roundpack.search.RoundRequest;
import io.roundpack.store.Blob;
import java.util.List;

/**
 * The tasks of one round.
 *
 * @param request the problem's request, with the budget that the engine granted
 * @param inputs the subtrees that the round may search, in frontier order
 * @param tasks by descending budget
 */
public record RoundPlan(RoundRequest request, List<Input> inputs, List<PlannedTask> tasks, List<Blob> sharedInputs) {
    /** The subtree at {@code frontierIndex}, or one part of its sibling range. */
    public record Input(int frontierIndex, OpenRange open) {}

    /**
     * One task.
     *
     * @param input a {@link TaskInput}
     * @param inputIndexes ascending indexes into {@link RoundPlan#inputs}, all of one tree; empty for a heuristic
     */
    public record PlannedTask(String kind, ByteString input, long budget, List<Integer> inputIndexes) {}

    public List<OpenRange> getSubtrees(PlannedTask task) {
        return selectSubtrees(inputs, task.inputIndexes());
    }

    static List<OpenRange> selectSubtrees(List<Input> inputs, List<Integer> indexes) {
        return Lists.transform(indexes, index -> inputs.get(index).open());
    }
}
