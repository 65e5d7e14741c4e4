package io.roundpack.migration.columns;

import com.google.common.primitives.Ints;
import io.roundpack.migration.fleet.Fleet;
import io.roundpack.migration.fleet.Indexes;
import io.roundpack.packing.node.SeededRandom;
import io.roundpack.search.WorkBudget;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.PriorityQueue;

/**
 * Places an item that a placement leaves out: it replaces a few items of one host, which together replace a few of another,
 * until those fit the room that the hosts have. The search is best-first, by the price of the ejected items plus the moves
 * of the chain. See journal/move-completion.md.
 */
final class EjectionChains {
    private final int MAX_EXPANSION_COUNT = (int) Tune.get("exp", 359);
    /** What a move counts in the priority, relative to a price. */
    private final double MOVE_WEIGHT = Tune.get("mw", 2.27);
    /** In moves: how much more than the item to place the ejected ones may be worth. */
    private final double MAX_PRICE_EXCESS = Tune.get("mpe", 6.87);
    /** The subsets of two or three items that a host offers, for each of its items. */
    private final double SUBSETS_PER_ITEM = Tune.get("spi", 2.04);

    private final double CONT = Tune.get("cont", 1.60);

    private static final int NONE = -1;

    /** Items that leave their host together. */
    private static final class Subset {
        final int host;
        final int[] items;
        long packedDemand;
        /** The packed capacity that the host has without the items. */
        long packedRoom;

        double price;
        int stayCount;
        /** These are valid in the search that has reached the subset: the one that replaces it, and the moves up to it. */
        Subset predecessor = this;

        int chainCost;

        Subset(int host, int... items) {
            this.host = host;
            this.items = items;
        }
    }

    private record Entry(double priority, int chainCost, int index) implements Comparable<Entry> {
        @Override
        public int compareTo(Entry other) {
            return priority != other.priority ? Double.compare(priority, other.priority) : index - other.index;
        }
    }

    private final Relaxation relaxation;
    private final HostModel model;
    private final Fleet fleet;
    private final int[] hosts;
    private final int[] hostByItem;
    private final SeededRandom random;
    private final WorkBudget budget;
    /** These are by host. */
    private final int[][] patterns;

    private final long[][] residuals;
    private final long[] packedResiduals;
    private final Subset[][] subsets;

    /** Changes {@code hostByItem}, which is feasible and uses only {@code hosts}. */
    EjectionChains(Relaxation relaxation, int[] hosts, int[] hostByItem, SeededRandom random, WorkBudget budget) {
        this.relaxation = relaxation;
        this.hosts = hosts;
        this.hostByItem = hostByItem;
        this.random = random;
        this.budget = budget;
        model = relaxation.model;
        fleet = model.fleet;
        patterns = Indexes.groupIndexes(hostByItem, Indexes.findHostLimit(hosts, 0));
        residuals = new long[patterns.length][];
        packedResiduals = new long[patterns.length];
        subsets = new Subset[patterns.length][];
        for (int host : hosts) {
            updateHost(host);
        }
    }

    private void updateHost(int host) {
        long[] residual = fleet.getHosts().getCapacities(host).clone();
        for (int item : patterns[host]) {
            for (int dimension = 0; dimension < residual.length; dimension++) {
                residual[dimension] -= model.demands[item * residual.length + dimension];
            }
        }
        residuals[host] = residual;
        packedResiduals[host] = model.packed.packResiduals(residual);
        subsets[host] = null;
        budget.charge(40 + (12L + residual.length) * patterns[host].length);
    }

    private Subset[] listSubsets(int host) {
        int[] items = Arrays.stream(patterns[host])
                .filter(item -> !fleet.isPinned(item))
                .toArray();
        int size = items.length;
        List<Subset> list = new ArrayList<>();
        double pairCount = size * (size - 1.0) / 2;
        double limit = SUBSETS_PER_ITEM * size;
        for (int first = 0; first < size; first++) {
            list.add(new Subset(host, items[first]));
            for (int second = 0; second < first && pairCount <= limit; second++) {
                list.add(new Subset(host, items[first], items[second]));
                for (int third = 0; third < second; third++) {
                    if (random.nextDouble() * pairCount * (size - 2) / 3 < limit - pairCount) {
                        list.add(new Subset(host, items[first], items[second], items[third]));
                    }
                }
            }
        }
        for (int count = 0; pairCount > limit && count < limit; count++) {
            int first = drawItem(items, host);
            int second = drawItem(items, host);
            if (first != second) {
                list.add(new Subset(host, first, second));
            }
        }
        list.forEach(this::rateSubset);
        budget.charge(100 + (40L + size) * list.size());
        return list.toArray(Subset[]::new);
    }

    /** Prefers an item that moves anyway. */
    private int drawItem(int[] items, int host) {
        int item = items[random.nextInt(items.length)];
        return fleet.getOrigin(item) == host ? items[random.nextInt(items.length)] : item;
    }

    private void rateSubset(Subset subset) {
        subset.packedRoom = subset.host == NONE ? 0 : packedResiduals[subset.host];
        for (int item : subset.items) {
            subset.packedDemand += model.packed.demands[item];
            subset.packedRoom += model.packed.demands[item] + PackedDemands.UNIT;
            subset.price += Math.max(0, relaxation.prices[item]);
        }
        subset.stayCount = countStayingVms(subset.items, subset.host);
    }

    private int countStayingVms(int[] items, int host) {
        int count = 0;
        for (int item : items) {
            count += fleet.getOrigin(item) == host ? fleet.getMoveCost(item) : 0;
        }
        return count;
    }

    /** Returns whether it has placed {@code item} with fewer than {@code moveLimit} further moves. Otherwise nothing has changed. */
    boolean placeItem(int item, int moveLimit) {
        if (fleet.isPinned(item)) {
            return false;
        }
        Subset start = new Subset(NONE, item);
        rateSubset(start);
        int[] directHosts = findRoom(start);
        if (directHosts.length > 0) {
            applyChain(start, directHosts);
            return true;
        }
        Subset[] candidates = listCandidates(start);
        long[] rooms = new long[candidates.length];
        Arrays.setAll(rooms, index -> candidates[index].packedRoom);
        PriorityQueue<Entry> queue = new PriorityQueue<>(List.of(new Entry(0, 0, 0)));
        Subset bestEnd = start;
        int[] bestHosts = {};
        int costLimit = moveLimit;
        for (int count = 0, maxCount = MAX_EXPANSION_COUNT; count < maxCount && !queue.isEmpty(); ) {
            Entry entry = queue.remove();
            Subset ejected = candidates[entry.index];
            budget.charge(60);
            if (entry.chainCost != ejected.chainCost || ejected.chainCost >= costLimit) {
                continue;
            }
            count++;
            // An expanded subset keeps its predecessor, so the chains that lead through it stay valid.
            rooms[entry.index] = 0;
            int[] targetHosts = findRoom(ejected);
            if (targetHosts.length > 0) {
                bestEnd = ejected;
                bestHosts = targetHosts;
                costLimit = ejected.chainCost;
                maxCount = Math.min(maxCount, (int) (CONT * count) + 5);
            } else {
                expandSubset(ejected, candidates, rooms, costLimit, queue);
            }
        }
        if (bestHosts.length > 0) {
            applyChain(bestEnd, bestHosts);
        }
        return bestHosts.length > 0;
    }

    /** Returns {@code start}, and the subsets that are small enough to lead on from it. */
    private Subset[] listCandidates(Subset start) {
        List<Subset> candidates = new ArrayList<>(List.of(start));
        for (int host : hosts) {
            if (subsets[host] == null) {
                subsets[host] = listSubsets(host);
            }
            for (Subset subset : subsets[host]) {
                if (subset.price < start.price + MAX_PRICE_EXCESS) {
                    subset.chainCost = Integer.MAX_VALUE;
                    candidates.add(subset);
                }
            }
            budget.charge(5 + 6L * subsets[host].length);
        }
        return candidates.toArray(Subset[]::new);
    }

    private void expandSubset(
            Subset ejected, Subset[] candidates, long[] rooms, int costLimit, PriorityQueue<Entry> queue) {
        long demand = ejected.packedDemand;
        long work = 50 + rooms.length;
        for (int index = 1; index < rooms.length; index++) {
            if (PackedDemands.fitsResidual(demand, rooms[index]) && rooms[index] != 0) {
                Subset other = candidates[index];
                int cost = ejected.chainCost + other.stayCount - countStayingVms(ejected.items, other.host);
                work += 12;
                if (cost < other.chainCost && cost < costLimit) {
                    work += 70;
                    if (!isInChain(other.host, ejected) && canReplace(ejected.items, other.host, other.items)) {
                        other.predecessor = ejected;
                        other.chainCost = cost;
                        queue.add(new Entry(other.price + MOVE_WEIGHT * cost, cost, index));
                    }
                }
            }
        }
        budget.charge(work);
    }

    private static boolean isInChain(int host, Subset last) {
        for (Subset link = last; link.host != NONE; link = link.predecessor) {
            if (link.host == host) {
                return true;
            }
        }
        return false;
    }

    /** Returns a host with room for each item of {@code ejected}, outside its chain, or an empty array. */
    private int[] findRoom(Subset ejected) {
        int[] targetHosts = new int[ejected.items.length];
        for (int index = 0; index < targetHosts.length; index++) {
            long demand = model.packed.demands[ejected.items[index]];
            targetHosts[index] = NONE;
            budget.charge(20 + hosts.length);
            for (int position = 0; position < hosts.length && targetHosts[index] == NONE; position++) {
                int host = hosts[position];
                if (PackedDemands.fitsResidual(demand, packedResiduals[host]) && !isInChain(host, ejected)) {
                    targetHosts[index] = host;
                    int[] arrivals = listArrivals(ejected.items, targetHosts, index + 1, host);
                    targetHosts[index] = canReplace(arrivals, host, new int[0]) ? host : NONE;
                    budget.charge(80);
                }
            }
            if (targetHosts[index] == NONE) {
                return new int[0];
            }
        }
        return targetHosts;
    }

    private static int[] listArrivals(int[] items, int[] targetHosts, int count, int host) {
        int[] arrivals = new int[count];
        int size = 0;
        for (int index = 0; index < count; index++) {
            if (targetHosts[index] == host) {
                arrivals[size++] = items[index];
            }
        }
        return Arrays.copyOf(arrivals, size);
    }

    /** Returns whether {@code host} can hold {@code items}, which have no conflict with each other, instead of {@code replaced}. */
    private boolean canReplace(int[] items, int host, int[] replaced) {
        int dimensionCount = model.dimensionCount;
        for (int dimension = 0; dimension < dimensionCount; dimension++) {
            long residual = residuals[host][dimension];
            for (int item : replaced) {
                residual += model.demands[item * dimensionCount + dimension];
            }
            for (int item : items) {
                residual -= model.demands[item * dimensionCount + dimension];
            }
            if (residual < 0) {
                return false;
            }
        }
        for (int item : items) {
            if (!fleet.getHosts().acceptsItem(host, item)) {
                return false;
            }
            for (int index = 0; model.node.hasAnyConflict(item) && index < patterns[host].length; index++) {
                budget.charge(3);
                if (model.node.hasConflict(item, patterns[host][index])
                        && !Ints.contains(replaced, patterns[host][index])) {
                    return false;
                }
            }
        }
        return true;
    }

    private void applyChain(Subset last, int[] targetHosts) {
        for (Subset link = last; link.host != NONE; link = link.predecessor) {
            for (int item : link.predecessor.items) {
                moveItem(item, link.host);
            }
        }
        for (int index = 0; index < targetHosts.length; index++) {
            moveItem(last.items[index], targetHosts[index]);
        }
        for (Subset link = last; link.host != NONE; link = link.predecessor) {
            updateHost(link.host);
        }
        Arrays.stream(targetHosts).forEach(this::updateHost);
    }

    private void moveItem(int item, int host) {
        int oldHost = hostByItem[item];
        if (oldHost != Fleet.NO_HOST) {
            patterns[oldHost] = Arrays.stream(patterns[oldHost])
                    .filter(other -> other != item)
                    .toArray();
        }
        patterns[host] = Ints.concat(patterns[host], new int[] {item});
        hostByItem[item] = host;
    }
}
