package io.roundpack.verifier.certificate;

import static io.roundpack.verifier.VerificationException.checkCondition;

import com.google.common.collect.Comparators;
import com.google.common.math.LongMath;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.roundpack.records.packing.CountRow;
import io.roundpack.records.packing.PriceArgument;
import io.roundpack.records.packing.SubsetRowCut;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/** Checks the parts of a price argument that need no knapsack search. */
final class PriceArguments {
    private static final int MAX_SUM_COUNT = 1 << 17;

    private PriceArguments() {}

    /** Validates a price argument, and returns the claim from which {@code bound} follows. */
    static Envelope deriveClaim(TypeTable node, PriceArgument argument, int bound) {
        TypeTable table = argument.getProjectedDimensionsCount() == 0
                ? node
                : node.projectTypes(argument.getProjectedDimensionsList());
        checkCondition(bound >= 2, "the bound of a price certificate (%d) must be at least 2", bound);
        return new Envelope(table, argument, (checkArgument(table, argument) - 1) / (bound - 1));
    }

    /** Validates a price argument about {@code table}, and returns its total price net of penalties. */
    @CanIgnoreReturnValue
    static long checkArgument(TypeTable table, PriceArgument argument) {
        List<Integer> pricedTypes = listPricedTypes(table, argument.getPricesList());
        checkCondition(
                argument.getOrderList().stream().sorted().toList().equals(pricedTypes),
                "order must list each of the %d types with a positive price and count once",
                pricedTypes.size());
        long totalPrice = computeTotalPrice(table, argument.getPricesList());
        long totalPenalty = argument.getCutsList().stream()
                .mapToLong(cut -> computePenalty(table, cut))
                .reduce(0, LongMath::saturatedAdd);
        checkCondition(
                totalPenalty < totalPrice,
                "the total penalty (%d) must be below the total price (%d)",
                totalPenalty,
                totalPrice);
        if (argument.hasCountBranching()) {
            checkCountBranching(argument);
        }
        checkUsableCapacities(table, argument);
        return totalPrice - totalPenalty;
    }

    /** Validates {@code prices}, and returns the types with a positive price and count. */
    static List<Integer> listPricedTypes(TypeTable table, List<Long> prices) {
        checkCondition(
                prices.size() == table.getTypeCount() && prices.stream().allMatch(price -> price >= 0),
                "prices must hold one non-negative value for each of the %d types",
                table.getTypeCount());
        return IntStream.range(0, table.getTypeCount())
                .filter(type -> prices.get(type) > 0 && table.getCount(type) > 0)
                .boxed()
                .toList();
    }

    /** Requires {@code prices} that {@link #listPricedTypes} accepts. */
    static long computeTotalPrice(TypeTable table, List<Long> prices) {
        long totalPrice = IntStream.range(0, table.getTypeCount())
                .mapToLong(type -> LongMath.saturatedMultiply(prices.get(type), table.getCount(type)))
                .reduce(0, LongMath::saturatedAdd);
        checkCondition(
                totalPrice >= 1 && totalPrice < Long.MAX_VALUE,
                "the total price (%d) must be positive and below 2^63 - 1",
                totalPrice);
        return totalPrice;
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

    static void checkCountBranching(PriceArgument argument) {
        checkCondition(
                argument.getCutsCount() == 0
                        && argument.getUsableCapacitiesCount() == 0
                        && argument.getProjectedDimensionsCount() == 0,
                "a certificate with count_branching must have no cuts, usable_capacities or projected_dimensions");
        for (CountRow row : argument.getCountBranching().getRowsList()) {
            checkCondition(
                    0 <= row.getStart() && row.getStart() < row.getEnd() && row.getEnd() <= argument.getOrderCount(),
                    "the range of a count row ([%d, %d)) must be a non-empty part of the %d positions",
                    row.getStart(),
                    row.getEnd(),
                    argument.getOrderCount());
            checkCondition(
                    (row.getWeightsCount() == 0 || row.getWeightsCount() == row.getEnd() - row.getStart())
                            && !hasNegativeWeight(row),
                    "the weights of the count row [%d, %d) must be empty or one non-negative value for each position",
                    row.getStart(),
                    row.getEnd());
        }
    }

    /** A loop, since every host's tree of a bound on moves repeats it in cold code. See journal/client-path.md. */
    private static boolean hasNegativeWeight(CountRow row) {
        for (int index = 0; index < row.getWeightsCount(); index++) {
            if (row.getWeights(index) < 0) {
                return true;
            }
        }
        return false;
    }

    private static void checkUsableCapacities(TypeTable table, PriceArgument argument) {
        long[] capacities = table.getCapacities();
        List<Long> claims = argument.getUsableCapacitiesList();
        checkCondition(
                claims.isEmpty() || claims.size() == capacities.length,
                "usable_capacities (%s) must be empty or have one value for each dimension",
                claims);
        for (int dimension = 0; dimension < claims.size(); dimension++) {
            long claim = claims.get(dimension);
            long minClaim = claim >= capacities[dimension] ? 1 : Math.max(1, findMaxSum(table, argument, dimension));
            checkCondition(
                    claim >= minClaim,
                    "the usable capacity of dimension %d (%d) must be at least %d",
                    dimension,
                    claim,
                    minClaim);
        }
    }

    /** Returns the greatest sum of demands that fits the capacity, with any number of copies of each priced type. */
    private static long findMaxSum(TypeTable table, PriceArgument argument, int dimension) {
        long capacity = table.getCapacities()[dimension];
        List<Long> sums = new ArrayList<>(List.of(0L));
        Set<Long> knownSums = new HashSet<>(sums);
        long[] demands = argument.getOrderList().stream()
                .mapToLong(type -> table.getDemands(type)[dimension])
                .sorted()
                .toArray();
        for (long demand : demands) {
            if (knownSums.contains(demand)) {
                // Smaller demands add up to this one, so it yields no new sum.
                continue;
            }
            for (int index = 0; index < sums.size() && sums.size() <= MAX_SUM_COUNT; index++) {
                if (sums.get(index) <= capacity - demand && knownSums.add(sums.get(index) + demand)) {
                    sums.add(sums.get(index) + demand);
                }
            }
            checkCondition(
                    sums.size() <= MAX_SUM_COUNT,
                    "the usable capacity of dimension %d depends on more than %d sums",
                    dimension,
                    MAX_SUM_COUNT);
        }
        return Collections.max(sums);
    }
}
