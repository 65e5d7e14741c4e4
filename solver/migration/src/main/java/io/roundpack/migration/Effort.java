package io.roundpack.migration;

import com.google.common.primitives.Doubles;
import com.google.common.primitives.Longs;
import io.roundpack.migration.fleet.Fleet;
import io.roundpack.migration.proto.MigrationState;
import io.roundpack.migration.proto.ProofEffort;
import io.roundpack.search.RoundLimits;
import io.roundpack.search.WorkBudget;

/** How much work the migration phase gets, by the size of the fleet and the gap in moves. See journal/move-effort.md. */
record Effort(int itemCount, boolean limitsMoves) {
    /** Two attempts leave few ordinary instances to luck. */
    static final int OPENING_COUNT = 2;

    private static final int MIN_TASK_COUNT = 4;
    /** Further independent attempts gain almost nothing. */
    private static final int MAX_TASK_COUNT = 32;

    private static final int FIRST_TASK_COUNT = 8;

    /** Pricing takes work in proportion to the hosts times the items, so a larger fleet is only annealed. */
    private static final int MAX_RELAXED_ITEM_COUNT = 2500;

    private static final long OPENING_WORK_PER_ITEM = 1_000_000;
    private static final long MAX_ANNEALED_OPENING_WORK = WorkBudget.UNITS_PER_SECOND;
    private static final long ROUND_WORK_PER_ITEM = 3_000_000;
    private static final long MAX_ROUND_WORK = 6 * WorkBudget.UNITS_PER_SECOND;
    private static final long MIN_WORK = WorkBudget.UNITS_PER_SECOND / 50;
    private static final long MIN_DIVE_WORK_PER_ITEM = 500_000;
    private static final int MIN_INCOMPLETE_DIVE_ITEM_COUNT = 200;
    private static final long TOTAL_WORK_PER_ITEM = 600_000_000;
    /** Where a further round would wait for a launch, the opening may take this many times longer. */
    private static final int MAX_OPENING_FACTOR = 4;

    private static final int MAX_LAUNCH_FACTOR = 10;
    /** In moves. */
    private static final int FULL_BUDGET_GAP = 40;

    private static final double MIN_BUDGET_SHARE = 0.33;

    /** A gap is large from this many moves on, and from this share of the moves. */
    private static final int MIN_LARGE_GAP = 6;

    /** The first further round costs the most, relative to the opening. */
    private static final int MIN_OPENING_GAP = 10;

    private static final int MIN_UNPROVEN_OPENING_GAP = 30;

    private static final double MIN_LARGE_GAP_SHARE = 0.03;
    /** A gap is closing if the last rounds have removed this share of it, and more than one move. */
    private static final double MIN_CLOSED_SHARE = 0.1;

    private static final int CLOSING_ROUND_COUNT = 2;

    private static final float MIN_HOST_PRICE_LIMIT = 30;
    private static final float HOST_PRICE_FACTOR = 1.5f;
    private static final int FIRST_PART_COUNT = 3;
    private static final int MAX_WIDTH_LEVEL = 3;

    Effort(Fleet fleet) {
        this(fleet.getItemCount(), fleet.getRecord().hasMaxMoves());
    }

    /** Returns whether a plan of {@code cost} is so near the {@code estimate} of its bound that little can be gained. */
    static boolean isNearEstimate(int cost, double estimate) {
        return cost - estimate < MIN_OPENING_GAP;
    }

    /** Returns whether the opening has left much to gain, or much to prove. */
    static boolean needsRounds(int cost, int bound, double estimate) {
        return !isNearEstimate(cost, Math.max(bound, estimate)) || cost - bound >= MIN_UNPROVEN_OPENING_GAP;
    }

    static boolean isLargeGap(int cost, int bound) {
        return cost - bound >= Math.max(MIN_LARGE_GAP, MIN_LARGE_GAP_SHARE * cost);
    }

    /** Returns whether a limit has left a task so little {@code work} that annealing gains more than an incomplete dive. */
    boolean isTooShortForDives(long work) {
        return itemCount >= MIN_INCOMPLETE_DIVE_ITEM_COUNT && work < MIN_DIVE_WORK_PER_ITEM * itemCount;
    }

    boolean usesRelaxation() {
        return itemCount <= MAX_RELAXED_ITEM_COUNT;
    }

    /** {@code minBudget} is the work that a task can do in the time of a launch. */
    long computeOpeningBudget(long minBudget) {
        long budget = Math.max(MIN_WORK, OPENING_WORK_PER_ITEM * itemCount);
        return usesRelaxation()
                ? Longs.constrainToRange(minBudget / MAX_OPENING_FACTOR, budget, MAX_OPENING_FACTOR * budget)
                : MAX_ANNEALED_OPENING_WORK;
    }

    /** A small gap starts with short tasks, and each further round makes them longer. */
    long computeRoundBudget(MigrationState state, RoundLimits limits) {
        long budget = Longs.constrainToRange(ROUND_WORK_PER_ITEM * itemCount, MIN_WORK, MAX_ROUND_WORK);
        double share = (double) findGap(state, limits) * Math.max(1, limits.round() - 1) / FULL_BUDGET_GAP;
        return Longs.constrainToRange(
                limits.minBudget(),
                (long) (Doubles.constrainToRange(share, MIN_BUDGET_SHARE, 1) * (double) budget),
                MAX_LAUNCH_FACTOR * budget);
    }

    /** A host is worth more than a few moves, so a search that reaches its limit leaves time only for short dives. */
    long computeReservedBudget(RoundLimits limits) {
        return computeRoundBudget(MigrationState.getDefaultInstance(), limits) / (usesRelaxation() ? 2 : 1);
    }

    /** Returns the gap that the round works on, or the greatest int if that says nothing about its difficulty. */
    private int findGap(MigrationState state, RoundLimits limits) {
        int count = Math.min(state.getGapsCount(), limits.round() - 1);
        return count == 0 || limitsMoves || !usesRelaxation() ? Integer.MAX_VALUE : state.getGaps(count - 1);
    }

    /** Rounds widen one by one, as far as the gap and the remaining work allow. A large fleet needs its parts at once. */
    int countTasks(MigrationState state, RoundLimits limits) {
        int width = usesRelaxation() ? FIRST_TASK_COUNT * (limits.round() - 1) : MAX_TASK_COUNT;
        long affordableCount = computeRemainingWork(state) / computeRoundBudget(state, limits);
        return (int) Math.max(
                MIN_TASK_COUNT,
                Longs.min(width, MAX_TASK_COUNT, limits.slotCount(), findGap(state, limits) / 2, affordableCount));
    }

    /** Returns the work that the rounds after {@code state} may still take. */
    long computeRemainingWork(MigrationState state) {
        return TOTAL_WORK_PER_ITEM * Math.min(itemCount, MAX_RELAXED_ITEM_COUNT) - state.getWorkUnits();
    }

    /** Returns whether the rounds before {@code round} give a reason for it. */
    static boolean isClosing(MigrationState state, int round) {
        int count = Math.min(state.getGapsCount(), round - 1);
        if (count <= CLOSING_ROUND_COUNT) {
            return true;
        }
        int earlierGap = state.getGaps(count - 1 - CLOSING_ROUND_COUNT);
        return state.getGaps(count - 1) <= Math.min(earlierGap - 2, (1 - MIN_CLOSED_SHARE) * earlierGap);
    }

    static int countProofParts(ProofEffort effort) {
        return FIRST_PART_COUNT << effort.getWidthLevel();
    }

    /**
     * The trees of exact pricing grow steeply with the price of a host. So after a pass that was late at {@code hostPrice},
     * the next one has a lower price and more tasks. After one in time, the limit rises again.
     */
    static ProofEffort adaptProofEffort(ProofEffort effort, float hostPrice, boolean wasLate) {
        if (wasLate) {
            return ProofEffort.newBuilder()
                    .setMaxHostPrice(Math.max(MIN_HOST_PRICE_LIMIT, hostPrice / HOST_PRICE_FACTOR))
                    .setWidthLevel(Math.min(MAX_WIDTH_LEVEL, effort.getWidthLevel() + 1))
                    .build();
        }
        return effort.hasMaxHostPrice()
                ? effort.toBuilder()
                        .setMaxHostPrice(HOST_PRICE_FACTOR * effort.getMaxHostPrice())
                        .build()
                : effort;
    }
}
