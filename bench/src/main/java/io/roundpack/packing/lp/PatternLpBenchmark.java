package io.roundpack.packing.lp;

import io.roundpack.bench.kernels.KernelInstances;
import io.roundpack.packing.node.PackingNode;
import io.roundpack.packing.node.Pattern;
import io.roundpack.packing.node.SeededRandom;
import io.roundpack.search.WorkBudget;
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

/** Times the package-private kernels of the master and of heuristic pricing on a converged LP. */
@State(Scope.Thread)
@BenchmarkMode(Mode.AverageTime)
@OutputTimeUnit(TimeUnit.NANOSECONDS)
@Warmup(iterations = 2, time = 1)
@Measurement(iterations = 5, time = 1)
@Fork(1)
public class PatternLpBenchmark {
    private static final int PASS_COUNT = 6;
    private static final int WINDOW_COUNT = 3;

    private final WorkBudget budget = new WorkBudget(Long.MAX_VALUE);
    private final double[] prices;
    private final ActiveColumns active;
    private final RankedTypes ranked;
    /** For each column without its last two entries: the residual capacity, and the price that completes it to 1. */
    private final long[] packedResiduals;

    private final double[] minGains;

    /** JMH divides the time by this count of column entries or partner windows. */
    @State(Scope.Thread)
    @AuxCounters
    public static class Counter {
        public long elements;
    }

    public PatternLpBenchmark() {
        PackingNode node = KernelInstances.createLogNormalNode();
        SeededRandom random = new SeededRandom(1);
        ColumnGeneration lp = new ColumnGeneration(node, WarmStart.createCold(node), random);
        for (int iteration = 0; iteration < 80; iteration++) {
            lp.runIteration(0.005, 5, budget);
        }
        prices = lp.copyPrices();
        MasterColumns columns = new MasterColumns();
        columns.replaceColumns(lp.createSnapshot(4).getColumns());
        active = new ActiveColumns(columns, WarmStart.createCold(node).copyPrices(), null);
        active.selectColumns(prices, random, budget);
        ranked = new RankedTypes(node, prices);
        packedResiduals = new long[columns.size()];
        minGains = new double[columns.size()];
        for (int column = 0; column < columns.size(); column++) {
            Pattern pattern = columns.getPattern(column);
            MutablePattern prefix = new MutablePattern(node, ranked);
            for (int index = 0; index < pattern.size() - 2; index++) {
                prefix.addEntry(ranked.ranks[pattern.getType(index)]);
            }
            packedResiduals[column] = prefix.packResidual();
            minGains[column] = 1 - prefix.getDualValue();
        }
    }

    @Benchmark
    public void updateEntries(Counter counter) {
        active.updateValues(prices, PASS_COUNT, budget);
        counter.elements += (long) PASS_COUNT * active.countEntries();
    }

    @Benchmark
    public void scanPartnerWindows(Counter counter) {
        for (int column = 0; column < minGains.length; column++) {
            long residual = packedResiduals[column];
            for (int rank = 0; 2 * ranked.prices[rank] > minGains[column]; rank += 64) {
                long candidates = ranked.index.findCandidates(residual, rank);
                counter.elements += (long) WINDOW_COUNT * Long.bitCount(candidates);
                while (candidates != 0) {
                    candidates = ranked.skipUnpairable(candidates, rank, residual, minGains[column], WINDOW_COUNT);
                    candidates &= candidates - 1;
                }
            }
        }
    }
}
