package io.roundpack.system.simulation;

import com.google.protobuf.ByteString;
import io.roundpack.engine.RoundReport;
import io.roundpack.engine.RunLimits;
import io.roundpack.engine.RunOptions;
import io.roundpack.engine.SearchTaskFunction;
import io.roundpack.engine.plan.PlanningOptions;
import io.roundpack.engine.testing.InProcessBackend;
import io.roundpack.engine.testing.SyntheticProblem;
import io.roundpack.engine.testing.SyntheticTree;
import io.roundpack.model.Instance;
import io.roundpack.model.PackingRecords;
import io.roundpack.packing.PackingProblem;
import io.roundpack.search.SearchProblem;
import io.roundpack.search.WorkBudget;
import io.roundpack.store.InMemoryRunStore;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/**
 * A small problem whose answer is known without the engine.
 *
 * @param nodeCount the nodes of a complete search, or 0 if that depends on the search order
 */
record SimulatedWorkload(SearchProblem problem, RunOptions options, int optimum, long nodeCount) {
    /** Rounds take seconds of virtual time, so that faults land in them. */
    private static final long NODE_COST = WorkBudget.UNITS_PER_SECOND / 5;

    static SimulatedWorkload generateWorkload(SplittableRandom random) {
        PlanningOptions planning = PlanningOptions.DEFAULT.withBudgetRange(NODE_COST, 15 * NODE_COST);
        RunOptions options = new RunOptions(ByteString.EMPTY, random.nextLong(), random.nextInt(1, 7), planning);
        int kind = random.nextInt(8);
        if (kind == 0) {
            return generatePacking(random, options);
        }
        if (kind < 4) {
            var tree = new SyntheticTree.RandomCosts(random.nextLong(), random.nextInt(5, 8), 3, 20);
            return new SimulatedWorkload(
                    new SyntheticProblem(tree, NODE_COST, SyntheticProblem.Strategy.MIXED),
                    options,
                    tree.computeOptimum(),
                    0);
        }
        var tree = new SyntheticTree.KnownSize(random.nextLong(), random.nextInt(50, 300), random.nextInt(2, 9), 20);
        return kind < 6
                ? new SimulatedWorkload(
                        new SyntheticProblem(tree, NODE_COST, SyntheticProblem.Strategy.MAIN_TREE),
                        options,
                        1,
                        tree.nodeCount())
                : new SimulatedWorkload(
                        new SyntheticProblem(tree, NODE_COST, SyntheticProblem.Strategy.BOUND_TREE),
                        options,
                        1,
                        tree.nodeCount() - 1);
    }

    /** Cuts each of four full hosts into three VMs. */
    private static SimulatedWorkload generatePacking(SplittableRandom random, RunOptions options) {
        int hostCount = 4;
        long[][] demands = new long[3 * hostCount][];
        for (int item = 0; item < demands.length; item++) {
            long demand = item % 3 < 2 ? random.nextLong(25, 45) : 100 - demands[item - 1][0] - demands[item - 2][0];
            demands[item] = new long[] {demand};
        }
        ByteString definition = PackingRecords.toRecord(new Instance(new long[] {100}, demands)).toBuilder()
                .setHeuristicsDisabled(random.nextBoolean())
                .build()
                .toByteString();
        PlanningOptions planning = options.planning().withBudgetRange(5_000, 50_000);
        return new SimulatedWorkload(
                PackingProblem.parse(definition),
                new RunOptions(definition, options.seed(), options.slotCount(), planning),
                hostCount,
                0);
    }

    SearchTaskFunction createTaskFunction() {
        return new SearchTaskFunction("simulation", definition -> problem);
    }

    /** Returns the rounds of a run without the scheduler and without faults. */
    List<RoundReport> runWithoutFaults() throws IOException, InterruptedException {
        List<RoundReport> reports = new ArrayList<>();
        new InProcessBackend(createTaskFunction(), options.slotCount(), InProcessBackend.Faults.NONE)
                .createDriver(new InMemoryRunStore())
                .startRun(options, RunLimits.NONE, reports::add);
        return reports;
    }
}
