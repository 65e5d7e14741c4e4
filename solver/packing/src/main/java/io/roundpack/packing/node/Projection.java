package io.roundpack.packing.node;

import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** The relaxation of a node that keeps only some dimensions and no conflicts, and merges the types that become equal. */
public final class Projection {
    private final PackingNode node;
    private final List<Integer> dimensions;
    private final int[] representatives;

    public Projection(PackingNode node, List<Integer> dimensions) {
        this.node = node;
        this.dimensions = List.copyOf(dimensions);
        Map<List<Long>, Integer> typeByDemands = new HashMap<>();
        representatives = IntStream.range(0, node.getTypeCount())
                .map(type -> typeByDemands.computeIfAbsent(
                        dimensions.stream()
                                .map(dimension -> node.getDemand(type, dimension))
                                .toList(),
                        unused -> type))
                .toArray();
    }

    /** Returns the lowest type that {@code type} is merged with. */
    public int getRepresentative(int type) {
        return representatives[type];
    }

    /** Returns the distinct representatives in ascending order. */
    public int[] listRepresentatives() {
        return IntStream.range(0, representatives.length)
                .filter(type -> representatives[type] == type)
                .toArray();
    }

    /** Returns the relaxed node. Type ids are unchanged, and only representatives have copies. */
    public PackingNode createNode() {
        long[] capacities = new long[node.getDimensionCount()];
        Arrays.setAll(capacities, node::getCapacity);
        long[][] demands = new long[representatives.length][capacities.length];
        int[] counts = new int[representatives.length];
        for (int type = 0; type < counts.length; type++) {
            counts[representatives[type]] += node.getCount(type);
            for (int dimension : dimensions) {
                demands[type][dimension] = node.getDemand(type, dimension);
            }
        }
        BitSet[] conflicts = new BitSet[counts.length];
        Arrays.fill(conflicts, new BitSet(0));
        return new PackingNode(capacities, demands, counts, conflicts, new int[counts.length][0]);
    }
}
