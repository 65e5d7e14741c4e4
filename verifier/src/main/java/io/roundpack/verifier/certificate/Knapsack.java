package io.roundpack.verifier.certificate;

import static io.roundpack.verifier.VerificationException.checkCondition;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.Comparators;
import com.google.common.collect.ListMultimap;
import com.google.common.math.LongMath;
import com.google.common.primitives.Ints;
import io.roundpack.records.packing.MultiplierVector;
import io.roundpack.records.packing.PriceArgument;
import io.roundpack.records.packing.SubsetRowCut;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The claim of a price certificate: no feasible load is worth more than {@link #threshold}. Arrays are indexed by
 * position in the certificate's order, and are never modified.
 */
public final class Knapsack {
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

    /** Validates a price argument, and returns the claim from which {@code bound} follows. */
    static Knapsack deriveClaim(TypeTable table, PriceArgument argument, int bound) {
        checkCondition(bound >= 2, "the bound of a price certificate (%d) must be at least 2", bound);
        checkCondition(
                argument.getPricesCount() == table.getTypeCount()
                        && argument.getPricesList().stream().allMatch(price -> price >= 0),
                "prices must hold one non-negative value for each of the %d types",
                table.getTypeCount());
        List<Integer> pricedTypes = IntStream.range(0, table.getTypeCount())
                .filter(type -> argument.getPrices(type) > 0 && table.getCount(type) > 0)
                .boxed()
                .toList();
        checkCondition(
                argument.getOrderList().stream().sorted().toList().equals(pricedTypes),
                "order must list each of the %d types with a positive price and count once",
                pricedTypes.size());
        long totalPrice = pricedTypes.stream()
                .mapToLong(type -> LongMath.saturatedMultiply(argument.getPrices(type), table.getCount(type)))
                .reduce(0, LongMath::saturatedAdd);
        checkCondition(
                totalPrice >= 1 && totalPrice < Long.MAX_VALUE,
                "the total price (%d) must be positive and below 2^63 - 1",
                totalPrice);
        long totalPenalty = argument.getCutsList().stream()
                .mapToLong(cut -> computePenalty(table, cut))
                .reduce(0, LongMath::saturatedAdd);
        checkCondition(
                totalPenalty < totalPrice,
                "the total penalty (%d) must be below the total price (%d)",
                totalPenalty,
                totalPrice);
        return new Knapsack(table, argument, (totalPrice - totalPenalty - 1) / (bound - 1));
    }

    /** Validates a cut, and returns what it deducts from the total price of the node. */
    private static long computePenalty(TypeTable table, SubsetRowCut cut) {
        List<Integer> types = cut.getTypesList();
        checkCondition(
                cut.getPenalty() >= 0
                        && Comparators.isInStrictOrder(types, Integer::compare)
                        && types.stream().allMatch(type -> type >= 0 && type < table.getTypeCount()),
                "a cut must have a non-negative penalty (%d) and ascending type ids (%s)",
                cut.getPenalty(),
                types);
        return LongMath.saturatedMultiply(
                cut.getPenalty(), types.stream().mapToLong(table::getCount).sum() / 2);
    }

    /** Requires an {@code argument} that {@link #deriveClaim} accepts, and a threshold below its total price. */
    Knapsack(TypeTable table, PriceArgument argument, long threshold) {
        this.threshold = threshold;
        types = Ints.toArray(argument.getOrderList());
        capacities = table.getCapacities();
        multipliers = argument.getMultipliersList();
        prices = Arrays.stream(types).mapToLong(argument::getPrices).toArray();
        demands = Arrays.stream(types).mapToObj(table::getDemands).toArray(long[][]::new);
        copyLimits =
                Arrays.stream(types).map(type -> computeCopyLimit(table, type)).toArray();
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
        cutIndexes = Arrays.stream(types)
                .mapToObj(type -> Ints.toArray(cutsByType.get(type)))
                .toArray(int[][]::new);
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
            BitSet positions = new BitSet();
            BitSet row = table.getConflicts(types[position]);
            for (int type = row.nextSetBit(0); type >= 0; type = row.nextSetBit(type + 1)) {
                if (positionByType[type] >= 0) {
                    positions.set(positionByType[type]);
                }
            }
            conflicts[position] = positions.toLongArray();
        }
        return conflicts;
    }

    public int getPositionCount() {
        return types.length;
    }

    /**
     * Searches one of {@code shardCount} disjoint parts of the feasible loads. The claim holds if every shard returns.
     *
     * @return the number of nodes searched
     * @throws io.roundpack.verifier.VerificationException if a feasible load is worth more than the threshold
     */
    public long searchShard(int shardIndex, int shardCount) {
        return new KnapsackSearch(this).searchShard(shardIndex, shardCount);
    }
}
