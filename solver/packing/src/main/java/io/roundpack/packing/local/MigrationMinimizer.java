package io.roundpack.packing.local;

import com.google.common.primitives.Ints;
import io.roundpack.model.Instance;
import io.roundpack.packing.node.Pattern;
import io.roundpack.packing.node.RootTypes;
import io.roundpack.packing.node.SeededRandom;
import io.roundpack.search.WorkBudget;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/** Turns a placement into one on no more hosts that moves few VMs. The number of moves is not proven minimal. */
public final class MigrationMinimizer {
    /**
     * One selection of hosts to keep is tried for each value, which weighs the size of a host's items against their
     * number. A host with a few large VMs takes few moves to empty, but making room for them may take many.
     */
    private static final double[] SIZE_WEIGHTS = {0.5, 0, 3};

    private static final long BALANCING_WORK_PER_ITEM = 30_000;
    private static final int SWEEP_LIMIT = 30;

    private final ScaledItems items;
    /** Maps an item of the instance to its index in {@code items}, by which all other arrays here are indexed. */
    private final int[] scaledIndexes;

    private final int[] currentHosts;
    private final int[] vmCounts;
    private final int hostLimit;
    /** Every host index is below this. */
    private final int hostIndexLimit;

    private int[] bestHosts;

    private MigrationMinimizer(Instance instance, int[] itemVmCounts, int[] itemCurrentHosts, int[] placement) {
        RootTypes rootTypes = new RootTypes(instance);
        items = new ScaledItems(rootTypes.getNode());
        scaledIndexes = new int[items.itemCount];
        currentHosts = new int[items.itemCount];
        vmCounts = new int[items.itemCount];
        int[] nextIndexes = items.firstItemByType.clone();
        for (int item = 0; item < items.itemCount; item++) {
            scaledIndexes[item] = nextIndexes[rootTypes.getType(item)]++;
            currentHosts[scaledIndexes[item]] = itemCurrentHosts[item];
            vmCounts[scaledIndexes[item]] = itemVmCounts[item];
        }
        List<Pattern> loads = rootTypes.groupItems(placement).stream()
                .filter(load -> load.size() > 0)
                .toList();
        hostLimit = loads.size();
        hostIndexLimit = Math.max(hostLimit, Arrays.stream(currentHosts).max().orElseThrow() + 1);
        bestHosts = matchLoads(loads);
    }

    /**
     * Returns a feasible host for each item, on no more distinct hosts than {@code placement} has. Hosts are numbered as
     * in {@code currentHosts}, and higher indexes are additional hosts. All arrays are indexed by item.
     *
     * @param vmCounts the number of VMs in each item
     * @param currentHosts the current host of each item, or -1; it need not be feasible
     * @param placement a feasible placement, with hosts numbered in any way from 0
     * @param budget with none, the loads of {@code placement} are only mapped onto the current hosts
     */
    public static int[] minimizeMigrations(
            Instance instance, int[] vmCounts, int[] currentHosts, int[] placement, WorkBudget budget) {
        int itemCount = instance.getItemCount();
        if (vmCounts.length != itemCount || currentHosts.length != itemCount || placement.length != itemCount) {
            throw new IllegalArgumentException("vmCounts.length (" + vmCounts.length + "), currentHosts.length ("
                    + currentHosts.length + ") and placement.length (" + placement.length
                    + ") must equal the item count (" + itemCount + ").");
        }
        MigrationMinimizer minimizer = new MigrationMinimizer(instance, vmCounts, currentHosts, placement);
        WorkBudget balancingBudget = budget.createSlice(budget.getRemaining() / 10);
        if (Arrays.stream(currentHosts).anyMatch(host -> host >= 0)) {
            minimizer.repairCurrentPlacement(budget.createSlice(budget.getRemaining() / 10 * 7));
            minimizer.improveBestPlacement(budget.createSlice(budget.getRemaining() - balancingBudget.getRemaining()));
        }
        minimizer.balanceHeadroom(balancingBudget);
        return Arrays.stream(minimizer.scaledIndexes)
                .map(index -> minimizer.bestHosts[index])
                .toArray();
    }

    private void repairCurrentPlacement(WorkBudget budget) {
        List<List<Integer>> selections = Arrays.stream(SIZE_WEIGHTS)
                .mapToObj(this::selectHosts)
                .distinct()
                .toList();
        for (List<Integer> selection : selections) {
            int[] selectedHosts = Ints.toArray(selection);
            MigrationSearch search = new MigrationSearch(items, selectedHosts, currentHosts, currentHosts, vmCounts);
            if (search.findFeasible(budget.createSlice(budget.getRemaining() / Math.min(2, selections.size())))) {
                search.reduceMigrations(2, budget.createSlice(budget.getRemaining() / selections.size()));
                offerResult(search);
            }
        }
    }

    private void improveBestPlacement(WorkBudget budget) {
        for (boolean rematched = true; rematched && !budget.isExhausted(); ) {
            int[] selectedHosts = Arrays.stream(bestHosts).distinct().sorted().toArray();
            MigrationSearch search = new MigrationSearch(items, selectedHosts, bestHosts, currentHosts, vmCounts);
            search.reduceMigrations(SWEEP_LIMIT, budget);
            rematched = offerResult(search);
        }
    }

    /** Moves only items that migrate in any case or have no current host. */
    private void balanceHeadroom(WorkBudget budget) {
        IntList movableItems = new IntList();
        for (int item = 0; item < items.itemCount; item++) {
            if (bestHosts[item] != currentHosts[item]) {
                movableItems.add(item);
            }
        }
        Assignment assignment = new Assignment(items, bestHosts, hostIndexLimit);
        HeadroomBalancer.balanceHosts(
                assignment,
                movableItems,
                new SeededRandom(0),
                budget.createSlice(BALANCING_WORK_PER_ITEM * movableItems.size()));
        bestHosts = assignment.copyHosts();
    }

    /** Returns, in ascending order, the {@code hostLimit} hosts that are the most expensive to empty. */
    private List<Integer> selectHosts(double sizeWeight) {
        double totalSize = Double.MIN_NORMAL;
        for (double size : items.squaredNorms) {
            totalSize += size;
        }
        double[] costs = new double[hostIndexLimit];
        for (int item = 0; item < items.itemCount; item++) {
            if (currentHosts[item] >= 0) {
                costs[currentHosts[item]] +=
                        vmCounts[item] + sizeWeight * items.itemCount * items.squaredNorms[item] / totalSize;
            }
        }
        return IntStream.range(0, hostIndexLimit)
                .boxed()
                .sorted(Comparator.comparingDouble(host -> -costs[host]))
                .limit(hostLimit)
                .sorted()
                .toList();
    }

    /** Keeps the search's result if it is the best so far, and returns whether mapping its loads anew is better still. */
    private boolean offerResult(MigrationSearch search) {
        offerHosts(search.getHosts());
        return offerHosts(matchLoads(search.getLoads()));
    }

    private boolean offerHosts(int[] hosts) {
        boolean better = countMigrations(hosts) < countMigrations(bestHosts);
        if (better) {
            bestHosts = hosts;
        }
        return better;
    }

    private int[] matchLoads(List<Pattern> loads) {
        return HostMatcher.matchLoads(items, loads, currentHosts, vmCounts, hostIndexLimit);
    }

    private long countMigrations(int[] hosts) {
        return IntStream.range(0, hosts.length)
                .filter(item -> currentHosts[item] >= 0 && hosts[item] != currentHosts[item])
                .mapToLong(item -> vmCounts[item])
                .sum();
    }
}
