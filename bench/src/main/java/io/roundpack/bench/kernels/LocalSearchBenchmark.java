package io.roundpack.bench.kernels;

import io.roundpack.packing.local.DominanceIndex;
import io.roundpack.packing.local.ExchangeBlock;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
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

/** Times the two local search kernels on five dimensions. */
@State(Scope.Thread)
@BenchmarkMode(Mode.AverageTime)
@OutputTimeUnit(TimeUnit.NANOSECONDS)
@Warmup(iterations = 2, time = 1)
@Measurement(iterations = 5, time = 1)
@Fork(1)
public class LocalSearchBenchmark {
    private static final int DIMENSION_COUNT = 5;
    private static final int COLUMN_COUNT = DIMENSION_COUNT + 1;
    private static final int CAPACITY = 1 << 24;
    /** About the number of host subsets of 1,000 VMs at seven per host. */
    private static final int ENTRY_COUNT = 16_384;

    private static final int QUERY_COUNT = 512;
    private static final int BLOCK_SIZE = 1024;

    private final Random random = new Random(1);
    private final DominanceIndex index = createIndex();
    private final int[] queries = drawRows(QUERY_COUNT, 0.9);
    private final ExchangeBlock block = new ExchangeBlock(DIMENSION_COUNT, BLOCK_SIZE);
    private final float[] scores = new float[BLOCK_SIZE];

    /** One operation tests a query against 512 entries. */
    @Benchmark
    @OperationsPerInvocation(QUERY_COUNT * ENTRY_COUNT / 512)
    public int scanDominanceIndex() {
        int candidateCount = 0;
        for (int query = 0; query < QUERY_COUNT; query++) {
            index.setQuery(queries, query * COLUMN_COUNT);
            for (int position = -1; position < ENTRY_COUNT; candidateCount++) {
                position = index.findNextCandidate(position + 1, ENTRY_COUNT);
            }
        }
        return candidateCount;
    }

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

    private DominanceIndex createIndex() {
        int[] rows = drawRows(ENTRY_COUNT, 1);
        int[] entries = IntStream.range(0, ENTRY_COUNT).toArray();
        DominanceIndex created = new DominanceIndex(COLUMN_COUNT, ENTRY_COUNT, CAPACITY);
        created.calibrateLevels(rows, entries);
        created.setEntries(rows, entries, 0, ENTRY_COUNT);
        return created;
    }

    /** Returns demands with their negated prices. Cheaper queries make candidates rare, as they are in a search. */
    private int[] drawRows(int rowCount, double pricePerVolume) {
        int[] rows = new int[rowCount * COLUMN_COUNT];
        for (int offset = 0; offset < rows.length; offset += COLUMN_COUNT) {
            for (int dimension = 0; dimension < DIMENSION_COUNT; dimension++) {
                int demand = random.nextInt(CAPACITY);
                rows[offset + dimension] = demand;
                rows[offset + DIMENSION_COUNT] -= (int) (pricePerVolume * demand / DIMENSION_COUNT);
            }
        }
        return rows;
    }
}
