package io.roundpack.verifier.certificate;

import static io.roundpack.verifier.VerificationException.checkCondition;
import static io.roundpack.verifier.VerificationException.checkValue;

import com.google.common.collect.Comparators;
import com.google.common.math.LongMath;
import com.google.common.primitives.Ints;
import io.roundpack.model.HostSupply;
import io.roundpack.model.Instance;
import io.roundpack.records.packing.ConflictGroupCut;
import io.roundpack.records.packing.HostTypeCut;
import io.roundpack.records.packing.PriceArgument;
import io.roundpack.records.packing.PriceCut;
import io.roundpack.records.packing.SumCut;
import io.roundpack.records.packing.ThresholdClaim;
import io.roundpack.records.packing.VolumeCut;
import io.roundpack.verifier.VerificationException;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;

/** Derives the total and the thresholds of each cut of docs/design/host-types.md, for one node of the packing tree. */
final class HostTypeCuts {
    private static final long MAX_THRESHOLD = 1L << 62;

    private final Instance instance;
    private final HostSupply supply;
    private final TypeTable node;
    /** The effective capacities, by host type and dimension. */
    private final long[][] capacities;

    /** Those for the items of {@link #node}, whose demands may be lower and have other divisors. */
    private final long[][] pricedCapacities;

    /**
     * If the claims of {@code envelopes} are true, the host counts n of every placement have a sum of n(t) thresholds(t)
     * of at least {@code total}. No threshold is negative.
     */
    record Cut(BigInteger total, List<BigInteger> thresholds, List<Envelope> envelopes) {}

    /** @param node a node of {@code pricedInstance}, which is {@code instance} or its class instance */
    HostTypeCuts(Instance instance, Instance pricedInstance, TypeTable node) {
        this.instance = instance;
        this.node = node;
        supply = instance.getHostSupply();
        capacities = computeEffectiveCapacities(instance);
        pricedCapacities = computeEffectiveCapacities(pricedInstance);
    }

    private static long[][] computeEffectiveCapacities(Instance instance) {
        long[][] capacities = new long[instance.getHostSupply().getTypeCount()][];
        Arrays.setAll(capacities, instance::copyCapacities);
        for (int dimension = 0; dimension < instance.getDimensionCount(); dimension++) {
            long divisor = 0;
            for (int item = 0; item < instance.getItemCount() && divisor != 1; item++) {
                divisor = LongMath.gcd(divisor, instance.getDemand(item, dimension));
            }
            for (long[] typeCapacities : capacities) {
                typeCapacities[dimension] -= typeCapacities[dimension] % Math.max(1, divisor);
            }
        }
        return capacities;
    }

    /** Throws {@link VerificationException} if one of {@code records} is malformed. */
    List<Cut> readCuts(List<HostTypeCut> records) {
        List<Cut> cuts = new ArrayList<>();
        for (HostTypeCut record : records) {
            try {
                cuts.add(readCut(record, records, cuts));
            } catch (VerificationException e) {
                throw new VerificationException(e, "cut " + cuts.size());
            }
        }
        return cuts;
    }

    private Cut readCut(HostTypeCut cut, List<HostTypeCut> records, List<Cut> earlierCuts) {
        return switch (cut.getKindCase()) {
            case VOLUME -> readVolumeCut(cut.getVolume());
            case CONFLICT_GROUP -> readConflictGroupCut(cut.getConflictGroup());
            case PRICES -> readPriceCut(cut.getPrices());
            case SUM -> readSumCut(cut.getSum(), records, earlierCuts);
            case MIN_HOST_COUNT ->
                new Cut(
                        BigInteger.valueOf(supply.getMinHostCount()),
                        Collections.nCopies(capacities.length, BigInteger.ONE),
                        List.of());
            case KIND_NOT_SET -> throw new VerificationException("the cut has no kind");
        };
    }

    private Cut readSumCut(SumCut sum, List<HostTypeCut> records, List<Cut> earlierCuts) {
        checkValue("the number of multipliers", sum.getMultipliersCount(), sum.getCutsCount());
        BigInteger total = BigInteger.ZERO;
        BigInteger[] thresholds = new BigInteger[capacities.length];
        Arrays.fill(thresholds, BigInteger.ZERO);
        for (int term = 0; term < sum.getCutsCount(); term++) {
            int index = sum.getCuts(term);
            checkCondition(
                    index >= 0
                            && index < earlierCuts.size()
                            && !records.get(index).hasSum(),
                    "a term of a sum (%d) must be an earlier cut that is no sum",
                    index);
            BigInteger multiplier = BigInteger.valueOf(sum.getMultipliers(term));
            checkCondition(multiplier.signum() >= 0, "a multiplier (%d) must not be negative", multiplier);
            Cut cut = earlierCuts.get(index);
            total = total.add(cut.total.multiply(multiplier));
            Arrays.setAll(
                    thresholds,
                    hostType -> thresholds[hostType].add(
                            cut.thresholds.get(hostType).multiply(multiplier)));
        }
        return new Cut(total, List.of(thresholds), List.of());
    }

    private Cut readVolumeCut(VolumeCut cut) {
        List<Long> weights = cut.getWeightsList();
        checkCondition(
                weights.size() == instance.getDimensionCount()
                        && weights.stream().allMatch(weight -> weight >= 0),
                "weights (%s) must hold one non-negative value for each dimension",
                weights);
        return createCountingCut(
                cut.getRestrictionsList(),
                item -> weighQuantities(weights, dimension -> instance.getDemand(item, dimension)),
                hostType -> weighQuantities(weights, dimension -> capacities[hostType][dimension]));
    }

    private static BigInteger weighQuantities(List<Long> weights, IntToLongFunction quantities) {
        BigInteger sum = BigInteger.ZERO;
        for (int dimension = 0; dimension < weights.size(); dimension++) {
            if (weights.get(dimension) > 0) {
                sum = sum.add(BigInteger.valueOf(weights.get(dimension))
                        .multiply(BigInteger.valueOf(quantities.applyAsLong(dimension))));
            }
        }
        return sum;
    }

    private Cut readConflictGroupCut(ConflictGroupCut cut) {
        return createCountingCut(
                cut.getRestrictionsList(),
                item -> Ints.contains(instance.copyConflictGroups(item), cut.getGroup())
                        ? BigInteger.ONE
                        : BigInteger.ZERO,
                hostType -> BigInteger.ONE);
    }

    /** Requires that the {@code itemValues} of no pattern of a host type add up to more than its {@code hostValues}. */
    private Cut createCountingCut(
            List<Integer> restrictions, IntFunction<BigInteger> itemValues, IntFunction<BigInteger> hostValues) {
        checkIndexes("restrictions", restrictions, supply.getRestrictionCount());
        Set<Integer> countedRestrictions = Set.copyOf(restrictions);
        BigInteger total = IntStream.range(0, instance.getItemCount())
                .filter(item -> restrictions.isEmpty() || countedRestrictions.contains(supply.getRestriction(item)))
                .mapToObj(itemValues)
                .reduce(BigInteger.ZERO, BigInteger::add);
        List<BigInteger> thresholds = IntStream.range(0, capacities.length)
                .mapToObj(hostType -> restrictions.isEmpty()
                                || restrictions.stream().anyMatch(index -> supply.isTypeAllowed(index, hostType))
                        ? hostValues.apply(hostType)
                        : BigInteger.ZERO)
                .toList();
        return new Cut(total, thresholds, List.of());
    }

    private static void checkIndexes(String field, List<Integer> indexes, int size) {
        checkCondition(
                Comparators.isInStrictOrder(indexes, Integer::compare)
                        && indexes.stream().allMatch(index -> index >= 0 && index < size),
                "%s (%s) must be strictly ascending and in [0, %d)",
                field,
                indexes,
                size);
    }

    private Cut readPriceCut(PriceCut cut) {
        List<Integer> pricedTypes = PriceArguments.listPricedTypes(node, cut.getPricesList());
        long total = PriceArguments.computeTotalPrice(node, cut.getPricesList());
        Map<Integer, Long> claimedThresholds = new HashMap<>();
        List<Envelope> envelopes = new ArrayList<>();
        for (ThresholdClaim claim : cut.getClaimsList()) {
            envelopes.add(readClaim(claim, cut.getPricesList(), pricedTypes));
            for (int hostType : claim.getHostTypesList()) {
                checkCondition(
                        claimedThresholds.put(hostType, claim.getThreshold()) == null,
                        "host type %d is in two claims",
                        hostType);
            }
        }
        List<BigInteger> thresholds = IntStream.range(0, capacities.length)
                .mapToObj(hostType -> BigInteger.valueOf(claimedThresholds.computeIfAbsent(
                        hostType,
                        unused ->
                                pricedTypes.stream().anyMatch(itemType -> admitsType(hostType, itemType)) ? total : 0)))
                .toList();
        return new Cut(BigInteger.valueOf(total), thresholds, envelopes);
    }

    private Envelope readClaim(ThresholdClaim claim, List<Long> prices, List<Integer> pricedTypes) {
        List<Integer> hostTypes = claim.getHostTypesList();
        checkCondition(!hostTypes.isEmpty(), "host_types of a claim must not be empty");
        checkIndexes("host_types", hostTypes, capacities.length);
        checkCondition(
                claim.getThreshold() >= 0 && claim.getThreshold() <= MAX_THRESHOLD,
                "threshold (%d) must be in [0, 2^62]",
                claim.getThreshold());
        PriceArgument tree = claim.getTree();
        checkCondition(
                tree.toBuilder()
                        .clearOrder()
                        .clearMultipliers()
                        .clearCountBranching()
                        .build()
                        .equals(PriceArgument.getDefaultInstance()),
                "the tree of a claim must have only order, multipliers and count_branching");
        Set<Integer> order = Set.copyOf(tree.getOrderList());
        checkCondition(
                !order.isEmpty()
                        && order.size() == tree.getOrderCount()
                        && order.stream()
                                .allMatch(itemType -> itemType >= 0
                                        && itemType < node.getTypeCount()
                                        && admitsType(hostTypes, itemType))
                        && pricedTypes.stream()
                                .allMatch(itemType -> order.contains(itemType) || !admitsType(hostTypes, itemType)),
                "order must list distinct item types that host_types (%s) admit, among them each priced one",
                hostTypes);
        PriceArguments.checkCountBranching(tree);
        long[] envelopeCapacities = new long[instance.getDimensionCount()];
        Arrays.setAll(
                envelopeCapacities,
                dimension -> hostTypes.stream()
                        .mapToLong(hostType -> pricedCapacities[hostType][dimension])
                        .reduce(1, Math::max));
        // A knapsack holds only the types of the order, so the prices of the others need no mask.
        return new Envelope(
                node.withCapacities(envelopeCapacities),
                tree.toBuilder().addAllPrices(prices).build(),
                claim.getThreshold());
    }

    private boolean admitsType(List<Integer> hostTypes, int itemType) {
        return hostTypes.stream().anyMatch(hostType -> admitsType(hostType, itemType));
    }

    private boolean admitsType(int hostType, int itemType) {
        long[] demands = node.getDemands(itemType);
        for (int dimension = 0; dimension < demands.length; dimension++) {
            if (demands[dimension] > pricedCapacities[hostType][dimension]) {
                return false;
            }
        }
        return node.getCount(itemType) > 0
                && Arrays.stream(node.getRestrictions(itemType))
                        .allMatch(restriction -> supply.isTypeAllowed(restriction, hostType));
    }
}
