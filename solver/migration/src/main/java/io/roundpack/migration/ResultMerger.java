package io.roundpack.migration;

import com.google.common.primitives.Ints;
import io.roundpack.migration.bound.ExactPricing;
import io.roundpack.migration.bound.MoveBounds;
import io.roundpack.migration.columns.RelaxationRecords;
import io.roundpack.migration.instance.MigrationInstance;
import io.roundpack.migration.proto.MigrationRecord;
import io.roundpack.migration.proto.MigrationResult;
import io.roundpack.migration.proto.MigrationState;
import io.roundpack.migration.proto.MigrationTask;
import io.roundpack.migration.proto.Obstacle;
import io.roundpack.migration.proto.PlanRecord;
import io.roundpack.migration.proto.RelaxationRecord;
import io.roundpack.migration.proto.RoundOutcome;
import io.roundpack.migration.proto.ShardSearchRecord;
import io.roundpack.migration.shards.ShardSearch;
import io.roundpack.records.moves.MoveCertificate;
import io.roundpack.search.WorkBudget;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * Merges the results of one round. It runs on the driver, so it only compares and copies, except for the parts of a large
 * instance and after tasks were lost.
 */
final class ResultMerger {
    /** The work for ordering the moves of merged parts. */
    private static final long ORDERING_BUDGET = WorkBudget.UNITS_PER_SECOND / 5;

    private static final long SHARD_ORDERING_WORK_PER_ITEM = 20_000;
    private static final int MAX_LIMIT_PASS_COUNT = 3;
    private static final double MIN_USED_LIMIT_SHARE = 0.93;
    /** A plan that moves at most this many times the VMs of an incomplete draft ends the passes. */
    private static final double MAX_OUTDONE_RATIO = 1.6;
    /** With many items on a host, a draft is completed with few moves. And the first repacks may yet beat a plan of the exchanges. */
    private static final double MAX_EARLY_OUTDONE_RATIO = 1.1;

    private static final double EARLY_PASS_COUNT = 1.5;
    /** Further tasks add more size than quality to the warm start. */
    private static final int MAX_MERGED_RELAXATION_COUNT = 8;

    private final MigrationState.Builder next;
    private final Findings findings;
    private final List<MigrationResult> results;

    /** @param findings those of {@code state} */
    ResultMerger(MigrationState state, Findings findings, List<MigrationResult> results) {
        next = state.toBuilder();
        this.findings = findings;
        this.results = results;
    }

    /** @param minHostCount that of the {@link TradeOffTable} */
    MigrationState mergeResults(int minHostCount) {
        joinImprovements();
        new ExchangeSearch(findings).joinParts(results, createOrderingBudget());
        for (MigrationResult result : results) {
            findings.addResult(result);
            next.setWorkUnits(next.getWorkUnits() + result.getWorkUnits());
            if (result.hasAuctionHostCount()
                    && (!next.hasAuctionHostCount() || result.getAuctionHostCount() < next.getAuctionHostCount())) {
                next.setAuctionHostCount(result.getAuctionHostCount());
            }
        }
        joinProofs();
        recordExchanges();
        return concludeRound(minHostCount);
    }

    private WorkBudget createOrderingBudget() {
        return new WorkBudget(
                Math.max(ORDERING_BUDGET, SHARD_ORDERING_WORK_PER_ITEM * findings.migrationInstance.getItemCount()));
    }

    private void recordExchanges() {
        new ExchangeSearch(findings)
                .computeProgress(next.getExchange(), results)
                .ifPresent(next::setExchange);
    }

    private MigrationState concludeRound(int minHostCount) {
        findings.ensurePlan(minHostCount, new WorkBudget(ORDERING_BUDGET));
        findings.offerCurrentPlacement(new WorkBudget(ORDERING_BUDGET));
        PlanSet plans = findings.getPlans();
        MoveBounds bounds = findings.getBounds()
                .retainBounds(plans.plans().stream()
                        .mapToInt(PlanRecord::getHostCount)
                        .toArray());
        PlanRecord selected = plans.selectPlan();
        int hostCount = Math.max(minHostCount, selected.getHostCount());
        recordOutcome(selected, bounds.computeBound(hostCount));
        mergeRelaxations(hostCount);
        return plans.writePlans(next)
                .clearCertificates()
                .addAllCertificates(bounds.certificates())
                .build();
    }

    /**
     * Every pass yields a plan, on further hosts while items are left out. Unless a limit excludes it, the state also has one on
     * the incumbent's host count from the first pass on, whatever that moves.
     *
     * @param start supplies the search as it was before its first pass
     */
    MigrationState mergeShards(ShardSearch search, Supplier<ShardSearch> start) {
        ShardSearch merged = search.mergeResults(
                results.stream().filter(MigrationResult::hasShard).toList());
        ShardSearchRecord record = merged.getRecord();
        int hostCount = record.getHostCount();
        new ExchangeSearch(findings).joinParts(results, createOrderingBudget());
        WorkBudget budget = createOrderingBudget();
        int[] placement = merged.createPlacement();
        PlanGoal goal = findings.getPlans().goal();
        if (record.hasMoveLimit()) {
            findings.offerWithinLimit(placement, budget);
        } else {
            findings.offerPlacement(placement, budget);
        }
        Optional<PlanRecord> passPlan = findings.getPlans()
                .findPlan(findings.migrationInstance.getHosts().countHosts(placement));
        for (MigrationResult result : results) {
            findings.addResult(result);
            next.setWorkUnits(next.getWorkUnits() + result.getWorkUnits());
            if (result.getTask().getMethod() == MigrationTask.Method.LIMIT_PRICES) {
                next.setLimitRelaxation(result.getRelaxation());
            }
        }
        joinProofs();
        if (!findings.getBounds().excludesHostCount(hostCount)
                || findings.getPlans().plans().isEmpty()) {
            findings.ensurePlan(hostCount, new WorkBudget(ORDERING_BUDGET));
        }
        recordExchanges();
        next.setShardSearch(record);
        boolean isOutdone = isDraftOutdone(record, placement);
        if (record.hasMoveLimit()) {
            int correction = record.getIsFinished() ? computeLimitCorrection(record, placement) : 0;
            if (record.getIsFinished() && correction == 0) {
                return finishShards();
            }
            next.setShardSearch(start.get()
                    .limitMoves(Math.max(0, record.getMoveLimit() + correction), record)
                    .getRecord());
        } else if (passPlan.filter(plan -> !goal.isWithinLimits(plan)).isPresent()) {
            // Further passes would only add moves.
            findings.offerWithinLimit(placement, budget);
            next.setShardSearch(start.get()
                    .limitMoves(goal.estimateMoveLimit(findings.getPlans().selectPlan()))
                    .getRecord());
        } else if (record.getIsFinished() || isOutdone) {
            if (isOutdone) {
                next.setShardSearch(merged.finishSearch().getRecord());
            }
            if (isOutdone
                    || record.getIsRestarted()
                    || passPlan.filter(plan -> plan.getHostCount() <= hostCount).isPresent()) {
                boolean isBlocked = findings.getPlans().selectPlan().getHostCount() > hostCount
                        && findings.getPlans().selectPlan().getObstacle() == Obstacle.NO_OBSTACLE;
                return isBlocked && new MigrationBudget(findings.migrationInstance).isRegion()
                        ? finishShards()
                        : concludeRound(hostCount);
            }
            next.setShardSearch(
                    merged.restartSearch(findings.findPlacement(hostCount)).getRecord());
        }
        // The deadline may make this pass the last one, and a site may need the plan with the fewest moves.
        PlanRecord selected = findings.getPlans().selectPlan();
        if (!goal.isWithinLimits(selected)
                || (goal.needsAlternatives() && selected.getObstacle() == Obstacle.NO_OBSTACLE)) {
            findings.offerCurrentPlacement(new WorkBudget(ORDERING_BUDGET));
        }
        return findings.getPlans()
                .writePlans(next)
                .clearCertificates()
                .addAllCertificates(findings.getBounds().certificates())
                .build();
    }

    /**
     * Returns whether further passes would gain too little over the plan of a task on the whole instance. That stays near the
     * current placement, and an incomplete draft adds many moves for its last items.
     */
    private boolean isDraftOutdone(ShardSearchRecord pass, int[] placement) {
        if (pass.getIsComplete() || pass.getWholePassCount() < ShardSearch.MIN_WHOLE_PASS_COUNT) {
            return false;
        }
        MigrationInstance migrationInstance = findings.migrationInstance;
        MigrationBudget migrationBudget = new MigrationBudget(migrationInstance);
        boolean hasTightPlan = migrationBudget.isRegion() || results.stream().anyMatch(MigrationResult::getIsTight);
        boolean isSparse = migrationBudget.suitsPatternLp(pass.getHostCount()
                / migrationInstance.getInstance().getHostSupply().getMeanCost());
        double maxRatio = isSparse && (hasTightPlan || pass.getWholePassCount() >= EARLY_PASS_COUNT)
                ? MAX_OUTDONE_RATIO
                : MAX_EARLY_OUTDONE_RATIO;
        return findings.getPlans()
                .findPlan(pass.getHostCount())
                .filter(plan -> hasTightPlan || plan.getObstacle() == Obstacle.NO_OBSTACLE)
                .filter(plan -> migrationInstance.countMovedVms(Ints.toArray(plan.getHostsList()))
                        <= maxRatio * migrationInstance.countMovedVms(placement))
                .isPresent();
    }

    /** Prices that have not converged miss the limit. Returns the moves that a further pass adds to its aim, or 0 for no such pass. */
    private int computeLimitCorrection(ShardSearchRecord pass, int[] placement) {
        PlanSet plans = findings.getPlans();
        PlanRecord selected = plans.selectPlan();
        MigrationRecord limits = findings.migrationInstance.getRecord();
        if (!limits.hasMaxMoves()
                || limits.getSchedule().hasWindowSeconds()
                || pass.getWholePassCount() >= MAX_LIMIT_PASS_COUNT
                || findings.computeBound(Integer.MAX_VALUE) > limits.getMaxMoves()) {
            return 0;
        }
        int hostCount = selected.getHostCount();
        boolean isSettled = plans.isWithinLimit(selected)
                && (selected.getMovesCount() >= MIN_USED_LIMIT_SHARE * limits.getMaxMoves()
                        || new MigrationBudget(findings.migrationInstance)
                                .isNearLimitBound(
                                        hostCount,
                                        Math.max(
                                                pass.getHostCount(),
                                                findings.getBounds().computeHostBound(hostCount)),
                                        findings.migrationInstance.getHosts().getHostStep()));
        return isSettled
                ? 0
                : limits.getMaxMoves()
                        - Math.max(selected.getMovesCount(), findings.migrationInstance.countMovedVms(placement));
    }

    /** The later rounds attend to the host count of the plan to deliver and above, instead of the incumbent's. */
    private MigrationState finishShards() {
        ShardSearchRecord.Builder search = next.getShardSearchBuilder();
        search.setHostCount(Math.max(findings.getPlans().selectPlan().getHostCount(), search.getHostCount()))
                .setIsComplete(true);
        return concludeRound(search.getHostCount());
    }

    private List<MigrationResult> listParts(MigrationTask.Method method) {
        return results.stream()
                .filter(result -> result.getTask().getMethod() == method
                        && result.getTask().getPartCount() > 1)
                .toList();
    }

    private void joinImprovements() {
        List<MigrationResult> parts = listParts(MigrationTask.Method.IMPROVEMENT);
        if (!parts.isEmpty()) {
            new AnnealingSearch(findings).joinChanges(parts, new WorkBudget(ORDERING_BUDGET));
        }
    }

    /** A proof needs the value of every host, so it is lost with any of its parts. The proofs of a round ascend in their limits. */
    private void joinProofs() {
        Map<MigrationTask, List<MigrationResult>> proofs = results.stream()
                .filter(MigrationResult::hasPartialLeaf)
                .collect(Collectors.groupingBy(
                        result -> result.getTask().toBuilder().clearPartIndex().build(),
                        LinkedHashMap::new,
                        Collectors.toList()));
        proofs.forEach((task, parts) -> {
            if (parts.size() == task.getPartCount()) {
                MoveCertificate certificate = MoveCertificate.newBuilder()
                        .setPrices(ExactPricing.joinParts(parts.stream()
                                .map(MigrationResult::getPartialLeaf)
                                .toList()))
                        .build();
                if (task.getMethod() == MigrationTask.Method.LIMIT_PROOF) {
                    findings.addCertificate(certificate);
                    next.clearLimitRelaxation();
                    return;
                }
                findings.addCertificate(certificate, task.getHostCounts(0));
                next.setProofEffort(MigrationBudget.adaptProofEffort(
                        task,
                        parts.get(0).getRelaxation().getHostPrice(),
                        parts.stream().anyMatch(MigrationResult::getWasLate)));
            }
        });
    }

    /** A round that is repeated replaces its entry. */
    private void recordOutcome(PlanRecord selected, int bound) {
        List<RoundOutcome> earlierOutcomes = next.getOutcomesList().stream()
                .limit(results.get(0).getTask().getRound() - 1L)
                .toList();
        next.clearOutcomes()
                .addAllOutcomes(earlierOutcomes)
                .addOutcomesBuilder()
                .setCost(PlanGoal.computeMoveCost(selected))
                .setHostCount(selected.getHostCount())
                .setBound(bound)
                .setIsRepacked(results.stream()
                        .anyMatch(result -> result.getTask().getMethod() == MigrationTask.Method.REPACK
                                && result.getPlansList().contains(selected)));
    }

    private void mergeRelaxations(int hostCount) {
        List<RelaxationRecord> records = results.stream()
                .filter(result -> result.getTask().getMethod() != MigrationTask.Method.LIMIT_PRICES)
                .map(MigrationResult::getRelaxation)
                .filter(record -> record.getHostCount() == hostCount)
                .limit(MAX_MERGED_RELAXATION_COUNT)
                .toList();
        if (findings.isOptimal(hostCount)) {
            next.clearRelaxation();
        } else if (!records.isEmpty()) {
            next.setRelaxation(RelaxationRecords.mergeRecords(records));
        }
    }
}
