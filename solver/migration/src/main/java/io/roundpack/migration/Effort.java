package io.roundpack.migration;

import com.google.common.primitives.Doubles;
import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import io.roundpack.migration.fleet.Fleet;
import io.roundpack.migration.proto.MigrationState;
import io.roundpack.migration.proto.MigrationTask;
import io.roundpack.migration.proto.ProofEffort;
import io.roundpack.migration.shards.ShardSearch;
import io.roundpack.search.RoundLimits;
import io.roundpack.search.WorkBudget;

/** The methods, lengths and widths that suit the size of a fleet. {@link Forecast} decides whether a round is worth them. */
record Effort(int itemCount, boolean limitsMoves, boolean hasCosts) {
    /** Two attempts leave few ordinary instances to luck. */
    static final int OPENING_COUNT = 2;

    private static final int MIN_TASK_COUNT = 4;
    /** Further independent attempts gain almost nothing. */
    private static final int MAX_TASK_COUNT = 32;

    private static final int FIRST_TASK_COUNT = 8;

    /** Pricing takes work in proportion to the hosts times the items, so a larger fleet is only annealed. */
    private static final int MAX_RELAXED_ITEM_COUNT = 4000;
    /** In a larger fleet, a pass of exact pricing that a round can afford does not beat the counting bound. */
    private static final int MAX_PROVEN_ITEM_COUNT = 2500;

    private static final int MAX_UNSHARDED_ITEM_COUNT = 4000;

    private static final long OPENING_WORK_PER_ITEM = 1_000_000;
    private static final long MAX_ANNEALED_OPENING_WORK = WorkBudget.UNITS_PER_SECOND;
    private static final long ROUND_WORK_PER_ITEM = 3_000_000;
    private static final long MAX_ROUND_WORK = 6_000_000_000L;
    private static final long MIN_WORK = WorkBudget.UNITS_PER_SECOND / 50;
    private static final long MIN_DIVE_WORK_PER_ITEM = 500_000;
    private static final int MIN_INCOMPLETE_DIVE_ITEM_COUNT = 200;
    private static final long TOTAL_WORK_PER_ITEM = 600_000_000;
    /** Where a further round would wait for a launch, the opening may take this many times longer. */
    private static final int MAX_OPENING_FACTOR = 4;

    private static final int MAX_LAUNCH_FACTOR = 10;
    /** A dive needs more work the more VMs it moves. These factors limit that, relative to the work for the items. */
    private static final long ROUND_WORK_PER_MOVE = 20_000_000;

    private static final double MIN_ROUND_FACTOR = 0.6;
    private static final double MAX_ROUND_FACTOR = 1.6;
    /** A row of the trade-off table has more room than the plan to deliver. */
    private static final int ROW_WORK_DIVISOR = 3;

    /** A gap is large from this many moves on, and from this share of the moves. */
    private static final int MIN_LARGE_GAP = 6;

    private static final double MIN_LARGE_GAP_SHARE = 0.03;

    private static final float MIN_HOST_PRICE_LIMIT = 30;
    private static final float HOST_PRICE_FACTOR = 2;
    private static final int ITEMS_PER_PROOF_PART = 300;

    Effort(Fleet fleet) {
        this(
                fleet.getItemCount(),
                fleet.getRecord().hasMaxMoves(),
                fleet.getInstance().getHostSupply().hasCosts());
    }

    static boolean isLargeGap(int cost, int bound) {
        return cost - bound >= Math.max(MIN_LARGE_GAP, MIN_LARGE_GAP_SHARE * cost);
    }

    /** Returns whether a limit has left a task so little {@code work} that annealing gains more than an incomplete dive. */
    boolean isTooShortForDives(long work) {
        return itemCount >= MIN_INCOMPLETE_DIVE_ITEM_COUNT && work < MIN_DIVE_WORK_PER_ITEM * itemCount;
    }

    /** A large fleet, or one with costs, has only the counting bound. */
    boolean isLarge() {
        return hasCosts || itemCount > MAX_PROVEN_ITEM_COUNT;
    }

    /** Returns whether the phase begins with a {@link ShardSearch} instead of the opening. */
    boolean usesShards() {
        return itemCount > MAX_UNSHARDED_ITEM_COUNT;
    }

    boolean usesRelaxation() {
        return itemCount <= MAX_RELAXED_ITEM_COUNT;
    }

    /** {@code minBudget} is the work that a task can do in the time of a launch. */
    private long computeOpeningBudget(long minBudget) {
        long budget = Math.max(MIN_WORK, OPENING_WORK_PER_ITEM * itemCount);
        return usesRelaxation()
                ? Longs.constrainToRange(minBudget / MAX_OPENING_FACTOR, budget, MAX_OPENING_FACTOR * budget)
                : MAX_ANNEALED_OPENING_WORK;
    }

    /** Returns the work of a task after the opening, where launches are cheap. */
    long computeSearchBudget(MigrationState state) {
        double itemWork = (double) ROUND_WORK_PER_ITEM * itemCount;
        double moveWork = (double) ROUND_WORK_PER_MOVE * state.getRelaxation().getEstimate();
        double work = state.hasRelaxation() && !limitsMoves
                ? Doubles.constrainToRange(moveWork, MIN_ROUND_FACTOR * itemWork, MAX_ROUND_FACTOR * itemWork)
                : itemWork;
        return Longs.constrainToRange((long) work, MIN_WORK, MAX_ROUND_WORK);
    }

    long computeTaskBudget(MigrationTask.Method method, MigrationState state, RoundLimits limits) {
        if (method == MigrationTask.Method.OPENING) {
            return computeOpeningBudget(limits.minBudget());
        }
        long budget = computeSearchBudget(state);
        return Longs.constrainToRange(
                limits.minBudget(),
                method == MigrationTask.Method.ROW ? budget / ROW_WORK_DIVISOR : budget,
                MAX_LAUNCH_FACTOR * budget);
    }

    /** A host is worth more than a few moves, so a search that reaches its limit leaves time only for short dives. */
    long computeReservedBudget(RoundLimits limits) {
        return computeTaskBudget(MigrationTask.Method.DIVE, MigrationState.getDefaultInstance(), limits)
                / (usesRelaxation() ? 2 : 1);
    }

    /** Returns the most tasks that a round can use. Rounds widen one by one. */
    int countTasks(RoundLimits limits) {
        int width = FIRST_TASK_COUNT * (limits.round() - (usesRelaxation() ? 1 : 0));
        return Ints.constrainToRange(Math.min(width, limits.slotCount()), MIN_TASK_COUNT, MAX_TASK_COUNT);
    }

    /** Returns the work that the rounds after {@code state} may still take. */
    long computeRemainingWork(MigrationState state) {
        return TOTAL_WORK_PER_ITEM * Math.min(itemCount, MAX_PROVEN_ITEM_COUNT) - state.getWorkUnits();
    }

    int countProofParts() {
        return Math.max(2, itemCount / ITEMS_PER_PROOF_PART);
    }

    /**
     * The trees of exact pricing grow steeply with the price of a host. So after a pass that was late at {@code hostPrice},
     * the next one has a lower price. After one in time, the limit rises again.
     */
    static ProofEffort adaptProofEffort(ProofEffort effort, float hostPrice, boolean wasLate) {
        if (wasLate) {
            return ProofEffort.newBuilder()
                    .setMaxHostPrice(Math.max(MIN_HOST_PRICE_LIMIT, hostPrice / HOST_PRICE_FACTOR))
                    .build();
        }
        return effort.hasMaxHostPrice()
                ? effort.toBuilder()
                        .setMaxHostPrice(HOST_PRICE_FACTOR * effort.getMaxHostPrice())
                        .build()
                : effort;
    }
}
