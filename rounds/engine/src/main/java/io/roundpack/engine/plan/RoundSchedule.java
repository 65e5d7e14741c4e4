package io.roundpack.engine.plan;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import io.roundpack.engine.proto.TaskInput;
import io.roundpack.engine.tree.OpenRange;
import io.roundpack.records.ledger.TaskKindRecord;
import io.roundpack.search.RoundRequest;
import io.roundpack.store.Blob;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * The tasks of one round.
 *
 * @param request the problem's request, with the budget that the engine granted
 * @param inputs the subtrees that the round may search, in frontier order
 * @param tasks by descending budget
 */
public record RoundSchedule(
        RoundRequest request, List<Input> inputs, List<ScheduledTask> tasks, List<Blob> sharedInputs) {
    /** The subtree at {@code frontierIndex}, or one part of its sibling range. */
    public record Input(int frontierIndex, OpenRange open) {}

    /**
     * One task.
     *
     * @param input a {@link TaskInput}
     * @param inputIndexes ascending indexes into {@link RoundSchedule#inputs}, all of one tree; empty for a heuristic
     */
    public record ScheduledTask(
            String kind, ByteString input, long budget, List<Integer> inputIndexes, boolean isStandalone) {}

    /** Returns one record for each kind of task, by ascending kind. */
    public List<TaskKindRecord> summarizeTaskKinds(Map<String, Long> workByKind) {
        long length = request.getLength();
        // A heuristic occupies one slot at most, even with a follow-up.
        List<TaskKindRecord> records = new ArrayList<>();
        tasks.stream()
                .collect(Collectors.groupingBy(
                        ScheduledTask::kind,
                        TreeMap::new,
                        Collectors.summarizingDouble(task ->
                                task.inputIndexes().isEmpty() ? Math.min(length, task.budget()) : task.budget())))
                .forEach((kind, budgets) -> records.add(TaskKindRecord.newBuilder()
                        .setKind(kind)
                        .setTaskCount((int) budgets.getCount())
                        .setSlotCount(budgets.getSum() / length)
                        .setWorkUnits(workByKind.getOrDefault(kind, 0L))
                        .build()));
        return records;
    }

    public List<OpenRange> getSubtrees(ScheduledTask task) {
        return selectSubtrees(inputs, task.inputIndexes());
    }

    static List<OpenRange> selectSubtrees(List<Input> inputs, List<Integer> indexes) {
        return Lists.transform(indexes, index -> inputs.get(index).open());
    }
}
