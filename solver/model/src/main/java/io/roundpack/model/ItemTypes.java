package io.roundpack.model;

import java.util.Arrays;
import java.util.function.IntUnaryOperator;

/** Finds the equal items of an instance. A map with a key for each would take twice the memory of the instance. */
public final class ItemTypes {
    private static final int NO_ITEM = -1;
    /** 2^64 divided by the golden ratio. */
    private static final long HASH_MULTIPLIER = 0x9e3779b97f4a7c15L;

    private final Instance instance;
    private final IntUnaryOperator labels;

    private ItemTypes(Instance instance, IntUnaryOperator labels) {
        this.instance = instance;
        this.labels = labels;
    }

    /**
     * Returns the type of each item. Items of one type have equal demands, conflict groups, restrictions and {@code labels}. Types
     * are numbered from 0 by first occurrence.
     */
    public static int[] assignTypes(Instance instance, IntUnaryOperator labels) {
        ItemTypes types = new ItemTypes(instance, labels);
        int[] typeByItem = new int[instance.getItemCount()];
        // A hash table with linear probing, which is less than half full.
        int[] firstItems = new int[4 * Integer.highestOneBit(typeByItem.length)];
        Arrays.fill(firstItems, NO_ITEM);
        int mask = firstItems.length - 1;
        int typeCount = 0;
        for (int item = 0; item < typeByItem.length; item++) {
            int index = types.computeHash(item) & mask;
            while (firstItems[index] != NO_ITEM && !types.areEqual(item, firstItems[index])) {
                index = (index + 1) & mask;
            }
            if (firstItems[index] == NO_ITEM) {
                firstItems[index] = item;
                typeByItem[item] = typeCount++;
            } else {
                typeByItem[item] = typeByItem[firstItems[index]];
            }
        }
        return typeByItem;
    }

    private boolean areEqual(int item, int otherItem) {
        HostSupply supply = instance.getHostSupply();
        return Arrays.equals(instance.getSharedDemands(item), instance.getSharedDemands(otherItem))
                && Arrays.equals(instance.getSharedConflictGroups(item), instance.getSharedConflictGroups(otherItem))
                && supply.getRestriction(item) == supply.getRestriction(otherItem)
                && labels.applyAsInt(item) == labels.applyAsInt(otherItem);
    }

    private int computeHash(int item) {
        long hash = 0;
        for (long demand : instance.getSharedDemands(item)) {
            hash = mixValue(hash, demand);
        }
        for (int group : instance.getSharedConflictGroups(item)) {
            hash = mixValue(hash, group);
        }
        return (int) mixValue(mixValue(hash, instance.getHostSupply().getRestriction(item)), labels.applyAsInt(item));
    }

    private static long mixValue(long hash, long value) {
        long product = (hash + value) * HASH_MULTIPLIER;
        return product ^ (product >>> Integer.SIZE);
    }
}
