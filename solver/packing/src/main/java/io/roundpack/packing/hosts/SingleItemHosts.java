package io.roundpack.packing.hosts;

import static io.roundpack.model.HostSupply.UNLIMITED_TYPE;
import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Longs;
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
import java.util.Collections;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;

/**
 * Solves a node in which no two copies can share a host. That is a bipartite matching of copies to hosts: first to the hosts
 * that stay on in any case, and then to all. The copies that the last failed searches reach violate Hall's condition, so pricing
 * them at 1 proves the result optimal.
 */
public final class SingleItemHosts {
    private final PackingNode node;
    private final HostSupply supply;

    /** By host type, the types of its copies. */
    private final List<List<Integer>> typesByHostType = new ArrayList<>();

    private final int[] unmatchedCounts;

    /** 1 for the types that violate Hall's condition. */
    private long[] prices;

    public SingleItemHosts(PackingNode node) {
        this.node = node;
        supply = node.getHosts().getSupply();
        IntStream.range(0, supply.getTypeCount()).forEach(hostType -> typesByHostType.add(new ArrayList<>()));
        unmatchedCounts = node.copyCounts();
        prices = matchCopies(hostType -> supply.getExistingType(hostType).minCount());
        long[] missingHostPrices =
                matchCopies(hostType -> supply.getExistingType(hostType).maxCount());
        if (Longs.contains(missingHostPrices, 1)) {
            prices = missingHostPrices;
        }
        for (int type = 0; type < unmatchedCounts.length; type++) {
            typesByHostType.get(UNLIMITED_TYPE).addAll(Collections.nCopies(unmatchedCounts[type], type));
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
        List<HostCut> cuts = List.of();
        if (Longs.contains(prices, 1)) {
            List<Integer> hostTypes = PriceCuts.findAdmittingHostTypes(node, prices).stream()
                    .boxed()
                    .toList();
            ThresholdClaim claim = ThresholdClaim.newBuilder()
                    .addAllHostTypes(hostTypes)
                    .setThreshold(1)
                    .setTree(PriceCertificates.describeTree(
                            PriceCuts.restrictPrices(node.createEnvelope(hostTypes), prices), budget))
                    .build();
            cuts = List.of(PriceCuts.createCut(node, prices, List.of(claim)));
        }
        return new HostCountSearch(node, cuts, budget)
                .proveBound(supply.computeObjective(node.getHosts().countByType(getHosts())))
                .orElseThrow();
    }

    /** Matches as many more copies as {@code hostCounts} allow, and returns 1 for each type that a failed search has reached. */
    private long[] matchCopies(IntUnaryOperator hostCounts) {
        long[] reached = new long[unmatchedCounts.length];
        for (int type = 0; type < unmatchedCounts.length; type++) {
            while (unmatchedCounts[type] > 0 && matchCopy(type, hostCounts, reached)) {
                unmatchedCounts[type]--;
            }
        }
        return reached;
    }

    /** Searches breadth-first for an augmenting path. If there is none, it marks the types that it has reached. */
    private boolean matchCopy(int firstType, IntUnaryOperator hostCounts, long[] reached) {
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
        sourceByType.keySet().forEach(type -> reached[type] = 1);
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
