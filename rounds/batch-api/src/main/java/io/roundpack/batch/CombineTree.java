package io.roundpack.batch;

import com.google.common.math.IntMath;
import com.google.protobuf.ByteString;
import io.roundpack.store.ComputePool;
import java.math.RoundingMode;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The order in which a job's summaries are reduced. The shape depends only on the task count, so the root's value is
 * the same wherever each node is evaluated. Empty values are skipped, and a node with a single non-empty child has
 * that child's value.
 */
public record CombineTree(int taskCount) {
    public static final int FAN_IN = 16;

    /** A position in the tree. The nodes of level 0 are the tasks. */
    public record Node(int level, int index) {
        public static Node ofTask(int taskIndex) {
            return new Node(0, taskIndex);
        }
    }

    public int getNodeCount(int level) {
        return level == 0 ? taskCount : IntMath.divide(getNodeCount(level - 1), FAN_IN, RoundingMode.CEILING);
    }

    /** Returns the lowest level that has at most {@code maxNodeCount} nodes. */
    public int findLevel(int maxNodeCount) {
        int level = 0;
        while (getNodeCount(level) > maxNodeCount) {
            level++;
        }
        return level;
    }

    public List<Node> getChildren(Node node) {
        if (node.level() == 0) {
            return List.of();
        }
        int firstIndex = node.index() * FAN_IN;
        return IntStream.range(firstIndex, Math.min(firstIndex + FAN_IN, getNodeCount(node.level() - 1)))
                .mapToObj(index -> new Node(node.level() - 1, index))
                .toList();
    }

    ByteString evaluateRoot(Map<Node, ByteString> knownValues, Function<List<ByteString>, ByteString> combiner) {
        return evaluateNode(new Node(findLevel(1), 0), knownValues, combiner);
    }

    private ByteString evaluateNode(
            Node node, Map<Node, ByteString> knownValues, Function<List<ByteString>, ByteString> combiner) {
        ByteString knownValue = knownValues.get(node);
        if (knownValue != null) {
            return knownValue;
        }
        Stream<ByteString> childValues = getChildren(node).stream()
                .map(child -> evaluateNode(child, knownValues, combiner))
                .filter(value -> !value.isEmpty());
        List<ByteString> values = node.level() > 1 ? ComputePool.collectInParallel(childValues) : childValues.toList();
        return switch (values.size()) {
            case 0 -> ByteString.EMPTY;
            case 1 -> values.get(0);
            default -> combiner.apply(values);
        };
    }
}
