package io.roundpack.migration.shards;

import com.google.common.math.IntMath;
import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import io.roundpack.migration.columns.Draft;
import io.roundpack.migration.columns.Drafts;
import io.roundpack.migration.instance.Indexes;
import io.roundpack.migration.instance.MigrationInstance;
import io.roundpack.migration.limit.LimitPrices;
import io.roundpack.migration.proto.MigrationResult;
import io.roundpack.migration.proto.MigrationTask;
import io.roundpack.migration.proto.ShardResult;
import io.roundpack.migration.proto.ShardSearchRecord;
import io.roundpack.migration.proto.ShardTask;
import io.roundpack.packing.node.SeededRandom;
import io.roundpack.search.HeuristicTask;
import io.roundpack.search.Refinement;
import io.roundpack.search.RoundLimits;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BinaryOperator;

/**
 * The driver's side of the search from the current placement. It holds a draft on the incumbent's host count. A pass deals
 * that into shards, each of which one task improves, and the next pass deals it differently and pays more for the items
 * that are still left out. See journal/move-shards.md.
 */
public final class ShardSearch {
    /** A smaller shard offers an item too few partners, and the tables of a larger one exceed the cache. */
    private static final int MIN_SHARD_SIZE = 2500;

    private static final int MAX_SHARD_SIZE = 5000;
    private static final int MAX_ATTEMPT_COUNT = 4;

    /** Few moves need few partners, but gain from every hole that they can choose. */
    private static final int MAX_LIMITED_SHARD_SIZE = 12_500;

    private static final long LIMITED_WORK_PER_ITEM = 400_000;
    private static final long LIMITED_WORK_PER_MOVE = 3_000_000;
    /** Several shards together get this share of the limit, and the driver takes back the most expensive of all their hosts. */
    private static final double SHARED_LIMIT_SHARE = 1.02;

    /** That of the first pass. Each further one has twice as much, up to a limit. */
    private static final long WORK_PER_ITEM = 1_000_000;

    private static final int MAX_WORK_FACTOR = 4;
    /** No further pass gives a task more than this, or than the first pass has. */
    private static final long MAX_TASK_WORK = 10_000_000_000L;
    /** A complete draft is searched again until its passes have had this share of the work of one. */
    public static final double MIN_WHOLE_PASS_COUNT = 0.3;

    /** A pass that leaves more than this share of the unplaced size has stalled. */
    private static final double STALLED_SHARE = 0.75;

    private static final int MAX_STALLED_COUNT = 2;
    private static final int MAX_PASS_COUNT = 20;
    private static final int RESERVED_PASS_COUNT = 8;
    /** The incumbent of a region usually has few moves, and its search for hosts gains from all the time that it gets. */
    private static final int REGION_ROUND_COUNT = 3;

    private static final double MAX_RESERVE_SHARE = 0.4;

    private final MigrationInstance migrationInstance;
    private final ShardSearchRecord record;
    private final Draft draft;

    public ShardSearch(MigrationInstance migrationInstance, ShardSearchRecord record) {
        this.migrationInstance = migrationInstance;
        this.record = record;
        draft = new Draft(
                migrationInstance, Ints.toArray(record.getHostsList()), Ints.toArray(record.getActiveHostsList()));
    }

    /** Starts from the current placement on the ascending {@code activeHosts}, whose objective is {@code hostCount}. */
    public static ShardSearch startSearch(MigrationInstance migrationInstance, int hostCount, int[] activeHosts) {
        return new ShardSearch(
                migrationInstance,
                writeDraft(
                        ShardSearchRecord.newBuilder().setHostCount(hostCount),
                        Drafts.keepItems(migrationInstance, activeHosts)));
    }

    /** Returns the search whose only pass aims at the fewest hosts within {@code moveLimit} moves. No pass may have changed the draft. */
    public ShardSearch limitMoves(int moveLimit) {
        return new ShardSearch(
                migrationInstance, record.toBuilder().setMoveLimit(moveLimit).build());
    }

    /** As {@link #limitMoves(int)}, for a further pass under a limit after those of {@code previous}. */
    public ShardSearch limitMoves(int moveLimit, ShardSearchRecord previous) {
        return new ShardSearch(
                migrationInstance,
                record.toBuilder()
                        .setMoveLimit(moveLimit)
                        .setWholePassCount(previous.getWholePassCount())
                        .build());
    }

    /** Returns the search that has one more pass, from the feasible {@code placement}, whose tight patterns it can keep. */
    public ShardSearch restartSearch(int[] placement) {
        return new ShardSearch(
                migrationInstance,
                writeDraft(
                        record.toBuilder().setIsFinished(false).setIsRestarted(true),
                        Drafts.fromPlacement(migrationInstance, placement)));
    }

    /** Returns the search that has no further pass, because another one has a plan with few moves on its host count. */
    public ShardSearch finishSearch() {
        return new ShardSearch(
                migrationInstance,
                record.toBuilder()
                        .setIsFinished(true)
                        .setIsComplete(true)
                        .setIsRestarted(false)
                        .build());
    }

    private static ShardSearchRecord writeDraft(ShardSearchRecord.Builder record, Draft draft) {
        return record.clearHosts()
                .addAllHosts(Ints.asList(draft.hostByItem))
                .clearActiveHosts()
                .addAllActiveHosts(Ints.asList(draft.activeHosts))
                .build();
    }

    public ShardSearchRecord getRecord() {
        return record.getIsFinished()
                ? record.toBuilder().clearHosts().clearActiveHosts().build()
                : record;
    }

    /** Returns the draft with further hosts for the items that it leaves out. */
    public int[] createPlacement() {
        return Drafts.completeDraft(migrationInstance, draft);
    }

    /** @param exchangeBudget that of the rounds that follow the only pass of most regions */
    public static Refinement.Reserve estimateReserve(
            int itemCount, boolean isRegion, long exchangeBudget, RoundLimits limits) {
        int shardCount = countShards(itemCount, limits.slotCount());
        long budget = WORK_PER_ITEM * itemCount / shardCount;
        if (!isRegion) {
            return new Refinement.Reserve(RESERVED_PASS_COUNT, budget, shardCount, MAX_RESERVE_SHARE);
        }
        long passBudget =
                Math.max(exchangeBudget, budget * IntMath.divide(shardCount, limits.slotCount(), RoundingMode.CEILING));
        return new Refinement.Reserve(
                REGION_ROUND_COUNT,
                (passBudget + (REGION_ROUND_COUNT - 1) * exchangeBudget) / REGION_ROUND_COUNT,
                Math.min(shardCount, limits.slotCount()));
    }

    private static int countShards(int itemCount, int slotCount) {
        int waveCount = IntMath.divide(itemCount, MAX_SHARD_SIZE * slotCount, RoundingMode.CEILING);
        return Ints.constrainToRange(itemCount / MIN_SHARD_SIZE, 1, waveCount * slotCount);
    }

    /** Returns the tasks of the next pass. Slots that no shard needs repeat the others with their own seeds. */
    public List<HeuristicTask> planPass(RoundLimits limits) {
        if (record.hasMoveLimit() || record.getIsRestarted()) {
            // From the incumbent, an item can return only if its origin is in its shard.
            return planPass(
                    IntMath.divide(migrationInstance.getItemCount(), MAX_LIMITED_SHARD_SIZE, RoundingMode.CEILING),
                    limits);
        }
        return planPass(countShards(migrationInstance.getItemCount(), limits.slotCount()), limits);
    }

    /** As {@link #planPass(RoundLimits)}, with at most {@code shardCount} shards. */
    public List<HeuristicTask> planPass(int shardCount, RoundLimits limits) {
        int pass = record.getPassCount();
        int wholePassCount = (int) record.getWholePassCount();
        int hostLimit = record.hasMoveLimit()
                ? LimitPrices.countCandidateHosts(migrationInstance)
                : migrationInstance.getHosts().getListedCount();
        List<Shard> shards = new ShardDealer(migrationInstance, draft, hostLimit, pass == 0, new SeededRandom(pass))
                .dealShards(shardCount).stream()
                        .filter(shard -> pass == 0 || draft.isComplete() || hasUnplacedItem(shard))
                        .toList();
        int[][] vmsByItem = Indexes.groupIndexes(
                migrationInstance.getVms().stream().mapToInt(vm -> vm.item).toArray(),
                migrationInstance.getItemCount());
        int attemptCount = Ints.constrainToRange(limits.slotCount() / shards.size(), 1, MAX_ATTEMPT_COUNT);
        int[] moveLimits = record.hasMoveLimit() ? divideLimit(shards, vmsByItem) : new int[0];
        List<HeuristicTask> tasks = new ArrayList<>();
        for (int index = 0; index < shards.size(); index++) {
            int itemCount = shards.get(index).items.length;
            long work = record.hasMoveLimit()
                    ? LIMITED_WORK_PER_ITEM * itemCount
                            + LIMITED_WORK_PER_MOVE * Math.min(moveLimits[index], itemCount / 2)
                    : WORK_PER_ITEM * itemCount;
            long factor = record.hasMoveLimit() ? 1 : Math.min(1L << wholePassCount, MAX_WORK_FACTOR);
            long budget = Longs.constrainToRange(
                    limits.minBudget(), Math.max(work, Math.min(factor * work, MAX_TASK_WORK)), MAX_WORK_FACTOR * work);
            ShardTask.Builder task = shards.get(index)
                    .createTask(migrationInstance, vmsByItem, draft)
                    .setTask(MigrationTask.newBuilder()
                            .setMethod(MigrationTask.Method.SHARD)
                            .addHostCounts(record.getHostCount())
                            .setPartIndex(index)
                            .setPartCount(shards.size())
                            .setRound(1))
                    .setPlannedWork(budget);
            if (record.hasMoveLimit()) {
                task.setMoveLimit(moveLimits[index]);
            }
            int firstAttempt = record.hasMoveLimit() ? 0 : (attemptCount > 2 ? 1 : 2) + 2 * wholePassCount;
            for (int attempt = 0; attempt < attemptCount; attempt++) {
                task.setAttempt(firstAttempt + attempt % MAX_ATTEMPT_COUNT);
                tasks.add(HeuristicTask.createStandalone(
                        "migration_shard", task.build().toByteString(), budget));
            }
        }
        return tasks;
    }

    /** Each shard gets the moves that its overloads and rules take, and of the others a part in proportion to its items. */
    private int[] divideLimit(List<Shard> shards, int[][] vmsByItem) {
        int[] keptHosts = Drafts.keepAllItems(migrationInstance).hostByItem;
        int[] limits = new int[shards.size()];
        double freeCount = record.getMoveLimit() - migrationInstance.countMovedVms(keptHosts);
        double share = (shards.size() > 1 ? SHARED_LIMIT_SHARE : 1) / migrationInstance.getItemCount();
        for (int index = 0; index < limits.length; index++) {
            Shard shard = shards.get(index);
            long forcedCount = Arrays.stream(shard.items)
                    .flatMap(item -> Arrays.stream(vmsByItem[item]))
                    .mapToObj(migrationInstance.getVms()::get)
                    .filter(vm -> keptHosts[vm.item] != vm.host && shard.hasHost(vm.host))
                    .count();
            limits[index] = (int) Math.max(0, Math.round(forcedCount + share * freeCount * shard.items.length));
        }
        return limits;
    }

    private boolean hasUnplacedItem(Shard shard) {
        return Arrays.stream(shard.items).anyMatch(item -> draft.hostByItem[item] == MigrationInstance.NO_HOST);
    }

    /** Returns the search after a pass, of whose tasks any may be missing from {@code results}. Only a pass with all its shards ends it. */
    public ShardSearch mergeResults(List<MigrationResult> results) {
        if (results.isEmpty()) {
            return this;
        }
        Map<Integer, ShardResult> bestByShard = new TreeMap<>();
        for (MigrationResult result : results) {
            bestByShard.merge(
                    result.getTask().getPartIndex(),
                    result.getShard(),
                    BinaryOperator.minBy(Comparator.comparingDouble(ShardResult::getUnplacedSize)
                            .thenComparingInt(ShardResult::getExcessMoveCount)
                            .thenComparingInt(ShardResult::getObjective)
                            .thenComparingInt(ShardResult::getMovedCount)));
        }
        int[] hostByItem = draft.hostByItem.clone();
        BitSet activeHosts = new BitSet();
        Arrays.stream(draft.activeHosts).forEach(activeHosts::set);
        for (ShardResult shard : bestByShard.values()) {
            for (int index = 0; index < shard.getItemsCount(); index++) {
                hostByItem[shard.getItems(index)] = shard.getHosts(index);
            }
            shard.getDealtHostsList().forEach(activeHosts::clear);
            shard.getActiveHostsList().forEach(activeHosts::set);
        }
        Draft merged =
                new Draft(migrationInstance, hostByItem, activeHosts.stream().toArray());
        int shardCount = results.get(0).getTask().getPartCount();
        boolean hasAllShards = bestByShard.size() == shardCount;
        float workShare = (float) (bestByShard.values().stream()
                        .mapToDouble(ShardResult::getWorkShare)
                        .sum()
                / shardCount);
        ShardSearchRecord.Builder next = record.toBuilder()
                .setPassCount(record.getPassCount() + 1)
                .setWholePassCount(record.getWholePassCount() + workShare)
                .setStalledCount(
                        merged.unplacedSize > STALLED_SHARE * draft.unplacedSize
                                ? record.getStalledCount() + (hasAllShards ? workShare : 0)
                                : 0)
                .setIsComplete(merged.isComplete());
        if (record.hasMoveLimit() || !hasAllShards) {
            return new ShardSearch(
                    migrationInstance,
                    writeDraft(
                            next.setIsFinished(hasAllShards && next.getWholePassCount() >= MIN_WHOLE_PASS_COUNT),
                            merged));
        }
        // Rounding leaves less than a host in each shard. More than that takes larger shards, which have no time.
        int maxStalledCount = migrationInstance.getItemCount() > MAX_LIMITED_SHARD_SIZE
                        && merged.unplacedSize * MIN_SHARD_SIZE > migrationInstance.getItemCount()
                ? 1
                : MAX_STALLED_COUNT;
        next.setIsFinished(
                merged.isComplete()
                        ? next.getWholePassCount() >= MIN_WHOLE_PASS_COUNT || next.getPassCount() >= MAX_PASS_COUNT
                        : next.getStalledCount() >= maxStalledCount || next.getPassCount() >= MAX_PASS_COUNT);
        return new ShardSearch(migrationInstance, writeDraft(next, merged));
    }
}
