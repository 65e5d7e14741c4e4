package io.roundpack.search;

import com.google.protobuf.ByteString;

/**
 * One task that runs {@link SearchTask#runHeuristic}.
 *
 * @param kind the name under which reports add up the task's work, in snake case
 * @param budget work units
 * @param isStandalone whether {@code input} holds all that the task reads, so that a {@link StandaloneFunction} runs it
 *     instead
 */
public record HeuristicTask(String kind, ByteString input, long budget, boolean isStandalone) {
    public HeuristicTask {
        if (budget < 1) {
            throw new IllegalArgumentException("budget (" + budget + ") of kind " + kind + " must be positive.");
        }
    }

    public HeuristicTask(String kind, ByteString input, long budget) {
        this(kind, input, budget, false);
    }

    public static HeuristicTask createStandalone(String kind, ByteString input, long budget) {
        return new HeuristicTask(kind, input, budget, true);
    }

    public HeuristicTask withBudget(long newBudget) {
        return new HeuristicTask(kind, input, newBudget, isStandalone);
    }
}
