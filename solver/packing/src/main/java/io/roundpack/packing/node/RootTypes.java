package io.roundpack.packing.node;

import com.google.common.primitives.Ints;
import io.roundpack.model.HostSupply;
import io.roundpack.model.IndexSet;
import io.roundpack.model.Instance;
import io.roundpack.model.ItemTypes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;

/** Groups the items of an instance by equal demands, conflict groups and restrictions. Types are numbered by first occurrence. */
public final class RootTypes {
    /** The ascending items of type t are those from {@code typeOffsets[t]} to {@code typeOffsets[t + 1]}. */
    private final int[] itemsByType;

    private final int[] typeOffsets;
    private final Instance instance;
    private final int[] typeByItem;
    private final PackingNode node;

    public RootTypes(Instance instance) {
        this(instance, List.of());
    }

    /** Returns the types in which equal items also have one of {@code currentHosts}, which are by item, or empty. */
    public static RootTypes separateOrigins(Instance instance, List<Integer> currentHosts) {
        return new RootTypes(instance, currentHosts);
    }

    private RootTypes(Instance instance, List<Integer> currentHosts) {
        this.instance = instance;
        typeByItem = ItemTypes.assignTypes(instance, item -> currentHosts.isEmpty() ? 0 : currentHosts.get(item));
        int[] counts = new int[Ints.max(typeByItem) + 1];
        for (int type : typeByItem) {
            counts[type]++;
        }
        typeOffsets = new int[counts.length + 1];
        for (int type = 0; type < counts.length; type++) {
            typeOffsets[type + 1] = typeOffsets[type] + counts[type];
        }
        itemsByType = new int[typeByItem.length];
        int[] nextIndexes = typeOffsets.clone();
        for (int item = 0; item < typeByItem.length; item++) {
            itemsByType[nextIndexes[typeByItem[item]]++] = item;
        }
        long[][] demands = new long[counts.length][];
        int[][] groups = new int[counts.length][];
        for (int type = 0; type < counts.length; type++) {
            demands[type] = instance.getSharedDemands(getItem(type, 0));
            groups[type] = instance.getSharedConflictGroups(getItem(type, 0));
        }
        AvailableHosts hosts = AvailableHosts.fromInstance(instance);
        node = new PackingNode(
                instance.copyCapacities(),
                demands,
                counts,
                TypeConflicts.create(instance.getConflictGroups(), typeByItem, groups),
                hosts,
                findAdmittingHostTypes(hosts, demands));
    }

    private int getItem(int type, int copyIndex) {
        return itemsByType[
                typeOffsets[type] + Objects.checkIndex(copyIndex, typeOffsets[type + 1] - typeOffsets[type])];
    }

    private IndexSet[] findAdmittingHostTypes(AvailableHosts hosts, long[][] demands) {
        HostSupply supply = hosts.getSupply();
        IndexSet[] accepting = new IndexSet[supply.getRestrictionCount()];
        for (int restriction = 0; restriction < accepting.length; restriction++) {
            accepting[restriction] = supply.getAllowedTypes(restriction).withIndex(HostSupply.UNLIMITED_TYPE);
        }
        IndexSet[] admitting = new IndexSet[supply.getTypeCount() == 1 ? 0 : demands.length];
        long[] minCapacities = IntStream.range(0, demands[0].length)
                .mapToLong(dimension -> IntStream.range(0, supply.getTypeCount())
                        .mapToLong(hostType -> hosts.getEffectiveCapacity(hostType, dimension))
                        .min()
                        .orElseThrow())
                .toArray();
        Map<IndexSet, IndexSet> interner = new HashMap<>();
        for (int type = 0; type < admitting.length; type++) {
            IndexSet hostTypes = accepting[supply.getRestriction(getItem(type, 0))];
            // Most types fit every host, and then share one set.
            admitting[type] = fitsCapacities(demands[type], minCapacities)
                    ? hostTypes
                    : interner.computeIfAbsent(hosts.selectFittingTypes(hostTypes, demands[type]), key -> key);
        }
        return admitting;
    }

    private static boolean fitsCapacities(long[] demands, long[] capacities) {
        for (int dimension = 0; dimension < demands.length; dimension++) {
            if (demands[dimension] > capacities[dimension]) {
                return false;
            }
        }
        return true;
    }

    public Instance getInstance() {
        return instance;
    }

    public PackingNode getNode() {
        return node;
    }

    public int getType(int item) {
        return typeByItem[item];
    }

    /** Returns the host of each item. {@code hosts} must hold every copy of every root type exactly once. */
    public int[] assignItems(List<Pattern> hosts) {
        int[] hostByItem = new int[typeByItem.length];
        int[] assignedCounts = new int[node.getTypeCount()];
        for (int host = 0; host < hosts.size(); host++) {
            for (int type : hosts.get(host).toArray()) {
                hostByItem[getItem(type, assignedCounts[type]++)] = host;
            }
        }
        int assignedCount = Arrays.stream(assignedCounts).sum();
        if (assignedCount != hostByItem.length) {
            throw new IllegalArgumentException(
                    "hosts hold " + assignedCount + " items, expected " + hostByItem.length + ".");
        }
        return hostByItem;
    }

    /** Like {@link #groupItems(int[])}, with the type of each host unless {@code hostTypes} is empty. */
    public List<Pattern> groupItems(int[] hostByItem, List<Integer> hostTypes) {
        List<Pattern> patterns = groupItems(hostByItem);
        return hostTypes.isEmpty()
                ? patterns
                : IntStream.range(0, patterns.size())
                        .mapToObj(host -> patterns.get(host).withHostType(hostTypes.get(host)))
                        .toList();
    }

    /** Returns the pattern of each host from 0 to the highest in {@code hostByItem}. Negative entries are skipped. */
    public List<Pattern> groupItems(int[] hostByItem) {
        List<List<Integer>> typesByHost = new ArrayList<>();
        for (int item = 0; item < hostByItem.length; item++) {
            while (typesByHost.size() <= hostByItem[item]) {
                typesByHost.add(new ArrayList<>());
            }
            if (hostByItem[item] >= 0) {
                typesByHost.get(hostByItem[item]).add(typeByItem[item]);
            }
        }
        return typesByHost.stream()
                .map(types -> Pattern.of(Ints.toArray(types)))
                .toList();
    }
}
