package io.roundpack.batch;

import java.time.Duration;

/**
 * The history of one execution of a task. Nothing in it is deterministic.
 *
 * @param start the time from the job's submission to the dispatch
 * @param end the time from the job's submission until the backend knew the outcome
 * @param inputTime how long the worker waited for shared inputs; zero if unknown
 * @param runTime how long the task function ran, without {@code inputTime}; {@code end - start} if unknown
 * @param speculative whether the attempt duplicated another one that had not failed
 * @param error the cause of a failure; otherwise empty
 */
public record Attempt(
        int taskIndex,
        String worker,
        Duration start,
        Duration end,
        Duration inputTime,
        Duration runTime,
        boolean speculative,
        Outcome outcome,
        String error) {

    public enum Outcome {
        /** Supplied the task's result. A task has at most one such attempt. */
        SUCCEEDED,
        /** Completed, but another attempt supplied the result. Unless the job needs confirmation, the outputs are equal. */
        DUPLICATE,
        /** The task function threw, or an input was unavailable. */
        FAILED,
        /** The worker died or its lease expired. */
        LOST,
        /** Stopped to give the slot to another owner. */
        PREEMPTED,
        /** Stopped because another attempt succeeded or the job ended. */
        CANCELLED
    }

    public Attempt withTaskIndex(int newTaskIndex) {
        return new Attempt(newTaskIndex, worker, start, end, inputTime, runTime, speculative, outcome, error);
    }
}
