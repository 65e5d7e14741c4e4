package io.roundpack.packing.dive;

import io.roundpack.packing.local.FirstFitDecreasing;
import io.roundpack.packing.lp.WarmStart;
import io.roundpack.packing.node.Incumbent;
import io.roundpack.packing.node.PackingNode;
import io.roundpack.packing.node.Pattern;
import io.roundpack.packing.node.SeededRandom;
import io.roundpack.search.WorkBudget;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;

/** Randomized LP dives with backtracking. */
public final class DiveSearch {
    private static final double FIXED_SHARE = 0.06;
    private static final double STEP_SIZE = 0.006;
    private static final int ITERATION_COUNT = 4;
    private static final int MOVE_COUNT = 5;

    private DiveSearch() {}

    public static void search(
            PackingNode root, WarmStart start, Incumbent incumbent, SeededRandom random, WorkBudget budget) {
        Deque<DiveNode> path = new ArrayDeque<>(List.of(DiveNode.createRoot(root, start)));
        while (!budget.isExhausted() && !incumbent.isOptimal()) {
            DiveNode node = path.getFirst().fixHosts(selectLoads(path.getFirst(), random));
            int typeCount = node.residual.getTypeCount();
            if (typeCount == 0) {
                incumbent.offer(node.fixedHosts);
                budget.charge(10_000);
            } else {
                node = node.solve(STEP_SIZE, ITERATION_COUNT, MOVE_COUNT, random, budget);
                if (node.estimateHostCount() < incumbent.getHostCount() - 0.99) {
                    path.push(node);
                    continue;
                }
            }
            double restoredCount = (node.residual.countItems() + 20) / StrictMath.pow(1 - random.nextDouble(), 0.7);
            while (path.size() > 1
                    && (path.getFirst().residual.countItems() < restoredCount
                            || path.getFirst().estimateHostCount() > incumbent.getHostCount() - 1)) {
                path.pop();
            }
        }
        DiveNode last = path.getFirst();
        incumbent.offer(last.appendHosts(FirstFitDecreasing.repair(last.residual, last.solution.roundColumns())));
    }

    private static List<Pattern> selectLoads(DiveNode node, SeededRandom random) {
        List<WarmStart.Column> candidates = new ArrayList<>();
        for (WarmStart.Column column : node.solution.getColumns()) {
            for (double value = column.value(); value > 0; value--) {
                candidates.add(new WarmStart.Column(column.pattern(), value * (1 + 0.2 * random.nextDouble())));
            }
        }
        candidates.sort(Comparator.comparingDouble(column -> -column.value()));
        double loadCount = Math.max(1, FIXED_SHARE * node.solution.computeObjective(node.residual));
        int[] counts = node.residual.copyCounts();
        List<Pattern> loads = new ArrayList<>();
        for (int index = 0; index < candidates.size() && loads.size() + 1 <= loadCount; index++) {
            int[] types = candidates.get(index).pattern().toArray();
            Arrays.stream(types).forEach(type -> counts[type]--);
            if (Arrays.stream(types).allMatch(type -> counts[type] >= 0)) {
                loads.add(candidates.get(index).pattern());
            } else {
                Arrays.stream(types).forEach(type -> counts[type]++);
            }
        }
        return loads;
    }
}
