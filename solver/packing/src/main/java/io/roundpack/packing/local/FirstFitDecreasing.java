package io.roundpack.packing.local;

import io.roundpack.packing.node.PackingNode;
import io.roundpack.packing.node.Pattern;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** First fit by decreasing sum of relative demands. On a huge instance it considers only the newest hosts. */
public final class FirstFitDecreasing {
    /** About a second. No budget applies to round 0, yet it must end well before any deadline. */
    private static final int COMPARISON_LIMIT = 500_000_000;

    private final PackingNode node;
    private final int scannedHostLimit;
    private final int dimensionCount;
    private final int[] unplacedCounts;
    /** Indexed by {@code host * dimensionCount + dimension}. */
    private final long[] residuals;

    /** By host, the sum of its relative residuals, rounded up. It rejects most hosts with one comparison. */
    private final double[] freeSizes;

    private final List<IntList> hosts = new ArrayList<>();

    private FirstFitDecreasing(PackingNode node) {
        this.node = node;
        dimensionCount = node.getDimensionCount();
        unplacedCounts = node.copyCounts();
        scannedHostLimit = 1 + COMPARISON_LIMIT / dimensionCount / Math.max(1, node.getTypeCount());
        residuals = new long[node.countItems() * dimensionCount];
        freeSizes = new double[node.countItems()];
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
        FirstFitDecreasing packer = new FirstFitDecreasing(node);
        for (Pattern pattern : start) {
            packer.addFeasiblePart(pattern);
        }
        for (int type : sortTypesByDecreasingSize(node)) {
            // A host that rejected one copy rejects the next one too.
            for (int host = 0; packer.unplacedCounts[type] > 0; ) {
                host = packer.findHost(type, host);
                packer.addCopy(type, host);
            }
        }
        List<Pattern> placement = new ArrayList<>();
        for (IntList types : packer.hosts) {
            placement.add(Pattern.of(types.toArray()));
        }
        return placement;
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

    private static double computeSize(PackingNode node, int type) {
        double size = 0;
        for (int dimension = 0; dimension < node.getDimensionCount(); dimension++) {
            size += node.getRelativeDemand(type, dimension);
        }
        return size;
    }

    private void addFeasiblePart(Pattern pattern) {
        int host = hosts.size();
        for (int type : pattern.toArray()) {
            if (unplacedCounts[type] > 0 && findHost(type, host) == host) {
                addCopy(type, host);
            }
        }
    }

    /** Returns the first host from {@code fromHost} on that can take a copy of {@code type}, or the host count. */
    private int findHost(int type, int fromHost) {
        long[] demands = new long[dimensionCount];
        for (int dimension = 0; dimension < dimensionCount; dimension++) {
            demands[dimension] = node.getDemand(type, dimension);
        }
        double size = computeSize(node, type);
        int hostCount = hosts.size();
        for (int host = Math.max(fromHost, hostCount - scannedHostLimit); host < hostCount; host++) {
            if (freeSizes[host] < size) {
                continue;
            }
            // Without a branch per dimension: which dimension rejects a host is unpredictable.
            long signs = 0;
            for (int dimension = 0; dimension < demands.length; dimension++) {
                signs |= residuals[host * demands.length + dimension] - demands[dimension];
            }
            if (signs >= 0 && !hasConflict(type, hosts.get(host))) {
                return host;
            }
        }
        return hostCount;
    }

    private boolean hasConflict(int type, IntList hostTypes) {
        for (int index = 0; node.hasAnyConflict(type) && index < hostTypes.size(); index++) {
            if (node.hasConflict(type, hostTypes.get(index))) {
                return true;
            }
        }
        return false;
    }

    private void addCopy(int type, int host) {
        if (host == hosts.size()) {
            hosts.add(new IntList());
            freeSizes[host] = dimensionCount * (1 + 1e-6);
            for (int dimension = 0; dimension < dimensionCount; dimension++) {
                residuals[host * dimensionCount + dimension] = node.getCapacity(dimension);
            }
        }
        for (int dimension = 0; dimension < dimensionCount; dimension++) {
            residuals[host * dimensionCount + dimension] -= node.getDemand(type, dimension);
        }
        freeSizes[host] -= computeSize(node, type);
        hosts.get(host).add(type);
        unplacedCounts[type]--;
    }
}
