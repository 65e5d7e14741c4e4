package io.roundpack.packing.strategy;

import com.google.common.primitives.Longs;
import io.roundpack.packing.hints.Phase;
import io.roundpack.records.packing.SolverParameters;
import io.roundpack.search.RoundLimits;
import io.roundpack.search.RoundRequest;
import io.roundpack.search.WorkBudget;
import java.util.List;
import java.util.Optional;

/** Chooses the width and length of a round, and divides its slots among the kinds of task by their weights. */
public final class SlotAllocator {
    private static final double GOLDEN_RATIO = 0.6180339887498949;

    private SlotAllocator() {}

    /** Plans a round for those of {@code kinds} that have work, in their order. Empty if none has. */
    static Optional<RoundRequest> allocateSlots(PlanningContext context, List<TaskKind> kinds) {
        List<TaskKind> activeKinds =
                kinds.stream().filter(kind -> kind.getWeight(context) > 0).toList();
        RoundDraft round = new RoundDraft(selectBudget(context, activeKinds));
        int slotCount = selectSlotCount(context);
        for (int index = 0; index < activeKinds.size(); index++) {
            double remainingWeight = 0;
            for (TaskKind kind : activeKinds.subList(index, activeKinds.size())) {
                remainingWeight += kind.getWeight(context);
            }
            TaskKind kind = activeKinds.get(index);
            // Each kind has its own multiple of the round, so that their roundings are independent.
            int kindSlotCount = countSlots(
                    kind.getWeight(context) / remainingWeight,
                    slotCount - round.countSlots(),
                    (3 * index + 1) * (context.limits().round() - 1));
            if (kindSlotCount > 0) {
                kind.planTasks(context, kindSlotCount, round);
            }
        }
        return round.countSlots() == 0 ? Optional.empty() : Optional.of(round.toRequest());
    }

    /** Rounds {@code share} of {@code slotCount} up or down, so that even one slot is shared fairly over the rounds. */
    public static int countSlots(double share, int slotCount, int round) {
        return (int) Math.ceil(share * slotCount - (round * GOLDEN_RATIO) % 1);
    }

    /** Most nights end early, so rounds widen one by one, unless launches cost more than that saves. */
    private static int selectSlotCount(PlanningContext context) {
        SolverParameters parameters = context.parameters();
        RoundLimits limits = context.limits();
        boolean hasSlowLaunches = limits.minBudget() > parameters.getMaxBudget() / 2 * WorkBudget.UNITS_PER_SECOND;
        if (hasSlowLaunches || context.getPhase() == Phase.PROOF) {
            return limits.slotCount();
        }
        double width =
                parameters.getOpeningSlotCount() * StrictMath.pow(parameters.getWideningFactor(), limits.round() - 1);
        return (int) Math.max(1, Math.min(limits.slotCount(), width));
    }

    /** The engine adapts the round length. Heuristics limit it, because their results wait for the round's end. */
    private static long selectBudget(PlanningContext context, List<TaskKind> kinds) {
        SolverParameters parameters = context.parameters();
        long budget = switch (context.getPhase()) {
            case OPENING -> Budgets.scaleLpBudget(context.root(), parameters.getOpeningBudget());
            case RELAXATION, SEARCH ->
                Math.max(
                        Budgets.scaleLpBudget(context.root(), parameters.getMinBudget()),
                        Math.min(
                                context.scaleBudget(parameters.getMaxBudget()),
                                context.limits().suggestedBudget()));
            case PROOF, UNRECOGNIZED -> context.limits().suggestedBudget();
        };
        for (TaskKind kind : kinds) {
            budget = Math.max(budget, kind.getMinBudget(context));
        }
        return Longs.max(1, budget, context.limits().minBudget());
    }
}
