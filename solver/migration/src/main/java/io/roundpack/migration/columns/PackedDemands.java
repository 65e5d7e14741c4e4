package io.roundpack.migration.columns;

import io.roundpack.model.Instance;
import java.util.Comparator;
import java.util.stream.IntStream;

/**
 * The demands of the five fullest dimensions as lanes of one {@code long}, so that one subtraction tests a fit. Demands are
 * rounded down, so the test has false positives but no false negatives.
 */
final class PackedDemands {
    static final int LANE_COUNT = 5;
    /** The lowest bit of each lane. A sum of rounded demands is at most this much too low for each of its items. */
    static final long UNIT = 0x001_001_001_001_001L;

    private static final int LANE_BITS = 12;
    private static final long GUARD_BITS = UNIT << (LANE_BITS - 1);
    /** Leaves room below the guard bit for a few {@link #UNIT}s. */
    private static final int LANE_CAPACITY = 2040;

    /** By item. */
    final long[] demands;

    final int[] laneDimensions = new int[LANE_COUNT];
    final double[] laneScales = new double[LANE_COUNT];

    PackedDemands(Instance instance) {
        double[] totals = new double[instance.getDimensionCount()];
        for (int item = 0; item < instance.getItemCount(); item++) {
            for (int dimension = 0; dimension < totals.length; dimension++) {
                totals[dimension] += (double) instance.getDemand(item, dimension) / instance.getCapacity(dimension);
            }
        }
        int[] dimensions = IntStream.range(0, totals.length)
                .boxed()
                .sorted(Comparator.comparingDouble(dimension -> -totals[dimension]))
                .mapToInt(Integer::intValue)
                .toArray();
        demands = new long[instance.getItemCount()];
        for (int lane = 0; lane < LANE_COUNT; lane++) {
            laneDimensions[lane] = dimensions[lane % dimensions.length];
            laneScales[lane] = (double) LANE_CAPACITY / instance.getCapacity(laneDimensions[lane]);
            for (int item = 0; item < demands.length; item++) {
                demands[item] |= (long) (instance.getDemand(item, laneDimensions[lane]) * laneScales[lane])
                        << (lane * LANE_BITS);
            }
        }
    }

    long packResiduals(long[] residuals) {
        long packed = 0;
        for (int lane = 0; lane < LANE_COUNT; lane++) {
            // The offset keeps rounding errors from excluding an exact fit.
            packed |= (long) (residuals[laneDimensions[lane]] * laneScales[lane] + 1e-6) << (lane * LANE_BITS);
        }
        return packed;
    }

    /** Returns whether no lane of {@code demand} exceeds that of {@code residual}. Both must be below their guard bits. */
    static boolean fitsResidual(long demand, long residual) {
        return (((residual | GUARD_BITS) - demand) & GUARD_BITS) == GUARD_BITS;
    }

    /** Returns whether {@code sum}, that of two demands, may fit the largest host. */
    static boolean fitsHost(long sum) {
        return (sum & GUARD_BITS) == 0;
    }

    static int getLane(long packed, int lane) {
        return (int) (packed >>> (lane * LANE_BITS)) & ((1 << LANE_BITS) - 1);
    }
}
