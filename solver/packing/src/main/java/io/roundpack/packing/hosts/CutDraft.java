package io.roundpack.packing.hosts;

import static io.roundpack.packing.pricing.PriceVector.HOST_DUAL_VALUE;

import io.roundpack.packing.lp.WarmStart;
import io.roundpack.packing.node.AvailableHosts;
import io.roundpack.packing.node.HostCut;
import io.roundpack.packing.node.PackingNode;
import io.roundpack.packing.pricing.PriceVector;
import io.roundpack.records.packing.PriceArgument;
import io.roundpack.records.packing.ThresholdClaim;
import io.roundpack.search.WorkBudget;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/** A price cut from an LP solution, while its thresholds are being proven. Prices only fall, so a closed tree stays closed. */
final class CutDraft {
    /** The share of the slack that all thresholds share in proportion, and the one that the claims share equally. */
    private static final double COMMON_MARGIN_SHARE = 0.3;

    private static final double CLAIM_MARGIN_SHARE = 0.15;

    /** The share of the slack that each host type may lose by taking the threshold of a larger one. */
    private static final double MERGE_SHARE = 0.005;

    /** A larger margin would not make a tree smaller. */
    private static final double MAX_RELATIVE_MARGIN = 0.25;

    /** The host types of one claim. The first has the greatest capacities. */
    static final class Envelope {
        final List<Integer> hostTypes = new ArrayList<>();

        /** The highest dual value of a pattern, by the LP. */
        long lpValue;

        long threshold;

        /** The hosts that the LP uses, and those that exist. */
        double usedCount;

        long maxCount;
    }

    final List<Envelope> envelopes = new ArrayList<>();

    /** How far the total may fall before the cut no longer proves its target. */
    final double slack;

    private final PackingNode node;
    private final long[] prices;
    private final List<ThresholdClaim> claims = new ArrayList<>();

    /**
     * Creates a draft for the bound {@code target}, for which the objective of {@code solution} must exceed {@code target - 1}.
     *
     * @param mergesRestrictions whether host types that accept different items may share a claim. That saves trees, but
     *     the envelope may then have better patterns than any of them
     * @param maxEnvelopeCount a draft that needs more envelopes stops at the first further one, and must be discarded
     */
    CutDraft(PackingNode node, WarmStart solution, int target, boolean mergesRestrictions, int maxEnvelopeCount) {
        this.node = node;
        AvailableHosts hosts = node.getHosts();
        double[] lpThresholds = solution.copyThresholds();
        List<Integer> hostTypes = IntStream.range(0, lpThresholds.length)
                .filter(hostType -> hosts.getMaxCount(hostType) > 0)
                .boxed()
                .sorted(Comparator.comparingDouble(hostType -> -computeSize(hostType)))
                .toList();
        double unit = HOST_DUAL_VALUE
                / hostTypes.stream()
                        .mapToDouble(hostType -> lpThresholds[hostType])
                        .reduce(1, Math::max);
        prices = Arrays.stream(solution.copyPrices())
                .mapToLong(price -> Math.max(0, (long) (unit * price)))
                .toArray();
        slack = unit
                * (solution.computeObjective(node) - (target - 1))
                / hosts.getSupply().getMeanCost();
        BitSet admitting = PriceCuts.findAdmittingHostTypes(node, prices);
        double[] usedCounts = solution.computeHostCounts();
        for (int hostType : hostTypes) {
            if (admitting.get(hostType) && envelopes.size() <= maxEnvelopeCount) {
                addHostType(
                        hostType,
                        Math.max(1, (long) (unit * lpThresholds[hostType])),
                        usedCounts[hostType],
                        mergesRestrictions);
            }
        }
        envelopes.sort(Comparator.comparingDouble(envelope -> -envelope.usedCount));
        // The thresholds of the hosts that the bound refutes add up to the total less the slack.
        double commonMargin = COMMON_MARGIN_SHARE * slack / Math.max(unit, (double) computeTotal() - slack);
        for (Envelope envelope : envelopes) {
            double margin = commonMargin * (double) envelope.lpValue
                    + CLAIM_MARGIN_SHARE * slack / envelopes.size() / (double) envelope.maxCount;
            envelope.threshold = envelope.lpValue
                    + 1
                    + (long) Math.min(margin, MAX_RELATIVE_MARGIN * Math.max(unit, (double) envelope.lpValue));
        }
    }

    private double computeSize(int hostType) {
        return IntStream.range(0, node.getDimensionCount())
                .mapToDouble(dimension ->
                        (double) node.getHostCapacity(hostType, dimension) / (double) node.getCapacity(dimension))
                .reduce(0, Double::sum);
    }

    /** Joins the envelope of an earlier type that dominates {@code hostType} and is worth about as much, or starts one. */
    private void addHostType(int hostType, long lpValue, double usedCount, boolean mergesRestrictions) {
        int maxCount = node.getHosts().getMaxCount(hostType);
        Envelope envelope = envelopes.stream()
                .filter(other -> (double) Math.abs(other.lpValue - lpValue)
                                        * (double) (other.lpValue > lpValue ? maxCount : other.maxCount)
                                <= MERGE_SHARE * slack
                        && isDominated(hostType, other.hostTypes.get(0), mergesRestrictions))
                .findFirst()
                .orElseGet(Envelope::new);
        if (envelope.hostTypes.isEmpty()) {
            envelopes.add(envelope);
        }
        envelope.hostTypes.add(hostType);
        envelope.lpValue = Math.max(envelope.lpValue, lpValue);
        envelope.usedCount += usedCount;
        envelope.maxCount += maxCount;
    }

    private boolean isDominated(int hostType, int otherType, boolean ignoresRestrictions) {
        return IntStream.range(0, node.getDimensionCount())
                        .allMatch(dimension ->
                                node.getHostCapacity(hostType, dimension) <= node.getHostCapacity(otherType, dimension))
                && (ignoresRestrictions
                        || IntStream.range(0, prices.length)
                                .allMatch(type -> prices[type] == 0
                                        || !node.admitsType(hostType, type)
                                        || node.admitsType(otherType, type)));
    }

    long computeTotal() {
        return new PriceVector(node, prices).computeTotal();
    }

    /** Returns a copy of the prices on the host of {@code envelope}. */
    PriceVector createPrices(Envelope envelope) {
        return PriceCuts.restrictPrices(node.createEnvelope(envelope.hostTypes), prices);
    }

    /** Records that {@code tree} is closed for the threshold of {@code envelope} and {@code provenPrices}, from {@link #createPrices}. */
    void addClaim(Envelope envelope, PriceVector provenPrices, PriceArgument tree) {
        lowerPrices(provenPrices);
        claims.add(createClaim(envelope).setTree(tree).build());
    }

    /** Takes over the prices of the types that the node of {@code lowered}, from {@link #createPrices}, admits. */
    void lowerPrices(PriceVector lowered) {
        Arrays.setAll(prices, type -> lowered.node.getCount(type) > 0 ? lowered.getPrice(type) : prices[type]);
    }

    private static ThresholdClaim.Builder createClaim(Envelope envelope) {
        return ThresholdClaim.newBuilder()
                .addAllHostTypes(envelope.hostTypes.stream().sorted().toList())
                .setThreshold(envelope.threshold);
    }

    /** Returns whether {@code bound} would follow if the trees of all thresholds closed without further repairs. */
    boolean mayProveBound(int bound, WorkBudget budget) {
        List<ThresholdClaim> expected = envelopes.stream()
                .map(envelope -> createClaim(envelope).build())
                .toList();
        return computeTotal() > 0
                && new HostCountSearch(node, List.of(PriceCuts.createCut(node, prices, expected)), budget)
                        .proveBound(bound)
                        .isPresent();
    }

    /** Returns the cut with the claims so far, unless no price is left. */
    List<HostCut> createCuts() {
        return computeTotal() > 0 ? List.of(PriceCuts.createCut(node, prices, claims)) : List.of();
    }
}
