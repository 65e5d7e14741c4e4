package io.roundpack.search;

/**
 * What the engine offers for one round. Budgets are work units per slot.
 *
 * @param round the round to plan, from 1
 * @param slotCount the parallelism that the run is planned for
 * @param minBudget the floor set by the backend's launch cost
 * @param suggestedBudget the engine's round length: short while the bounds move, longer while they do not
 */
public record RoundLimits(int round, int slotCount, long minBudget, long suggestedBudget) {}
