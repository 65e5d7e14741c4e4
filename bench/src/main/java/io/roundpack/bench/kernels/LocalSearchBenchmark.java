package io.roundpack.bench.kernels;

import io.roundpack.packing.local.ExchangeBlock;
import java.util.concurrent.TimeUnit;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.BenchmarkMode;
import org.openjdk.jmh.annotations.Fork;
import org.openjdk.jmh.annotations.Measurement;
import org.openjdk.jmh.annotations.Mode;
import org.openjdk.jmh.annotations.OperationsPerInvocation;
import org.openjdk.jmh.annotations.OutputTimeUnit;
import org.openjdk.jmh.annotations.Scope;
import org.openjdk.jmh.annotations.State;
import org.openjdk.jmh.annotations.Warmup;

/** Times the local search kernel on five dimensions. */
@State(Scope.Thread)
@BenchmarkMode(Mode.AverageTime)
@OutputTimeUnit(TimeUnit.NANOSECONDS)
@Warmup(iterations = 2, time = 1)
@Measurement(iterations = 5, time = 1)
@Fork(1)
public class LocalSearchBenchmark {
    private static final int DIMENSION_COUNT = 5;

    private static final int BLOCK_SIZE = 1024;

    private final ExchangeBlock block = new ExchangeBlock(DIMENSION_COUNT, BLOCK_SIZE);
    private final float[] scores = new float[BLOCK_SIZE];

    /** One operation scores 16 exchanges in one dimension. The loops have no branch that depends on the data. */
    @Benchmark
    @OperationsPerInvocation(DIMENSION_COUNT * BLOCK_SIZE / 16)
    public float[] scoreExchanges() {
        for (int dimension = 0; dimension < DIMENSION_COUNT; dimension++) {
            block.addTargetCosts(dimension, 1000, scores);
            block.addSourceCosts(dimension, -1000, 1, scores);
        }
        return scores;
    }
}
