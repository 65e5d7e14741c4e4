package io.roundpack.result;

import com.google.common.collect.Streams;
import com.google.protobuf.ByteString;
import io.roundpack.check.CheckedBound;
import io.roundpack.migration.DeliveredPlan;
import io.roundpack.model.Outcome;
import io.roundpack.model.Plan;
import io.roundpack.model.UnplannedAction;
import io.roundpack.output.RunOutcomes;
import io.roundpack.output.RunResult;
import io.roundpack.output.Stop;
import io.roundpack.output.proto.BoundRecord;
import io.roundpack.output.proto.ResultRecord;
import io.roundpack.output.proto.UnplannedActionRecord;
import io.roundpack.store.BlobId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;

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

    public static Stop getStop(ResultRecord record) {
        return new Stop(record.getStop().getReason(), record.getCause());
    }

    /** Returns the limit on moves that a resume has set. */
    static OptionalInt getMaxMoves(ResultRecord record) {
        return record.hasMaxMoves() ? OptionalInt.of(record.getMaxMoves()) : OptionalInt.empty();
    }

    public static CheckedBound getBound(ResultRecord record) {
        BoundRecord bound = record.getBound();
        return new CheckedBound(
                bound.getHostCount(),
                CheckedBound.Status.valueOf(bound.getStatus()),
                bound.getDefect(),
                Duration.ofNanos(bound.getCheckNanos()),
                bound.getMoveProofOwed());
    }

    public static BoundRecord encodeBound(CheckedBound bound) {
        return BoundRecord.newBuilder()
                .setHostCount(bound.hostCount())
                .setStatus(bound.status().name())
                .setDefect(bound.defect())
                .setCheckNanos(bound.checkTime().toNanos())
                .setMoveProofOwed(bound.isMoveProofOwed())
                .build();
    }

    public static List<UnplannedActionRecord> encodeUnplannedActions(Plan plan) {
        List<UnplannedActionRecord> records = new ArrayList<>();
        for (UnplannedAction action : plan.listUnplannedActions()) {
            UnplannedActionRecord.Builder record = UnplannedActionRecord.newBuilder()
                    .setKind(action.kind().name())
                    .setPrecedesMoves(action.precedesMoves())
                    .setLacksTarget(action.lacksTarget());
            Optional.ofNullable(action.targetHost()).ifPresent(record::setTargetHost);
            records.add(record.build());
        }
        return records;
    }

    /** Returns {@code delivered} with the actions of {@code record}, if that has any. */
    static DeliveredPlan restoreUnplannedActions(DeliveredPlan delivered, ResultRecord record) {
        if (record.getUnplannedActionsCount() == 0) {
            return delivered;
        }
        List<UnplannedAction> actions = Streams.zip(
                        delivered.plan().getWorkload().getUnplannedVms().stream(),
                        record.getUnplannedActionsList().stream(),
                        (vm, action) -> new UnplannedAction(
                                vm,
                                UnplannedAction.Kind.valueOf(action.getKind()),
                                action.hasTargetHost() ? action.getTargetHost() : null,
                                action.getPrecedesMoves(),
                                action.getLacksTarget()))
                .toList();
        return new DeliveredPlan(delivered.plan().withUnplannedActions(actions), delivered.moves());
    }

    /** Returns whether {@code record} delivers the one of {@code plans} on {@code hostCount} hosts. */
    static boolean hasPlan(ResultRecord record, ByteString plans, int hostCount) {
        return record.getHostCount() == hostCount && record.getPlans().equals(plans);
    }

    /** As {@link Outcome#isKeptAfterFailure}, but false also if a cancellation hides that no search ran. */
    public boolean isKeptAfterFailure() {
        return result.getOutcome().isKeptAfterFailure() && !RunOutcomes.meetsCondition(result, Outcome.NOT_SEARCHED);
    }
}
