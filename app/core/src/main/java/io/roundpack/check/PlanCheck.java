package io.roundpack.check;

import static io.roundpack.verifier.VerificationException.checkCondition;
import static io.roundpack.verifier.VerificationException.checkValue;

import com.google.protobuf.ByteString;
import io.roundpack.formats.output.PlanCsv;
import io.roundpack.migration.DeliveredPlan;
import io.roundpack.migration.MoveSummary;
import io.roundpack.model.BadInputException;
import io.roundpack.model.HostAction;
import io.roundpack.model.Plan;
import io.roundpack.model.Workload;
import io.roundpack.runtime.ParallelSteps;
import io.roundpack.verifier.VerificationException;
import io.roundpack.verifier.output.MigrationReplay;
import io.roundpack.verifier.output.MoveBoundCheck;
import io.roundpack.verifier.output.PlacementAudit;
import io.roundpack.verifier.output.ScheduleAudit;
import io.roundpack.verifier.output.UnplannedAudit;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** Applies the verifier's placement check and replay to the plans of a result. */
public final class PlanCheck {
    private PlanCheck() {}

    /** Applies {@link #checkFiles} and {@link #checkTradeOffs}, but replays the delivered plan only once. */
    public static void checkPlans(DeliveredPlan delivered, ByteString content) {
        ParallelSteps.runSteps(
                delivered.plan().getWorkload(),
                () -> checkFiles(delivered),
                () -> checkTradeOffs(delivered, content, row -> !row.delivered()));
    }

    /**
     * Checks the plan that a reader gets from the files of {@code delivered}.
     *
     * @throws VerificationException if it is infeasible, or if its moves cannot be made
     */
    public static void checkFiles(DeliveredPlan delivered) {
        Plan plan = delivered.plan();
        try {
            Supplier<List<Plan.Migration>> migrations = ParallelSteps.startStep(
                    plan.getWorkload(),
                    () -> delivered.moves().isEmpty()
                            ? List.of()
                            : PlanCsv.parseMigrations(PlanCsv.formatMigrations(plan)));
            Plan parsed = PlanCsv.parsePlacement(
                    PlanCsv.formatPlacement(plan),
                    plan.getWorkload().toleratesFailure()
                            ? Optional.of(PlanCsv.formatRestarts(plan))
                            : Optional.empty(),
                    plan.getWorkload().placesStoppedVms()
                            ? Optional.of(PlanCsv.formatUnplannedVms(plan))
                            : Optional.empty(),
                    plan.getWorkload());
            ParallelSteps.runSteps(
                    plan.getWorkload(),
                    () -> PlacementAudit.checkPlan(parsed),
                    () -> delivered
                            .moves()
                            .ifPresent(moves -> checkMoves(plan, parsed.withMigrations(migrations.get()), moves)));
            if (!plan.getWorkload().getUnplannedVms().isEmpty()) {
                checkValue(
                        "vms_to_relocate",
                        plan.listVmsToRelocate().size(),
                        UnplannedAudit.auditFile(
                                plan,
                                PlanCsv.formatUnplannedVms(plan),
                                plan.getRelocationOutcome().formatName()));
            }
        } catch (BadInputException e) {
            throw new VerificationException(e, "the plan");
        }
    }

    /** @param parsed what a reader gets from the files of {@code plan} */
    private static void checkMoves(Plan plan, Plan parsed, MoveSummary moves) {
        checkValue(
                "headroom_moves",
                moves.headroomMoveCount(),
                MigrationReplay.replayMigrations(parsed, moves.limits().maxParallelMoves()));
        ScheduleAudit.checkStepSizes(plan, moves.limits().schedule());
    }

    /**
     * Checks every number of the table of hosts against moves.
     *
     * @param content the stored plans from which {@code delivered} was selected
     */
    public static void checkTradeOffs(DeliveredPlan delivered, ByteString content) {
        checkTradeOffs(delivered, content, row -> true);
    }

    private static void checkTradeOffs(
            DeliveredPlan delivered, ByteString content, Predicate<MoveSummary.TradeOff> needsReplay) {
        if (delivered.moves().isEmpty()) {
            return;
        }
        Workload workload = delivered.plan().getWorkload();
        MoveSummary moves = delivered.moves().get();
        List<Plan> plans = DeliveredPlan.listPlans(workload, content);
        for (int index = 0; index < plans.size(); index++) {
            MoveSummary.TradeOff row = moves.tradeOffs().get(index);
            Plan plan = plans.get(index);
            try {
                checkValue("hosts", row.hostCount(), plan.getHostCount());
                checkValue("the objective", row.objective(), plan.getObjective());
                checkValue("migrations", row.moveCount(), plan.listMigrations().size());
                // A host that ends as a spare is not listed as temporary.
                checkCondition(
                        plan.listHosts(HostAction.Kind.TEMPORARY).size() <= row.temporaryHostCount(),
                        "temporary_hosts (%d) is too low",
                        row.temporaryHostCount());
                checkCondition(
                        row.lowerBound() <= plan.countMovedVms(),
                        "the lower bound on moves (%d) exceeds the moved VMs (%d)",
                        row.lowerBound(),
                        plan.countMovedVms());
                if (needsReplay.test(row)) {
                    PlacementAudit.checkPlan(plan);
                    var unused = MigrationReplay.replayMigrations(
                            plan, moves.limits().maxParallelMoves());
                }
            } catch (VerificationException e) {
                throw new VerificationException(e, "the plan for " + row.hostCount() + " hosts");
            }
        }
    }

    /** Sets the bounds on moves to the verifier's, for the certificates in {@code refinement}. */
    public static DeliveredPlan restateBounds(DeliveredPlan delivered, ByteString refinement) {
        if (delivered.moves().isEmpty()) {
            return delivered;
        }
        Plan plan = delivered.plan();
        MoveSummary moves = delivered.moves().get();
        MoveBoundCheck bounds = new MoveBoundCheck(plan.getWorkload(), refinement);
        OptionalInt maxMoves = moves.limits().maxMoves();
        return new DeliveredPlan(
                plan,
                Optional.of(new MoveSummary(
                        moves.limits(),
                        bounds.computeBound(plan.getObjective()),
                        bounds.computeBound(Integer.MAX_VALUE),
                        moves.headroomMoveCount(),
                        maxMoves.isPresent() ? bounds.computeObjectiveBound(maxMoves.getAsInt()) : OptionalInt.empty(),
                        moves.tradeOffs().stream()
                                .map(row -> new MoveSummary.TradeOff(
                                        row.hostCount(),
                                        row.objective(),
                                        row.moveCount(),
                                        bounds.computeBound(row.objective()),
                                        row.temporaryHostCount(),
                                        row.delivered()))
                                .toList())));
    }
}
