package io.roundpack.verifier.certificate;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import io.roundpack.records.packing.MultiplierVector;
import io.roundpack.records.packing.PriceArgument;
import io.roundpack.records.packing.SubsetRowCut;
import io.roundpack.verifier.VerificationException;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/**
 * The claim of a price certificate: no feasible pattern has a dual value above {@link #threshold}. Arrays are indexed by
 * position in the certificate's order, and are never modified.
 */
public final class Knapsack implements Claim {
    private static final int[] NO_CUTS = {};
    private static final long[] NO_CONFLICTS = {};

    final long threshold;
    final long[] capacities;
    final int[] types;
    final long[] prices;
    final long[][] demands;
    final int[] copyLimits;
    /** The words of a bitset of the positions that conflict with each position; usually empty. */
    final long[][] conflicts;

    /** The indexes of the cuts that contain each position. */
    final int[][] cutIndexes;

    /** Indexed by cut. */
    final long[] penalties;

    final List<MultiplierVector> multipliers;

    /** Requires a validated {@code argument} whose types fit {@code table}, and a {@code threshold} in [0, 2^63 - 2]. */
    Knapsack(TypeTable table, PriceArgument argument, long threshold) {
        this.threshold = threshold;
        types = new int[argument.getOrderCount()];
        capacities = argument.getUsableCapacitiesCount() == 0
                ? table.getCapacities()
                : Longs.toArray(argument.getUsableCapacitiesList());
        multipliers = argument.getMultipliersList();
        prices = new long[types.length];
        demands = new long[types.length][];
        copyLimits = new int[types.length];
        for (int position = 0; position < types.length; position++) {
            int type = argument.getOrder(position);
            types[position] = type;
            prices[position] = argument.getPrices(type);
            demands[position] = table.getDemands(type);
            copyLimits[position] = computeCopyLimit(table, type);
        }
        conflicts = computeConflicts(table, types);
        penalties = argument.getCutsList().stream()
                .mapToLong(SubsetRowCut::getPenalty)
                .toArray();
        ListMultimap<Integer, Integer> cutsByType = ArrayListMultimap.create();
        for (int cut = 0; cut < penalties.length; cut++) {
            for (int type : argument.getCuts(cut).getTypesList()) {
                cutsByType.put(type, cut);
            }
        }
        cutIndexes = new int[types.length][];
        for (int position = 0; position < types.length; position++) {
            cutIndexes[position] = penalties.length == 0 ? NO_CUTS : Ints.toArray(cutsByType.get(types[position]));
        }
    }

    private static int computeCopyLimit(TypeTable table, int type) {
        long copyLimit = table.getConflicts(type).get(type) ? 1 : table.getCount(type);
        long[] demands = table.getDemands(type);
        for (int dimension = 0; dimension < demands.length && copyLimit > 1; dimension++) {
            if (demands[dimension] > 0) {
                copyLimit = Math.min(copyLimit, table.getCapacities()[dimension] / demands[dimension]);
            }
        }
        return (int) copyLimit;
    }

    private static long[][] computeConflicts(TypeTable table, int[] types) {
        int[] positionByType = new int[table.getTypeCount()];
        Arrays.fill(positionByType, -1);
        for (int position = 0; position < types.length; position++) {
            positionByType[types[position]] = position;
        }
        long[][] conflicts = new long[types.length][];
        for (int position = 0; position < types.length; position++) {
            BitSet row = table.getConflicts(types[position]);
            if (row.isEmpty()) {
                conflicts[position] = NO_CONFLICTS;
                continue;
            }
            BitSet positions = new BitSet();
            for (int type = row.nextSetBit(0); type >= 0; type = row.nextSetBit(type + 1)) {
                if (positionByType[type] >= 0) {
                    positions.set(positionByType[type]);
                }
            }
            conflicts[position] = positions.toLongArray();
        }
        return conflicts;
    }

    @Override
    public int getRootChildCount() {
        return types.length;
    }

    int getPositionCount() {
        return types.length;
    }

    /**
     * Searches one of {@code shardCount} disjoint parts of the feasible patterns. The claim holds if every shard returns.
     *
     * @return the number of nodes searched
     * @throws VerificationException if a feasible pattern has a dual value above the threshold
     */
    public long searchShard(int shardIndex, int shardCount) {
        return new KnapsackSearch(this, this::rejectPattern).searchShard(shardIndex, shardCount);
    }

    private void rejectPattern(int[] patternTypes, long dualValue) {
        throw new VerificationException(
                "the prices are refuted: the feasible pattern of types %s has dual value %d, above the threshold (%d)",
                Arrays.toString(patternTypes), dualValue, threshold);
    }
}
