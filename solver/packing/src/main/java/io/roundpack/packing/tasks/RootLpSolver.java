package io.roundpack.packing.tasks;

import com.google.common.collect.Lists;
import com.google.common.primitives.Doubles;
import io.roundpack.packing.bound.PriceProver;
import io.roundpack.packing.bound.Proposal;
import io.roundpack.packing.bound.RootProver;
import io.roundpack.packing.dive.BacktrackingDive;
import io.roundpack.packing.dive.LpRounding;
import io.roundpack.packing.hints.RootLpRecord;
import io.roundpack.packing.lp.ColumnGeneration;
import io.roundpack.packing.lp.WarmStartRecords;
import io.roundpack.packing.strategy.TaskContext;
import io.roundpack.search.WorkBudget;
import java.util.Optional;

/** One task's copy of the shared root LP. */
final class RootLpSolver {
    /** With shorter steps, value takes seconds to shift from one resource or size class to another. */
    private static final double LONG_STEP_SIZE = 1;

    /** From this number of items per host on, a long step can leave the prices several percent too low. */
    private static final double MIN_DENSE_PATTERN_SIZE = 16;

    private static final double SHORT_STEP_SIZE = 0.25;

    /** After this many iterations the LP lacks only rare patterns, and long steps would add noise to its prices. */
    private static final int MATURE_ITERATION_COUNT = 400;

    private static final double MATURE_STEP_SIZE = 0.02;
    private static final int REPORTED_COLUMNS_PER_TYPE = 2;
    private static final int DIVE_COLUMNS_PER_TYPE = 6;

    /** Each LP of a proof gets this many times the work of the one before. */
    private static final double LP_GROWTH = 1.3;

    /** The budget of the LP between two passes whose repairs cost more than the slack. */
    private static final double CYCLE_LP_BUDGET = 0.25;

    private final ColumnGeneration lp;
    private final TaskContext task;
    private int iterationCount;

    RootLpSolver(TaskContext task) {
        this.task = task;
        lp = new ColumnGeneration(task.root, task.getRootStart(), task.random);
        iterationCount = task.getHints().getRootLp().getIterationCount();
    }

    /** Runs column generation with a falling step size. Small instances stop before {@code budget} is exhausted. */
    void improveSolution(WorkBudget budget) {
        iterationCount += lp.runIterations(selectFirstStepSize(), iterationCount, budget);
    }

    private double selectFirstStepSize() {
        if (iterationCount >= MATURE_ITERATION_COUNT) {
            return MATURE_STEP_SIZE;
        }
        if (task.root.hasHostTypes()) {
            return SHORT_STEP_SIZE;
        }
        boolean isDense = task.root.countItems() >= MIN_DENSE_PATTERN_SIZE * task.incumbent.getHostCount();
        // An estimate below the volume shows that the prices lag far behind.
        boolean isBelowVolume = iterationCount > 0 && lp.getObjective() < Doubles.max(task.root.computeVolumes());
        return isDense && !isBelowVolume ? SHORT_STEP_SIZE : LONG_STEP_SIZE;
    }

    /** Offers the rounded solution as a placement. */
    void roundSolution(WorkBudget budget) {
        LpRounding.searchPlacement(
                task.root,
                lp.createSnapshot(REPORTED_COLUMNS_PER_TYPE),
                task.incumbent,
                task.random,
                budget.createSlice(task.scaleBudget(task.parameters.getRoundingBudget())));
    }

    /** Dives from the solution if only the placement is missing: {@code bound} is below the incumbent, and the LP promises no higher one. */
    void diveToBound(int bound, WorkBudget budget) {
        if (bound < task.incumbent.getHostCount() && lp.getObjective() <= bound) {
            BacktrackingDive.searchPlacement(
                    task.root, lp.createSnapshot(DIVE_COLUMNS_PER_TYPE), task.incumbent, task.random, budget);
        }
    }

    /**
     * Improves the root LP, rounds it and proves its bound, until placement and bound meet. Unconverged prices have huge
     * trees, so an attempt gets only {@code proofWorkRatio} times the work of the LP before it. Without size classes, a small
     * pricing tree is tried instead. Returns the prover of the count trees.
     */
    PriceProver proveBound(int minBound, double firstLpWork, double proofWorkRatio, WorkBudget budget) {
        PriceProver prover = PriceProver.createProver(task.root, minBound - 1, task.random);
        boolean isFinished = false;
        boolean hasUseForWork;
        boolean lacksCatalogue;
        double lpWork = firstLpWork;
        do {
            double previousObjective = iterationCount == 0 ? 0 : lp.getObjective();
            // A pass that finished was short of columns, not of work. Only further passes find those.
            double maxLpWork = isFinished && prover.hasLostSlack() ? task.scaleLpBudget(CYCLE_LP_BUDGET) : lpWork;
            improveSolution(budget.createSlice((long) Doubles.min(lpWork, maxLpWork, 0.6 * budget.getRemaining())));
            roundSolution(budget);
            long proofWork = (long) (proofWorkRatio * lpWork);
            lpWork *= maxLpWork < lpWork ? 1 : LP_GROWTH;
            boolean isLast = budget.getRemaining() < proofWork + 1.5 * lpWork;
            isFinished = prover.attemptProof(
                    lp, task.incumbent.getHostCount(), isLast ? budget : budget.createSlice(proofWork));
            lacksCatalogue = !isFinished && !prover.hasCatalogue();
            // An attempt that ends early leaves work for the LP, unless that can promise no higher bound.
            double maxObjective = 2 * lp.getObjective() - Math.min(previousObjective, lp.getObjective());
            hasUseForWork = !isLast || (maxObjective > prover.getBound() && budget.getRemaining() > firstLpWork);
        } while (hasUseForWork
                && !lacksCatalogue
                && !budget.isExhausted()
                && prover.getBound() < task.incumbent.getHostCount());
        Optional<Proposal> proposal = prover.createProposal(budget);
        if (lacksCatalogue && !budget.isExhausted()) {
            improveSolution(budget.createSlice(budget.getRemaining() / 2));
            roundSolution(budget);
            RootProver.Goal goal = new RootProver.Goal(
                    prover.getBound() + 1, task.incumbent.getHostCount(), (double) budget.getRemaining());
            RootProver pricingProver = new RootProver(task.root, goal, task.random, pattern -> {});
            pricingProver.attemptProof(lp, budget);
            proposal = pricingProver.getProposal().isPresent() ? pricingProver.getProposal() : proposal;
        }
        reportSolution();
        proposal.ifPresent(task::reportProposal);
        task.summary
                .getCountProverBuilder()
                .setHasUnfinishedTree(!isFinished)
                .setHasProofOnClasses(prover.getBound() >= minBound && prover.hasCatalogue())
                .setLacksCatalogue(lacksCatalogue)
                .setFailedRoundCount(proposal.isPresent() ? 0 : 1);
        return prover;
    }

    /** Adds the solution to the task's summary. */
    void reportSolution() {
        Lists.reverse(lp.getViolatedPatterns()).forEach(task::addRootColumn);
        task.summary
                .setRootLp(RootLpRecord.newBuilder()
                        .setWarmStart(WarmStartRecords.toRecord(lp.createSnapshot(REPORTED_COLUMNS_PER_TYPE)))
                        .setIterationCount(iterationCount)
                        .setObjective(lp.getObjective()))
                .setRootLpWeight(1);
    }
}
