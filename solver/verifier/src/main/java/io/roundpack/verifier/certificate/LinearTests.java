package io.roundpack.verifier.certificate;

import com.google.common.math.LongMath;
import com.google.common.primitives.Longs;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorSpecies;

/**
 * The capacity and Lagrangian rules in one form. Each rule is a <em>lane</em>, in which a pattern has a slack: {@link
 * #initialSlacks}, minus the costs of its entries, plus its dual value if the rule is Lagrangian. A child whose requirement
 * exceeds the slack in some lane holds no feasible pattern above the threshold.
 *
 * <p>Values are scaled to {@link #VALUE_BITS} bits, always rounding in the direction that prunes less.
 */
final class LinearTests {
    private static final int VALUE_BITS = 30;
    private static final VectorSpecies<Integer> SPECIES = IntVector.SPECIES_PREFERRED;

    final int laneCount;
    /** Lane d is the capacity of dimension d. The zeros that pad the arrays to whole vectors pass every child. */
    final int[] initialSlacks;

    private final int[][] costs;
    private final int[][] requirements;
    private final long targetDualValue;
    /** Scales a dual value to the finest scale that any lane uses. */
    private final int dualValueShift;
    /** The further shift to each lane's own scale. */
    private final int[] laneShifts;

    LinearTests(Knapsack knapsack) {
        int dimensionCount = knapsack.capacities.length;
        // The zero vector bounds a pattern by the total price of the remaining positions.
        List<long[]> vectors = new ArrayList<>(List.of(new long[dimensionCount]));
        knapsack.multipliers.stream()
                .map(vector -> Longs.toArray(vector.getValuesList()))
                .filter(vector -> vector.length == dimensionCount && Longs.min(vector) >= 0)
                .filter(vector -> computeMagnitude(knapsack, vector) < Long.MAX_VALUE)
                .forEach(vectors::add);
        laneCount = dimensionCount + vectors.size();
        initialSlacks = new int[SPECIES.loopBound(laneCount + SPECIES.length() - 1)];
        costs = new int[knapsack.getPositionCount()][initialSlacks.length];
        requirements = new int[costs.length][initialSlacks.length];
        targetDualValue = knapsack.threshold + 1;
        dualValueShift = countBits(targetDualValue) - VALUE_BITS;
        laneShifts = new int[initialSlacks.length];
        // This shift turns every dual value into 0, as the capacity lanes require.
        Arrays.fill(laneShifts, VALUE_BITS);
        for (int dimension = 0; dimension < dimensionCount; dimension++) {
            defineCapacityLane(knapsack, dimension);
        }
        for (int index = 0; index < vectors.size(); index++) {
            defineLagrangianLane(knapsack, vectors.get(index), dimensionCount + index);
        }
    }

    /** Returns U + T + 1, which exceeds every slack of the vector's lane. */
    private static long computeMagnitude(Knapsack knapsack, long[] multipliers) {
        return Arrays.stream(multipliers).reduce(knapsack.threshold + 1, LongMath::saturatedAdd);
    }

    static int countBits(long value) {
        return Long.SIZE - Long.numberOfLeadingZeros(value);
    }

    private void defineCapacityLane(Knapsack knapsack, int dimension) {
        int shift = Math.max(0, countBits(knapsack.capacities[dimension]) - VALUE_BITS);
        initialSlacks[dimension] = (int) (knapsack.capacities[dimension] >> shift);
        for (int position = 0; position < costs.length; position++) {
            costs[position][dimension] = (int) (knapsack.demands[position][dimension] >> shift);
            requirements[position][dimension] = costs[position][dimension];
        }
    }

    /** The slack is U + r(S). Child j requires T + 1, less r(j) and the positive reduced profits that can follow. */
    private void defineLagrangianLane(Knapsack knapsack, long[] multipliers, int lane) {
        int shift = countBits(computeMagnitude(knapsack, multipliers)) - VALUE_BITS;
        long[] scaledMultipliers =
                Arrays.stream(multipliers).map(value -> scaleDown(value, shift)).toArray();
        initialSlacks[lane] = (int) Arrays.stream(scaledMultipliers).sum();
        laneShifts[lane] = Math.min(shift - dualValueShift, VALUE_BITS);
        long scaledTarget = scaleDown(targetDualValue, shift);
        long followingProfit = 0;
        for (int position = costs.length - 1; position >= 0; position--) {
            for (int dimension = 0; dimension < multipliers.length; dimension++) {
                costs[position][lane] += (int) multiplyAndDivide(
                        scaledMultipliers[dimension],
                        knapsack.demands[position][dimension],
                        knapsack.capacities[dimension]);
            }
            // One entry with dual value T + 1 already reaches the target, so higher prices can be capped. Negation
            // rounds up.
            long price = -scaleDown(-Math.min(knapsack.prices[position], knapsack.threshold + 1), shift);
            long reducedProfit = price - costs[position][lane];
            followingProfit += (knapsack.copyLimits[position] - 1) * Math.max(0, reducedProfit);

            requirements[position][lane] = Math.toIntExact(Math.max(0, scaledTarget - reducedProfit - followingProfit));
            followingProfit += Math.max(0, reducedProfit);
        }
    }

    /** Returns floor(value / 2^shift), also for a negative shift. */
    private static long scaleDown(long value, int shift) {
        return shift >= 0 ? value >> shift : value << -shift;
    }

    /** Returns floor(left * right / divisor) for non-negative arguments, without intermediate overflow. */
    private static long multiplyAndDivide(long left, long right, long divisor) {
        if (countBits(left) + countBits(right) < Long.SIZE) {
            return left * right / divisor;
        }
        return BigInteger.valueOf(left)
                .multiply(BigInteger.valueOf(right))
                .divide(BigInteger.valueOf(divisor))
                .longValueExact();
    }

    int[] copyRequirements(int lane) {
        return Arrays.stream(requirements).mapToInt(row -> row[lane]).toArray();
    }

    boolean isChildPruned(int[] slacks, int position) {
        int[] required = requirements[position];
        for (int lane = 0; lane < slacks.length; lane += SPECIES.length()) {
            if (patternVector(slacks, lane).lt(patternVector(required, lane)).anyTrue()) {
                return true;
            }
        }
        return false;
    }

    /** Dual values are clamped to [0, T + 1], so that no slack is negative or overflows. T + 1 already meets the target. */
    void computeChildSlacks(int[] slacks, long dualValue, int position, int[] childSlacks, long childDualValue) {
        int scaledDualValue = (int) scaleDown(Longs.constrainToRange(dualValue, 0, targetDualValue), dualValueShift);
        int scaledChildDualValue =
                (int) scaleDown(Longs.constrainToRange(childDualValue, 0, targetDualValue), dualValueShift);
        int[] cost = costs[position];
        for (int lane = 0; lane < slacks.length; lane += SPECIES.length()) {
            IntVector shifts = patternVector(laneShifts, lane);
            patternVector(slacks, lane)
                    .sub(patternVector(cost, lane))
                    .sub(IntVector.broadcast(SPECIES, scaledDualValue).lanewise(VectorOperators.ASHR, shifts))
                    .add(IntVector.broadcast(SPECIES, scaledChildDualValue).lanewise(VectorOperators.ASHR, shifts))
                    .intoArray(childSlacks, lane);
        }
    }

    private static IntVector patternVector(int[] values, int offset) {
        return IntVector.fromArray(SPECIES, values, offset);
    }
}
