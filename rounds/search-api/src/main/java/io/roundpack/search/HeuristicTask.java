package io.roundpack.search;

import com.google.protobuf.ByteString;

/**
 * One task that runs {@link SearchTask#runHeuristic}.
 *
 * @param kind the name under which reports add up the task's work, in snake case
 * @param budget work units
 */
public record HeuristicTask(String kind, ByteString input, long budget) {
    public HeuristicTask {
        if (budget < 1) {
            throw new IllegalArgumentException("budget (" + budget + ") of kind " + kind + " must be positive.");
        }
    }
}
