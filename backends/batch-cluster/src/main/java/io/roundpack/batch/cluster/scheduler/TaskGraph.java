package io.roundpack.batch.cluster.scheduler;

import com.google.protobuf.ByteString;
import io.roundpack.batch.CombineTree;
import io.roundpack.batch.Job;
import io.roundpack.batch.Task;
import io.roundpack.batch.cluster.protocol.AttemptReport;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** A job's tasks, and the levels of its combine tree that workers evaluate. The submitter evaluates the rest. */
final class TaskGraph {
    private static final int MAX_TOP_NODE_COUNT = 2 * CombineTree.FAN_IN;
    /** How many bytes of summaries each level below the top may send through the master. */
    private static final int INLINE_BYTES_PER_LEVEL = 4 << 20;

    private static final long COMBINATION_EXPECTED_NANOS = Duration.ofMillis(50).toNanos();

    final List<TaskState> tasks = new ArrayList<>();
    /** Every node after its children. */
    final List<TaskState> nodes = new ArrayList<>();

    private final List<TaskState> topNodes = new ArrayList<>();
    private final CombineTree tree;
    private final int topLevel;
    /** The top nodes before this index are finished. Their summaries are inline, so they stay finished. */
    private int finishedTopNodeCount;

    TaskGraph(Job job, boolean treeMerge) {
        tree = new CombineTree(job.tasks().size());
        topLevel = treeMerge ? tree.findLevel(MAX_TOP_NODE_COUNT) : 0;
        for (int index = 0; index < tree.getNodeCount(topLevel); index++) {
            topNodes.add(createNode(job, new CombineTree.Node(topLevel, index)));
        }
    }

    private TaskState createNode(Job job, CombineTree.Node node) {
        TaskState state;
        if (node.level() == 0) {
            Task task = job.tasks().get(node.index());
            state = new TaskState(node, task.input(), task.expectedDuration().toNanos(), List.of());
            tasks.add(state);
        } else {
            List<TaskState> children = tree.getChildren(node).stream()
                    .map(child -> createNode(job, child))
                    .toList();
            state = new TaskState(node, job.combineInput(), COMBINATION_EXPECTED_NANOS, children);
            children.forEach(child -> child.parent = state);
        }
        nodes.add(state);
        return state;
    }

    boolean hasCombinations() {
        return topLevel > 0;
    }

    boolean isFinished() {
        while (finishedTopNodeCount < topNodes.size()
                && topNodes.get(finishedTopNodeCount).isFinished()) {
            finishedTopNodeCount++;
        }
        return finishedTopNodeCount == topNodes.size();
    }

    /** A summary that was lost once is sent inline, so that a job completes even if no worker can reach another. */
    int getMaxInlineSummaryBytes(TaskState task, WorkerState worker) {
        int level = task.node.level();
        return level == topLevel || task.reopened || !worker.isPeer()
                ? Integer.MAX_VALUE
                : INLINE_BYTES_PER_LEVEL / tree.getNodeCount(level);
    }

    List<Optional<ByteString>> collectResults() {
        return tasks.stream()
                .map(task -> Optional.ofNullable(task.output).map(AttemptReport.Output::getResult))
                .toList();
    }

    /** Returns the highest summaries whose content is on the master. */
    Map<CombineTree.Node, ByteString> collectSummaries() {
        Map<CombineTree.Node, ByteString> summaries = new LinkedHashMap<>();
        topNodes.forEach(node -> addSummaries(node, summaries));
        return summaries;
    }

    private static void addSummaries(TaskState task, Map<CombineTree.Node, ByteString> summaries) {
        if (task.summary != null && task.summary.hasContent()) {
            summaries.put(task.node, task.summary.getContent());
        } else {
            task.children.forEach(child -> addSummaries(child, summaries));
        }
    }
}
