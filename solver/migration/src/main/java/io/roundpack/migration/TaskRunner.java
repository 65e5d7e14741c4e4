package io.roundpack.migration;

import com.google.common.collect.Sets;
import com.google.common.primitives.Ints;
import io.roundpack.migration.bound.ExactPricing;
import io.roundpack.migration.boxes.BoxPricing;
import io.roundpack.migration.columns.Draft;
import io.roundpack.migration.columns.Drafts;
import io.roundpack.migration.columns.HostModel;
import io.roundpack.migration.columns.Relaxation;
import io.roundpack.migration.columns.RelaxationRecords;
import io.roundpack.migration.limit.LimitAuction;
import io.roundpack.migration.limit.LimitPrices;
import io.roundpack.migration.proto.MigrationResult;
import io.roundpack.migration.proto.MigrationState;
import io.roundpack.migration.proto.MigrationTask;
import io.roundpack.migration.proto.PlanRecord;
import io.roundpack.migration.proto.RelaxationRecord;
import io.roundpack.migration.search.BlockSearch;
import io.roundpack.packing.node.SeededRandom;
import io.roundpack.records.moves.MoveCertificate;
import io.roundpack.search.WorkBudget;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Runs one task of the migration phase. */
final class TaskRunner {
    /** The shares of a task's budget. */
    private static final double REPAIR_SHARE = 0.04;

    private static final double TRADE_OFF_SHARE = 0.05;
    private static final double DECISIVE_TRADE_OFF_SHARE = 0.3;
    private static final double EXECUTABLE_SHARE = 0.2;
    private static final double WINDOW_SHARE = 0.15;
    private static final double MEMORY_SHARE = 0.12;
    private static final double PRICED_MEMORY_SHARE = 0.25;
    private static final double LOWER_ROW_SHARE = 0.5;
    private static final double FIRST_ROW_SHARE = 0.6;
    private static final double PROVER_AUCTION_SHARE = 0.2;
    private static final double ANNEALING_SHARE = 0.5;
    private static final double LIMIT_SHARE = 0.35;
    private static final double LIMIT_PRICE_SHARE = 0.15;
    /** The share of the limit on moves that the margins of its proof may cost. */
    private static final double LIMIT_MARGIN_SHARE = 0.005;

    private static final double COLUMN_SHARE = 0.3;
    private static final double STABILIZATION_SHARE = 0.3;

    private static final int OPENING_ATTEMPT = 2;
    private static final double UNSTABLE_PRICE_FACTOR = 0.4;
    /** A proof that leaves less of its work has widened its margins. */
    private static final double LATE_SHARE = 0.15;

    private static final Set<MigrationTask.Method> WINDOW_METHODS = Sets.immutableEnumSet(
            MigrationTask.Method.OPENING, MigrationTask.Method.REPAIR, MigrationTask.Method.TRADE_OFF);

    private final MigrationState state;
    private final Findings findings;
    private final AnnealingSearch annealing;
    private final Supplier<HostModel> model;
    private final int minHostCount;
    private final MigrationResult.Builder result = MigrationResult.newBuilder();

    /** @param minHostCount that of the {@link TradeOffTable} */
    TaskRunner(MigrationState state, Findings findings, Supplier<HostModel> model, int minHostCount) {
        this.state = state;
        this.findings = findings;
        this.model = model;
        this.minHostCount = minHostCount;
        annealing = new AnnealingSearch(findings);
    }

    /** The result is empty if an opening finds no plan, so that it does not count. */
    MigrationResult runTask(MigrationTask task, WorkBudget budget) {
        long windowWork = (long) (WINDOW_SHARE * budget.getRemaining());
        switch (task.getMethod()) {
            case OPENING -> runOpening(task, budget);
            case REPAIR -> annealing.repairPlacements(task.getHostCountsList(), budget);
            case IMPROVEMENT -> {
                if (task.getPartCount() > 1) {
                    annealing.improvePart(task, budget, result);
                } else {
                    annealing.improvePlan(task.getHostCounts(0), budget);
                }
            }
            case PLAN_AUCTION ->
                new AuctionSearch(findings, model.get())
                        .improvePlan(task.getHostCounts(0), task.getPartIndex(), budget);
            case AUCTION, ROW ->
                runAuction(
                        task.getHostCounts(0),
                        task.getPartIndex(),
                        findings.computeBound(task.getHostCounts(0)),
                        budget);
            case ACYCLIC -> avoidTemporaryHosts(task.getHostCounts(0), budget);
            case TRADE_OFF -> closeGap(task.getHostCounts(0), true, budget);
            case MEMORY -> new MemorySearch(findings).reduceMemory(task.getHostCounts(0), budget);
            case EXECUTABLE -> new ExecutableSearch(findings, minHostCount).searchPlans(budget);
            case PROOF -> provePart(task, budget);
            case PRICING -> runPricing(task, budget);
            case BRANCHING -> new ColumnSearch(findings, loadRelaxation(task.getHostCounts(0))).raiseBound(budget);
            case LIMIT -> searchWithinLimit(task.getHostCounts(0), task.getPartIndex(), budget);
            case BOXES -> proveBoxBound(task.getHostCounts(0), budget);
            case LIMIT_PRICES -> result.setRelaxation(RelaxationRecords.toRecord(computeLimitPrices(task, budget)));
            case LIMIT_PROOF -> proveLimitPart(task, budget);
            case WINDOW -> new WindowSearch(findings, minHostCount).searchPlans(budget);
            case REPACK ->
                result.setIsTight(new RepackSearch(findings)
                        .searchPlan(model.get(), minHostCount, task.getMaxHostPrice(), budget));
            case INSTANCE_REPAIR -> {
                annealing.repairPlacements(List.of(minHostCount), budget);
                result.setIsTight(findings.hasNewPlan(minHostCount));
            }
            case OVERLOAD_REPAIR -> result.setIsTight(new RepackSearch(findings).repairOverloads(minHostCount, budget));
            case REDUCTION ->
                result.setIsTight(new RepackSearch(findings).reducePlan(minHostCount, task.getMaxHostPrice(), budget));
            case EXCHANGE -> new ExchangeSearch(findings).searchPart(task, state.getExchange(), budget, result);
            case SHARD, UNRECOGNIZED ->
                throw new IllegalArgumentException("The method of task (" + task + ") is unknown.");
        }
        if (task.getMethod() == MigrationTask.Method.OPENING && !findings.hasPlan(minHostCount)) {
            return MigrationResult.getDefaultInstance();
        }
        if (WINDOW_METHODS.contains(task.getMethod())) {
            // Its work comes on top, because the others may have found no move that fits.
            WorkBudget extra = new WorkBudget(windowWork);
            new WindowSearch(findings, minHostCount).searchPlans(extra);
            budget.charge(extra.getUsed());
        }
        findings.reportFindings(result);
        return result.setTask(task).setWorkUnits(budget.getUsed()).build();
    }

    private void runOpening(MigrationTask task, WorkBudget budget) {
        TradeOffTable table = new TradeOffTable(findings.getBounds(), minHostCount);
        boolean hasMemoryCost = findings.migrationInstance.getRecord().getGoal().getMemoryCost() > 0;
        double work = (double) budget.getRemaining();
        int[] hostCounts =
                table.listHostCounts(task.getHostCountsList().stream().mapToInt(Integer::intValue));
        boolean hasChoice = table.isDecisive() && IntStream.of(hostCounts).anyMatch(count -> count > minHostCount);
        double baseWork = Math.min(work, (double) new MigrationBudget(findings.migrationInstance).computeBaseWork());
        long tradeOffWork = (long) (hasChoice ? DECISIVE_TRADE_OFF_SHARE * work : TRADE_OFF_SHARE * baseWork);
        long memoryWork = (long) (hasMemoryCost ? PRICED_MEMORY_SHARE * work : MEMORY_SHARE * baseWork);
        WorkBudget slice = budget.createSlice(budget.getRemaining() - tradeOffWork - (hasMemoryCost ? memoryWork : 0));
        boolean prefersProof = task.getPartIndex() == 0;
        if (hasChoice && !findings.migrationInstance.getRecord().getGoal().getSharesLimits()) {
            annealing.repairPlacements(Ints.asList(hostCounts), budget.createSlice(tradeOffWork));
            searchPricedRows(table, prefersProof, slice);
        } else if (prefersProof && !hasChoice && findings.getBounds().excludesHostCount(minHostCount)) {
            closeLimitGap(slice);
        } else {
            closeGap(minHostCount, prefersProof, slice);
            annealing.repairPlacements(Ints.asList(hostCounts), budget.createSlice(tradeOffWork));
        }
        if (findings.hasPlan(minHostCount)) {
            // Its work comes on top, because a plan with an obstacle is not executed.
            WorkBudget extra = new WorkBudget((long) (EXECUTABLE_SHARE * work));
            new ExecutableSearch(findings, minHostCount).searchPlans(extra);
            budget.charge(extra.getUsed());
        }
        // Among plans with the fewest moves, that with the fewest hosts is delivered.
        int[] lowerHostCounts =
                table.listLowerHostCounts(findings.countIncumbentHosts(), findings.computeCost(minHostCount));
        annealing.repairPlacements(Ints.asList(lowerHostCounts), sliceBudget(budget, LOWER_ROW_SHARE));
        // As a tie-breaker, memory gets only what the moves have left.
        reduceMemory(table, budget.createSlice(memoryWork));
    }

    /** Finds a plan within the limit on moves, and then either one on a host less or the proof that there is none. */
    private void closeLimitGap(WorkBudget budget) {
        annealing.repairPlacements(List.of(minHostCount), sliceBudget(budget, REPAIR_SHARE));
        findings.ensurePlan(minHostCount, budget);
        searchWithinLimit(minHostCount, 0, sliceBudget(budget, LIMIT_SHARE));
        int hostCount = findings.getPlans().selectPlan().getHostCount();
        int lowerCount = Math.max(
                minHostCount, hostCount - findings.migrationInstance.getHosts().getHostStep());
        closeGap(findings.getBounds().excludesHostCount(lowerCount) ? hostCount : lowerCount, true, budget);
    }

    private void searchWithinLimit(int lowestHostCount, int attempt, WorkBudget budget) {
        if (findings.migrationInstance.getHosts().countExistingHosts() > 0) {
            PlanSet plans = findings.getPlans();
            int moveLimit = plans.goal().estimateMoveLimit(plans.selectPlan());
            Draft draft =
                    LimitAuction.findDraft(model.get(), moveLimit, lowestHostCount, attempt, findings.random, budget);
            // The auction uses up the budget.
            WorkBudget extra = new WorkBudget(Long.MAX_VALUE);
            findings.offerWithinLimit(Drafts.completeDraft(findings.migrationInstance, draft), extra);
            budget.charge(extra.getUsed());
        }
    }

    private void proveBoxBound(int hostCount, WorkBudget budget) {
        int moveLimit = findings.getPlans().goal().getMaxMoves();
        findings.addCertificate(MoveCertificate.newBuilder()
                .setPrices(new BoxPricing(findings.migrationInstance, hostCount, moveLimit, findings.random, budget)
                        .computeLeaf())
                .build());
    }

    /** Tasks with one round and budget derive the same prices. */
    private Relaxation computeLimitPrices(MigrationTask task, WorkBudget budget) {
        return new LimitPrices(model.get(), minHostCount)
                .computeProofPrices(
                        findings.getPlans().goal().getMaxMoves(), new SeededRandom(task.getRound()), budget);
    }

    private void proveLimitPart(MigrationTask task, WorkBudget budget) {
        Relaxation relaxation = state.hasLimitRelaxation()
                ? RelaxationRecords.toRelaxation(model.get(), state.getLimitRelaxation(), task.getHostCounts(0))
                : computeLimitPrices(task, sliceBudget(budget, LIMIT_PRICE_SHARE));
        relaxation.limitHostPrice(task.getMaxHostPrice());
        double margin = LIMIT_MARGIN_SHARE * findings.getPlans().goal().getMaxMoves();
        result.setPartialLeaf(new ExactPricing(
                        relaxation,
                        margin,
                        new MigrationBudget(findings.migrationInstance).computeRecordBytes(task.getPartCount()),
                        budget)
                .computePart(task.getPartIndex(), task.getPartCount(), budget));
    }

    /** Attends to the fewest hosts if they can be worth their price, and then to the plan to deliver. */
    private void searchPricedRows(TradeOffTable table, boolean prefersProof, WorkBudget budget) {
        if (findings.getPlans().plans().isEmpty() || table.computeMaxGain(minHostCount, findings.getPlans()) >= 0) {
            closeGap(minHostCount, prefersProof, sliceBudget(budget, FIRST_ROW_SHARE));
        } else {
            annealing.repairPlacements(List.of(minHostCount), sliceBudget(budget, REPAIR_SHARE));
        }
        findings.ensurePlan(minHostCount, budget);
        closeGap(Math.max(minHostCount, findings.getPlans().selectPlan().getHostCount()), prefersProof, budget);
    }

    /** Attends to the plan to deliver, or to all that a site may select. */
    private void reduceMemory(TradeOffTable table, WorkBudget budget) {
        PlanSet plans = findings.getPlans();
        if (findings.hasPlan(minHostCount)) {
            List<PlanRecord> candidates = table.isDecisive()
                            && findings.migrationInstance.getRecord().getGoal().getSharesLimits()
                    ? plans.plans()
                    : List.of(plans.selectPlan());
            for (int index = 0; index < candidates.size(); index++) {
                new MemorySearch(findings)
                        .reduceMemory(
                                Math.max(minHostCount, candidates.get(index).getHostCount()),
                                budget.createSlice(budget.getRemaining() / (candidates.size() - index)));
            }
        }
    }

    private void closeGap(int hostCount, boolean prefersProof, WorkBudget budget) {
        annealing.repairPlacements(List.of(hostCount), sliceBudget(budget, REPAIR_SHARE));
        MigrationBudget migrationBudget = new MigrationBudget(findings.migrationInstance);
        if (findings.isOptimal(hostCount)) {
            return;
        } else if (prefersProof
                && migrationBudget.usesRelaxation()
                && !migrationBudget.isTooShortForPrices(budget.getRemaining())) {
            ColumnSearch search = new ColumnSearch(findings, loadRelaxation(hostCount));
            int estimate = search.estimateMoves(budget);
            if (findings.computeCost(hostCount) > estimate) {
                runOpeningAuction(hostCount, estimate, sliceBudget(budget, PROVER_AUCTION_SHARE));
            }
            annealIncumbent(hostCount, sliceBudget(budget, ANNEALING_SHARE));
            proveBound(search, hostCount, budget);
        } else {
            // Its work comes on top, because the auction uses up the budget before it fails.
            WorkBudget extra = new WorkBudget(prefersProof ? (long) (ANNEALING_SHARE * budget.getRemaining()) : 0);
            runOpeningAuction(hostCount, findings.computeBound(hostCount), budget);
            annealIncumbent(hostCount, extra);
            budget.charge(extra.getUsed());
        }
        findings.ensurePlan(hostCount, budget);
        avoidTemporaryHosts(hostCount, budget);
    }

    /** Unlike the searches from the current placement, this one cannot fail. The incumbent itself moves nearly every VM. */
    private void annealIncumbent(int hostCount, WorkBudget budget) {
        if (!findings.hasPlan(hostCount) && findings.countIncumbentHosts() <= hostCount && !budget.isExhausted()) {
            annealing.improvePlan(hostCount, budget);
        }
    }

    private void runOpeningAuction(int hostCount, int moveBound, WorkBudget budget) {
        long work = new MigrationBudget(findings.migrationInstance)
                .computeAuctionWork(findings.computeCost(hostCount) - moveBound);
        runAuction(hostCount, OPENING_ATTEMPT, moveBound, budget.createSlice(work));
    }

    /** An earlier task that has left the prices unstable has met too many better columns, which lower prices make rarer. */
    private void runPricing(MigrationTask task, WorkBudget budget) {
        int hostCount = task.getHostCounts(0);
        ColumnSearch search = new ColumnSearch(findings, loadRelaxation(hostCount));
        RelaxationRecord previous = state.getRelaxation();
        if (task.getRound() > 2 && previous.getHostCount() == hostCount && previous.getIsUnstable()) {
            search.lowerHostPrice(UNSTABLE_PRICE_FACTOR, budget);
        } else {
            search.refinePrices(budget);
        }
        proveBound(search, hostCount, budget);
    }

    private void proveBound(ColumnSearch search, int hostCount, WorkBudget budget) {
        search.proveBound(budget);
        if (!findings.isOptimal(hostCount)) {
            result.setRelaxation(search.createRecord());
        }
    }

    private void avoidTemporaryHosts(int hostCount, WorkBudget budget) {
        if (findings.needsTemporaryHost(hostCount) && !budget.isExhausted()) {
            new AuctionSearch(findings, model.get()).avoidTemporaryHosts(hostCount, budget);
        }
    }

    private void runAuction(int hostCount, int attempt, int moveBound, WorkBudget budget) {
        if (new AuctionSearch(findings, model.get()).searchPlan(hostCount, attempt, moveBound, budget)
                && (!result.hasAuctionHostCount() || hostCount < result.getAuctionHostCount())) {
            result.setAuctionHostCount(hostCount);
        }
    }

    /** All parts have one state, seed and budget, so each derives the same prices. */
    private void provePart(MigrationTask task, WorkBudget budget) {
        int hostCount = task.getHostCounts(0);
        Relaxation relaxation = loadRelaxation(hostCount);
        if (task.hasMaxHostPrice()) {
            relaxation.limitHostPrice(task.getMaxHostPrice());
        }
        ColumnSearch search = new ColumnSearch(findings, relaxation);
        if (state.getRelaxation().getPassWork() == 0) {
            SeededRandom random = new SeededRandom(task.getRound());
            search.generateColumns(random, sliceBudget(budget, COLUMN_SHARE));
            search.stabilizePrices(
                    random, task.getPartCount() * budget.getRemaining(), sliceBudget(budget, STABILIZATION_SHARE));
        }
        // The trees lower the estimate by the columns that they find, but adjusted prices would restore it.
        double estimate = relaxation.estimateBound();
        long availableWork = budget.getRemaining();
        result.setPartialLeaf(search.createPricing(task.getPartCount(), budget)
                        .computePart(task.getPartIndex(), task.getPartCount(), budget))
                .setWasLate(budget.getRemaining() < LATE_SHARE * availableWork);
        if (new MigrationBudget(findings.migrationInstance).usesRelaxation()) {
            result.setRelaxation(
                    RelaxationRecords.toRecord(relaxation).toBuilder().setEstimate((float) estimate));
        }
    }

    private Relaxation loadRelaxation(int hostCount) {
        if (findings.migrationInstance.getInstance().getHostSupply().hasCosts()) {
            // A relaxation limits only the number of its hosts, so it gets no more than the cost pays for.
            int[] hosts =
                    BlockSearch.selectHosts(findings.migrationInstance, findings.findPlacement(hostCount), hostCount);
            return RelaxationRecords.toRelaxation(model.get(), state.getRelaxation(), hostCount, hosts);
        }
        return RelaxationRecords.toRelaxation(model.get(), state.getRelaxation(), hostCount);
    }

    private static WorkBudget sliceBudget(WorkBudget budget, double share) {
        return budget.createSlice((long) (share * budget.getRemaining()));
    }
}
