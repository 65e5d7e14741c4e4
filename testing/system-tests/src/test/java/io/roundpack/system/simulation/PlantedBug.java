package io.roundpack.system.simulation;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.roundpack.batch.Attempt;
import io.roundpack.batch.JobResult;
import io.roundpack.engine.proto.CoverList;
import io.roundpack.engine.proto.TaskResult;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** A defect that the simulation must detect. */
enum PlantedBug {
    NONE,
    /** The nodes of a duplicate attempt are added to those of the attempt that succeeded. */
    TWO_ATTEMPTS_MERGED,
    /** An open subtree is lost between the task and the merge. */
    SUBTREE_DROPPED_FROM_RESULT,
    /** An open subtree is lost after the merge's cover check, and the manifest is consistent with that. */
    SUBTREE_DROPPED_FROM_FRONTIER,
    /** A round's blobs reach the disk only with the next round's. */
    COMMIT_BEFORE_BLOBS_ARE_DURABLE;

    JobResult alterResult(JobResult job) throws InvalidProtocolBufferException {
        List<Optional<ByteString>> results = new ArrayList<>(job.results());
        for (Attempt attempt : job.attempts()) {
            Optional<ByteString> bytes = results.get(attempt.taskIndex());
            if (attempt.outcome() == Attempt.Outcome.DUPLICATE && bytes.isPresent()) {
                TaskResult.Builder result = TaskResult.parseFrom(bytes.get()).toBuilder();
                if (this == TWO_ATTEMPTS_MERGED) {
                    result.setNodeCount(2 * result.getNodeCount());
                } else if (this == SUBTREE_DROPPED_FROM_RESULT && result.hasCovers()) {
                    CoverList.Builder covers = result.getCoversBuilder();
                    int lastIndex = covers.getOpenCountsCount() - 1;
                    covers.setOpenCounts(lastIndex, Math.max(0, covers.getOpenCounts(lastIndex) - 1));
                }
                results.set(attempt.taskIndex(), Optional.of(result.build().toByteString()));
            }
        }
        return new JobResult(job.status(), results, job.summaries(), job.attempts(), job.elapsed());
    }
}
