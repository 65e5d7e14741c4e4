package io.roundpack.result;

import com.google.protobuf.ByteString;
import io.roundpack.check.CheckedBound;
import io.roundpack.check.PlanCheck;
import io.roundpack.engine.RoundReport;
import io.roundpack.engine.plan.PlanningOptions;
import io.roundpack.migration.DeliveredPlan;
import io.roundpack.migration.MigrationProblem;
import io.roundpack.migration.MoveSummary;
import io.roundpack.migration.proto.MigrationRecord;
import io.roundpack.model.Workload;
import io.roundpack.output.RunResult;
import io.roundpack.output.proto.ResultRecord;
import io.roundpack.planning.MigrationPhase;
import io.roundpack.records.packing.ProblemRecord;
import io.roundpack.result.legacy.LegacyOutcomes;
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
                        decodePlan(
                                record.getPlans(),
                                OptionalInt.of(record.getHostCount()),
                                DeliveredResult.getMaxMoves(record)),
                        record),
                record);
    }

    /** Returns the problem that selects among the stored plans. {@code maxMoves}, if present, replaces the run's limit. */
    ProblemRecord parseProblem(OptionalInt maxMoves) throws IOException {
        ProblemRecord problem = ProblemRecord.parseFrom(definition.getSpec().getProblem());
        if (maxMoves.isEmpty()) {
            return problem;
        }
        MigrationRecord.Builder migration = MigrationRecord.parseFrom(problem.getMigration()).toBuilder();
        migration.setMaxMoves(maxMoves.getAsInt());
        migration.getGoalBuilder().setSharesLimits(workload.getSource().clusterCount() > 1);
        return problem.toBuilder()
                .setMigration(migration.build().toByteString())
                .build();
    }

    /** Returns the plan with the counting bound on moves. */
    public DeliveredPlan decodePlan(ByteString plans, OptionalInt hostCount, OptionalInt maxMoves) throws IOException {
        DeliveredPlan delivered = DeliveredPlan.fromContent(workload, parseProblem(maxMoves), plans, hostCount);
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
        boolean isMoveSearchMissing = record.hasMoveSearchMissing()
                ? record.getMoveSearchMissing()
                : moves.isPresent()
                        && LegacyOutcomes.isMoveSearchMissing(delivered.plan(), moves.get(), phase, record)
                        && hasMigrationPhase();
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

    /** Returns whether the plan of {@code result} {@link MigrationPhase#needsSearch}, whatever its record states. */
    boolean needsMoveSearch(RunResult result) throws IOException {
        if (result.moves().isEmpty() || !hasMigrationPhase()) {
            return false;
        }
        MigrationPhase phase = result.migrationPhase().orElseThrow();
        boolean isSearched = phase != MigrationPhase.INCOMPLETE || MigrationProblem.hasSearchResult(refinement);
        return (isSearched ? phase : MigrationPhase.NOT_RUN)
                .needsSearch(result.moves().get(), MigrationPhase.countMovableVms(workload));
    }

    /** A run of release 0.1.0 has no migration phase that could be continued. */
    boolean hasMigrationPhase() throws IOException {
        return !parseProblem(OptionalInt.empty()).getMigration().isEmpty();
    }
}
