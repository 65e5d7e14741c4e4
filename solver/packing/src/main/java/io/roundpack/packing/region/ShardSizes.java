package io.roundpack.packing.region;

import com.google.common.math.IntMath;
import com.google.common.primitives.Doubles;
import com.google.common.primitives.Ints;
import io.roundpack.packing.strategy.PlanningContext;
import io.roundpack.search.WorkBudget;
import java.math.RoundingMode;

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

    /** When other kinds of task take slots, the shards first grow until an item has only this share of its work. */
    private static final double MIN_WORK_SHARE = 0.6;

    /** Pricing gets slower with the size of a shard, so one above this size needs this much work. */
    private static final int LARGE_SHARD_ITEM_COUNT = 5000;

    private static final double LARGE_SHARD_WORK_PER_ITEM = 500_000;

    /** The dive of a much larger shard does not finish within the longest round, and gains nothing. See journal/shards.md. */
    private static final int MAX_SHARD_ITEM_COUNT = 20_000;

    /** With more, the tasks are shorter than the driver's share of a round, and each round gains less. */
    private static final int MAX_SHARD_COUNT = 40;

    /** The bounds of a region take the other slots. A large shard that lacked their share of the work would gain nothing. */
    private static final double REGION_SLOT_SHARE = 0.7;

    private static final int NEAR_SEED_COUNT = 4;
    private static final int GROWTH_PERIOD = 5;

    private ShardSizes() {}

    /** Each stalled round doubles the shards, until they start small again. */
    private static int selectGrowth(PlanningContext context) {
        return 1 << (context.hints().getRegion().getStalledRoundCount() % GROWTH_PERIOD);
    }

    private static double estimateShardCount(PlanningContext context) {
        double slotShare = PlanningContext.isRegion(context.root(), context.parameters()) ? REGION_SLOT_SHARE : 1;
        return Math.min(MAX_SHARD_COUNT, slotShare * context.limits().slotCount());
    }

    /** Returns the work units per slot with which a round covers all items, or else the most that a round may take. */
    static long selectBudget(PlanningContext context) {
        double shardSize = Math.max(
                        context.parameters().getMinShardItemCount(),
                        (double) context.root().countItems() / estimateShardCount(context))
                * selectGrowth(context);
        return (long) Doubles.constrainToRange(
                Math.max(
                        MIN_WORK_PER_ITEM * shardSize,
                        ELAPSED_WORK_SHARE * context.hints().getRegion().getElapsedWork()),
                1,
                MAX_ROUND_SECONDS * WorkBudget.UNITS_PER_SECOND);
    }

    /** Returns into how many shards {@code itemCount} items are divided. More than {@code slotCount} do not all run in one round. */
    static int countShards(PlanningContext context, int itemCount, int slotCount, long budget) {
        return countShards(
                itemCount, slotCount, budget, context.parameters().getMinShardItemCount(), selectGrowth(context));
    }

    /**
     * As {@link #countShards(PlanningContext, int, int, long)}, for the first pass of a region from its current hosts. Its
     * shards are as large as the budget allows: an item that leaves its origin for lack of a partner rarely returns.
     */
    static int countFirstShards(PlanningContext context, int itemCount, long budget) {
        return countShards(itemCount, 1, budget, context.parameters().getMinShardItemCount(), 1);
    }

    /** The best of several seeds has fewer moves. See journal/near-incumbents.md. */
    static int countNearTasks(PlanningContext context, int shardCount, int slotCount) {
        return Math.max(countTasks(context, shardCount, slotCount), Math.min(slotCount, NEAR_SEED_COUNT * shardCount));
    }

    /** Without a cost for moves, further seeds of a shard gain next to nothing, and the round waits for the slowest of them. See journal/shards.md. */
    static int countTasks(PlanningContext context, int shardCount, int slotCount) {
        return Math.max(shardCount, context.limitSlots(slotCount, MAX_SHARD_COUNT));
    }

    static int countShards(int itemCount, int slotCount, long budget, int minShardItemCount, int growth) {
        int maxCount = Math.max(1, itemCount / Math.max(1, minShardItemCount));
        int minCount = IntMath.divide(itemCount, MAX_SHARD_ITEM_COUNT, RoundingMode.CEILING);
        int affordableCount = (int) Math.max(
                MIN_WORK_SHARE * MIN_WORK_PER_ITEM * itemCount / budget,
                Math.min((double) itemCount / LARGE_SHARD_ITEM_COUNT, LARGE_SHARD_WORK_PER_ITEM * itemCount / budget));
        return Ints.constrainToRange(
                Ints.max(Ints.min(slotCount, maxCount, MAX_SHARD_COUNT) / growth, affordableCount, minCount),
                1,
                maxCount);
    }
}
