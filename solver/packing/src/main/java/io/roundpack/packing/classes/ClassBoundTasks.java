package io.roundpack.packing.classes;

import com.google.common.primitives.Ints;
import io.roundpack.model.Instance;
import io.roundpack.packing.bound.DividedRepair;
import io.roundpack.packing.hints.ClassBoundInput;
import io.roundpack.packing.hints.ClassBoundRecord;
import io.roundpack.packing.hints.ClassLpRecord;
import io.roundpack.packing.hints.ClassRepairRecord;
import io.roundpack.packing.hints.DividedRepairRecord;
import io.roundpack.packing.hints.RootProof;
import io.roundpack.packing.hints.SearchHintsOrBuilder;
import io.roundpack.packing.hints.TaskInput;
import io.roundpack.packing.hints.TaskSummary;
import io.roundpack.packing.lp.WarmStartRecords;
import io.roundpack.packing.node.PackingNode;
import io.roundpack.packing.strategy.Conclusion;
import io.roundpack.packing.strategy.PlanningContext;
import io.roundpack.packing.strategy.RoundDraft;
import io.roundpack.packing.strategy.Strategy;
import io.roundpack.packing.strategy.TaskContext;
import io.roundpack.packing.strategy.TaskKind;
import io.roundpack.records.packing.BoundCertificate;
import io.roundpack.search.WorkBudget;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/** Proposes bounds from the items rounded down to classes. It must conclude a round before the root tree. See docs/design/class-bound.md. */
public final class ClassBoundTasks implements TaskKind {
    public static final String NAME = "class_bound";

    private static final int SHARED_COLUMNS_PER_CLASS = 5;

    /** A repair is abandoned beyond these limits. The work is some tens of times the usual. */
    private static final long MAX_REPAIR_WORK_PER_CLASS = 15_000_000;

    private static final long MIN_REPAIR_WORK_LIMIT = 30 * WorkBudget.UNITS_PER_SECOND;
    private static final int MAX_OPEN_NODE_COUNT = 10_000;

    private final Instance instance;

    public ClassBoundTasks(Instance instance) {
        this.instance = instance;
    }

    @Override
    public String getName() {
        return NAME;
    }

    /** Returns whether further tasks may raise the bound. */
    public static boolean hasWork(PlanningContext context) {
        return new ClassBoundPlan(context).hasWork();
    }

    @Override
    public long getMinBudget(PlanningContext context) {
        return new ClassBoundPlan(context).getMinBudget();
    }

    @Override
    public void planTasks(PlanningContext context, int slotCount, RoundDraft round) {
        new ClassBoundPlan(context).addTasks(slotCount, round);
    }

    @Override
    public void runTask(TaskInput input, TaskContext task, WorkBudget budget) {
        ClassBoundInput step = input.getClassBound();
        ClassBoundSolver solver = new ClassBoundSolver(instance, task, budget);
        if (step.hasRepair()) {
            solver.repairPrices(step.getClaimedBound(), step.getRepair());
        } else if (step.hasSlack()) {
            solver.proveBound(step.getClaimedBound(), step.getSlack());
        } else if (!step.hasClassCount()) {
            solver.openClasses(step.getClaimedBound());
        } else if (step.getClassCount() > 0) {
            solver.refineClasses(step.getClassCount());
        } else {
            solver.polishSolution();
        }
    }

    @Override
    public void combineSummaries(PackingNode root, List<TaskSummary> summaries, TaskSummary.Builder combined) {
        List<ClassBoundRecord> results =
                summaries.stream().map(TaskSummary::getClassBound).toList();
        // Each opening has its own classes. The other tasks of a round have the same.
        Optional<ClassBoundRecord> bestOpening = results.stream()
                .filter(ClassBoundRecord::hasSlopes)
                .max(Comparator.comparingDouble(result -> result.getLp().getObjective()));
        List<ClassLpRecord> lps = results.stream()
                .filter(ClassBoundRecord::hasLp)
                .map(ClassBoundRecord::getLp)
                .toList();
        if (bestOpening.isPresent()) {
            combined.setClassBound(bestOpening.get());
        } else if (!lps.isEmpty()) {
            combined.getClassBoundBuilder().setLp(averageSolutions(lps));
        }
        results.stream()
                .filter(ClassBoundRecord::hasProposal)
                .map(ClassBoundRecord::getProposal)
                .max(Comparator.comparingInt(
                        proposal -> proposal.getCertificate().getBound()))
                .ifPresent(proposal -> combined.getClassBoundBuilder().setProposal(proposal));
        results.stream()
                .mapToDouble(ClassBoundRecord::getTreeWork)
                .filter(work -> work > 0)
                .min()
                .ifPresent(work -> combined.getClassBoundBuilder().setTreeWork(work));
        results.stream()
                .filter(ClassBoundRecord::hasRepair)
                .map(ClassBoundRecord::getRepair)
                .reduce(ClassBoundTasks::combineParts)
                .ifPresent(repair -> combined.getClassBoundBuilder().setRepair(repair));
    }

    private static ClassLpRecord averageSolutions(List<ClassLpRecord> lps) {
        ClassLpRecord first = lps.get(0);
        if (lps.size() == 1) {
            return first;
        }
        int weight = lps.stream().mapToInt(ClassLpRecord::getWeight).sum();
        return first.toBuilder()
                .setWarmStart(WarmStartRecords.averageRecords(
                        lps.stream().map(ClassLpRecord::getWarmStart).toList(),
                        lps.stream().map(ClassLpRecord::getWeight).toList(),
                        SHARED_COLUMNS_PER_CLASS * first.getWarmStart().getPricesCount()))
                .setObjective(lps.stream()
                                .mapToDouble(lp -> lp.getObjective() * lp.getWeight())
                                .reduce(0, Double::sum)
                        / weight)
                .setWeight(weight)
                .build();
    }

    /** Combines the results of two parts of a repair, or of two sets of them. */
    public static ClassRepairRecord combineParts(ClassRepairRecord first, ClassRepairRecord second) {
        ClassRepairRecord.Builder combined = first.toBuilder()
                .setCompletePartCount(first.getCompletePartCount() + second.getCompletePartCount())
                .mergeColumns(second.getColumns());
        return first.hasRepair()
                ? combined.setRepair(DividedRepair.combineParts(first.getRepair(), second.getRepair()))
                        .build()
                : combined.build();
    }

    @Override
    public void concludeRound(TaskSummary summary, Conclusion conclusion) {
        if (summary.hasClassBound()) {
            applyResult(summary.getClassBound(), conclusion);
        }
        if (conclusion.hints.getClassBound().hasProposal()
                && (conclusion.frontier.boundTrees().isEmpty()
                        || Strategy.hasTreeOfUnknownSize(conclusion.hints.getProof()))) {
            conclusion.hints.setProof(conclusion.hints.getClassBound().getProposal());
            conclusion.hints.getClassBoundBuilder().clearProposal();
        }
    }

    private void applyResult(ClassBoundRecord result, Conclusion conclusion) {
        ClassBoundRecord.Builder state = conclusion.hints.getClassBoundBuilder();
        int repairedGeneration = state.hasRepair()
                ? state.getRepair().getGeneration()
                : state.getLp().getGeneration();
        // A round that was cut short may have lost the open nodes of a part, and is then repeated.
        if (result.hasRepair()
                && result.getRepair().getCompletePartCount()
                        == result.getRepair().getPartCount()) {
            concludeRepair(result.getRepair(), state, conclusion);
        }
        if (result.hasSlopes()) {
            state.setSlopes(result.getSlopes()).setRefinementGain(result.getRefinementGain());
        }
        if (result.getLp().getGeneration() > state.getLp().getGeneration()) {
            boolean hasGrown = result.getLp().getWarmStart().getPricesCount()
                    > state.getLp().getWarmStart().getPricesCount();
            double gain = result.getLp().getObjective() - state.getLp().getObjective();
            state.setRefinementGain(gain + (state.getHasGrown() && !hasGrown ? state.getRefinementGain() : 0))
                    .setHasGrown(hasGrown)
                    .clearHasSettled()
                    .clearStalledRepairCount()
                    .setStalledRefinementCount(state.getStalledRefinementCount() + 1);
        }
        if (result.hasLp()) {
            state.setIsPolished(result.getLp().getGeneration() == state.getLp().getGeneration())
                    .setLp(result.getLp())
                    .clearHasRepairStarted();
        }
        if (result.getTreeWork() > 0) {
            state.setTreeWork(result.getTreeWork()).setHasSettled(true);
            recordBound(result.getLp().getObjective(), result.getProposal(), state, conclusion);
        }
        if (result.hasRepair() && repairedGeneration == state.getLp().getGeneration()) {
            // Columns after those with values have the value 0.
            state.getLpBuilder()
                    .getWarmStartBuilder()
                    .mergeColumns(result.getRepair().getColumns());
        }
    }

    private void concludeRepair(ClassRepairRecord result, ClassBoundRecord.Builder state, Conclusion conclusion) {
        if (!state.hasRepair()) {
            state.setHasRepairStarted(true)
                    .getRepairBuilder()
                    .setGeneration(state.getLp().getGeneration())
                    .addAllItemClasses(state.getLp().getItemClassesList())
                    .setObjective(state.getLp().getObjective());
        }
        DividedRepairRecord repair = result.getRepair().toBuilder()
                .setWork(state.getRepair().getRepair().getWork()
                        + result.getRepair().getWork())
                .build();
        ClassRepairRecord record = state.getRepairBuilder().setRepair(repair).build();
        Optional<BoundCertificate> certificate = createCertificate(record, conclusion);
        // Prices only fall, so a repair that no longer promises a higher bound ends at once.
        if (repair.getOpenNodesCount() == 0 || certificate.isEmpty()) {
            state.clearRepair()
                    .clearFailedRepairCount()
                    .setHasSettled(record.getGeneration() == state.getLp().getGeneration());
            RootProof.Builder proposal = RootProof.newBuilder().setWork((double) repair.getWork());
            certificate.ifPresent(
                    value -> proposal.setCertificate(value.toBuilder().addAllItemClasses(record.getItemClassesList())));
            recordBound(record.getObjective(), proposal.build(), state, conclusion);
        } else if (isTooLarge(repair)) {
            state.clearRepair().setFailedRepairCount(state.getFailedRepairCount() + 1);
        }
        if (repair.hasCut()) {
            state.setTreeWork((double) repair.getWork() / repair.getCut().getPricesCount());
        }
    }

    private static boolean isTooLarge(DividedRepairRecord repair) {
        long maxWork = Math.max(
                MIN_REPAIR_WORK_LIMIT,
                MAX_REPAIR_WORK_PER_CLASS * repair.getCut().getPricesCount());
        return repair.getWork() > maxWork
                || repair.getOpenNodesCount() > MAX_OPEN_NODE_COUNT
                || DividedRepair.isTooDeep(repair);
    }

    /** Returns the certificate of the present prices of {@code record}, unless its bound is already claimed. */
    private Optional<BoundCertificate> createCertificate(ClassRepairRecord record, Conclusion conclusion) {
        if (!record.getRepair().hasCut()) {
            return Optional.empty();
        }
        ItemClasses classes = ItemClasses.roundDown(
                instance, Ints.toArray(record.getItemClassesList()), new WorkBudget(Long.MAX_VALUE));
        return DividedRepair.createCertificate(
                classes.createProofNode(conclusion.root),
                record.getRepair(),
                getClaimedBound(conclusion),
                conclusion.state.incumbent().objective());
    }

    /** @param proposal what a repair of an LP with {@code objective} has reached; it may lack a certificate */
    private static void recordBound(
            double objective, RootProof proposal, ClassBoundRecord.Builder state, Conclusion conclusion) {
        if (proposal.getCertificate().getBound() > getClaimedBound(conclusion)) {
            state.setProposal(proposal).clearStalledRepairCount().clearStalledRefinementCount();
        } else {
            state.setStalledRepairCount(state.getStalledRepairCount() + 1);
        }
        state.setRepairLoss(objective - getClaimedBound(conclusion));
        if (state.hasProposal() && state.getFirstRepairLoss() == 0) {
            state.setFirstRepairLoss(Math.max(Double.MIN_NORMAL, state.getRepairLoss()));
        }
    }

    private static int getClaimedBound(Conclusion conclusion) {
        return getClaimedBound(conclusion.state.lowerBound(), conclusion.hints);
    }

    /** Returns the highest bound that is proven, or that a tree will prove. */
    public static int getClaimedBound(int lowerBound, SearchHintsOrBuilder hints) {
        return Ints.max(
                lowerBound,
                hints.getProof().getCertificate().getBound(),
                hints.getClassBound().getProposal().getCertificate().getBound());
    }
}
