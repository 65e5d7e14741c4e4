package io.roundpack.packing.local;

/**
 * What an overload search minimizes.
 *
 * @param surchargeSlope makes the overload penalty concave, so that the search concentrates overload on few hosts
 * @param weightRetention the part of a weight's growth that survives each decay
 * @param migrationPenalty the cost of one migration, in the units of the overload penalty
 */
record OverloadObjective(float surchargeSlope, float weightRetention, float migrationPenalty) {
    /** Reaches feasibility fastest. Migrations, if they count at all, only break near-ties. */
    static final OverloadObjective FEASIBILITY = new OverloadObjective(16, 0.8f, ScaledItems.CAPACITY / 4000f);
    /** Spends no move on concentrating overload, and lets weights last so that they act as the prices of capacity. */
    static final OverloadObjective FEW_MIGRATIONS = new OverloadObjective(0, 0.98f, ScaledItems.CAPACITY / 32f);

    /** For short repairs of a feasible assignment, where lasting weights would prevent chains of moves. */
    static final OverloadObjective SHORT_REPAIR = new OverloadObjective(0, 0.8f, ScaledItems.CAPACITY / 32f);

    private static final float SURCHARGE_RANGE = ScaledItems.CAPACITY / 2048f;

    /** Returns zero for an excess up to zero. It has no branch: {@code x + |x|} is twice the positive part of x. */
    static float computePenalty(float excess, float surchargeSlope) {
        float beyondRange = excess - SURCHARGE_RANGE;
        return (1 + surchargeSlope) * (excess + Math.abs(excess))
                - surchargeSlope * (beyondRange + Math.abs(beyondRange));
    }
}
