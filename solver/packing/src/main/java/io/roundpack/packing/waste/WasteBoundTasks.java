package io.roundpack.packing.waste;

import com.google.common.base.Suppliers;
import io.roundpack.model.Instance;
import io.roundpack.packing.bound.DividedRepair;
import io.roundpack.packing.classes.ClassBoundTasks;
import io.roundpack.packing.classes.ItemClasses;
import io.roundpack.packing.hints.ClassRepairRecord;
import io.roundpack.packing.hints.DividedRepairRecord;
import io.roundpack.packing.hints.RootProof;
import io.roundpack.packing.hints.SearchHints;
import io.roundpack.packing.hints.TaskInput;
import io.roundpack.packing.hints.TaskSummary;
import io.roundpack.packing.hints.WasteBoundInput;
import io.roundpack.packing.hints.WasteBoundRecord;
import io.roundpack.packing.hints.WasteLpRecord;
import io.roundpack.packing.lp.WarmStart;
import io.roundpack.packing.lp.WarmStartRecords;
import io.roundpack.packing.node.PackingNode;
import io.roundpack.packing.node.Pattern;
import io.roundpack.packing.strategy.Conclusion;
import io.roundpack.packing.strategy.PlanningContext;
import io.roundpack.packing.strategy.RoundDraft;
import io.roundpack.packing.strategy.TaskContext;
import io.roundpack.packing.strategy.TaskKind;
import io.roundpack.records.packing.BoundCertificate;
import io.roundpack.search.WorkBudget;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * Proposes bounds from the capacity that the outliers of a region waste. Its proposals wait in the queue of {@link ClassBoundTasks},
 * which must conclude a round after it. See docs/design/waste-bound.md.
 */
public final class WasteBoundTasks implements TaskKind {
    public static final String NAME = "waste_bound";

    private static final int COLUMNS_PER_OUTLIER = 12;

    /** The solution averages those of up to eight tasks, so this admits a column that only one of them uses. */
    private static final double MIN_GUIDING_VALUE = 0.05;

    /** 0 if the hosts differ in size or cost. The driver plans the first round without the classes. */
    private final Supplier<Integer> rootOutlierCount;

    /** Without conflicts, the work of the LP and of the trees does not depend on the groups. */
    private final Supplier<ItemClasses> classes;

    private final Supplier<Outliers> outliers;

    /** {@code root} is that of {@code instance}. */
    public WasteBoundTasks(Instance instance, PackingNode root) {
        rootOutlierCount =
                Suppliers.memoize(() -> ItemClasses.hasOneHostSize(instance) ? new Outliers(root).types.length : 0);
        classes = Suppliers.memoize(() -> ItemClasses.createExact(instance));
        outliers = Suppliers.memoize(() -> new Outliers(classes.get().node.withIdenticalHosts()));
    }

    @Override
    public String getName() {
        return NAME;
    }

    /** Returns whether further tasks may raise the bound. */
    public boolean hasWork(PlanningContext context) {
        return createPlan(context).hasWork();
    }

    /** Returns the LP's solution over the items, once the hints have one. */
    public Optional<WarmStart> findItemSolution(SearchHints hints) {
        return hints.getWasteBound().hasLp()
                ? Optional.of(classes.get()
                        .expandSolution(
                                WarmStartRecords.toWarmStart(
                                        hints.getWasteBound().getLp().getWarmStart()),
                                MIN_GUIDING_VALUE))
                : Optional.empty();
    }

    private WasteBoundPlan createPlan(PlanningContext context) {
        return new WasteBoundPlan(context, rootOutlierCount.get());
    }

    @Override
    public long getMinBudget(PlanningContext context) {
        return createPlan(context).getMinBudget();
    }

    @Override
    public void planTasks(PlanningContext context, int slotCount, RoundDraft round) {
        createPlan(context).addTasks(slotCount, round);
    }

    @Override
    public void runTask(TaskInput input, TaskContext task, WorkBudget budget) {
        WasteBoundRecord state = task.getHints().getWasteBound();
        WarmStart start = state.hasLp()
                ? WarmStartRecords.toWarmStart(state.getLp().getWarmStart())
                : WasteLp.createCold(outliers.get());
        if (input.getWasteBound().hasRepair()) {
            task.summary.getWasteBoundBuilder().setRepair(repairPart(state, start, input.getWasteBound(), budget));
            return;
        }
        long work = budget.getRemaining();
        WarmStart solution = WasteLp.improveSolution(outliers.get(), start, task.random, budget);
        task.summary
                .getWasteBoundBuilder()
                .getLpBuilder()
                .setWarmStart(WarmStartRecords.toRecord(solution.limitColumns(countColumns())))
                .setObjective(solution.computeObjective(outliers.get().node))
                .setWeight(1)
                .setWork(work);
    }

    private int countColumns() {
        return COLUMNS_PER_OUTLIER * rootOutlierCount.get();
    }

    /** Runs a part of the repair of {@code state}, or of a new one for {@code solution}. */
    private ClassRepairRecord repairPart(
            WasteBoundRecord state, WarmStart solution, WasteBoundInput input, WorkBudget budget) {
        DividedRepairRecord repair = state.hasRepair()
                ? state.getRepair().getRepair()
                : OutlierTrees.draftRepair(outliers.get(), solution, input.getDiscountPerWork(), budget);
        int partCount = input.getRepair().getCount();
        List<Pattern> columns = new ArrayList<>();
        return ClassRepairRecord.newBuilder()
                .setRepair(new DividedRepair(outliers.get().node, repair, partCount, columns::add)
                        .repairPart(input.getRepair().getIndex(), budget))
                .setPartCount(partCount)
                .setCompletePartCount(1)
                .setColumns(WarmStartRecords.toPatternList(
                        columns.subList(0, Math.min(columns.size(), countColumns() / partCount))))
                .build();
    }

    @Override
    public void combineSummaries(PackingNode root, List<TaskSummary> summaries, TaskSummary.Builder combined) {
        List<WasteBoundRecord> results =
                summaries.stream().map(TaskSummary::getWasteBound).toList();
        List<WasteLpRecord> lps = results.stream()
                .filter(WasteBoundRecord::hasLp)
                .map(WasteBoundRecord::getLp)
                .toList();
        if (!lps.isEmpty()) {
            combined.getWasteBoundBuilder().setLp(lps.size() == 1 ? lps.get(0) : averageSolutions(lps));
        }
        results.stream()
                .filter(WasteBoundRecord::hasRepair)
                .map(WasteBoundRecord::getRepair)
                .reduce(ClassBoundTasks::combineParts)
                .ifPresent(repair -> combined.getWasteBoundBuilder().setRepair(repair));
    }

    private WasteLpRecord averageSolutions(List<WasteLpRecord> lps) {
        int weight = lps.stream().mapToInt(WasteLpRecord::getWeight).sum();
        return lps.get(0).toBuilder()
                .setWarmStart(WarmStartRecords.averageRecords(
                        lps.stream().map(WasteLpRecord::getWarmStart).toList(),
                        lps.stream().map(WasteLpRecord::getWeight).toList(),
                        countColumns()))
                .setObjective(lps.stream()
                                .mapToDouble(lp -> lp.getObjective() * lp.getWeight())
                                .reduce(0, Double::sum)
                        / weight)
                .setWeight(weight)
                .build();
    }

    @Override
    public void concludeRound(TaskSummary summary, Conclusion conclusion) {
        if (!summary.hasWasteBound()) {
            return;
        }
        WasteBoundRecord result = summary.getWasteBound();
        WasteBoundRecord.Builder state = conclusion.hints.getWasteBoundBuilder();
        if (result.hasLp()) {
            state.setLp(result.getLp().toBuilder()
                    .setWork(state.getLp().getWork() + result.getLp().getWork())
                    .setDrift(Math.abs(
                            result.getLp().getObjective() - state.getLp().getObjective())));
        } else if (result.getRepair().getCompletePartCount()
                == result.getRepair().getPartCount()) {
            // A round that was cut short may have lost the open nodes of a part, and is then repeated.
            concludeRepair(result.getRepair(), state, conclusion);
        }
    }

    private void concludeRepair(ClassRepairRecord result, WasteBoundRecord.Builder state, Conclusion conclusion) {
        // Columns after those with values have the value 0.
        state.getLpBuilder().getWarmStartBuilder().mergeColumns(result.getColumns());
        DividedRepairRecord repair = result.getRepair().toBuilder()
                .setWork(state.getRepair().getRepair().getWork()
                        + result.getRepair().getWork())
                .build();
        int claimedBound = ClassBoundTasks.getClaimedBound(conclusion.state.lowerBound(), conclusion.hints);
        Optional<BoundCertificate> certificate = OutlierTrees.createCertificate(
                outliers.get().node,
                repair,
                claimedBound,
                conclusion.state.incumbent().objective());
        // Prices only fall, so a repair that no longer promises a higher bound ends at once.
        boolean isViable = certificate.isPresent() && !WasteBoundPlan.isTooLarge(repair);
        if (isViable && repair.getOpenNodesCount() > 0) {
            state.getRepairBuilder().setRepair(repair);
            return;
        }
        if (isViable) {
            conclusion
                    .hints
                    .getClassBoundBuilder()
                    .setProposal(RootProof.newBuilder()
                            .setCertificate(certificate.get().toBuilder()
                                    .addAllItemClasses(classes.get().listClasses()))
                            .setWork((double) repair.getWork()));
        }
        boolean hasGained =
                isViable && WasteBoundPlan.isRelevantGain(certificate.get().getBound(), claimedBound);
        state.clearRepair()
                .setRepairCount(state.getRepairCount() + 1)
                .setRepairWork(repair.getWork())
                .setDiscountPerWork(repair.getDiscountPerWork())
                .setFailedRepairCount(hasGained ? 0 : state.getFailedRepairCount() + 1)
                .getLpBuilder()
                .clearWork();
    }
}
