package io.roundpack.packing.classes;

import com.google.common.primitives.Floats;
import com.google.common.primitives.Ints;
import io.roundpack.model.Instance;
import io.roundpack.packing.bound.DividedRepair;
import io.roundpack.packing.bound.PriceProver;
import io.roundpack.packing.hints.ClassBoundRecord;
import io.roundpack.packing.hints.ClassLpRecord;
import io.roundpack.packing.hints.ClassRepairPart;
import io.roundpack.packing.hints.ClassRepairRecord;
import io.roundpack.packing.hints.DividedRepairRecord;
import io.roundpack.packing.lp.ColumnGeneration;
import io.roundpack.packing.lp.WarmStartRecords;
import io.roundpack.packing.node.PackingNode;
import io.roundpack.packing.node.Pattern;
import io.roundpack.packing.node.SeededRandom;
import io.roundpack.packing.strategy.TaskContext;
import io.roundpack.search.WorkBudget;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/** Runs one task of {@link ClassBoundTasks}, and adds its results to the task's summary. */
final class ClassBoundSolver {
    /** The opening has one class for this much of its budget. The LP that estimates the slopes has fewer. */
    private static final long OPENING_WORK_PER_CLASS = 1_400_000;

    private static final int MIN_OPENING_CLASS_COUNT = 100;
    private static final int MAX_OPENING_CLASS_COUNT = 6000;
    private static final double MIN_GUIDE_CLASS_SHARE = 0.5;

    /** The shares of the remaining budget for the three LPs of the opening. */
    private static final double GUIDE_SHARE = 0.22;

    private static final double FIRST_LP_SHARE = 0.25;
    private static final double SECOND_LP_SHARE = 0.4;
    private static final double OPENING_SLACK = 0.001;

    /** The share of the remaining budget for the LP before a tree. */
    private static final double PROOF_LP_SHARE = 0.25;

    /** Each further tree gives up this share of what the LP estimate exceeds the bound by. */
    private static final double SHORTFALL_SHARE = 0.25;

    /** The guessed work of an unfinished tree, relative to what it has taken. */
    private static final double UNFINISHED_WORK_RATIO = 3;

    private static final int MAX_TREE_COUNT = 8;
    private static final int REPORTED_COLUMNS_PER_CLASS = 4;

    private final TaskContext task;
    private final Instance instance;
    private final WorkBudget budget;
    private final ClassBoundRecord state;
    private final ClassBoundRecord.Builder result;

    ClassBoundSolver(Instance instance, TaskContext task, WorkBudget budget) {
        this.task = task;
        this.budget = budget;
        this.instance = instance;
        state = task.getHints().getClassBound();
        result = task.summary.getClassBoundBuilder();
    }

    /** Estimates the slopes from classes of mean demands, and proves the bound of the classes that follow from them. */
    void openClasses(int claimedBound) {
        int classCount = (int) Math.max(
                MIN_OPENING_CLASS_COUNT,
                Math.min(MAX_OPENING_CLASS_COUNT, budget.getRemaining() / OPENING_WORK_PER_CLASS));
        // The slopes decide which local optimum the classes reach, so each task has other ones.
        int guideCount = (int) (classCount * (MIN_GUIDE_CLASS_SHARE + task.random.nextDouble() / 3));
        int[] restrictions = new int[instance.getItemCount()];
        Arrays.setAll(restrictions, instance.getHostSupply()::getRestriction);
        PriceSlopes prior = PriceSlopes.createPrior(instance);
        ClassLp lp = ClassLp.createCold(ItemClasses.roundToMean(
                        instance,
                        ClassSplitter.splitClasses(instance, prior, restrictions, guideCount, budget),
                        budget))
                .improveSolution(task.random, sliceBudget(GUIDE_SHARE));
        PriceSlopes slopes = prior.fitPrices(lp.classes(), lp.solution().copyPrices(), budget);
        result.getSlopesBuilder()
                .addAllItemCells(Ints.asList(slopes.cellByItem))
                .addAllSlopes(Floats.asList(slopes.slopes));
        lp = splitClasses(lp, slopes, restrictions, classCount)
                .improveSolution(task.random, sliceBudget(FIRST_LP_SHARE));
        if (lp.classes().getClassCount() >= classCount) {
            double firstObjective = lp.computeObjective();
            lp = refineClasses(lp, slopes, classCount).improveSolution(task.random, sliceBudget(SECOND_LP_SHARE));
            result.setRefinementGain(lp.computeObjective() - firstObjective);
        }
        boolean isExact = lp.classes().getClassCount() < classCount;
        reportLp(proveBound(lp, claimedBound, OPENING_SLACK), 0, isExact);
    }

    /** The new classes depend only on the hints and the budget, so the solutions of all such tasks of a round can be averaged. */
    void refineClasses(int maxClassCount) {
        // The engine may have shortened the round after it was planned.
        int classCount = (int) Math.max(
                state.getLp().getWarmStart().getPricesCount(),
                Math.min(maxClassCount, budget.getRemaining() / ClassBoundPlan.LP_WORK_PER_CLASS));
        PriceSlopes slopes = PriceSlopes.createPrior(instance)
                .withCells(
                        Ints.toArray(state.getSlopes().getItemCellsList()),
                        Floats.toArray(state.getSlopes().getSlopesList()));
        ClassLp lp = refineClasses(readLp(), slopes, classCount).improveSolution(task.random, budget);
        reportLp(lp, state.getLp().getGeneration() + 1, lp.classes().getClassCount() < classCount);
    }

    void polishSolution() {
        reportLp(
                readLp().polishSolution(task.random, budget),
                state.getLp().getGeneration(),
                state.getLp().getIsExact());
    }

    void proveBound(int claimedBound, double slack) {
        ClassLp lp = readLp().polishSolution(task.random, sliceBudget(PROOF_LP_SHARE));
        reportLp(
                proveBound(lp, claimedBound, slack),
                state.getLp().getGeneration(),
                state.getLp().getIsExact());
    }

    /** Runs a part of the repair of the hints, or of a new one for their LP. */
    void repairPrices(int claimedBound, ClassRepairPart part) {
        ClassRepairRecord.Builder report =
                result.getRepairBuilder().setPartCount(part.getCount()).setCompletePartCount(1);
        ItemClasses classes;
        Optional<DividedRepairRecord> repair;
        if (state.hasRepair()) {
            classes = ItemClasses.roundDown(
                    instance, Ints.toArray(state.getRepair().getItemClassesList()), budget);
            repair = Optional.of(state.getRepair().getRepair());
        } else {
            ClassLp lp = readLp();
            classes = lp.classes();
            PackingNode node = classes.createProofNode(task.root);
            SeededRandom random = new SeededRandom(part.getSeed());
            repair = PriceProver.createProver(node, claimedBound, random)
                    .startRepair(new ColumnGeneration(node, lp.solution(), random), part.getTarget(), budget);
        }
        List<Pattern> columns = new ArrayList<>();
        repair.ifPresent(
                record -> report.setRepair(new DividedRepair(classes.node, record, part.getCount(), columns::add)
                        .repairPart(part.getIndex(), budget)));
        int maxColumnCount = 1 + REPORTED_COLUMNS_PER_CLASS * classes.getClassCount() / part.getCount();
        report.setColumns(WarmStartRecords.toPatternList(
                columns.subList(Math.max(0, columns.size() - maxColumnCount), columns.size())));
    }

    private ClassLp refineClasses(ClassLp lp, PriceSlopes slopes, int classCount) {
        int[] labels = ClassAssignment.reassignItems(lp.classes(), lp.solution().copyPrices(), slopes, budget);
        return splitClasses(lp, slopes, labels, classCount);
    }

    private ClassLp splitClasses(ClassLp lp, PriceSlopes slopes, int[] labels, int classCount) {
        int[] splitLabels = ClassSplitter.splitClasses(instance, slopes, labels, classCount, budget);
        return lp.transferSolution(ItemClasses.roundDown(instance, splitLabels, budget), task.random, budget);
    }

    /** Searches trees with ever less slack, and returns the LP with the patterns that they have found. */
    private ClassLp proveBound(ClassLp start, int claimedBound, double slack) {
        ItemClasses classes = start.classes();
        PackingNode node = classes.createProofNode(task.root);
        PriceProver prover = PriceProver.createProver(node, claimedBound, task.random);
        ClassLp lp = start;
        for (int treeCount = 0; treeCount < MAX_TREE_COUNT; treeCount++) {
            double objective = Math.min(lp.computeObjective(), task.incumbent.getHostCount());
            double shortfall = SHORTFALL_SHARE * (objective - prover.getBound());
            ColumnGeneration columns = new ColumnGeneration(node, lp.solution(), task.random);
            long initialWork = budget.getUsed();
            boolean isFinished = prover.attemptProof(
                    columns, task.incumbent.getHostCount(), (int) Math.min(shortfall, slack * objective), budget);
            lp = ClassLp.fromColumns(classes, columns);
            long treeWork = budget.getUsed() - initialWork;
            if (treeCount == 0) {
                result.setTreeWork(
                        (1.0 + (double) treeWork) * (isFinished ? 1 : UNFINISHED_WORK_RATIO) / classes.getClassCount());
            }
            if (!isFinished || prover.getBound() >= objective || budget.getRemaining() < 2 * treeWork) {
                break;
            }
            lp = lp.polishSolution(task.random, sliceBudget(PROOF_LP_SHARE));
        }
        prover.createProposal(budget)
                .ifPresent(proposal -> result.getProposalBuilder()
                        .setCertificate(proposal.certificate().toBuilder().addAllItemClasses(classes.listClasses()))
                        .setWork(proposal.work()));
        return lp;
    }

    private WorkBudget sliceBudget(double share) {
        return budget.createSlice((long) (share * (double) budget.getRemaining()));
    }

    private ClassLp readLp() {
        return new ClassLp(
                ItemClasses.roundDown(instance, Ints.toArray(state.getLp().getItemClassesList()), budget),
                WarmStartRecords.toWarmStart(state.getLp().getWarmStart()));
    }

    private void reportLp(ClassLp lp, int generation, boolean isExact) {
        result.setLp(ClassLpRecord.newBuilder()
                .setGeneration(generation)
                .addAllItemClasses(lp.classes().listClasses())
                .setWarmStart(WarmStartRecords.toRecord(lp.solution()))
                .setObjective(lp.computeObjective())
                .setWeight(1)
                .setIsExact(isExact));
    }
}
