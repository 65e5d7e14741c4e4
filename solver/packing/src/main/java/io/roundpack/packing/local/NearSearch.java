package io.roundpack.packing.local;

import io.roundpack.packing.node.PackingNode;
import io.roundpack.packing.node.Pattern;
import io.roundpack.packing.node.SeededRandom;
import io.roundpack.search.WorkBudget;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/** The overload search with a cost for each item that leaves its current host. See journal/near-incumbents.md. */
public final class NearSearch {
    /** The work for one item of {@link #drainHost}, as a share of the remaining budget. */
    private static final double ITEM_BUDGET_SHARE = 0.3;

    private static final long SETUP_WORK_PER_ITEM = 200;

    private final PackingNode node;
    private final ScaledItems items;
    private final SeededRandom random;

    public NearSearch(PackingNode node, ItemOrigins origins, SeededRandom random) {
        this.node = node;
        this.random = random;
        items = new ScaledItems(node);
        items.stayingItems = new StayingItems(origins, items);
    }

    /** As {@link LocalSearch#removeHosts}. */
    public List<Pattern> removeHosts(List<Pattern> start, int minHostCount, WorkBudget budget) {
        return LocalSearch.removeHosts(items, start, minHostCount, random, budget);
    }

    /**
     * Moves items from the emptiest of the feasible {@code hosts} to the others, largest first. The free capacity of all hosts
     * is then on one, where it adds up with that of other shards.
     */
    public List<Pattern> drainHost(List<Pattern> hosts, WorkBudget budget) {
        Pattern source = Collections.min(hosts, Comparator.comparingDouble(this::computeUtilization));
        List<Pattern> targets = new ArrayList<>(hosts);
        targets.remove(source);
        double[] freeCapacities = sumFreeCapacities(targets);
        IntList keptTypes = new IntList();
        for (int type : sortBySize(source)) {
            if (!targets.isEmpty() && !budget.isExhausted() && fitsCapacities(type, freeCapacities)) {
                Assignment assignment = new Assignment(items, targets);
                budget.charge(SETUP_WORK_PER_ITEM * items.itemCount);
                if (new OverloadSearch(assignment, random)
                        .insertItem(assignment.findUnassignedItem(type), budget.createSlice((long)
                                (ITEM_BUDGET_SHARE * budget.getRemaining())))) {
                    targets = assignment.toPatterns();
                    Arrays.setAll(
                            freeCapacities, dimension -> freeCapacities[dimension] - node.getDemand(type, dimension));
                    continue;
                }
            }
            keptTypes.add(type);
        }
        if (!keptTypes.isEmpty()) {
            targets.add(Pattern.of(keptTypes.toArray()).withHostType(source.getHostType()));
        }
        return targets;
    }

    private int[] sortBySize(Pattern host) {
        return Arrays.stream(host.toArray())
                .boxed()
                .sorted(Comparator.comparingDouble(type -> -items.squaredNorms[items.firstItemByType[type]]))
                .mapToInt(Integer::intValue)
                .toArray();
    }

    private double computeUtilization(Pattern host) {
        return IntStream.range(0, node.getDimensionCount())
                .mapToDouble(dimension ->
                        sumDemands(host, dimension) / Math.max(1, node.getHostCapacity(host.getHostType(), dimension)))
                .max()
                .orElseThrow();
    }

    private double[] sumFreeCapacities(List<Pattern> hosts) {
        double[] capacities = new double[node.getDimensionCount()];
        for (Pattern host : hosts) {
            for (int dimension = 0; dimension < capacities.length; dimension++) {
                capacities[dimension] +=
                        node.getHostCapacity(host.getHostType(), dimension) - sumDemands(host, dimension);
            }
        }
        return capacities;
    }

    private double sumDemands(Pattern host, int dimension) {
        double sum = 0;
        for (int index = 0; index < host.size(); index++) {
            sum += node.getDemand(host.getType(index), dimension);
        }
        return sum;
    }

    private boolean fitsCapacities(int type, double[] capacities) {
        return IntStream.range(0, capacities.length)
                .allMatch(dimension -> node.getDemand(type, dimension) <= capacities[dimension]);
    }
}
