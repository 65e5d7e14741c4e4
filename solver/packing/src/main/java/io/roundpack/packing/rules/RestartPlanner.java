package io.roundpack.packing.rules;

import static io.roundpack.packing.rules.RuleModel.NO_HOST;

import com.google.common.primitives.Longs;
import io.roundpack.packing.node.SeededRandom;
import io.roundpack.search.WorkBudget;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;

/** Finds the restart hosts of a {@link Layout}, and reserves capacity for the restarts that do not fit. */
final class RestartPlanner {
    static final int NO_ITEM = -1;

    /** An item tries this many of the hosts that accept it, from the one with the most free capacity on. */
    private static final int MAX_CANDIDATE_COUNT = 256;

    /** A reserve on the preferred host costs this share, so that it grows into one that suits every failure. */
    private static final double PREFERRED_HOST_DISCOUNT = 0.1;

    private final Layout layout;
    private final RuleModel model;
    private final SeededRandom random;
    private final WorkBudget budget;
    /** By descending free capacity. */
    private final HostSequence targets;
    /** By host index, its load during the restart that is being planned. */
    private long[][] restartLoads;

    private final BitSet excludedHosts = new BitSet();

    /** The loads of {@code layout} must not change while the planner is in use. */
    RestartPlanner(Layout layout, SeededRandom random, WorkBudget budget) {
        this.layout = layout;
        this.random = random;
        this.budget = budget;
        model = layout.model;
        restartLoads = new long[layout.getHostLimit()][];
        double[] freeSizes = new double[restartLoads.length];
        for (ActiveHost host : layout.hosts) {
            restartLoads[host.index] = host.loads.clone();
            freeSizes[host.index] = computeFreeSize(host);
        }
        List<ActiveHost> hosts = new ArrayList<>(layout.hosts);
        hosts.sort(Comparator.comparingDouble(host -> -freeSizes[host.index]));
        targets = new HostSequence(model, hosts);
        budget.charge((200L + 4L * model.dimensionCount) * hosts.size());
    }

    /** Returns how many mean items fit {@code host} after a restart. */
    private double computeFreeSize(ActiveHost host) {
        double size = Double.POSITIVE_INFINITY;
        for (int dimension = 0; dimension < model.dimensionCount; dimension++) {
            if (model.scales[dimension] > 0) {
                size = Math.min(
                        size,
                        (double) (host.restartCapacities[dimension] - host.loads[dimension]) * model.scales[dimension]);
            }
        }
        return size;
    }

    /** Returns the host with the most free capacity, but for {@code rank} others. */
    ActiveHost getEmptiestHost(int rank) {
        return targets.hosts.get(Math.min(rank, targets.hosts.size() - 1));
    }

    /** Adds the empty {@code host}, which has just been activated. */
    void addTarget(ActiveHost host) {
        restartLoads = Arrays.copyOf(restartLoads, layout.getHostLimit());
        restartLoads[host.index] = host.loads.clone();
        targets.insertHost(0, host);
    }

    /**
     * Gives the items of {@code failed} restart hosts. The first attempt keeps those that still fit. Each further one starts with the
     * item that the last one could not place.
     *
     * @return {@link #NO_ITEM}, or an item that has found no host
     */
    int planRestart(ActiveHost failed, int attemptCount) {
        int[] items = listRestartedItems(failed);
        int failedIndex = assignItems(failed, items, /* keepsHosts= */ true, /* isRandom= */ false);
        for (int attempt = 0; attempt < attemptCount && failedIndex >= 0; attempt++) {
            failedIndex = assignItems(failed, items, /* keepsHosts= */ false, /* isRandom= */ attempt % 3 == 2);
            if (failedIndex == 0) {
                break;
            } else if (failedIndex > 0) {
                int item = items[failedIndex];
                System.arraycopy(items, 0, items, 1, failedIndex);
                items[0] = item;
                failedIndex = 0;
            }
        }
        return failedIndex < 0 ? NO_ITEM : items[failedIndex];
    }

    private int[] listRestartedItems(ActiveHost failed) {
        budget.charge(200 + 60L * failed.items.size());
        return layout.sortItems(IntStream.of(failed.items.toArray()).filter(model.rules::needsRestart));
    }

    /** Returns the index of the first of {@code items} that fits no host, or -1. */
    private int assignItems(ActiveHost failed, int[] items, boolean keepsHosts, boolean isRandom) {
        int count = 0;
        for (; count < items.length; count++) {
            int item = items[count];
            excludeHosts(item, failed);
            int target = layout.restartHostByItem[item];
            if (!keepsHosts || !layout.isActive(target) || !canRestart(item, layout.getHost(target))) {
                target = findTarget(item, isRandom);
            }
            if (target == NO_HOST) {
                break;
            }
            addRestart(item, target);
        }
        removeRestarts(items, count);
        return count == items.length ? -1 : count;
    }

    private void addRestart(int item, int target) {
        layout.restartHostByItem[item] = target;
        Vectors.addScaled(restartLoads[target], model.demands[item], 1);
        budget.charge(30 + 3L * model.dimensionCount);
    }

    private void removeRestarts(int[] items, int count) {
        for (int index = 0; index < count; index++) {
            ActiveHost target = layout.getHost(layout.restartHostByItem[items[index]]);
            System.arraycopy(target.loads, 0, restartLoads[target.index], 0, model.dimensionCount);
        }
    }

    private void excludeHosts(int item, ActiveHost failed) {
        excludedHosts.clear();
        excludedHosts.set(failed.index);
        for (int group : model.groupsByItem[item]) {
            if (!model.isSpreadGroup[group]) {
                for (int member : model.itemsByGroup[group]) {
                    if (!model.rules.isStopped(member)) {
                        excludedHosts.set(layout.hostByItem[member]);
                    }
                }
                budget.charge(2L * model.itemsByGroup[group].length);
            }
        }
    }

    private List<ActiveHost> listCandidates(int item) {
        List<ActiveHost> hosts = targets.listCandidates(item);
        budget.charge(hosts.size() < targets.hosts.size() ? 50 + 30L * hosts.size() : 0);
        return hosts;
    }

    private boolean isCandidate(int item, ActiveHost host) {
        return !excludedHosts.get(host.index) && model.acceptsRestart(host, item);
    }

    private boolean canRestart(int item, ActiveHost host) {
        return isCandidate(item, host)
                && Vectors.isSumWithin(restartLoads[host.index], model.demands[item], host.restartCapacities);
    }

    /** Returns the first host that fits, or any of them at random. */
    private int findTarget(int item, boolean isRandom) {
        List<ActiveHost> hosts = listCandidates(item);
        int target = NO_HOST;
        int index = 0;
        for (int count = 0, fitCount = 0;
                index < hosts.size() && count < MAX_CANDIDATE_COUNT && (isRandom || target == NO_HOST);
                index++) {
            ActiveHost host = hosts.get(index);
            count += isCandidate(item, host) ? 1 : 0;
            target = canRestart(item, host) && random.nextInt(++fitCount) == 0 ? host.index : target;
        }
        budget.charge((10L + model.dimensionCount / 2) * index);
        return target;
    }

    /**
     * Lowers limits until the items of {@code failed} can restart within what the limits leave free. Each item takes the host on which
     * it adds the least to the reserve and to the overload, so failures share their reserves.
     *
     * @param preferredHost an index, or {@link RuleModel#NO_HOST}
     * @return false if an item has no candidate
     */
    boolean reserveCapacity(ActiveHost failed, int preferredHost) {
        int[] items = listRestartedItems(failed);
        return reserveCapacity(
                failed, items, index -> selectReserveHost(items[index], preferredHost, /* mustFit= */ false));
    }

    /** Like {@link #reserveCapacity}, but overloads no host. The items of {@code failed} must have valid restart hosts. */
    void reserveFreeCapacity(ActiveHost failed) {
        int[] items = listRestartedItems(failed);
        int[] validHosts =
                Arrays.stream(items).map(item -> layout.restartHostByItem[item]).toArray();
        if (!reserveCapacity(
                failed,
                items,
                index -> selectReserveHost(items[index], getEmptiestHost(0).index, /* mustFit= */ true))) {
            var unused = reserveCapacity(failed, items, index -> validHosts[index]);
        }
    }

    /** Lowers no limit unless {@code selector} has a host for every index of {@code items}. */
    private boolean reserveCapacity(ActiveHost failed, int[] items, IntUnaryOperator selector) {
        int count = 0;
        for (; count < items.length; count++) {
            excludeHosts(items[count], failed);
            int target = selector.applyAsInt(count);
            if (target == NO_HOST) {
                break;
            }
            addRestart(items[count], target);
        }
        for (int index = 0; index < count && count == items.length; index++) {
            ActiveHost host = layout.getHost(layout.restartHostByItem[items[index]]);
            Arrays.setAll(
                    host.limits,
                    dimension -> Math.min(
                            host.limits[dimension],
                            host.restartCapacities[dimension]
                                    - (restartLoads[host.index][dimension] - host.loads[dimension])));
        }
        removeRestarts(items, count);
        return count == items.length;
    }

    private int selectReserveHost(int item, int preferredHost, boolean mustFit) {
        List<ActiveHost> hosts = listCandidates(item);
        int bestHost = NO_HOST;
        double minCost = Double.POSITIVE_INFINITY;
        int count = 0;
        for (int index = 0; index < hosts.size() && count < MAX_CANDIDATE_COUNT && minCost > 0; index++) {
            ActiveHost host = hosts.get(index);
            count += isCandidate(item, host) ? 1 : 0;
            if (mustFit ? canRestart(item, host) : isCandidate(item, host)) {
                double discount = host.index == preferredHost
                        ? PREFERRED_HOST_DISCOUNT
                        : 1
                                + (mustFit
                                        ? (double) targets.getPosition(host) / targets.hosts.size()
                                        : random.nextDouble() / 4);
                double cost = computeReserveCost(item, host) * discount;
                if (cost < minCost) {
                    minCost = cost;
                    bestHost = host.index;
                }
            }
        }
        budget.charge((20L + 4L * model.dimensionCount) * count);
        return bestHost;
    }

    private double computeReserveCost(int item, ActiveHost host) {
        double cost = 0;
        for (int dimension = 0; dimension < model.dimensionCount; dimension++) {
            long demand = model.demands[item][dimension];
            long overload = restartLoads[host.index][dimension] + demand - host.restartCapacities[dimension];
            if (overload > host.loads[dimension]) {
                return Double.POSITIVE_INFINITY;
            }
            long reserveGrowth = overload - host.loads[dimension] + host.limits[dimension];
            cost += model.scales[dimension]
                    * (double) (Longs.constrainToRange(reserveGrowth, 0, demand)
                            + Longs.constrainToRange(overload, 0, demand));
        }
        return cost;
    }
}
