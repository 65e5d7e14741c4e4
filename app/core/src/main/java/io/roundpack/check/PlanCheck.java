package io.roundpack.check;

import static io.roundpack.verifier.VerificationException.checkCondition;
import static io.roundpack.verifier.VerificationException.checkValue;

import com.google.protobuf.ByteString;
import io.roundpack.migration.DeliveredPlan;
import io.roundpack.migration.MoveSummary;
import io.roundpack.model.BadInputException;
import io.roundpack.model.ExactDemands;
import io.roundpack.model.HostAction;
import io.roundpack.model.Plan;
import io.roundpack.model.Workload;
import io.roundpack.model.files.PlanCsv;
import io.roundpack.verifier.VerificationException;
import io.roundpack.verifier.output.MigrationReplay;
import io.roundpack.verifier.output.MoveBoundCheck;
import java.util.List;

/** Applies the verifier's placement check and replay to the plans of a result. */
public final class PlanCheck {
    private PlanCheck() {}

    /**
     * Checks the plan that a reader gets from the files of {@code delivered}.
     *
     * @throws VerificationException if it is infeasible, or if its moves cannot be made
     */
    public static void checkFiles(DeliveredPlan delivered) {
        Plan plan = delivered.plan();
        try {
            Plan parsed = PlanCsv.parsePlacement(PlanCsv.formatPlacement(plan), plan.getWorkload());
            delivered
                    .moves()
                    .ifPresent(moves -> checkValue(
                            "headroom_moves",
                            moves.headroomMoveCount(),
                            MigrationReplay.replayMigrations(
                                    parsed.withMigrations(PlanCsv.parseMigrations(PlanCsv.formatMigrations(plan))),
                                    moves.limits().maxParallelMoves())));
        } catch (BadInputException e) {
            throw new VerificationException(e, "the plan");
        }
    }

    /**
     * Checks every number of the table of hosts against moves.
     *
     * @param content the stored plans from which {@code delivered} was selected
     */
    public static void checkTradeOffs(DeliveredPlan delivered, ByteString content) {
        if (delivered.moves().isEmpty()) {
            return;
        }
        Workload workload = delivered.plan().getWorkload();
        MoveSummary moves = delivered.moves().get();
        List<Plan> plans = DeliveredPlan.listPlans(workload, content);
        MoveBoundCheck bounds = new MoveBoundCheck(workload);
        checkBound(moves.unavoidableMoveCount(), bounds.computeBound(Integer.MAX_VALUE));
        for (int index = 0; index < plans.size(); index++) {
            MoveSummary.TradeOff row = moves.tradeOffs().get(index);
            Plan plan = plans.get(index);
            try {
                checkValue("hosts", row.hostCount(), plan.getHostCount());
                checkValue("migrations", row.moveCount(), plan.listMigrations().size());
                // A host that ends as a spare is not listed as temporary.
                checkCondition(
                        plan.listHosts(HostAction.Kind.TEMPORARY).size() <= row.temporaryHostCount(),
                        "temporary_hosts (%d) is too low",
                        row.temporaryHostCount());
                checkBound(
                        row.delivered() ? Math.max(row.lowerBound(), moves.lowerBound()) : row.lowerBound(),
                        bounds.computeBound(row.hostCount()));
                var unused =
                        MigrationReplay.replayMigrations(plan, moves.limits().maxParallelMoves());
            } catch (VerificationException e) {
                throw new VerificationException(e, "the plan for " + row.hostCount() + " hosts");
            }
        }
    }

    private static void checkBound(int stated, int proven) {
        checkCondition(stated <= proven, "the lower bound on moves (%d) exceeds the proven one (%d)", stated, proven);
    }

    /** Lowers the bounds of {@code moves}, which the search derives from rounded demands, to those for the exact ones. */
    public static MoveSummary limitBounds(Plan plan, MoveSummary moves) {
        Workload workload = plan.getWorkload();
        if (!ExactDemands.isRounded(workload)) {
            return moves;
        }
        MoveBoundCheck bounds = new MoveBoundCheck(workload);
        return new MoveSummary(
                moves.limits(),
                bounds.computeBound(plan.getHostCount()),
                bounds.computeBound(Integer.MAX_VALUE),
                moves.headroomMoveCount(),
                moves.tradeOffs().stream()
                        .map(row -> new MoveSummary.TradeOff(
                                row.hostCount(),
                                row.moveCount(),
                                bounds.computeBound(row.hostCount()),
                                row.temporaryHostCount(),
                                row.delivered()))
                        .toList());
    }
}
