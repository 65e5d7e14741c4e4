package io.roundpack.packing.local;

/**
 * What an overload search minimizes.
 *
 * @param surchargeSlope makes the overload penalty concave, so that the search concentrates overload on few hosts
 * @param weightRetention the part of a weight's growth that survives each decay
 */
record OverloadObjective(float surchargeSlope, float weightRetention) {
    static final OverloadObjective FEASIBILITY = new OverloadObjective(16, 0.8f);

    private static final float SURCHARGE_RANGE = ScaledItems.CAPACITY / 2048f;

    /** Returns zero for an excess up to zero. It has no branch: {@code x + |x|} is twice the positive part of x. */
    static float computePenalty(float excess, float surchargeSlope) {
        float beyondRange = excess - SURCHARGE_RANGE;
        return (1 + surchargeSlope) * (excess + Math.abs(excess))
                - surchargeSlope * (beyondRange + Math.abs(beyondRange));
    }
}
