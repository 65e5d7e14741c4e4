package io.roundpack.packing.node;

import io.roundpack.model.HostSupply;
import io.roundpack.model.Instance;
import java.util.Arrays;
import java.util.stream.IntStream;

/** Builds the node for a search in which equal items have different prices. */
public final class ItemNode {
    private ItemNode() {}

    /** Returns the node whose type {@code i} is item {@code i} of {@code instance}, with count 1. */
    public static PackingNode createNode(Instance instance) {
        return createNode(instance, HostSupply.UNLIMITED_TYPE);
    }

    /**
     * As {@link #createNode(Instance)}, with the capacities of {@code hostType}. An item that such a host cannot hold has
     * no demands, and must have the price 0. So no priced item uses a resource of which the host has none.
     */
    public static PackingNode createNode(Instance instance, int hostType) {
        int[] items = IntStream.range(0, instance.getItemCount()).toArray();
        long[] capacities = instance.copyCapacities(hostType);
        return new PackingNode(
                Arrays.stream(capacities).map(capacity -> Math.max(1, capacity)).toArray(),
                Arrays.stream(items)
                        .mapToObj(item -> canHold(instance, hostType, capacities, item)
                                ? instance.copyDemands(item)
                                : new long[capacities.length])
                        .toArray(long[][]::new),
                Arrays.stream(items).map(item -> 1).toArray(),
                TypeConflicts.create(
                        instance.getConflictGroups(),
                        items,
                        Arrays.stream(items)
                                .mapToObj(instance::copyConflictGroups)
                                .toArray(int[][]::new)));
    }

    /** Returns {@code itemPrices} with 0 for each item that a host of {@code hostType} cannot hold. */
    public static long[] createPrices(Instance instance, int hostType, long[] itemPrices) {
        long[] capacities = instance.copyCapacities(hostType);
        return IntStream.range(0, itemPrices.length)
                .mapToLong(item -> canHold(instance, hostType, capacities, item) ? itemPrices[item] : 0)
                .toArray();
    }

    private static boolean canHold(Instance instance, int hostType, long[] capacities, int item) {
        boolean canHold = instance.getHostSupply().acceptsItem(hostType, item);
        for (int dimension = 0; canHold && dimension < capacities.length; dimension++) {
            canHold = instance.getDemand(item, dimension) <= capacities[dimension];
        }
        return canHold;
    }
}
