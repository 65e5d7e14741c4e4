package io.roundpack.bench.kernels;

import io.roundpack.packing.bound.RootProver;
import io.roundpack.packing.lp.WarmStart;
import io.roundpack.packing.node.PackingNode;
import io.roundpack.packing.node.SeededRandom;
import io.roundpack.packing.pricing.PricingTree;
import io.roundpack.search.Step;
import io.roundpack.search.Subtree;
import io.roundpack.search.WorkBudget;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.openjdk.jmh.annotations.AuxCounters;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.BenchmarkMode;
import org.openjdk.jmh.annotations.Fork;
import org.openjdk.jmh.annotations.Measurement;
import org.openjdk.jmh.annotations.Mode;
import org.openjdk.jmh.annotations.OutputTimeUnit;
import org.openjdk.jmh.annotations.Scope;
import org.openjdk.jmh.annotations.State;
import org.openjdk.jmh.annotations.Warmup;

/** Times the root pricing tree of 1,000 log-normal VMs at five per host, per node and per work unit. */
@State(Scope.Thread)
@BenchmarkMode(Mode.AverageTime)
@OutputTimeUnit(TimeUnit.NANOSECONDS)
@Warmup(iterations = 2, time = 1)
@Measurement(iterations = 5, time = 1)
@Fork(1)
public class ExactPricingBenchmark {
    private static final long WORK_PER_ROOT_CHILD = 1_000_000;

    private final PricingTree tree = createTree();

    /** JMH divides the time by each field. */
    @State(Scope.Thread)
    @AuxCounters
    public static class Counters {
        public long nodes;
        public long workUnits;
    }

    @Benchmark
    public void searchRootChildren(Counters counters) {
        int childCount = tree.getRootChildren().siblingCount();
        for (int child = 0; child < childCount; child += 10) {
            WorkBudget budget = new WorkBudget(WORK_PER_ROOT_CHILD);
            counters.nodes += tree.search(
                            Subtree.ofNode(List.of(new Step(0, childCount, child))), budget, pattern -> {})
                    .nodeCount();
            counters.workUnits += budget.getUsed();
        }
    }

    private static PricingTree createTree() {
        PackingNode root = KernelInstances.createLogNormalNode();
        RootProver prover = new RootProver(
                root, new RootProver.Goal(2, root.countItems(), 1e12), new SeededRandom(1), pattern -> {});
        prover.runProximalLp(WarmStart.createCold(root), new WorkBudget(3 * WorkBudget.UNITS_PER_SECOND));
        return new PricingTree(root, prover.getProposal().orElseThrow().certificate());
    }
}
