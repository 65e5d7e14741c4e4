package io.roundpack.output;

import io.roundpack.check.CheckedBound;
import io.roundpack.model.Outcome;
import io.roundpack.output.proto.BoundRecord;
import io.roundpack.output.proto.ResultRecord;
import io.roundpack.store.BlobId;
import java.time.Duration;

/**
 * A result as its directory stores it. Every result file is a function of {@code record}, the run's definition and
 * its rounds.
 *
 * @param record never changes once it is published. A change of the result is a new record.
 * @param result the decoded {@code record}
 */
public record DeliveredResult(ResultRecord record, RunResult result) {
    /** Returns the value of result_id in result.json. */
    static String computeId(ResultRecord record) {
        return BlobId.hashContent(record.toByteString()).toString();
    }

    static Stop getStop(ResultRecord record) {
        return new Stop(record.getStop().getReason(), record.getCause());
    }

    static CheckedBound getBound(ResultRecord record) {
        BoundRecord bound = record.getBound();
        return new CheckedBound(
                bound.getHostCount(),
                CheckedBound.Status.valueOf(bound.getStatus()),
                bound.getDefect(),
                Duration.ofNanos(bound.getCheckNanos()),
                bound.getMoveProofOwed());
    }

    static BoundRecord encodeBound(CheckedBound bound) {
        return BoundRecord.newBuilder()
                .setHostCount(bound.hostCount())
                .setStatus(bound.status().name())
                .setDefect(bound.defect())
                .setCheckNanos(bound.checkTime().toNanos())
                .setMoveProofOwed(bound.isMoveProofOwed())
                .build();
    }

    /** As {@link Outcome#isKeptAfterFailure}, but false also if a cancellation hides that no search ran. */
    public boolean isKeptAfterFailure() {
        return result.getOutcome().isKeptAfterFailure() && !RunOutcomes.meetsCondition(result, Outcome.NOT_SEARCHED);
    }
}
