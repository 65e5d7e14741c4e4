package io.roundpack.result;

import com.google.protobuf.ByteString;
import io.roundpack.check.CheckedBound;
import io.roundpack.check.PlanCheck;
import io.roundpack.engine.RoundReport;
import io.roundpack.engine.plan.PlanningOptions;
import io.roundpack.migration.DeliveredPlan;
import io.roundpack.migration.MoveSummary;
import io.roundpack.model.Workload;
import io.roundpack.output.RunResult;
import io.roundpack.output.proto.ResultRecord;
import io.roundpack.planning.MigrationPhase;
import io.roundpack.records.packing.ProblemRecord;
import io.roundpack.service.proto.RunDefinition;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;

/**
 * Turns a record into a result.
 *
 * @param rounds from round 0 to that of the result
 * @param refinement the stored blob of the last of {@code rounds}, which holds the move certificates
 */
public record ResultDecoder(
        RunDefinition definition, Workload workload, List<RoundReport> rounds, ByteString refinement) {

    RunResult decodeResult(ResultRecord record) throws IOException {
        return createResult(
                DeliveredResult.restoreUnplannedActions(
                        decodePlan(record.getPlans(), OptionalInt.of(record.getHostCount())), record),
                record);
    }

    /** Returns the plan with the counting bound on moves. */
    public DeliveredPlan decodePlan(ByteString plans, OptionalInt hostCount) throws IOException {
        DeliveredPlan delivered = DeliveredPlan.fromContent(
                workload, ProblemRecord.parseFrom(definition.getSpec().getProblem()), plans, hostCount);
        return PlanCheck.restateBounds(delivered, ByteString.EMPTY);
    }

    /** Returns the moves of a decoded plan with the bounds of the certificates, unless {@code bound} has failed. */
    Optional<MoveSummary> applyCertificates(DeliveredPlan delivered, CheckedBound bound) {
        return (bound.status() == CheckedBound.Status.FAILED
                        ? delivered
                        : PlanCheck.restateBounds(delivered, refinement))
                .moves();
    }

    public RunResult createResult(DeliveredPlan delivered, ResultRecord record) throws IOException {
        RoundReport round = rounds.get(rounds.size() - 1);
        OptionalInt maxHosts =
                PlanningOptions.parseFrom(definition.getSpec().getPlanningOptions()).objectiveTarget().stream()
                        .map(target -> target + workload.getSpareHostCount())
                        .findFirst();
        CheckedBound bound = DeliveredResult.getBound(record);
        Optional<MoveSummary> moves = applyCertificates(delivered, bound);
        MigrationPhase phase = MigrationPhase.fromRounds(rounds);
        // A run of release 0.1.0 has no migration phase that could be continued.
        boolean isMoveSearchMissing = moves.isPresent()
                && !moves.get().limits().limitsPlans()
                && record.getSearchedHostCount() != delivered.plan().getObjective()
                && phase.needsSearch(
                        delivered.plan().listMigrations().size() - moves.get().lowerBound(),
                        workload.getVms().size())
                && !ProblemRecord.parseFrom(definition.getSpec().getProblem())
                        .getMigration()
                        .isEmpty();
        return new RunResult(
                delivered.plan(),
                round,
                bound,
                DeliveredResult.getStop(record),
                Duration.ofNanos(record.getWallNanos()),
                maxHosts,
                record.hasMaxGap() ? OptionalInt.of(record.getMaxGap()) : OptionalInt.empty(),
                record.getSearchMissing(),
                record.getUsableHostSearchMissing(),
                isMoveSearchMissing,
                moves,
                workload.hasCurrentHosts() ? Optional.of(phase) : Optional.empty(),
                record.getInputDefect());
    }
}
