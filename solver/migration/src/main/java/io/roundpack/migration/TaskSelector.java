package io.roundpack.migration;

import com.google.common.collect.Lists;
import com.google.common.math.IntMath;
import com.google.common.primitives.Ints;
import io.roundpack.migration.bound.MoveBounds;
import io.roundpack.migration.instance.MigrationInstance;
import io.roundpack.migration.proto.MigrationState;
import io.roundpack.migration.proto.MigrationTask;
import io.roundpack.migration.proto.MigrationTask.Method;
import io.roundpack.migration.proto.PlanRecord;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/** Chooses the tasks of one round of the migration phase. */
final class TaskSelector {
    /** A smaller part of the instance leaves an item too few others to exchange with. */
    private static final int MIN_ITEMS_PER_PART = 800;
    /** The last round that narrows down the host count for a limit on moves. */
    private static final int LAST_LIMIT_ROUND = 6;
    /** The last of those rounds that also aims at the limit itself, and the tasks that it takes for that. */
    private static final int LAST_LIMIT_AUCTION_ROUND = 3;

    private static final int LIMIT_TASK_COUNT = 2;
    /** The last round that searches for a plan without an obstacle unless that has just saved hosts, and the tasks that it takes for that. */
    private static final int LAST_EXECUTABLE_ROUND = 3;

    private static final int EXECUTABLE_TASK_COUNT = 2;
    /** The last round in which an instance without prices gets repairs, and rows for its trade-off table. */
    private static final int LAST_TRADE_OFF_ROUND = 3;
    /** The last round that attends to every open row of a decisive table, and the rows that a round takes at least. */
    private static final int LAST_ROW_ROUND = 3;

    private static final int MIN_ROW_TASK_COUNT = 8;
    /** In moves: a row that only informs gets a task if it is this far above its bound. */
    private static final int MIN_ROW_GAP = 20;
    /** An auction on a larger instance has too few sweeps in one task. */
    private static final int MAX_AUCTION_ITEM_COUNT = 20_000;
    /** The last pass of the shards, from 0, that a further proof joins. */
    private static final int LAST_SHARD_PROOF_PASS = 1;
    /** In moves, the prices of a host for the repacks of the first pass and of the others. Few slots take the first ones. */
    private static final List<Float> FIRST_REPACK_PRICES = List.of(400f, 120f, 1200f);

    private static final List<Float> LATER_REPACK_PRICES = List.of(6000f, 1500f, 25_000f, 3000f);
    /** Those for a poor plan of an instance without shards. */
    private static final List<Float> POOR_PLAN_REPACK_PRICES = List.of(400f, 1000f, 250f, 3000f);

    private static final List<Float> REDUCTION_PRICES = List.of(500f, 5000f);
    /** Later rounds reduce a plan that has at most this share more hosts than the first, and this many times fewer moves. */
    private static final double MAX_REDUCED_SHARE = 0.003;

    private static final double MIN_REDUCTION_RATIO = 2;
    private static final int LAST_REDUCTION_ROUND = 8;
    /** Annealing moves fewer VMs, and the overload search fails less often. So later passes prefer that. */
    private static final List<Method> REPAIR_METHODS = List.of(Method.INSTANCE_REPAIR, Method.OVERLOAD_REPAIR);

    private static final int REPACK_PASS_COUNT = 3;
    /** Branching gains a move or two. */
    private static final int MAX_BRANCHING_GAP = 12;

    private static final int MAX_BRANCHING_ITEM_COUNT = 100;

    /** Auctions end within a few moves of each other, so further tasks gain little. */
    private static final int SEARCH_TASK_COUNT = 4;

    private static final int ACYCLIC_TASK_COUNT = 2;
    /** The last round that searches, whatever the forecast, while no auction has placed every item. */
    private static final int LAST_FAILED_AUCTION_ROUND = 3;
    /** A gain that pays for fewer tasks does not pay for the time of a round. */
    private static final int MIN_PAYING_TASK_COUNT = 2;

    private final MigrationInstance migrationInstance;
    private final MigrationBudget migrationBudget;
    private final MigrationState state;
    private final PlanSet plans;
    private final MoveBounds bounds;
    private final TradeOffTable table;
    private final int minHostCount;
    private final int round;

    /**
     * @param minHostCount that of the {@link TradeOffTable}
     * @param round from 1
     */
    TaskSelector(MigrationState state, MoveBounds bounds, int minHostCount, int round) {
        migrationInstance = bounds.migrationInstance();
        migrationBudget = new MigrationBudget(migrationInstance);
        plans = new PlanSet(state, migrationInstance.getMigration());
        this.state = state;
        this.bounds = bounds;
        this.minHostCount = minHostCount;
        this.round = round;
        table = new TradeOffTable(bounds, minHostCount);
    }

    /** Returns {@code taskCount} openings. They divide the trade-off table, and the first one attends to the bound. */
    List<MigrationTask> selectOpenings(int taskCount) {
        int[] steps = table.listSteps();
        return IntStream.range(0, taskCount)
                .mapToObj(task -> createTask(Method.OPENING, selectEvery(steps, task, taskCount)).toBuilder()
                        .setPartIndex(task)
                        .build())
                .toList();
    }

    /** Returns a search on the incumbent's host count, and on more if such a plan may be delivered. */
    MigrationTask selectFallback() {
        boolean needsRows = new PlanGoal(migrationInstance.getMigration()).hasLimit() || table.isDecisive();
        if (!needsRows && migrationBudget.usesShards() && plans.plans().isEmpty()) {
            // A short repair of a large instance often fails, and the incumbent would then be the plan.
            return selectExchanges(minHostCount, 1).get(0);
        }
        IntStream steps =
                IntStream.concat(IntStream.of(0), needsRows ? IntStream.of(table.listSteps()) : IntStream.empty());
        return createTask(Method.REPAIR, table.listHostCounts(steps));
    }

    private int addHosts(int hostCount, int step) {
        return (int) Math.max(
                hostCount,
                Math.min(
                        migrationInstance.getHosts().getMaxUsefulCount(),
                        hostCount + (long) step * migrationInstance.getHosts().getHostStep()));
    }

    /** Returns a search for a plan without an obstacle, if one could be delivered instead of the known plans. */
    Optional<MigrationTask> selectExecutableSearch() {
        return plans.findLastBlockedHostCount(minHostCount, migrationInstance.getHosts()) >= minHostCount
                ? Optional.of(createTask(Method.EXECUTABLE, minHostCount))
                : Optional.empty();
    }

    /** Returns up to about {@code taskCount} tasks, or none if further work is unlikely to pay. Exchanges may use all of {@code slotCount}. */
    List<MigrationTask> selectTasks(int taskCount, int slotCount) {
        if (plans.plans().isEmpty()) {
            return selectOpenings(MigrationBudget.OPENING_COUNT);
        }
        List<MigrationTask> rowTasks = selectRowTasks(taskCount);
        List<MigrationTask> tasks = new ArrayList<>(
                selectPlanTasks(Math.max(SEARCH_TASK_COUNT, taskCount - rowTasks.size()), slotCount - rowTasks.size()));
        tasks.addAll(rowTasks);
        tasks.addAll(selectLimitProofs());
        tasks.addAll(selectLateReductions());
        if (round <= LAST_EXECUTABLE_ROUND || (hasSavedHosts() && migrationBudget.computeRemainingWork(state) > 0)) {
            selectExecutableSearch().ifPresent(task -> tasks.addAll(Collections.nCopies(EXECUTABLE_TASK_COUNT, task)));
        }
        // Round 1 is planned again only if it was shortened. A small gap is final only after a round with its whole
        // budget.
        return tasks.isEmpty() && round == 1 && hasGap() ? selectOpenings(MigrationBudget.OPENING_COUNT) : tasks;
    }

    /** Returns whether the last round has lowered the host count of the plan to deliver. */
    private boolean hasSavedHosts() {
        return state.getOutcomesCount() >= round - 1
                && state.getOutcomes(round - 3).getHostCount()
                        > plans.selectPlan().getHostCount();
    }

    private boolean hasGap() {
        int hostCount = Math.max(minHostCount, plans.selectPlan().getHostCount());
        return computeCost(hostCount) > bounds.computeBound(hostCount);
    }

    /** Spreads the tasks over the open rows of a decisive table. Successive rounds take other rows. */
    private List<MigrationTask> selectRowTasks(int taskCount) {
        int[] hostCounts = round > LAST_ROW_ROUND ? new int[0] : table.listOpenHostCounts(plans);
        int stride = Math.max(
                1, IntMath.divide(hostCounts.length, Math.max(taskCount, MIN_ROW_TASK_COUNT), RoundingMode.CEILING));
        return IntStream.of(selectEvery(hostCounts, round % stride, stride))
                .mapToObj(hostCount ->
                        createTask(migrationBudget.usesShards() ? Method.REPAIR : Method.TRADE_OFF, hostCount))
                .toList();
    }

    /** Returns the tasks for the plan that is to be delivered. */
    private List<MigrationTask> selectPlanTasks(int taskCount, int slotCount) {
        PlanRecord selected = plans.selectPlan();
        if (round <= LAST_LIMIT_ROUND
                && new PlanGoal(migrationInstance.getMigration()).hasLimit()
                && (!plans.isWithinLimit(selected) || selected.getHostCount() > minHostCount)) {
            List<MigrationTask> tasks = selectLimitTasks(selected, taskCount);
            if (!tasks.isEmpty()) {
                return tasks;
            }
        }
        int hostCount = Math.max(minHostCount, selected.getHostCount());
        List<MigrationTask> exchanges = selectExchanges(hostCount, slotCount);
        if (!exchanges.isEmpty()) {
            return exchanges;
        }
        if (isSettledByShards(hostCount)
                || !hasLargeGap(hostCount)
                || migrationBudget.computeRemainingWork(state) <= 0) {
            return List.of();
        }
        boolean avoidsCycles = round == 2
                && !migrationBudget.usesShards()
                && plans.findPlan(hostCount).orElseThrow().getTemporaryHostCount() == 1;
        Forecast forecast = new Forecast(state, round, computeCost(hostCount), bounds.computeBound(hostCount));
        int searchCount = (int) Math.min(
                forecast.computeSearchWork() / migrationBudget.computeSearchBudget(round),
                migrationBudget.usesShards() ? taskCount : SEARCH_TASK_COUNT);
        // An auction finds a plan without a temporary host by chance, whatever its penalty for cycles.
        searchCount = avoidsCycles ? SEARCH_TASK_COUNT : searchCount;
        boolean haveAuctionsFailed = !state.hasAuctionHostCount() || state.getAuctionHostCount() > hostCount;
        if (round <= LAST_FAILED_AUCTION_ROUND
                && !migrationBudget.usesShards()
                && haveAuctionsFailed
                && !forecast.isPoorPlanSettled()
                && forecast.cost() - forecast.bound() >= MIN_ROW_GAP) {
            // The estimate may then be far too high.
            searchCount = Math.max(searchCount, MIN_PAYING_TASK_COUNT);
        }
        List<MigrationTask> tasks = new ArrayList<>(
                Collections.nCopies(avoidsCycles ? ACYCLIC_TASK_COUNT : 0, createTask(Method.ACYCLIC, hostCount)));
        boolean needsProof = migrationBudget.usesRelaxation() && forecast.needsProof(searchCount > 0);
        if (needsProof) {
            tasks.addAll(selectProof(hostCount));
        }
        // With prices, the forecast has already decided that the gain pays for a round.
        if (searchCount >= (forecast.estimate() > 0 ? 1 : MIN_PAYING_TASK_COUNT)) {
            if (!needsProof
                    && migrationBudget.usesRelaxation()
                    && migrationInstance.getItemCount() <= MAX_BRANCHING_ITEM_COUNT
                    && forecast.cost() - forecast.bound() <= MAX_BRANCHING_GAP) {
                tasks.add(createTask(Method.BRANCHING, hostCount));
            }
            tasks.addAll(
                    migrationBudget.usesShards()
                            ? selectAnnealings(hostCount, searchCount)
                            : selectAuctions(hostCount, searchCount, haveAuctionsFailed, forecast.isPoorPlan()));
            if (round == 2 && hostCount == minHostCount && forecast.needsRepack()) {
                tasks.addAll(selectPoorPlanRepacks(searchCount));
            }
            if (migrationInstance.getRecord().getGoal().getMemoryCost() > 0) {
                tasks.addAll(Collections.nCopies(searchCount, createTask(Method.MEMORY, hostCount)));
            }
        }
        return tasks;
    }

    /** Returns at most {@code maxCount} exchanges on the plan of a large instance, unless they have stalled on it. */
    private List<MigrationTask> selectExchanges(int hostCount, int maxCount) {
        if (!migrationBudget.usesShards()) {
            return List.of();
        } else if (plans.findPlan(hostCount).isEmpty()) {
            return createParts(createTask(Method.EXCHANGE, hostCount).toBuilder(), 1);
        }
        return hasLargeGap(hostCount)
                        && ExchangeSearch.mayPay(
                                state.getExchange(), computeCost(hostCount), bounds.computeBound(hostCount))
                ? createExchanges(hostCount, maxCount)
                : List.of();
    }

    private List<MigrationTask> createExchanges(int hostCount, int maxCount) {
        MigrationTask.Builder task =
                createTask(Method.EXCHANGE, hostCount).toBuilder().setPlanCost(computeCost(hostCount));
        return ExchangeSearch.listPartCounts(migrationInstance.getItemCount(), maxCount).stream()
                .flatMap(partCount -> createParts(task, partCount).stream())
                .toList();
    }

    /** Annealing hardly improves the plan of an auction, unless it is for memory, which the auction ignores. */
    private boolean isSettledByShards(int hostCount) {
        return state.getShardSearch().getIsComplete()
                && !state.getShardSearch().getIsRestarted()
                && state.getShardSearch().getHostCount() == hostCount
                && migrationInstance.getRecord().getGoal().getMemoryCost() == 0;
    }

    private int computeCost(int hostCount) {
        return PlanGoal.computeMoveCost(plans.findPlan(hostCount).orElseThrow());
    }

    private boolean hasLargeGap(int hostCount) {
        return MigrationBudget.isLargeGap(computeCost(hostCount), bounds.computeBound(hostCount));
    }

    private List<MigrationTask> selectAuctions(int hostCount, int searchCount, boolean haveFailed, boolean isPoor) {
        List<MigrationTask> tasks = new ArrayList<>();
        for (int step = 1; round == 2 && step <= TradeOffTable.DEFAULT_RANGE; step *= 2) {
            int relaxedHostCount = addHosts(hostCount, step);
            if (computeCost(relaxedHostCount) - bounds.computeBound(relaxedHostCount) >= MIN_ROW_GAP) {
                tasks.add(createTask(Method.ROW, relaxedHostCount));
            }
        }
        // After two rounds of them, annealing and the auctions from the plan gain far more on such full hosts.
        int auctionCount = (isPoor || haveFailed) && round > 2 ? 0 : searchCount;
        for (int index = 0; index < auctionCount; index++) {
            tasks.add(createTask(Method.AUCTION, hostCount).toBuilder()
                    .setPartIndex(index + (haveFailed ? round : 1))
                    .build());
        }
        if (haveFailed || isPoor || (round > 2 && !migrationBudget.usesRelaxation())) {
            // These keep the tight patterns of the best plan, which an auction from the current placement rarely finds.
            tasks.add(createTask(Method.PLAN_AUCTION, hostCount).toBuilder()
                    .setPartIndex(haveFailed ? round : round - 1)
                    .build());
            tasks.add(createTask(Method.IMPROVEMENT, hostCount));
        }
        return tasks;
    }

    private List<MigrationTask> selectPoorPlanRepacks(int maxCount) {
        double hostCount =
                minHostCount / migrationInstance.getInstance().getHostSupply().getMeanCost();
        return POOR_PLAN_REPACK_PRICES.stream()
                .limit(migrationBudget.suitsPatternLp(hostCount) ? maxCount : 0)
                .map(price -> createTask(Method.REPACK, minHostCount).toBuilder()
                        .setMaxHostPrice(price)
                        .build())
                .toList();
    }

    /** Only stable prices can be divided among tasks, since a part cannot adjust them. */
    private List<MigrationTask> selectProof(int hostCount) {
        int partCount = state.getRelaxation().getHostCount() == hostCount
                ? migrationBudget.countProofParts(state.getRelaxation().getPassWork(), round)
                : 0;
        // After a whole round of adjustments, a further one gains less than the round that it may lose.
        return partCount > 1 || (partCount == 1 && round > 2)
                ? createParts(createTask(Method.PROOF, hostCount).toBuilder(), Math.max(2, partCount))
                : List.of(createTask(Method.PRICING, hostCount));
    }

    /** Returns the tasks on the whole instance that join a pass of the shards, unless an earlier pass has had them. */
    List<MigrationTask> selectPassTasks(boolean hasMoveLimit) {
        List<MigrationTask> tasks = new ArrayList<>();
        boolean isFirst = plans.plans().isEmpty();
        if (!hasMoveLimit) {
            tasks.addAll(selectExchanges(minHostCount, 1));
        }
        if (isFirst && migrationInstance.getRecord().getSchedule().hasWindowSeconds()) {
            tasks.add(createTask(Method.WINDOW, minHostCount));
        }
        if (isFirst || bounds.certificates().isEmpty()) {
            tasks.add(createTask(Method.BOXES, minHostCount));
        }
        if (hasMoveLimit
                && migrationInstance.getRecord().hasMaxMoves()
                && migrationBudget.canProveBound()
                && !state.hasLimitRelaxation()) {
            tasks.add(createTask(Method.LIMIT_PRICES, minHostCount));
        }
        return tasks;
    }

    /** Returns at most {@code slotCount} searches on the whole instance for a pass of the shards. They reach host counts that its auctions miss. */
    List<MigrationTask> selectRepacks(int slotCount) {
        return state.getShardSearch().getWholePassCount() < REPACK_PASS_COUNT
                ? selectRepacks(state.getShardSearch().getPassCount(), slotCount)
                : List.of();
    }

    /** One task saves only a few hosts, so a region's reductions go on after its passes, while they could save many moves. */
    private List<MigrationTask> selectLateReductions() {
        List<PlanRecord> front = plans.plans();
        if (!migrationBudget.isRegion()
                || round > LAST_REDUCTION_ROUND
                || new PlanGoal(migrationInstance.getMigration()).hasLimit()
                || !migrationBudget.suitsPatternLp(minHostCount
                        / migrationInstance.getInstance().getHostSupply().getMeanCost())
                || front.size() < 2
                || front.get(1).getHostCount() <= minHostCount
                || front.get(1).getHostCount() > (1 + MAX_REDUCED_SHARE) * minHostCount
                || front.get(0).getMovesCount()
                        < MIN_REDUCTION_RATIO * front.get(1).getMovesCount()) {
            return List.of();
        }
        return REDUCTION_PRICES.stream()
                .map(price -> createTask(Method.REDUCTION, minHostCount).toBuilder()
                        .setMaxHostPrice(price)
                        .setPartIndex(round)
                        .build())
                .toList();
    }

    /** Returns the tasks that follow the passes if all rounds so far were shortened, and a gap is left. */
    List<MigrationTask> selectRepetition(int slotCount) {
        int hostCount = Math.max(minHostCount, plans.selectPlan().getHostCount());
        if (!hasGap()) {
            return List.of();
        }
        List<MigrationTask> repacks = hostCount == minHostCount ? selectRepacks(0, slotCount) : List.of();
        return repacks.isEmpty() ? createExchanges(hostCount, slotCount) : repacks;
    }

    private List<MigrationTask> selectRepacks(int pass, int slotCount) {
        double hostCount =
                minHostCount / migrationInstance.getInstance().getHostSupply().getMeanCost();
        List<MigrationTask.Builder> tasks = new ArrayList<>();
        if (!migrationBudget.isRegion() && migrationBudget.suitsPatternLp(hostCount)) {
            for (float price : pass == 0 ? FIRST_REPACK_PRICES : LATER_REPACK_PRICES) {
                tasks.add(createTask(Method.REPACK, minHostCount).toBuilder().setMaxHostPrice(price));
            }
        }
        if (pass > 0 && migrationBudget.suitsPatternLp(hostCount)) {
            for (int index = 0; index < REDUCTION_PRICES.size(); index++) {
                tasks.add(
                        Math.min(tasks.size(), 2 * index + 1),
                        createTask(Method.REDUCTION, minHostCount).toBuilder()
                                .setMaxHostPrice(REDUCTION_PRICES.get(index)));
            }
        }
        if (pass > 0 || !migrationBudget.suitsPatternLp(hostCount)) {
            for (Method method : pass == 0 ? REPAIR_METHODS : Lists.reverse(REPAIR_METHODS)) {
                tasks.add(createTask(method, minHostCount).toBuilder());
            }
        }
        return tasks.stream()
                .limit(slotCount)
                .map(task -> task.setPartIndex(pass).build())
                .toList();
    }

    /** Returns the tasks of round 2 that raise the bound within the limit on moves, if the plan to deliver is far from it. */
    private List<MigrationTask> selectLimitProofs() {
        PlanRecord selected = plans.selectPlan();
        int hostCount = selected.getHostCount();
        if (round != 2 || !migrationInstance.getRecord().hasMaxMoves() || !plans.isWithinLimit(selected)) {
            return List.of();
        }
        int bound = Math.max(migrationBudget.usesShards() ? 0 : minHostCount, bounds.computeHostBound(hostCount));
        if (migrationBudget.isNearLimitBound(
                hostCount, bound, migrationInstance.getHosts().getHostStep())) {
            return List.of();
        }
        List<MigrationTask> tasks = new ArrayList<>();
        if (!migrationBudget.usesShards()) {
            tasks.add(createTask(Method.BOXES, minHostCount));
        }
        float maxPrice = migrationBudget.computeCheapHostPrice(hostCount);
        if (migrationBudget.usesShards()
                ? state.hasLimitRelaxation() && state.getLimitRelaxation().getHostPrice() <= maxPrice
                : migrationBudget.canProveBound()) {
            tasks.addAll(createParts(
                    createTask(Method.LIMIT_PROOF, hostCount - 1).toBuilder().setMaxHostPrice(maxPrice),
                    migrationBudget.countProofParts()));
        }
        return tasks;
    }

    /** Returns the parts of a proof for the {@code freeSlotCount} slots that a pass of the shards leaves. */
    List<MigrationTask> selectShardProof(int freeSlotCount) {
        boolean isFirst = !state.hasProofEffort();
        if (!isFirst && state.getShardSearch().getPassCount() > LAST_SHARD_PROOF_PASS) {
            return List.of();
        }
        float price = isFirst
                ? migrationBudget.computeCheapHostPrice(minHostCount)
                : state.getProofEffort().getMaxHostPrice();
        return createParts(
                createTask(Method.PROOF, minHostCount).toBuilder().setMaxHostPrice(price),
                migrationBudget.countShardProofParts(minHostCount, price, freeSlotCount));
    }

    private List<MigrationTask> selectAnnealings(int hostCount, int taskCount) {
        if (round > LAST_TRADE_OFF_ROUND) {
            return createImprovements(hostCount, taskCount);
        }
        List<MigrationTask> tasks = createImprovements(hostCount, (taskCount + 1) / 2);
        // Where repairs fail, the trade-off table gets its rows by giving the best plan further hosts.
        for (int step = TradeOffTable.DEFAULT_RANGE; step > 1 && tasks.size() < taskCount - 1; step /= 2) {
            int relaxedHostCount = addHosts(hostCount, step);
            if (plans.findPlan(relaxedHostCount).orElseThrow().getHostCount() == hostCount) {
                tasks.add(createTask(round % 2 == 0 ? Method.REPAIR : Method.IMPROVEMENT, relaxedHostCount));
            }
        }
        return addRepairs(tasks, hostCount, taskCount);
    }

    /** Divides the host counts between the most that have exceeded the limit on moves and the fewest that have met it. */
    private List<MigrationTask> selectLimitTasks(PlanRecord selected, int taskCount) {
        int high = plans.isWithinLimit(selected) ? selected.getHostCount() - 1 : table.computeMaxUsefulHostCount();
        int low = plans.findPlan(high).orElseThrow().getHostCount();
        while (low <= high && bounds.computeBound(low) > plans.goal().getMaxMoves()) {
            low = table.advanceHostCount(low, high);
        }
        List<MigrationTask> tasks = new ArrayList<>();
        if (plans.isWithinLimit(selected) && round > LAST_LIMIT_AUCTION_ROUND && !hasSavedHosts()) {
            return List.of();
        } else if (plans.isWithinLimit(selected) && low == high && !migrationBudget.usesShards()) {
            return List.of(createTask(Method.TRADE_OFF, high), createTask(Method.AUCTION, high));
        }
        if (low < high
                && round <= LAST_LIMIT_AUCTION_ROUND
                && !migrationBudget.usesShards()
                && plans.isWithinLimit(selected)) {
            for (int attempt = 0; attempt < LIMIT_TASK_COUNT; attempt++) {
                tasks.add(createTask(Method.LIMIT, low).toBuilder()
                        .setPartIndex(attempt + LIMIT_TASK_COUNT * round)
                        .build());
            }
        }
        // Each host count gets two methods. Rounds alternate, so that few tasks try more counts.
        int levelCount = (taskCount + 1) / 2;
        Method firstMethod = migrationBudget.usesShards() ? Method.REPAIR : Method.TRADE_OFF;
        Method secondMethod =
                migrationInstance.getItemCount() > MAX_AUCTION_ITEM_COUNT ? Method.IMPROVEMENT : Method.AUCTION;
        for (int task = 0; task < taskCount && low <= high; task++) {
            int hostCount = high - (int) ((high - low + 1L) * (task / 2 * 2 + round % 2) / (2 * levelCount));
            tasks.add(createTask(task % 2 == 0 ? firstMethod : secondMethod, hostCount));
        }
        return tasks;
    }

    /** The tasks divide the instance among themselves. Otherwise each of them tries the whole. */
    private List<MigrationTask> createImprovements(int hostCount, int count) {
        int partCount = Ints.constrainToRange(migrationInstance.getItemCount() / MIN_ITEMS_PER_PART, 1, count);
        return new ArrayList<>(createParts(createTask(Method.IMPROVEMENT, hostCount).toBuilder(), partCount));
    }

    private static List<MigrationTask> createParts(MigrationTask.Builder task, int partCount) {
        return IntStream.range(0, partCount)
                .mapToObj(index ->
                        task.clone().setPartCount(partCount).setPartIndex(index).build())
                .toList();
    }

    private List<MigrationTask> addRepairs(List<MigrationTask> tasks, int hostCount, int taskCount) {
        tasks.addAll(Collections.nCopies(Math.max(0, taskCount - tasks.size()), createTask(Method.REPAIR, hostCount)));
        return tasks;
    }

    private MigrationTask createTask(Method method, int... hostCounts) {
        return MigrationTask.newBuilder()
                .setMethod(method)
                .addAllHostCounts(Ints.asList(hostCounts))
                .setRound(round)
                .build();
    }

    private static int[] selectEvery(int[] values, int firstIndex, int stride) {
        return IntStream.iterate(firstIndex, index -> index < values.length, index -> index + stride)
                .map(index -> values[index])
                .toArray();
    }
}
