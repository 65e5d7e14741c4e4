package io.roundpack.batch;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;

/**
 * The outputs and the history of a job.
 *
 * @param results the {@link TaskOutput#result()} of each task, by task index; empty if no attempt completed
 * @param summaries the values of disjoint nodes of the job's {@link CombineTree}. They cover only tasks that have a
 *     result, and all of them if {@code status} is {@code COMPLETE}.
 * @param elapsed the time from the job's submission to its end
 */
public record JobResult(
        Status status,
        List<Optional<ByteString>> results,
        Map<CombineTree.Node, ByteString> summaries,
        List<Attempt> attempts,
        Duration elapsed) {

    public enum Status {
        /** Every task has a result. The results and the combined summary are a pure function of the job. */
        COMPLETE,
        /** The time limit passed, or a task failed on every attempt. */
        INCOMPLETE,
        CANCELLED,
        /** The owner has a job of a higher epoch, or this master is no longer the leader. The submitter must stop. */
        FENCED,
        /** Two complete attempts of one task differed, so no output is trustworthy. An attempt's error has details. */
        CHECKSUM_MISMATCH
    }

    /**
     * Evaluates the part of the combine tree that the workers have not.
     *
     * @param combiner thread-safe, and equivalent to the job's {@link TaskFunction#combineSummaries}
     */
    public ByteString combineSummaries(Function<List<ByteString>, ByteString> combiner) {
        return new CombineTree(results.size()).evaluateRoot(summaries, combiner);
    }
}
