package io.roundpack.packing.tree;

import io.roundpack.packing.bound.Proposal;
import io.roundpack.packing.lp.PriceExcess;
import io.roundpack.packing.lp.WarmStart;
import io.roundpack.packing.node.PackingNode;
import io.roundpack.packing.node.Pattern;
import io.roundpack.packing.node.SeededRandom;
import io.roundpack.packing.waste.OutlierLp;
import io.roundpack.packing.waste.OutlierProver;
import io.roundpack.records.packing.BoundCertificate;
import io.roundpack.search.WorkBudget;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/**
 * The {@link OutlierLp} of one node, which closes or splits it before a {@link StrongNodeSolver} solves the full LP. Its trials
 * converge in a fraction of the time, and follow a decision that makes another resource the binding one. See journal/outlier-prover.md.
 */
final class OutlierNode {
    private static final double FIRST_STEP_SIZE = 0.5;
    private static final int ITERATION_COUNT = 48;
    private static final long LP_WORK_PER_TYPE = 250_000;
    private static final long PROOF_WORK_PER_TYPE = 5_000_000;
    private static final long MAX_PROOF_WORK = 5 * WorkBudget.UNITS_PER_SECOND;

    private static final double TRIAL_STEP_SIZE = 0.2;
    private static final int TRIAL_ITERATION_COUNT = 24;
    private static final long TRIAL_WORK_PER_TYPE = 45_000;
    private static final int MAX_CANDIDATE_COUNT = 10;

    /** In hosts. If this LP is further below the full one, the full one selects the pair. */
    private static final double MAX_LOSS = 0.01;

    /** In hosts. So it does if no pair gains more than this. */
    private static final double MIN_MEAN_GAIN = 0.002;

    /** A partner's price may be linear, so a candidate's score also has this share of each price. */
    private static final double PRICE_SHARE = 0.05;

    private final TreeNode node;
    private final SeededRandom random;
    private final double ancestorObjective;
    private final OutlierLp lp;

    /**
     * @param start the full LP of an ancestor
     * @param knownPatterns feasible at {@code node}
     */
    OutlierNode(TreeNode node, WarmStart start, List<Pattern> knownPatterns, SeededRandom random, WorkBudget budget) {
        this.node = node;
        this.random = random;
        WarmStart adapted = node.adaptStart(start).addPatterns(knownPatterns);
        ancestorObjective = adapted.computeObjective(node.getProblem());
        lp = solveLp(node.getProblem(), adapted, FIRST_STEP_SIZE, ITERATION_COUNT, LP_WORK_PER_TYPE, budget);
    }

    /** Returns the patterns that exact pricing has found. */
    List<Pattern> getViolatedPatterns() {
        return lp.getViolatedPatterns();
    }

    /** Returns a certificate of {@code cutoff} whose tree is closed. It charges {@code budget}, but does not stop when that is exhausted. */
    Optional<BoundCertificate> proveCutoff(int cutoff, WorkBudget budget) {
        PackingNode problem = node.getProblem();
        long work = Math.min(MAX_PROOF_WORK, PROOF_WORK_PER_TYPE * problem.getTypeCount());
        WorkBudget proofBudget = new WorkBudget(work);
        WorkBudget treeBudget = new WorkBudget(work);
        Optional<BoundCertificate> certificate = new OutlierProver(lp, cutoff, cutoff)
                .proveBound(proofBudget)
                .map(Proposal::certificate)
                .filter(proposed -> StrongNodeSolver.isClosed(problem, proposed, pattern -> {}, treeBudget));
        budget.charge(proofBudget.getUsed() + treeBudget.getUsed());
        return certificate;
    }

    /** Returns the pair with an outlier whose children raise this LP most, unless the full LP should select one. */
    Optional<TypePair> selectPair(int cutoff, WorkBudget budget) {
        if (lp.getObjective() < ancestorObjective - MAX_LOSS) {
            return Optional.empty();
        }
        WarmStart solution = lp.createSnapshot().addPatterns(lp.getViolatedPatterns());
        return StrongNodeSolver.selectPair(
                node,
                listCandidates(solution, budget),
                lp.getObjective(),
                cutoff,
                MIN_MEAN_GAIN,
                child -> solveLp(
                                child.getProblem(),
                                child.adaptStart(solution),
                                TRIAL_STEP_SIZE,
                                TRIAL_ITERATION_COUNT,
                                TRIAL_WORK_PER_TYPE,
                                budget)
                        .getObjective());
    }

    private List<TypePair> listCandidates(WarmStart solution, WorkBudget budget) {
        double[] prices = solution.copyPrices();
        double[] weights = PriceExcess.computeExcesses(node.getProblem(), prices, budget);
        Arrays.setAll(weights, type -> Math.abs(weights[type]) + PRICE_SHARE * prices[type]);
        return StrongNodeSolver.rankPairs(solution, weights)
                .filter(pair -> lp.isOutlier(pair.first()) || lp.isOutlier(pair.second()))
                .limit(MAX_CANDIDATE_COUNT)
                .toList();
    }

    private OutlierLp solveLp(
            PackingNode problem,
            WarmStart start,
            double firstStepSize,
            int iterationCount,
            long workPerType,
            WorkBudget budget) {
        OutlierLp solved = new OutlierLp(problem, start, random, budget);
        WorkBudget lpBudget = new WorkBudget(workPerType * problem.getTypeCount());
        solved.improveSolution(firstStepSize, iterationCount, lpBudget);
        budget.charge(lpBudget.getUsed());
        return solved;
    }
}
