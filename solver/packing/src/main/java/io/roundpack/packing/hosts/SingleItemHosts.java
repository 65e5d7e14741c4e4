package io.roundpack.packing.hosts;

import static io.roundpack.model.HostSupply.UNLIMITED_TYPE;
import static java.util.Objects.requireNonNull;

import io.roundpack.model.HostSupply;
import io.roundpack.packing.node.HostCut;
import io.roundpack.packing.node.PackingNode;
import io.roundpack.packing.node.Pattern;
import io.roundpack.packing.pricing.PriceCertificates;
import io.roundpack.records.packing.BoundCertificate;
import io.roundpack.records.packing.ThresholdClaim;
import io.roundpack.search.WorkBudget;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Solves a node in which no two copies can share a host. That is a bipartite matching of copies to hosts: first to the hosts
 * that stay on in any case, and then also to those of each cost in ascending order. After each such level, the copies that the
 * failed searches reach violate Hall's condition. Pricing them at 1 shows how many hosts of a higher cost are needed, so the sum of
 * these cuts, each times the step to the next cost, proves the result optimal.
 */
public final class SingleItemHosts {
    private final PackingNode node;
    private final HostSupply supply;
    /** By host type, the types of its copies. */
    private final List<List<Integer>> typesByHostType = new ArrayList<>();

    private final int[] unmatchedCounts;
    /** The multiplier of the cut of each set of types that violates Hall's condition. */
    private final Map<BitSet, Long> multipliersByTypes = new LinkedHashMap<>();
    /** The multiplier of the cut of the minimum host count, from the levels at which that needs more hosts. */
    private long minCountMultiplier;

    public SingleItemHosts(PackingNode node) {
        this.node = node;
        supply = node.getHosts().getSupply();
        IntStream.range(0, supply.getTypeCount()).forEach(hostType -> typesByHostType.add(new ArrayList<>()));
        unmatchedCounts = node.copyCounts();
        int level = 0;
        for (int rank = 0; rank < supply.getTypeCount() - 1; rank++) {
            int nextLevel = supply.getCost(supply.getTypeByCostRank(rank));
            if (nextLevel > level) {
                matchLevel(level, nextLevel - level);
                level = nextLevel;
            }
        }
        BitSet missingHostTypes =
                matchCopies(hostType -> supply.getExistingType(hostType).maxCount());
        if (!missingHostTypes.isEmpty()) {
            multipliersByTypes.clear();
            multipliersByTypes.put(missingHostTypes, 1L);
        }
        for (int type = 0; type < unmatchedCounts.length; type++) {
            typesByHostType.get(UNLIMITED_TYPE).addAll(Collections.nCopies(unmatchedCounts[type], type));
        }
    }

    /** Matches copies to the hosts that stay on or cost at most {@code maxCost}. */
    private void matchLevel(int maxCost, long multiplier) {
        IntUnaryOperator hostCounts = hostType -> supply.getCost(hostType) <= maxCost
                ? supply.getExistingType(hostType).maxCount()
                : supply.getExistingType(hostType).minCount();
        BitSet types = matchCopies(hostCounts);
        int missingCount = supply.getMinHostCount()
                - IntStream.range(1, supply.getTypeCount()).map(hostCounts).sum();
        if (supply.hasCosts() && missingCount > Arrays.stream(unmatchedCounts).sum()) {
            minCountMultiplier += multiplier;
        } else if (!types.isEmpty()) {
            multipliersByTypes.merge(types, multiplier, Long::sum);
        }
    }

    /** Returns an optimal placement. */
    public List<Pattern> getHosts() {
        return IntStream.range(0, typesByHostType.size())
                .boxed()
                .flatMap(hostType -> typesByHostType.get(hostType).stream()
                        .map(type -> Pattern.of(type).withHostType(hostType)))
                .toList();
    }

    /** Returns the certificate for the objective of {@link #getHosts}. */
    public BoundCertificate createCertificate(WorkBudget budget) {
        List<HostCut> cuts = multipliersByTypes.keySet().stream()
                .map(types -> createCut(types, budget))
                .toList();
        long[] multipliers = LongStream.concat(
                        node.getHosts().getFreeCuts().stream()
                                .mapToLong(cut -> cut.definition().hasMinHostCount() ? minCountMultiplier : 0),
                        multipliersByTypes.values().stream().mapToLong(Long::longValue))
                .toArray();
        int objective = supply.computeObjective(node.getHosts().countByType(getHosts()));
        HostCountSearch search = new HostCountSearch(node, cuts, budget);
        return search.proveBound(objective)
                .or(() -> search.proveBySum(objective, multipliers))
                .orElseThrow();
    }

    private HostCut createCut(BitSet types, WorkBudget budget) {
        long[] prices = new long[unmatchedCounts.length];
        types.stream().forEach(type -> prices[type] = 1);
        List<Integer> hostTypes =
                PriceCuts.findAdmittingHostTypes(node, prices).stream().boxed().toList();
        ThresholdClaim claim = ThresholdClaim.newBuilder()
                .addAllHostTypes(hostTypes)
                .setThreshold(1)
                .setTree(PriceCertificates.describeTree(
                        PriceCuts.restrictPrices(node.createEnvelope(hostTypes), prices), budget))
                .build();
        return PriceCuts.createCut(node, prices, List.of(claim));
    }

    /** Matches as many more copies as {@code hostCounts} allow, and returns the types that a failed search has reached. */
    private BitSet matchCopies(IntUnaryOperator hostCounts) {
        BitSet reached = new BitSet();
        for (int type = 0; type < unmatchedCounts.length; type++) {
            while (unmatchedCounts[type] > 0 && matchCopy(type, hostCounts, reached)) {
                unmatchedCounts[type]--;
            }
        }
        return reached;
    }

    /** Searches breadth-first for an augmenting path. If there is none, it marks the types that it has reached. */
    private boolean matchCopy(int firstType, IntUnaryOperator hostCounts, BitSet reached) {
        WorkBudget.checkInterrupt();
        // The host type that a reached type would leave, and the type that would enter a reached host type.
        Map<Integer, Integer> sourceByType = new LinkedHashMap<>(Map.of(firstType, UNLIMITED_TYPE));
        int[] enteringTypes = new int[typesByHostType.size()];
        Arrays.fill(enteringTypes, -1);
        for (Deque<Integer> queue = new ArrayDeque<>(List.of(firstType)); !queue.isEmpty(); ) {
            int type = queue.remove();
            for (int hostType = 1; hostType < enteringTypes.length; hostType++) {
                if (enteringTypes[hostType] >= 0 || !node.admitsType(hostType, type)) {
                    continue;
                }
                enteringTypes[hostType] = type;
                if (typesByHostType.get(hostType).size() < hostCounts.applyAsInt(hostType)) {
                    shiftCopies(hostType, enteringTypes, sourceByType);
                    return true;
                }
                for (int other : typesByHostType.get(hostType)) {
                    if (sourceByType.putIfAbsent(other, hostType) == null) {
                        queue.add(other);
                    }
                }
            }
        }
        sourceByType.keySet().forEach(reached::set);
        return false;
    }

    private void shiftCopies(int lastHostType, int[] enteringTypes, Map<Integer, Integer> sourceByType) {
        for (int hostType = lastHostType; hostType != UNLIMITED_TYPE; ) {
            Integer type = enteringTypes[hostType];
            typesByHostType.get(hostType).add(type);
            hostType = requireNonNull(sourceByType.get(type));
            typesByHostType.get(hostType).remove(type);
        }
    }
}
