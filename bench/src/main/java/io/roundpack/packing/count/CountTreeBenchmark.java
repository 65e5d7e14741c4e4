package io.roundpack.packing.count;

import io.roundpack.bench.kernels.KernelInstances;
import io.roundpack.packing.lp.ColumnGeneration;
import io.roundpack.packing.lp.WarmStart;
import io.roundpack.packing.node.PackingNode;
import io.roundpack.packing.node.SeededRandom;
import io.roundpack.packing.pricing.Knapsack;
import io.roundpack.packing.pricing.PriceVector;
import io.roundpack.search.WorkBudget;
import java.util.ArrayList;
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

/** Times the count tree of a converged LP: the whole search, and the pivot rows and ratio tests of its LPs. */
@State(Scope.Thread)
@BenchmarkMode(Mode.AverageTime)
@OutputTimeUnit(TimeUnit.NANOSECONDS)
@Warmup(iterations = 2, time = 1)
@Measurement(iterations = 5, time = 1)
@Fork(1)
public class CountTreeBenchmark {
    /** No pattern reaches it, so the prices stay as they are. */
    private static final long THRESHOLD = PriceVector.HOST_DUAL_VALUE + PriceVector.HOST_DUAL_VALUE / 20;

    private static final int MAX_NODE_COUNT = 2000;
    private static final int NODES_PER_SAMPLE = 20;

    private final CountModel model = createModel();
    private final RatioTest ratioTest = new RatioTest(model.size());
    private final List<NodeLp> sampledLps = new ArrayList<>();

    /** JMH divides the time by each field. */
    @State(Scope.Thread)
    @AuxCounters
    public static class Counters {
        public long elements;
        public long workUnits;
    }

    public CountTreeBenchmark() {
        CountSearch search = new CountSearch(model);
        search.moveToRoot(THRESHOLD);
        while (search.nodeCount < MAX_NODE_COUNT && search.moveToNext(search.evaluateNode(), 0)) {
            if (search.nodeCount % NODES_PER_SAMPLE == 0) {
                NodeLp parent = search.getFrame(search.depth - 1).lp;
                NodeLp copy = new NodeLp(model, parent.columns, ratioTest);
                copy.copyFrom(parent);
                sampledLps.add(copy);
            }
        }
    }

    /** An element is a node. */
    @Benchmark
    public void searchNodes(Counters counters) {
        CountSearch search = new CountSearch(model);
        search.moveToRoot(THRESHOLD);
        boolean isOpen = true;
        while (isOpen && search.nodeCount < MAX_NODE_COUNT) {
            isOpen = search.moveToNext(search.evaluateNode(), 0);
        }
        WorkBudget budget = new WorkBudget(Long.MAX_VALUE);
        search.chargeWork(budget);
        counters.elements += search.nodeCount;
        counters.workUnits += budget.getUsed();
    }

    /** An element is a column of a pivot row. Each fractional column leaves the basis toward its lower bound. */
    @Benchmark
    public void selectEnteringVariables(Counters counters) {
        ratioTest.work = 0;
        for (NodeLp lp : sampledLps) {
            for (int index = 0; index < lp.rowCount; index++) {
                if (lp.basis[index] >= 0 && LpSolution.isFractional(lp.basicValues[index])) {
                    ratioTest.selectEntering(lp, lp.getInverseRow(index), lp.basicValues[index] % 1);
                    counters.elements += lp.columns.size();
                }
            }
        }
        counters.workUnits += ratioTest.work;
    }

    private static CountModel createModel() {
        PackingNode node = KernelInstances.createLogNormalNode();
        WorkBudget budget = new WorkBudget(Long.MAX_VALUE);
        ColumnGeneration lp = new ColumnGeneration(node, WarmStart.createCold(node), new SeededRandom(1));
        for (int iteration = 0; iteration < 160; iteration++) {
            lp.runIteration(iteration < 80 ? 0.05 : 0.005, 5, budget);
        }
        PriceVector prices = PriceVector.roundPrices(node, lp.copyPrices());
        SizeClasses classes = new SizeClasses(prices, budget);
        return new CountModel(new Knapsack(prices, classes.order), classes.rows);
    }
}
