package io.roundpack.search;

import com.google.protobuf.ByteString;

/**
 * Runs the {@link HeuristicTask#isStandalone standalone} tasks of a problem. A worker needs neither the problem's definition
 * nor the round's state for them, so their cost depends only on the size of their input. Thread-safe.
 */
public interface StandaloneFunction {
    /** For a problem that plans no standalone task. */
    StandaloneFunction UNSUPPORTED = (input, seed, budget) -> {
        throw new UnsupportedOperationException("The problem has no standalone tasks.");
    };

    /** Returns the task's output, a pure function of the arguments. */
    ByteString runTask(ByteString input, long seed, WorkBudget budget);
}
