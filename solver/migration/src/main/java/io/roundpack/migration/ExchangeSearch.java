package io.roundpack.migration;

import io.roundpack.migration.exchange.ExchangeAnnealer;
import io.roundpack.migration.exchange.HostParts;
import io.roundpack.migration.proto.ExchangeRecord;
import io.roundpack.migration.proto.MigrationResult;
import io.roundpack.migration.proto.MigrationTask;
import io.roundpack.packing.node.SeededRandom;
import io.roundpack.search.WorkBudget;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * The steps that lower the moves of a large instance's plan with the {@link ExchangeAnnealer}. A round tries several partitions of the
 * hosts: few parts let more items return, and many have more work for each. See journal/move-exchanges.md.
 */
record ExchangeSearch(Findings findings) {
    /** In moves. */
    private static final double TEMPERATURE = 0.3;

    /** A smaller part offers an item too few partners. */
    private static final int MIN_PART_ITEM_COUNT = 2500;
    /** Each partition has at most the inverse of this share of the parts of the next finer one. */
    private static final int PART_COUNT_RATIO = 4;
    /** A round that saves fewer moves, or less of the plan's cost, has stalled. */
    private static final int MIN_GAIN = 20;

    private static final double MIN_GAIN_SHARE = 0.01;
    /** The exchanges on the incumbent have little work for each item, and stall only below this share of that gain. */
    private static final double FIRST_GAIN_SHARE = 0.3;
    /** With less of their planned work, they do not stall at all. */
    private static final double MIN_FIRST_WORK_SHARE = 0.1;
    /** In moves. Exchanges close only a small part of the gap of a plan that has been searched. */
    private static final int MIN_GAP = 10 * MIN_GAIN;
    /** The rest of the budget of a task that offers a plan is for the order. */
    private static final double SEARCH_SHARE = 0.85;

    /** Returns the part counts of a round's partitions, which take at most {@code slotCount} tasks or one. The first is 1. */
    static List<Integer> listPartCounts(int itemCount, int slotCount) {
        List<Integer> partCounts = new ArrayList<>(List.of(1));
        int freeCount = slotCount - 1;
        for (int count = Math.min(freeCount, itemCount / MIN_PART_ITEM_COUNT);
                count > 1;
                count = Math.min(freeCount, count / PART_COUNT_RATIO)) {
            partCounts.add(count);
            freeCount -= count;
        }
        return partCounts;
    }

    /** Returns whether a plan of {@code cost} is far enough from its {@code bound}, and is not the one on which {@code record} has stalled. */
    static boolean mayPay(ExchangeRecord record, int cost, int bound) {
        return cost - bound >= MIN_GAP
                && (!record.hasStalledCost()
                        || Math.abs(cost - record.getStalledCost()) > computeMinGain(record.getStalledCost()));
    }

    private static double computeMinGain(int cost) {
        return Math.max(MIN_GAIN, MIN_GAIN_SHARE * cost);
    }

    /** Anneals the part of {@code task}, and adds the changes to {@code result}. If there is no plan yet, it offers one instead. */
    void searchPart(MigrationTask task, ExchangeRecord record, WorkBudget budget, MigrationResult.Builder result) {
        int hostCount = task.getHostCounts(0);
        long plannedWork = new MigrationBudget(findings.migrationInstance).computeExchangeBudget(task);
        result.setWorkShare((float) Math.min(1, (double) budget.getRemaining() / plannedWork));
        int[] start = findings.findPlacement(hostCount);
        int[] hostByItem = start.clone();
        int[][] parts = HostParts.partitionHosts(
                findings.migrationInstance, start, task.getPartCount(), new SeededRandom(record.getRoundCount()));
        boolean hasPlan = task.hasPlanCost();
        result.setSavedMoveCount(ExchangeAnnealer.lowerMoves(
                findings.migrationInstance,
                hostByItem,
                parts[task.getPartIndex()],
                TEMPERATURE,
                findings.random,
                hasPlan ? budget : budget.createSlice((long) (SEARCH_SHARE * budget.getRemaining()))));
        if (hasPlan) {
            AnnealingSearch.reportChanges(start, hostByItem, result);
        } else {
            findings.offerPlacement(hostByItem, budget);
        }
    }

    /** Offers the changes of the partition that has saved the most. Any of its parts may be missing. No other result may have been added. */
    void joinParts(List<MigrationResult> results, WorkBudget budget) {
        findBestPartition(results)
                .filter(parts -> parts.get(0).getTask().hasPlanCost() && sumSavedMoves(parts) > 0)
                .ifPresent(parts -> new AnnealingSearch(findings).joinChanges(parts, budget));
    }

    /** Returns the record after a round whose {@code results} have all been added, if it had exchanges. */
    Optional<ExchangeRecord> computeProgress(ExchangeRecord record, List<MigrationResult> results) {
        return findBestPartition(results).map(parts -> {
            MigrationResult result = parts.get(0);
            MigrationTask task = result.getTask();
            int cost = findings.computeCost(task.getHostCounts(0));
            int startCost = task.hasPlanCost()
                    ? task.getPlanCost()
                    : result.getPlansList().stream()
                                    .mapToInt(PlanGoal::computeMoveCost)
                                    .min()
                                    .orElse(0)
                            + result.getSavedMoveCount();
            double minGain =
                    computeMinGain(startCost) * result.getWorkShare() * (task.hasPlanCost() ? 1 : FIRST_GAIN_SHARE);
            ExchangeRecord.Builder next = ExchangeRecord.newBuilder().setRoundCount(record.getRoundCount() + 1);
            // The order of the moves may have lost what the exchanges have saved.
            if (Math.min(sumSavedMoves(parts), startCost - cost) <= minGain
                    && (task.hasPlanCost() || result.getWorkShare() >= MIN_FIRST_WORK_SHARE)) {
                next.setStalledCost(startCost);
            }
            return next.build();
        });
    }

    private static Optional<List<MigrationResult>> findBestPartition(List<MigrationResult> results) {
        return results.stream()
                .filter(result -> result.getTask().getMethod() == MigrationTask.Method.EXCHANGE)
                .collect(Collectors.groupingBy(
                        result -> result.getTask().getPartCount(), TreeMap::new, Collectors.toList()))
                .values()
                .stream()
                .max(Comparator.comparingInt(ExchangeSearch::sumSavedMoves));
    }

    private static int sumSavedMoves(List<MigrationResult> parts) {
        return parts.stream().mapToInt(MigrationResult::getSavedMoveCount).sum();
    }
}
