package io.roundpack.packing.strategy;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import io.roundpack.packing.hints.Phase;
import io.roundpack.records.packing.SolverParameters;
import io.roundpack.search.FrontierSummary;
import io.roundpack.search.RoundLimits;
import io.roundpack.search.RoundRequest;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Chooses the width and length of a round, and divides its slots among the kinds of task by their weights. */
public final class SlotAllocator {
    private static final double GOLDEN_RATIO = 0.6180339887498949;

    /** A lost task on a slow machine and its retry then end within the round. */
    private static final int TASKS_PER_FULL_ROUND = 4;

    private SlotAllocator() {}

    /** Plans a round for the kinds that {@code rules} give a positive weight, in their order. Empty if there is none. */
    static Optional<RoundRequest> allocateSlots(PlanningContext context, List<Rule> rules) {
        Map<TaskKind, Double> weights = new LinkedHashMap<>();
        rules.stream()
                .filter(rule -> rule.condition().test(context))
                .forEach(rule -> weights.putIfAbsent(rule.kind(), rule.weight().applyAsDouble(context)));
        weights.values().removeIf(weight -> weight <= 0);
        RoundDraft round = createRound(context, List.copyOf(weights.keySet()));
        int slotCount = selectSlotCount(context);
        // The kinds that are not within reach share this many slots.
        int speculativeSlotCount = SpeculativeWidth.countSlots(context);
        int index = 0;
        for (TaskKind kind : List.copyOf(weights.keySet())) {
            // Each kind has its own multiple of the round, so that their roundings are independent.
            int rounding = (3 * index++ + 1) * (context.limits().round() - 1);
            boolean isWithinReach = kind.isWithinReach(context);
            Map<TaskKind, Double> peers =
                    Maps.filterKeys(weights, peer -> peer.isWithinReach(context) == isWithinReach);
            int usedCount = round.countSlots();
            int freeCount = slotCount - usedCount;
            int count = countSlots(computeShare(kind, weights), freeCount, rounding);
            if (isWithinReach) {
                count = Math.max(
                        count, countSlots(computeShare(kind, peers), freeCount - speculativeSlotCount, rounding));
            } else if (!context.parameters().getUseAllWorkers()) {
                count = Math.min(count, countSlots(computeShare(kind, peers), speculativeSlotCount, rounding));
            }
            if (count > 0) {
                kind.planTasks(context, count, round);
            }
            if (!isWithinReach) {
                speculativeSlotCount = Math.max(0, speculativeSlotCount - (round.countSlots() - usedCount));
            }
            weights.remove(kind);
        }
        return round.countSlots() == 0 ? Optional.empty() : Optional.of(round.toRequest());
    }

    private static double computeShare(TaskKind kind, Map<TaskKind, Double> weights) {
        return requireNonNull(weights.get(kind)) / weights.values().stream().reduce(0.0, Double::sum);
    }

    /** Returns a round of the trees alone, which has work whenever the frontier is not empty. */
    public static RoundRequest planTrees(FrontierSummary frontier, int slotCount, RoundLimits limits) {
        boolean hasBoundTrees = !frontier.boundTrees().isEmpty();
        int mainShare = hasBoundTrees ? countSlots(0.5, slotCount, 7 * limits.round()) : slotCount;
        int mainSlotCount = (int) Math.min(frontier.mainSubtreeCount(), mainShare);
        return new RoundRequest(
                Math.max(limits.minBudget(), limits.suggestedBudget()),
                List.of(),
                mainSlotCount,
                hasBoundTrees ? slotCount - mainSlotCount : 0);
    }

    /** Rounds {@code share} of {@code slotCount} up or down, so that even one slot is shared fairly over the rounds. */
    static int countSlots(double share, int slotCount, int round) {
        return (int) Math.ceil(share * slotCount - (round * GOLDEN_RATIO) % 1);
    }

    /** Most runs end early, so rounds widen one by one, unless launches cost more than that saves. */
    private static int selectSlotCount(PlanningContext context) {
        SolverParameters parameters = context.parameters();
        RoundLimits limits = context.limits();
        if (context.hasSlowLaunches() || context.isShardedRound() || context.getPhase() == Phase.PROOF) {
            return limits.slotCount();
        }
        double width =
                parameters.getOpeningSlotCount() * StrictMath.pow(parameters.getWideningFactor(), limits.round() - 1);
        return (int) Math.max(1, Math.min(limits.slotCount(), width));
    }

    /**
     * While the search progresses, results matter more than idle slots, so a task may last the whole round. After it has
     * stalled, a round that still fills the cluster is several tasks long, so that a slow or lost one does not delay it.
     */
    private static RoundDraft createRound(PlanningContext context, List<TaskKind> kinds) {
        long budget = selectBudget(context, kinds);
        long taskBudget = Math.max(
                context.scaleBudget(context.parameters().getMaxBudget()),
                context.limits().minBudget());
        if (kinds.stream().anyMatch(kind -> kind.isWithinReach(context))) {
            return new RoundDraft(budget, taskBudget);
        }
        return context.parameters().getUseAllWorkers() && SpeculativeWidth.hasStalled(context)
                ? new RoundDraft(Math.max(budget, TASKS_PER_FULL_ROUND * taskBudget), taskBudget)
                : new RoundDraft(budget, budget);
    }

    private static long selectBudget(PlanningContext context, List<TaskKind> kinds) {
        long budget = context.getRoundBudget();
        for (TaskKind kind : kinds) {
            budget = Math.max(budget, kind.getMinBudget(context));
        }
        return budget;
    }
}
