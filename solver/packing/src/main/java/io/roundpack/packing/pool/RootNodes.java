package io.roundpack.packing.pool;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.primitives.Doubles;
import com.google.common.primitives.Ints;
import com.google.common.util.concurrent.Striped;
import io.roundpack.packing.hints.PoolRootRecord;
import io.roundpack.packing.lp.WarmStartRecords;
import io.roundpack.packing.node.PackingNode;
import io.roundpack.records.packing.PoolArgument;
import io.roundpack.search.WorkBudget;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.locks.Lock;
import java.util.stream.IntStream;

/**
 * Builds the start of the root from its record, once in each process: enumerating its pool takes up to seconds. The
 * result is a function of the record, and no task is charged for it, so the cache changes no task's output.
 */
final class RootNodes {
    private record Key(PackingNode root, PoolRootRecord record) {}

    private static final Cache<Key, PoolNode> NODES =
            CacheBuilder.newBuilder().maximumSize(16).softValues().build();

    private static final Striped<Lock> LOCKS = Striped.lock(64);

    private RootNodes() {}

    static PoolNode getRootNode(PackingNode root, PoolRootRecord record) {
        Key key = new Key(root, record);
        // The cache's own loading cannot be interrupted while it waits.
        Lock lock = LOCKS.get(key);
        try {
            lock.lockInterruptibly();
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new CancellationException("The task attempt was interrupted.");
        }
        try {
            PoolNode node = NODES.getIfPresent(key);
            if (node == null) {
                node = createNode(root, record);
                NODES.put(key, node);
            }
            return node;
        } finally {
            lock.unlock();
        }
    }

    private static PoolNode createNode(PackingNode root, PoolRootRecord record) {
        PatternPool core = new PatternPool(
                PoolSolver.countPricedCopies(root, record.getPricing()), WarmStartRecords.toPatterns(record.getCore()));
        Basis basis = new Basis(
                PoolPrices.fromFilter(record.getDuals()),
                Ints.toArray(record.getBasisList()),
                Doubles.toArray(record.getBasisWeightsList()));
        LpStart start = new LpStart(core, IntStream.range(0, core.size()).toArray(), basis);
        PoolArgument argument = null;
        if (record.hasDefinition()) {
            // The record is a hint, so the pool is enumerated and checked here.
            EnumeratedPool pool = EnumeratedPool.enumeratePool(
                    root, record.getDefinition(), List.of(), start, record.getTarget(), new WorkBudget(Long.MAX_VALUE));
            start = pool.start();
            argument = pool.argument();
        }
        return new PoolNode(List.of(), 0, start, argument);
    }
}
