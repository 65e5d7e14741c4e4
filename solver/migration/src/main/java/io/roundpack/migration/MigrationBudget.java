package io.roundpack.migration;

import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import io.roundpack.migration.instance.MigrationInstance;
import io.roundpack.migration.proto.MigrationState;
import io.roundpack.migration.proto.MigrationTask;
import io.roundpack.migration.proto.ProofEffort;
import io.roundpack.migration.shards.ShardSearch;
import io.roundpack.search.RoundLimits;
import io.roundpack.search.WorkBudget;

/** The methods, lengths and widths that suit the size of an instance. {@link Forecast} decides whether a round is worth them. */
record MigrationBudget(int itemCount, boolean limitsMoves, boolean hasCosts) {
    /** Two attempts leave few ordinary instances to luck. */
    static final int OPENING_COUNT = 2;

    private static final int MIN_TASK_COUNT = 4;
    /** Further independent attempts gain almost nothing. */
    private static final int MAX_TASK_COUNT = 32;

    private static final int FIRST_TASK_COUNT = 8;

    /** Above this, the opening is too long to follow a task of the search, whose result a later round usually replaces. */
    private static final int MAX_UNSHARDED_ITEM_COUNT = 2500;
    /** Each host's tree reads every item, so the work of a proof grows with the square of the instance. */
    private static final int MAX_PROVEN_ITEM_COUNT = 12_000;

    /** A larger instance is too slow for the searches on the whole of it. */
    private static final int MIN_REGION_ITEM_COUNT = 20_000;

    private static final double MAX_REPACKED_PATTERN_SIZE = 12;
    /** That of the first pass. A large instance has one dive in it, since other tasks try higher prices. */
    private static final long REPACK_WORK_PER_ITEM = 530_000;

    private static final long MIN_REPACK_WORK = 3_000_000_000L;
    private static final int LATER_REPACK_FACTOR = 2;
    private static final long MAX_INSTANCE_REPAIR_WORK = 4_000_000_000L;

    /** For the incumbent, and for a plan. */
    private static final long EXCHANGE_WORK_PER_ITEM = 400_000;

    private static final long EXCHANGE_WORK_PER_MOVE = 800_000;
    static final long MAX_EXCHANGE_WORK = 6_000_000_000L;

    private static final double MAX_LIMIT_GAP_SHARE = 0.003;
    private static final long BOX_WORK_PER_ITEM = 200_000;
    private static final long MAX_BOX_WORK = 2_000_000_000;
    private static final long LIMIT_PRICE_WORK_PER_ITEM = 400_000;
    /** That of a part. The trees take all of it on hosts with four VMs, and a tenth of it on hosts with ten. */
    private static final long LIMIT_PROOF_WORK = 3_500_000_000L;

    private static final long OPENING_WORK_PER_ITEM = 1_400_000;
    private static final long BASE_WORK_PER_ITEM = 1_000_000;
    /** The first plan waits for the opening. */
    private static final long MAX_OPENING_WORK = 1_500_000_000L;
    /** The trees and auctions of a small instance are not smaller in proportion, so it has this many times the work per item, up to a limit. */
    private static final int SMALL_INSTANCE_FACTOR = 2;

    private static final int SMALL_INSTANCE_ITEM_COUNT = 400;
    /** What the opening spends on an auction: at least, for each move that it may save, and at most. */
    private static final long MIN_AUCTION_WORK_PER_ITEM = 100_000;

    private static final long AUCTION_WORK_PER_MOVE = 15_000_000;
    /** The work that a proof may take for each move that it adds to the bound, and in all. */
    private static final long PROOF_WORK_PER_MOVE = 100_000_000;

    private static final long MAX_PROOF_WORK = 16_000_000_000L;
    /** The most that a leaf stores of its trees. Each later round copies them. */
    private static final long MAX_RECORD_BYTES = 4 << 20;

    /** The tree of a host is hardly smaller in a small instance. So a task that stabilizes prices has this budget, unless its instance is tiny. */
    private static final long MIN_PRICING_WORK = 2_000_000_000L;

    private static final long PRICING_WORK_PER_ITEM = 10_000_000;
    /** The budget of a part of a proof exceeds its projected work by this factor. */
    private static final double PROOF_PART_SLACK = 1.6;

    private static final long ROUND_WORK_PER_ITEM = 2_000_000;
    private static final long MAX_ROUND_WORK = 6_000_000_000L;
    /** Each further round is for an instance on which the earlier ones have failed, and has this much more work, up to a limit. */
    private static final int MAX_ROUND_FACTOR = 2;

    private static final long MIN_WORK = WorkBudget.UNITS_PER_SECOND / 50;
    private static final long MIN_PRICING_WORK_PER_ITEM = 500_000;
    private static final int MIN_SLOW_PRICING_ITEM_COUNT = 200;
    private static final long TOTAL_WORK_PER_ITEM = 600_000_000;
    /** Where a further round would wait for a launch, the opening may take this many times longer. */
    private static final int MAX_OPENING_FACTOR = 4;

    private static final int MAX_LAUNCH_FACTOR = 10;
    /** A row of the trade-off table has more room than the plan to deliver. */
    private static final int ROW_WORK_DIVISOR = 8;

    /** A gap is large from this many moves on, and from this share of the moves. */
    private static final int MIN_LARGE_GAP = 6;

    private static final double MIN_LARGE_GAP_SHARE = 0.03;

    private static final float MIN_HOST_PRICE_LIMIT = 10;
    private static final float HOST_PRICE_FACTOR = 2;
    private static final int ITEMS_PER_PROOF_PART = 250;
    /** In moves: up to this mean price of an item, most trees are small, and prove about 80% of the converged bound. */
    private static final float CHEAP_MEAN_PRICE = 4;
    /** That of a part of a proof beside the shards. */
    private static final long MIN_SHARD_PROOF_WORK = 3_000_000_000L;

    private static final long SHARD_PROOF_WORK_PER_ITEM = 600_000;
    /** The rest of a part's work is for its prices. */
    private static final double TREE_SHARE = 0.5;
    /** The work of one host's tree at the cheap price and 1,000 items: below this many items for each host, and from there on. */
    private static final int MIN_DENSE_ITEM_COUNT = 6;

    private static final double SPARSE_TREE_WORK = 14e6;
    private static final double DENSE_TREE_WORK = 6e6;
    /** After the auctions of the shards, annealing gains little. */
    private static final long TOTAL_SHARDED_WORK_PER_ITEM = 50_000_000;

    MigrationBudget(MigrationInstance migrationInstance) {
        this(
                migrationInstance.getItemCount(),
                new PlanGoal(migrationInstance.getMigration()).hasLimit(),
                migrationInstance.getInstance().getHostSupply().hasCosts());
    }

    static boolean isLargeGap(int cost, int bound) {
        return cost - bound >= Math.max(MIN_LARGE_GAP, MIN_LARGE_GAP_SHARE * cost);
    }

    /** Returns whether a limit has left a task so little {@code work} that it gains more by spending all of it on the plan. */
    boolean isTooShortForPrices(long work) {
        return itemCount >= MIN_SLOW_PRICING_ITEM_COUNT && work < MIN_PRICING_WORK_PER_ITEM * itemCount;
    }

    /** The relaxation limits the number of hosts, not their cost. Without it there is only the counting bound. */
    boolean canProveBound() {
        return !hasCosts && itemCount <= MAX_PROVEN_ITEM_COUNT;
    }

    /** Returns whether the phase begins with a {@link ShardSearch} instead of the opening. */
    boolean usesShards() {
        return itemCount > MAX_UNSHARDED_ITEM_COUNT;
    }

    boolean isRegion() {
        return itemCount > MIN_REGION_ITEM_COUNT;
    }

    /** Returns whether {@code hostCount} hosts have so few items each that the pattern LP packs them better than local search. */
    boolean suitsPatternLp(double hostCount) {
        return itemCount < MAX_REPACKED_PATTERN_SIZE * hostCount;
    }

    /** Returns whether {@code hostCount} is within one host, which adds {@code hostStep}, or within a small share of {@code bound}. */
    boolean isNearLimitBound(int hostCount, int bound, int hostStep) {
        return hostCount - bound <= Math.max(hostStep, MAX_LIMIT_GAP_SHARE * bound);
    }

    /** Returns whether the rounds pass on prices. */
    boolean usesRelaxation() {
        return canProveBound() && !usesShards();
    }

    private int countWeightedItems() {
        return Math.max(itemCount, Math.min(SMALL_INSTANCE_FACTOR * itemCount, SMALL_INSTANCE_ITEM_COUNT));
    }

    /** Returns the work of which the opening's steps that only inform or break ties get their shares. They always use those up. */
    long computeBaseWork() {
        return Math.max(MIN_WORK, BASE_WORK_PER_ITEM * itemCount);
    }

    /** Returns the work for an auction of the opening that may save up to {@code moveCount} moves. */
    long computeAuctionWork(int moveCount) {
        return MIN_AUCTION_WORK_PER_ITEM * itemCount + AUCTION_WORK_PER_MOVE * moveCount;
    }

    /** Returns the work for the trees of all hosts that is worth raising the bound by {@code moveCount}. */
    static long computeMaxProofWork(int moveCount) {
        return Math.min(MAX_PROOF_WORK, PROOF_WORK_PER_MOVE * moveCount);
    }

    /** Returns the bytes that each of {@code partCount} parts of a proof may record. The trees of a large instance exceed any limit. */
    long computeRecordBytes(int partCount) {
        return usesShards() ? 0 : MAX_RECORD_BYTES / Math.max(1, partCount);
    }

    /** Returns the number of tasks of {@code round} that close trees of {@code passWork} together. */
    int countProofParts(long passWork, int round) {
        return (int) Math.min(
                MAX_TASK_COUNT, Math.ceil(PROOF_PART_SLACK * (double) passWork / (double) computeSearchBudget(round)));
    }

    /** {@code minBudget} is the work that a task can do in the time of a launch. */
    private long computeOpeningBudget(long minBudget) {
        long budget = Longs.constrainToRange(OPENING_WORK_PER_ITEM * countWeightedItems(), MIN_WORK, MAX_OPENING_WORK);
        return Longs.constrainToRange(minBudget / MAX_OPENING_FACTOR, budget, MAX_OPENING_FACTOR * budget);
    }

    /** Returns the work of a task in {@code round}, from 2, where launches are cheap. */
    long computeSearchBudget(int round) {
        int factor = limitsMoves ? 1 : Ints.constrainToRange(round - 1, 1, MAX_ROUND_FACTOR);
        return Longs.constrainToRange(factor * ROUND_WORK_PER_ITEM * countWeightedItems(), MIN_WORK, MAX_ROUND_WORK);
    }

    long computeTaskBudget(MigrationTask task, RoundLimits limits) {
        if (task.getMethod() == MigrationTask.Method.OPENING) {
            return computeOpeningBudget(limits.minBudget());
        }
        if (task.getMethod() == MigrationTask.Method.EXCHANGE) {
            long budget = computeExchangeBudget(task);
            return Longs.constrainToRange(limits.minBudget(), budget, MAX_LAUNCH_FACTOR * budget);
        } else if (task.getMethod() == MigrationTask.Method.BOXES || task.getMethod() == MigrationTask.Method.WINDOW) {
            return Longs.constrainToRange(BOX_WORK_PER_ITEM * itemCount, MIN_WORK, MAX_BOX_WORK);
        } else if (task.getMethod() == MigrationTask.Method.REPACK && usesShards()) {
            return Math.max(MIN_REPACK_WORK, REPACK_WORK_PER_ITEM * itemCount)
                    * (task.getPartIndex() == 0 ? 1 : LATER_REPACK_FACTOR);
        } else if (task.getMethod() == MigrationTask.Method.INSTANCE_REPAIR
                || task.getMethod() == MigrationTask.Method.REDUCTION
                || task.getMethod() == MigrationTask.Method.OVERLOAD_REPAIR) {
            return Math.min(MAX_INSTANCE_REPAIR_WORK, BASE_WORK_PER_ITEM * itemCount)
                    * (task.getPartIndex() == 0 ? 1 : 2);
        } else if (task.getMethod() == MigrationTask.Method.LIMIT_PRICES) {
            return LIMIT_PRICE_WORK_PER_ITEM * itemCount;
        } else if (task.getMethod() == MigrationTask.Method.LIMIT_PROOF) {
            return LIMIT_PROOF_WORK * Math.min(itemCount, 2 * ITEMS_PER_PROOF_PART) / (2 * ITEMS_PER_PROOF_PART);
        }
        long budget = task.getMethod() == MigrationTask.Method.PROOF && usesShards()
                ? computeShardProofBudget()
                : computeSearchBudget(task.getRound());
        if (task.getMethod() == MigrationTask.Method.PRICING) {
            budget = Math.max(budget, Math.min(PRICING_WORK_PER_ITEM * itemCount, MIN_PRICING_WORK));
        }
        return Longs.constrainToRange(
                limits.minBudget(),
                task.getMethod() == MigrationTask.Method.ROW ? budget / ROW_WORK_DIVISOR : budget,
                MAX_LAUNCH_FACTOR * budget);
    }

    /** Returns the work of an exchange where launches are cheap. A part has as much as the whole instance. */
    long computeExchangeBudget(MigrationTask task) {
        return Math.min(
                MAX_EXCHANGE_WORK,
                task.hasPlanCost() ? EXCHANGE_WORK_PER_MOVE * task.getPlanCost() : EXCHANGE_WORK_PER_ITEM * itemCount);
    }

    /** A host is worth more than a few moves, so a search that reaches its limit leaves time only for short auctions. */
    long computeReservedBudget(RoundLimits limits) {
        long budget = computeSearchBudget(2);
        return Longs.constrainToRange(limits.minBudget(), budget, MAX_LAUNCH_FACTOR * budget) * 3 / 4;
    }

    /** Returns the most tasks that a round can use. Rounds widen one by one. */
    int countTasks(RoundLimits limits) {
        int width = FIRST_TASK_COUNT * (limits.round() - 1);
        return Ints.constrainToRange(Math.min(width, limits.slotCount()), MIN_TASK_COUNT, MAX_TASK_COUNT);
    }

    /** Returns the work that the rounds after {@code state} may still take. */
    long computeRemainingWork(MigrationState state) {
        return (usesShards() ? TOTAL_SHARDED_WORK_PER_ITEM : TOTAL_WORK_PER_ITEM) * itemCount - state.getWorkUnits();
    }

    int countProofParts() {
        return Math.max(2, itemCount / ITEMS_PER_PROOF_PART);
    }

    /** Returns how many of {@code freeSlotCount} slots prove a bound beside the shards: none, unless they are likely to suffice. */
    int countShardProofParts(int hostCount, float hostPrice, int freeSlotCount) {
        double hostWork = itemCount < MIN_DENSE_ITEM_COUNT * hostCount ? SPARSE_TREE_WORK : DENSE_TREE_WORK;
        double work =
                hostCount * hostWork * Math.sqrt(itemCount / 1000.0) * hostPrice / computeCheapHostPrice(hostCount);
        int partCount =
                (int) Math.min(MAX_TASK_COUNT, 1 + Math.ceil(work / TREE_SHARE / (double) computeShardProofBudget()));
        return canProveBound() && 2 * freeSlotCount >= partCount ? Math.min(partCount, freeSlotCount) : 0;
    }

    private long computeShardProofBudget() {
        return Math.max(MIN_SHARD_PROOF_WORK, SHARD_PROOF_WORK_PER_ITEM * itemCount);
    }

    /** Returns the limit on the price of one of {@code hostCount} hosts for a proof that is likely to be in time. */
    float computeCheapHostPrice(int hostCount) {
        return CHEAP_MEAN_PRICE * (float) itemCount / (float) hostCount;
    }

    /**
     * The trees of exact pricing grow steeply with the price of a host. So after a {@code proof} that was late at {@code
     * hostPrice}, the next one has a lower price. After one in time, the limit rises again.
     */
    static ProofEffort adaptProofEffort(MigrationTask proof, float hostPrice, boolean wasLate) {
        ProofEffort.Builder migrationBudget = ProofEffort.newBuilder();
        if (wasLate) {
            float price = hostPrice > 0 ? hostPrice : proof.getMaxHostPrice();
            migrationBudget.setMaxHostPrice(Math.max(MIN_HOST_PRICE_LIMIT, price / HOST_PRICE_FACTOR));
        } else if (proof.hasMaxHostPrice()) {
            migrationBudget.setMaxHostPrice(HOST_PRICE_FACTOR * proof.getMaxHostPrice());
        }
        return migrationBudget.build();
    }
}
