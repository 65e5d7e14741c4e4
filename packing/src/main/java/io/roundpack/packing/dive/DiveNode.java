package io.roundpack.packing.dive;

import io.roundpack.packing.lp.ColumnGeneration;
import io.roundpack.packing.lp.WarmStart;
import io.roundpack.packing.node.PackingNode;
import io.roundpack.packing.node.Pattern;
import io.roundpack.packing.node.SeededRandom;
import io.roundpack.search.WorkBudget;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** An immutable partial placement with the LP of the items that it leaves. */
final class DiveNode {
    /** Over root types, in the order in which they were fixed. */
    final List<Pattern> fixedHosts;

    final PackingNode residual;
    /** Over the types of {@link #residual}. */
    final WarmStart solution;

    private final int[] rootTypes;

    private DiveNode(List<Pattern> fixedHosts, PackingNode residual, WarmStart solution, int[] rootTypes) {
        this.fixedHosts = fixedHosts;
        this.residual = residual;
        this.solution = solution;
        this.rootTypes = rootTypes;
    }

    static DiveNode createRoot(PackingNode root, WarmStart solution) {
        return new DiveNode(
                List.of(),
                root,
                solution,
                IntStream.range(0, root.getTypeCount()).toArray());
    }

    /** Returns the node after fixing {@code loads}, which together must not exceed the residual counts. */
    DiveNode fixHosts(List<Pattern> loads) {
        int[] counts = residual.copyCounts();
        loads.forEach(load -> Arrays.stream(load.toArray()).forEach(type -> counts[type]--));
        int[] types = IntStream.range(0, counts.length)
                .filter(type -> counts[type] > 0)
                .toArray();
        int[] typeCounts = Arrays.stream(types).map(type -> counts[type]).toArray();
        return new DiveNode(
                appendHosts(loads),
                residual.selectTypes(types, typeCounts),
                solution.selectTypes(types, typeCounts),
                Arrays.stream(types).map(type -> rootTypes[type]).toArray());
    }

    /** Returns the fixed hosts followed by {@code loads}, over root types. */
    List<Pattern> appendHosts(List<Pattern> loads) {
        List<Pattern> hosts = new ArrayList<>(fixedHosts);
        for (Pattern load : loads) {
            hosts.add(Pattern.of(
                    Arrays.stream(load.toArray()).map(type -> rootTypes[type]).toArray()));
        }
        return hosts;
    }

    DiveNode solve(double stepSize, int iterationCount, int moveCount, SeededRandom random, WorkBudget budget) {
        ColumnGeneration lp = new ColumnGeneration(residual, solution, random);
        for (int iteration = 0; iteration < iterationCount; iteration++) {
            lp.iterate(stepSize, moveCount, budget);
        }
        return new DiveNode(fixedHosts, residual, lp.createSnapshot(8), rootTypes);
    }

    double estimateHostCount() {
        return fixedHosts.size() + solution.computeObjective(residual);
    }
}
