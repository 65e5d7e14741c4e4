package io.roundpack.packing.local;

import static org.assertj.core.api.Assertions.assertThat;

import io.roundpack.model.Instance;
import io.roundpack.packing.node.PackingNode;
import io.roundpack.packing.node.Pattern;
import io.roundpack.packing.node.RootTypes;
import io.roundpack.packing.node.SeededRandom;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** An instance made by cutting the loads of equally full hosts into items, with the placement that this implies. */
public final class PlantedInstance {
    /** Each host is filled to {@code load} of {@code capacity} in every dimension. */
    public record Shape(int hostCount, int itemsPerHost, int dimensionCount, long load, long capacity) {}

    final Instance instance;
    final int[] hosts;
    final RootTypes rootTypes;
    public final PackingNode node;

    /** Each conflict group has one item from each of {@code groupSize} hosts. A size of 1 means no groups. */
    public PlantedInstance(long seed, Shape shape, int groupSize) {
        SeededRandom random = new SeededRandom(seed);
        hosts = IntStream.range(0, shape.hostCount * shape.itemsPerHost)
                .map(item -> item % shape.hostCount)
                .toArray();
        long[][] demands = new long[hosts.length][shape.dimensionCount];
        for (int host = 0; host < shape.hostCount; host++) {
            for (int dimension = 0; dimension < shape.dimensionCount; dimension++) {
                LongStream innerCuts = LongStream.generate(() -> Math.floorMod(random.nextLong(), shape.load))
                        .limit(shape.itemsPerHost - 1);
                long[] cuts = LongStream.concat(innerCuts, LongStream.of(0, shape.load))
                        .sorted()
                        .toArray();
                for (int index = 0; index < shape.itemsPerHost; index++) {
                    demands[index * shape.hostCount + host][dimension] = cuts[index + 1] - cuts[index];
                }
            }
        }
        int[][] conflictGroups = new int[hosts.length][];
        Arrays.setAll(
                conflictGroups,
                item -> groupSize > 1 ? new int[] {item / Math.min(groupSize, shape.hostCount)} : new int[0]);
        long[] capacities = new long[shape.dimensionCount];
        Arrays.fill(capacities, shape.capacity);
        instance = new Instance(capacities, demands, conflictGroups);
        rootTypes = new RootTypes(instance);
        node = rootTypes.getNode();
    }

    public static void assertFeasiblePlacement(PackingNode node, List<Pattern> loads) {
        assertThat(loads).allMatch(node::isFeasible);
        int[] counts = new int[node.getTypeCount()];
        loads.forEach(load -> Arrays.stream(load.toArray()).forEach(type -> counts[type]++));
        assertThat(counts).isEqualTo(node.copyCounts());
    }
}
