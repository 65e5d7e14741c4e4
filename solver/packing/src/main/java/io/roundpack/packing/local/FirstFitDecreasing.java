package io.roundpack.packing.local;

import static io.roundpack.model.HostSupply.UNLIMITED_TYPE;

import io.roundpack.model.IndexSet;
import io.roundpack.packing.node.AvailableHosts;
import io.roundpack.packing.node.PackingNode;
import io.roundpack.packing.node.Pattern;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * First fit by decreasing sum of relative demands. On a huge instance it considers only a window of hosts for each item. With host types, the
 * items with the fewest admitting hosts come first, and each new host is the one left with the greatest size per cost, or else an added one.
 */
public final class FirstFitDecreasing {
    /** About a second. No budget applies to round 0, yet it must end well before any deadline. */
    private static final int COMPARISON_LIMIT = 500_000_000;

    /** An item that would otherwise add a host considers this many times as many. */
    private static final int LAST_RESORT_FACTOR = 8;

    /** An item visits its own host types and hosts, and not all, if they are fewer by this factor. */
    private static final int MIN_SPARSITY = 8;

    private final PackingNode node;
    private final int scannedHostLimit;
    private final int dimensionCount;
    private final int[] unplacedCounts;
    /** Indexed by {@code host * dimensionCount + dimension}. */
    private final long[] residuals;

    /** By host, the sum of its relative residuals, rounded up. It rejects most hosts with one comparison. */
    private final double[] freeSizes;

    private final List<IntList> hosts = new ArrayList<>();
    private final IntList hostTypes = new IntList();

    /** By host type, its open hosts. */
    private final IntList[] hostsByType;

    private final int[] hostTypesBySize;

    /** By existing host type, its index in {@link #hostTypesBySize}. */
    private final int[] sizeRanks;

    /** The host types of a lower rank have no host left. */
    private int firstAvailableRank;

    /** On a huge instance, where the next window of older hosts starts. */
    private int windowStart;

    private FirstFitDecreasing(PackingNode node, int comparisonLimit) {
        this.node = node;
        dimensionCount = node.getDimensionCount();
        unplacedCounts = node.copyCounts();
        scannedHostLimit = 1 + comparisonLimit / dimensionCount / Math.max(1, node.getTypeCount());
        int maxHostCount = node.countItems() + node.getHosts().sumMinCounts();
        residuals = new long[maxHostCount * dimensionCount];
        freeSizes = new double[maxHostCount];
        hostsByType = new IntList[node.getHosts().getTypeCount()];
        Arrays.setAll(hostsByType, hostType -> new IntList());
        hostTypesBySize = HostSelection.sortByDecreasingSizePerCost(node);
        sizeRanks = new int[hostsByType.length];
        for (int rank = 0; rank < hostTypesBySize.length; rank++) {
            sizeRanks[hostTypesBySize[rank]] = rank;
        }
    }

    /** Returns a feasible placement of every copy of every type. */
    public static List<Pattern> packItems(PackingNode node) {
        return repairPatterns(node, List.of());
    }

    /**
     * Returns a feasible placement that keeps what fits of each pattern in {@code start} and adds all other copies by first
     * fit. The patterns may be empty or infeasible, and may hold too few or too many copies of a type.
     */
    public static List<Pattern> repairPatterns(PackingNode node, List<Pattern> start) {
        return repairPatterns(node, start, COMPARISON_LIMIT);
    }

    static List<Pattern> repairPatterns(PackingNode node, List<Pattern> start, int comparisonLimit) {
        FirstFitDecreasing packer = new FirstFitDecreasing(node, comparisonLimit);
        for (Pattern pattern : start) {
            packer.addFeasiblePart(pattern);
        }
        for (int hostType : packer.hostTypesBySize) {
            while (packer.hostsByType[hostType].size() < node.getHosts().getMinCount(hostType)) {
                packer.openHost(hostType);
            }
        }
        for (int type : sortTypesByDifficulty(node)) {
            // A host that rejected one copy rejects the next one too.
            for (int host = 0; packer.unplacedCounts[type] > 0; ) {
                host = packer.findHost(type, host);
                if (host == packer.hosts.size()) {
                    packer.openHost(packer.selectHostType(type));
                }
                packer.addCopy(type, host);
            }
        }
        List<Pattern> placement = new ArrayList<>();
        for (int host = 0; host < packer.hosts.size(); host++) {
            if (!packer.hosts.get(host).isEmpty()) {
                placement.add(Pattern.of(packer.hosts.get(host).toArray()).withHostType(packer.hostTypes.get(host)));
            }
        }
        return placement;
    }

    /** Orders the types by the binary logarithm of the number of hosts that admit them, and then by decreasing size. */
    static int[] sortTypesByDifficulty(PackingNode node) {
        int[] types = sortTypesByDecreasingSize(node);
        if (!node.hasHostTypes()) {
            return types;
        }
        AvailableHosts available = node.getHosts();
        Map<IndexSet, Integer> scarcityByHostTypes = new HashMap<>();
        int[] scarcities = new int[types.length];
        // Added hosts do not count. An item that every host admits has the scarcity 0.
        Arrays.setAll(
                scarcities,
                type -> node.isRestricted(type)
                        ? scarcityByHostTypes.computeIfAbsent(
                                node.getAdmittingHostTypes(type),
                                hostTypes -> Integer.numberOfLeadingZeros(hostTypes.stream()
                                        .skip(1)
                                        .map(available::getMaxCount)
                                        .sum()))
                        : 0);
        return Arrays.stream(types)
                .boxed()
                .sorted(Comparator.comparingInt(type -> -scarcities[type]))
                .mapToInt(Integer::intValue)
                .toArray();
    }

    static int[] sortTypesByDecreasingSize(PackingNode node) {
        // Primitive keys: a comparator costs tens of milliseconds in a cold JVM.
        long[] keys = new long[node.getTypeCount()];
        for (int type = 0; type < keys.length; type++) {

            keys[type] = ((long) -Float.floatToIntBits((float) computeSize(node, type)) << Integer.SIZE) | type;
        }
        Arrays.sort(keys);
        int[] types = new int[keys.length];
        for (int index = 0; index < keys.length; index++) {
            types[index] = (int) keys[index];
        }
        return types;
    }

    static double computeSize(PackingNode node, int type) {
        double size = 0;
        for (int dimension = 0; dimension < node.getDimensionCount(); dimension++) {
            size += node.getRelativeDemand(type, dimension);
        }
        return size;
    }

    private void addFeasiblePart(Pattern pattern) {
        int host = hosts.size();
        int hostType = pattern.getHostType();
        for (int type : pattern.toArray()) {
            if (unplacedCounts[type] > 0 && host == hosts.size() && canOpenHost(hostType, type)) {
                openHost(hostType);
            }
            if (unplacedCounts[type] > 0 && host < hosts.size() && canAddCopy(type, host)) {
                addCopy(type, host);
            }
        }
    }

    private boolean hasHostLeft(int hostType) {
        return hostsByType[hostType].size() < node.getHosts().getMaxCount(hostType);
    }

    private boolean canOpenHost(int hostType, int type) {
        return hasHostLeft(hostType) && node.admitsType(hostType, type);
    }

    private int selectHostType(int type) {
        int rankCount = hostTypesBySize.length;
        while (firstAvailableRank < rankCount && !hasHostLeft(hostTypesBySize[firstAvailableRank])) {
            firstAvailableRank++;
        }
        int rank = firstAvailableRank;
        if (hasFewHostTypes(type, rankCount - rank)) {
            rank = rankCount;
            for (int hostType : node.getAdmittingHostTypes(type).toArray()) {
                rank = hostType != UNLIMITED_TYPE && hasHostLeft(hostType) ? Math.min(rank, sizeRanks[hostType]) : rank;
            }
        }
        while (rank < rankCount && !canOpenHost(hostTypesBySize[rank], type)) {
            rank++;
        }
        return rank < rankCount ? hostTypesBySize[rank] : UNLIMITED_TYPE;
    }

    private boolean hasFewHostTypes(int type, int scannedCount) {
        return node.isRestricted(type) && node.getAdmittingHostTypes(type).size() < scannedCount / MIN_SPARSITY;
    }

    private boolean hasFewHosts(int type, int scannedCount) {
        if (!hasFewHostTypes(type, scannedCount)) {
            return false;
        }
        int hostCount = 0;
        for (int hostType : node.getAdmittingHostTypes(type).toArray()) {
            hostCount += hostsByType[hostType].size();
        }
        return hostCount < scannedCount / MIN_SPARSITY;
    }

    /** Returns a host that can take a copy of {@code type}, or the host count. It may skip those before {@code fromHost}. */
    private int findHost(int type, int fromHost) {
        int hostCount = hosts.size();
        if (hostCount <= scannedHostLimit) {
            return scanHosts(type, fromHost, hostCount);
        }
        // The window moves on only from hosts that reject an item, so it reaches every host that has room left.
        int windowSize = (scannedHostLimit + 1) / 2;
        int windowEnd = Math.min(hostCount, windowStart + windowSize);
        int host = scanHosts(type, windowStart, windowEnd);
        windowStart = host % hostCount;
        if (host == windowEnd) {
            host = scanHosts(type, hostCount - windowSize, hostCount);
        }
        return host == hostCount && node.hasHostTypes() && selectHostType(type) == UNLIMITED_TYPE
                ? scanAdmittingHosts(type)
                : host;
    }

    /** Keeps a window from adding a host while an existing one, such as that of a pin, has room. */
    private int scanAdmittingHosts(int type) {
        IndexSet admitting = node.getAdmittingHostTypes(type);
        int remainingCount = LAST_RESORT_FACTOR * scannedHostLimit;
        for (int hostType = admitting.findNext(1); hostType >= 0; hostType = admitting.findNext(hostType + 1)) {
            IntList candidates = hostsByType[hostType];
            for (int index = candidates.size() - 1; index >= 0 && remainingCount > 0; index--, remainingCount--) {
                if (canAddCopy(type, candidates.get(index))) {
                    return candidates.get(index);
                }
            }
        }
        return hosts.size();
    }

    private boolean canAddCopy(int type, int host) {
        for (int dimension = 0; dimension < dimensionCount; dimension++) {
            if (residuals[host * dimensionCount + dimension] < node.getDemand(type, dimension)) {
                return false;
            }
        }
        return node.admitsType(hostTypes.get(host), type) && !hasConflict(type, hosts.get(host));
    }

    /** Returns the first host from {@code fromHost} on that can take a copy of {@code type}, or else {@code endHost}. */
    private int scanHosts(int type, int fromHost, int endHost) {
        if (hasFewHosts(type, endHost - fromHost)) {
            return findFirstAdmittingHost(type, fromHost, endHost);
        }
        long[] demands = new long[dimensionCount];
        for (int dimension = 0; dimension < dimensionCount; dimension++) {
            demands[dimension] = node.getDemand(type, dimension);
        }
        double size = computeSize(node, type);
        for (int host = fromHost; host < endHost; host++) {
            if (freeSizes[host] < size) {
                continue;
            }
            // Without a branch per dimension: which dimension rejects a host is unpredictable.
            long signs = 0;
            for (int dimension = 0; dimension < demands.length; dimension++) {
                signs |= residuals[host * demands.length + dimension] - demands[dimension];
            }
            if (signs >= 0 && node.admitsType(hostTypes.get(host), type) && !hasConflict(type, hosts.get(host))) {
                return host;
            }
        }
        return endHost;
    }

    private int findFirstAdmittingHost(int type, int fromHost, int endHost) {
        int firstHost = endHost;
        for (int hostType : node.getAdmittingHostTypes(type).toArray()) {
            IntList candidates = hostsByType[hostType];
            for (int index = 0; index < candidates.size() && candidates.get(index) < firstHost; index++) {
                if (candidates.get(index) >= fromHost && canAddCopy(type, candidates.get(index))) {
                    firstHost = candidates.get(index);
                }
            }
        }
        return firstHost;
    }

    private boolean hasConflict(int type, IntList hostTypes) {
        for (int index = 0; node.hasAnyConflict(type) && index < hostTypes.size(); index++) {
            if (node.hasConflict(type, hostTypes.get(index))) {
                return true;
            }
        }
        return false;
    }

    private void openHost(int hostType) {
        int host = hosts.size();
        hosts.add(new IntList());
        hostTypes.add(hostType);
        hostsByType[hostType].add(host);
        freeSizes[host] = dimensionCount * 1e-6;
        for (int dimension = 0; dimension < dimensionCount; dimension++) {
            residuals[host * dimensionCount + dimension] = node.getHostCapacity(hostType, dimension);
            freeSizes[host] += (double) node.getHostCapacity(hostType, dimension) / node.getCapacity(dimension);
        }
    }

    private void addCopy(int type, int host) {
        for (int dimension = 0; dimension < dimensionCount; dimension++) {
            residuals[host * dimensionCount + dimension] -= node.getDemand(type, dimension);
        }
        freeSizes[host] -= computeSize(node, type);
        hosts.get(host).add(type);
        unplacedCounts[type]--;
    }
}
