package io.roundpack.search;

import java.util.OptionalInt;

/**
 * What the engine offers for one round. Budgets are work units per slot.
 *
 * @param round the round to plan, from 1
 * @param slotCount the parallelism that the run is planned for
 * @param minBudget the floor set by the backend's launch cost
 * @param suggestedBudget the engine's round length: short while the bounds move, longer while they do not
 * @param objectiveTarget if present, the run stops once the incumbent is at most this or the bound is above it
 */
public record RoundLimits(int round, int slotCount, long minBudget, long suggestedBudget, OptionalInt objectiveTarget) {
    public RoundLimits(int round, int slotCount, long minBudget, long suggestedBudget) {
        this(round, slotCount, minBudget, suggestedBudget, OptionalInt.empty());
    }
}
