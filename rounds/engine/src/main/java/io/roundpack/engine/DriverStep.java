package io.roundpack.engine;

import io.roundpack.batch.Job;

/** What a {@link RoundLoop} needs next. */
public sealed interface DriverStep {
    /** The caller runs {@code job} and passes its result to {@link RoundLoop#finishRound}. */
    record RunJob(Job job) implements DriverStep {}

    /** The run has stopped, and its last commit is durable. */
    record Stop(RunOutcome outcome) implements DriverStep {}
}
