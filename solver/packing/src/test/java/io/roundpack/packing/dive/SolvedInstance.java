package io.roundpack.packing.dive;

import static org.assertj.core.api.Assertions.assertThat;

import io.roundpack.model.Instance;
import io.roundpack.model.Placement;
import io.roundpack.packing.local.FirstFitDecreasing;
import io.roundpack.packing.lp.ColumnGeneration;
import io.roundpack.packing.lp.WarmStart;
import io.roundpack.packing.node.Incumbent;
import io.roundpack.packing.node.PackingNode;
import io.roundpack.packing.node.RootTypes;
import io.roundpack.packing.node.SeededRandom;
import io.roundpack.search.WorkBudget;

/** An instance with a heuristic solution of its pattern LP. */
final class SolvedInstance {
    private static final long[] CATALOG_SIZES = {40, 80, 80, 160, 160, 320, 320, 480};

    final PackingNode root;
    final WarmStart solution;
    private final Instance instance;
    private final RootTypes rootTypes;

    SolvedInstance(Instance instance) {
        this.instance = instance;
        rootTypes = new RootTypes(instance);
        root = rootTypes.getNode();
        ColumnGeneration lp = new ColumnGeneration(root, WarmStart.createCold(root), new SeededRandom(1));
        for (double stepSize = 0.1; stepSize > 0.004; stepSize *= 0.95) {
            lp.runIteration(stepSize, 5, new WorkBudget(Long.MAX_VALUE));
        }
        solution = lp.createSnapshot(6);
    }

    /** Returns catalog sizes with an overhead, so that most sums of sizes leave capacity unused, and one random resource. */
    static SolvedInstance createCatalog(long seed, int itemCount) {
        SeededRandom random = new SeededRandom(seed);
        long[][] demands = new long[itemCount][];
        for (int item = 0; item < itemCount; item++) {
            long size = CATALOG_SIZES[random.nextInt(CATALOG_SIZES.length)];
            demands[item] = new long[] {size + 3, size * (1 + random.nextInt(2)) + 5, 1 + random.nextInt(400)};
        }
        return new SolvedInstance(new Instance(new long[] {960, 1500, 1000}, demands, new int[itemCount][0]));
    }

    int computeRoundedUpLpValue() {
        return (int) Math.ceil(solution.computeObjective(root) - 0.03);
    }

    Incumbent createFirstFitIncumbent(int lowerBound) {
        return new Incumbent(FirstFitDecreasing.packItems(root), lowerBound);
    }

    void assertFeasible(Incumbent incumbent) {
        assertThat(new Placement(rootTypes.assignItems(incumbent.getHosts())).findViolation(instance))
                .isEmpty();
    }
}
