package io.roundpack.verifier.output;

import com.google.common.math.BigIntegerMath;
import io.roundpack.model.ConflictGroups;
import io.roundpack.model.ExactDemands;
import io.roundpack.model.Instance;
import io.roundpack.model.Workload;
import java.math.BigInteger;
import java.math.RoundingMode;

/** The bound on hosts that needs no search and trusts no record. It holds for the exact demands. */
public final class ArithmeticBound {
    private ArithmeticBound() {}

    /** Returns the hosts that a total demand or a conflict group requires. */
    public static int computeBound(Workload workload) {
        Instance instance = workload.getInstance();
        ConflictGroups groups = instance.getConflictGroups();
        int bound = groups.findLargestGroup().stream().map(groups::getSize).reduce(1, Math::max);
        for (int dimension = 0; dimension < instance.getDimensionCount(); dimension++) {
            bound = Math.max(
                    bound,
                    computeVolumeBound(workload, dimension, BigInteger.valueOf(instance.getCapacity(dimension))));
        }
        return bound;
    }

    /** Returns the hosts that the total demand in {@code dimension} requires, if each has the scaled {@code capacity}. */
    public static int computeVolumeBound(Workload workload, int dimension, BigInteger capacity) {
        return BigIntegerMath.divide(ExactDemands.sumMinDemands(workload, dimension), capacity, RoundingMode.CEILING)
                .intValueExact();
    }

    /** Returns the greatest bound that holds for the exact demands if {@code ledgerBound} holds for the rounded ones. */
    public static int limitBound(Workload workload, int ledgerBound) {
        return ExactDemands.isRounded(workload) ? Math.min(ledgerBound, computeBound(workload)) : ledgerBound;
    }
}
