package io.roundpack.packing.region;

import com.google.common.primitives.Doubles;
import com.google.common.primitives.Ints;
import io.roundpack.packing.strategy.PlanningContext;
import io.roundpack.search.WorkBudget;

/**
 * Chooses the length of a round and the number of its shards. One large shard gains more than several small ones for the same
 * work, so each slot gets one.
 */
final class ShardSizes {
    /** With less, a dive loses more than its LP gains. */
    private static final double MIN_WORK_PER_ITEM = 400_000;

    /** Later rounds last this share of all rounds before them: small gains need precise LPs, and each commit stores a placement. */
    private static final double ELAPSED_WORK_SHARE = 0.07;

    private static final double MAX_ROUND_SECONDS = 10;

    private ShardSizes() {}

    /** Returns the work units per slot with which a round covers all items, or else the most that a round may take. */
    static long selectBudget(PlanningContext context) {
        double shardSize = Math.max(
                context.parameters().getMinShardItemCount(),
                (double) context.root().countItems() / context.limits().slotCount());
        return (long) Doubles.constrainToRange(
                Math.max(
                        MIN_WORK_PER_ITEM * shardSize,
                        ELAPSED_WORK_SHARE * context.hints().getRegion().getElapsedWork()),
                1,
                MAX_ROUND_SECONDS * WorkBudget.UNITS_PER_SECOND);
    }

    /** Returns into how many shards {@code itemCount} items are divided. More than {@code slotCount} do not all run in one round. */
    static int countShards(PlanningContext context, int itemCount, int slotCount, long budget) {
        int maxCount = Math.max(1, itemCount / Math.max(1, context.parameters().getMinShardItemCount()));
        // The other kinds of task take slots, which must not leave a few items without a shard.
        int affordableCount = (int) (0.6 * MIN_WORK_PER_ITEM * itemCount / budget);
        return Ints.constrainToRange(Math.max(slotCount, affordableCount), 1, maxCount);
    }
}
