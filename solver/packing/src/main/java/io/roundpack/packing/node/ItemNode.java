package io.roundpack.packing.node;

import io.roundpack.model.Instance;
import java.util.Arrays;
import java.util.stream.IntStream;

/** Builds the node for a search in which equal items have different prices. */
public final class ItemNode {
    private ItemNode() {}

    /** Returns the node whose type {@code i} is item {@code i} of {@code instance}, with count 1. */
    public static PackingNode createNode(Instance instance) {
        int[] items = IntStream.range(0, instance.getItemCount()).toArray();
        return new PackingNode(
                instance.copyCapacities(),
                Arrays.stream(items).mapToObj(instance::copyDemands).toArray(long[][]::new),
                Arrays.stream(items).map(item -> 1).toArray(),
                instance.getConflictGroups().computeTypeConflicts(items, items.length),
                Arrays.stream(items).mapToObj(instance::copyConflictGroups).toArray(int[][]::new));
    }
}
