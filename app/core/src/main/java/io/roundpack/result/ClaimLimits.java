package io.roundpack.result;

import io.roundpack.engine.RoundReport;
import io.roundpack.formats.output.InstanceJson;
import io.roundpack.migration.proto.MigrationRecord;
import io.roundpack.model.ExactDemands;
import io.roundpack.model.PackingRecords;
import io.roundpack.model.Workload;
import io.roundpack.records.ledger.RefinementRecord;
import io.roundpack.records.packing.ProblemRecord;
import io.roundpack.service.proto.RunDefinition;
import io.roundpack.verifier.output.ArithmeticBound;
import java.io.IOException;
import java.util.Optional;

/** The fields of a definition that limit what a status may conclude from a round, without the run's result. */
public final class ClaimLimits {
    private ClaimLimits() {}

    /** Sets those fields of {@code definition} from its {@code problem} and {@code workload}. */
    public static RunDefinition.Builder setFields(
            RunDefinition.Builder definition, ProblemRecord problem, Workload workload) {
        MigrationRecord migration = PackingRecords.parseMessage(MigrationRecord.parser(), problem.getMigration());
        boolean movesLimited = limitsMoves(migration);
        if (ExactDemands.isRounded(workload)) {
            definition.setBoundLimit(ArithmeticBound.computeBound(workload));
        }
        // Otherwise each run's plan on the fewest hosts is also the best for the totals.
        return definition
                .setCostUnit(workload.getObjectiveUnit().formatCostUnit())
                .setMovesLimited(movesLimited)
                .setSharesLimits(movesLimited && migration.getGoal().getSharesLimits());
    }

    /** Returns whether {@code problem} has a limit or a price of moves. */
    static boolean limitsMoves(ProblemRecord problem) {
        return limitsMoves(PackingRecords.parseMessage(MigrationRecord.parser(), problem.getMigration()));
    }

    private static boolean limitsMoves(MigrationRecord migration) {
        return migration.hasMaxMoves()
                || migration.getSchedule().hasWindowSeconds()
                || migration.getGoal().hasHostPrice();
    }

    /** Derives the fields that a release up to 0.3.0 did not write. */
    public static RunDefinition completeDefinition(RunDefinition definition) throws IOException {
        if (definition.hasSharesLimits()) {
            return definition;
        }
        Workload workload =
                InstanceJson.parseWorkload(definition.getAttachment().toByteArray());
        return setFields(
                        definition.toBuilder(),
                        ProblemRecord.parseFrom(definition.getSpec().getProblem()),
                        workload)
                .setHostsDiffer(workload.describeHostSizes().isPresent())
                .build();
    }

    /**
     * Returns the hosts of the plan of {@code round}, unless a client still selects that plan. It does so for the totals
     * of several runs, and after its own search for moves if no round has had its whole budget.
     */
    public static Optional<Integer> findHostCount(RoundReport round, boolean movesLimited, boolean sharesLimits) {
        RefinementRecord refinement = round.refinement();
        boolean isSelected = refinement.getDeliveredObjective() > 0 && refinement.getCompletedRoundCount() > 0;
        return sharesLimits || (movesLimited && !isSelected)
                ? Optional.empty()
                : Optional.of(round.getDeliveredObjective());
    }
}
