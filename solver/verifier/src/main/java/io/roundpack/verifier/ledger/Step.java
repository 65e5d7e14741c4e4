package io.roundpack.verifier.ledger;

import static java.util.stream.Collectors.joining;

import io.roundpack.records.ledger.StepRecord;
import io.roundpack.verifier.VerificationException;
import java.util.List;
import java.util.stream.IntStream;

/** One edge of a tree. Its child count follows from the {@link TreeShape}, which is checked when it is decoded. */
record Step(long branching, int childIndex) {
    static final int MAIN_TREE_CHILD_COUNT = 2;

    static Step decodeStep(long branching, int childCount, int childIndex, int expectedChildCount) {
        if (childCount != expectedChildCount || childIndex < 0 || childIndex >= childCount) {
            throw new VerificationException(
                    "a step has child_index %d and child_count %d, but its parent has %d children",
                    childIndex, childCount, expectedChildCount);
        }
        return new Step(branching, childIndex);
    }

    static List<Step> decodeMainTreePath(List<StepRecord> steps) {
        return decodePath(steps, TreeShape.BINARY);
    }

    static List<Step> decodePath(List<StepRecord> steps, TreeShape shape) {
        return IntStream.range(0, steps.size())
                .mapToObj(depth -> decodeStep(
                        steps.get(depth).getBranching(),
                        steps.get(depth).getChildCount(),
                        steps.get(depth).getChildIndex(),
                        shape.getChildCount(depth)))
                .toList();
    }

    /** Returns the child indexes of {@code path}, such as /0/1/1. The root is /. */
    static String formatPath(List<Step> path) {
        return path.stream().map(step -> Integer.toString(step.childIndex)).collect(joining("/", "/", ""));
    }
}
