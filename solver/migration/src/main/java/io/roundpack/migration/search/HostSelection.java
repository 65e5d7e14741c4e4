package io.roundpack.migration.search;

import io.roundpack.migration.instance.HostTable;
import io.roundpack.migration.instance.Indexes;
import io.roundpack.migration.instance.MigrationInstance;
import io.roundpack.model.HostSupply;
import io.roundpack.model.Instance;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;

/** Chooses the hosts that stay on: those that are the most expensive to empty, as far as their capacity suffices. */
public final class HostSelection {
    /** How much the size of a host's items may count against emptying it, relative to their number. */
    private static final double MAX_SIZE_WEIGHT = 2;
    /** The selected hosts that each other host tries to replace. */
    private static final int MAX_CANDIDATE_COUNT = 256;

    private final MigrationInstance migrationInstance;
    private final HostTable table;
    /** By host, what it costs to empty. It is infinite for one that must stay on. */
    private final double[] costs;
    /** The hosts by descending cost. */
    private final int[] ranking;

    private final BitSet selected = new BitSet();

    /**
     * Selects {@code hostCount} hosts on which a feasible placement exists.
     *
     * @param typeCounts the hosts of each type that a feasible placement on at most {@code hostCount} hosts uses
     * @param sizeShare from 0 to 1: how much the size of the items counts, since making room for a large one takes moves
     */
    public HostSelection(MigrationInstance migrationInstance, int hostCount, int[] typeCounts, double sizeShare) {
        this.migrationInstance = migrationInstance;
        table = migrationInstance.getHosts();
        costs = computeCosts(
                migrationInstance,
                table.getListedCount()
                        + migrationInstance.getInstance().getHostSupply().computeMaxHostCount(hostCount),
                MAX_SIZE_WEIGHT * sizeShare);
        ranking = table.rankHosts(costs.length, host -> costs[host]);
        int[] missingCounts = typeCounts.clone();
        missingCounts[HostSupply.UNLIMITED_TYPE] = 0;
        for (int host : ranking) {
            if (missingCounts[table.getType(host)]-- > 0 || costs[host] == Double.POSITIVE_INFINITY) {
                selected.set(host);
            }
        }
        // New hosts come last, so every existing one is selected before them.
        Arrays.stream(table.extendSelection(ranking, selected, hostCount)).forEach(selected::set);
    }

    private static double[] computeCosts(MigrationInstance migrationInstance, int hostLimit, double sizeWeight) {
        Instance instance = migrationInstance.getInstance();
        double[] sizes = new double[migrationInstance.getItemCount()];
        double totalSize = Double.MIN_NORMAL;
        for (int item = 0; item < sizes.length; item++) {
            for (int dimension = 0; dimension < instance.getDimensionCount(); dimension++) {
                double share = (double) instance.getDemand(item, dimension) / instance.getCapacity(dimension);
                sizes[item] += share * share;
            }
            totalSize += sizes[item];
        }
        double[] costs = new double[hostLimit];
        migrationInstance.getHosts().streamKeepOnHosts().forEach(host -> costs[host] = Double.POSITIVE_INFINITY);
        for (int item = 0; item < sizes.length; item++) {
            if (migrationInstance.getOrigin(item) != MigrationInstance.NO_HOST) {
                costs[migrationInstance.getOrigin(item)] += migrationInstance.isPinned(item)
                        ? Double.POSITIVE_INFINITY
                        : migrationInstance.computeSearchCost(item)
                                + sizeWeight * sizes.length * sizes[item] / totalSize;
            }
        }
        return costs;
    }

    /** Returns {@code hostByItem} with the items of each other host on an unused selected one of its type, if there is one. */
    public int[] adoptPlacement(int[] hostByItem) {
        BitSet freeHosts = (BitSet) selected.clone();
        Arrays.stream(hostByItem).forEach(freeHosts::clear);
        Map<Integer, Integer> targetByHost = new HashMap<>();
        return Arrays.stream(hostByItem)
                .map(host -> selected.get(host)
                        ? host
                        : targetByHost.computeIfAbsent(host, unused -> takeHost(freeHosts, host)))
                .toArray();
    }

    private int takeHost(BitSet freeHosts, int replacedHost) {
        int host = freeHosts.stream()
                .filter(free -> table.getType(free) == table.getType(replacedHost))
                .findFirst()
                .orElse(replacedHost);
        freeHosts.clear(host);
        return host;
    }

    public int[] listHosts() {
        return selected.stream().toArray();
    }

    /**
     * Replaces selected hosts by hosts of other types that are more expensive to empty, and returns whether it replaced
     * any. A feasible placement is then likely, but not certain.
     *
     * @param slackShare from 0 to 1: the part of the free capacity of the fullest resource that it may give up
     */
    public boolean exchangeTypes(double slackShare) {

        double[] slacks = computeSlacks(slackShare);
        int[][] itemsByOrigin = Indexes.groupIndexes(migrationInstance.copyOrigins(), costs.length);
        boolean isChanged = false;
        for (int added : ranking) {
            int removed =
                    selected.get(added) ? MigrationInstance.NO_HOST : findReplaceableHost(added, slacks, itemsByOrigin);
            if (removed != MigrationInstance.NO_HOST) {
                Arrays.setAll(slacks, dimension -> slacks[dimension] - computeLoss(removed, added, dimension));
                selected.clear(removed);
                selected.set(added);
                isChanged = true;
            }
        }
        return isChanged;
    }

    /** Returns by dimension the capacity that the selection may lose. */
    private double[] computeSlacks(double slackShare) {
        Instance instance = migrationInstance.getInstance();
        double[] demands = new double[instance.getDimensionCount()];
        double[] slacks = new double[demands.length];
        double peakLoad = Double.MIN_NORMAL;
        for (int dimension = 0; dimension < demands.length; dimension++) {
            for (int item = 0; item < instance.getItemCount(); item++) {
                demands[dimension] += (double) instance.getDemand(item, dimension);
            }
            for (int host : listHosts()) {
                slacks[dimension] += (double) table.getCapacities(host)[dimension];
            }
            peakLoad = Math.max(peakLoad, demands[dimension] / Math.max(1, slacks[dimension]));
        }
        double maxLoad = peakLoad + slackShare * (1 - peakLoad);
        Arrays.setAll(slacks, dimension -> Math.max(0, slacks[dimension] - demands[dimension] / maxLoad));
        return slacks;
    }

    private double computeLoss(int removed, int added, int dimension) {
        return (double) (table.getCapacities(removed)[dimension] - table.getCapacities(added)[dimension]);
    }

    /** Returns the cheapest selected host that {@code added} can replace, or {@link MigrationInstance#NO_HOST}. */
    private int findReplaceableHost(int added, double[] slacks, int[][] itemsByOrigin) {
        int candidateCount = 0;
        for (int index = ranking.length - 1;
                costs[ranking[index]] < costs[added] && candidateCount < MAX_CANDIDATE_COUNT;
                index--) {
            int removed = ranking[index];
            boolean fits = selected.get(removed);
            candidateCount += fits ? 1 : 0;
            fits &= table.getCost(added) <= table.getCost(removed);
            for (int dimension = 0; fits && dimension < slacks.length; dimension++) {
                fits = computeLoss(removed, added, dimension) <= slacks[dimension];
            }
            if (fits && Arrays.stream(itemsByOrigin[removed]).allMatch(item -> table.canHold(added, item))) {
                return removed;
            }
        }
        return MigrationInstance.NO_HOST;
    }
}
