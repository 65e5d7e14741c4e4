package io.roundpack.packing.tree;

import com.google.common.collect.Lists;
import io.roundpack.packing.bound.CertificateTrees;
import io.roundpack.packing.bound.Proposal;
import io.roundpack.packing.lp.ColumnGeneration;
import io.roundpack.packing.lp.PriceExcess;
import io.roundpack.packing.lp.WarmStart;
import io.roundpack.packing.node.PackingNode;
import io.roundpack.packing.node.Pattern;
import io.roundpack.packing.node.SeededRandom;
import io.roundpack.records.packing.BoundCertificate;
import io.roundpack.search.BoundTreeResult;
import io.roundpack.search.WorkBudget;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;

/**
 * Solves nodes for identical hosts where the LP is next to an integer: the root's provers close a node, and strong branching
 * splits it. A node costs seconds, whatever the budget. See journal/slow-proofs.md.
 */
final class StrongNodeSolver {
    private static final int MAX_PASS_COUNT = 8;
    private static final int MAX_FAILED_PASS_COUNT = 2;
    /** In multiples of the work of one pass: what a certificate's tree may take, and after what a node starts no further pass. */
    private static final int TREE_WORK_RATIO = 2;

    private static final int NODE_WORK_RATIO = 3;

    /** The share of a node's iterations that a trial of strong branching gets. */
    private static final double TRIAL_SHARE = 0.375;

    private static final int UPDATE_COUNT = 12;
    /** A decision moves the prices of its types far, so the first steps below it are long. */
    private static final double FIRST_STEP_SIZE = 0.6;

    private static final double RESTART_STEP_SIZE = 0.2;
    private static final double FINAL_STEP_SIZE = 0.002;
    private static final int KEPT_COLUMNS_PER_TYPE = 4;
    private static final int COLUMN_ADAPTATION_WORK = 500;

    /** The least excess of the LP over the refuted host count for which a proof is attempted, and one that makes it cheap. */
    private static final double MIN_SLACK = 0.001;

    private static final double AMPLE_SLACK = 0.02;
    private static final int MAX_CANDIDATE_COUNT = 16;
    /** Keeps a child that gains nothing from hiding the gain of its sibling. */
    private static final double MIN_GAIN = 2e-4;

    private final NodePricing pricing;
    private final int rootTypeCount;
    private final SeededRandom random;
    private final Consumer<Pattern> rootColumns;
    /** What the exact searches of this task have found, over the root's types. */
    private final Set<Pattern> violatedPatterns = new LinkedHashSet<>();

    /** Creates a solver that reports the patterns which exact pricing finds to {@code rootColumns}. */
    StrongNodeSolver(NodePricing pricing, PackingNode root, SeededRandom random, Consumer<Pattern> rootColumns) {
        this.pricing = pricing;
        rootTypeCount = root.getTypeCount();
        this.random = random;
        this.rootColumns = rootColumns;
    }

    /** Returns {@link NodeSolver.Proven} or {@link NodeSolver.Unproven}. {@code start} belongs to an ancestor of {@code node}. */
    NodeSolver.Outcome solveNode(TreeNode node, WarmStart start, int cutoff, WorkBudget budget) {
        PackingNode problem = node.getProblem();
        ColumnGeneration lp = createLp(node, start, budget);
        listKnownPatterns(node).forEach(lp::addColumn);
        improveLp(lp, FIRST_STEP_SIZE, pricing.iterationCount, budget);
        Optional<BoundCertificate> certificate = Optional.empty();
        long passWork = pricing.passWorkPerType * problem.getTypeCount();
        long endWork = budget.getUsed() + NODE_WORK_RATIO * passWork;
        int failedCount = 0;
        for (int pass = 0;
                pass < MAX_PASS_COUNT && failedCount < MAX_FAILED_PASS_COUNT && budget.getUsed() < endWork;
                pass++) {
            if (lp.getObjective() >= cutoff - 1 + MIN_SLACK) {
                WorkBudget passBudget = new WorkBudget(passWork);
                NodePricing.Attempt attempt = pricing.attemptProof(problem, lp, cutoff, random, passBudget);
                failedCount += attempt.mayRetry() ? 0 : 1;
                WorkBudget treeBudget = new WorkBudget(TREE_WORK_RATIO * passWork);
                certificate = attempt.proposal()
                        .map(Proposal::certificate)
                        .filter(proposed -> isClosed(problem, proposed, lp::addViolatedPattern, treeBudget));
                budget.charge(passBudget.getUsed() + treeBudget.getUsed());
            } else if (pass > 0) {
                break;
            }
            if (certificate.isPresent()) {
                break;
            }
            improveLp(lp, RESTART_STEP_SIZE, pricing.iterationCount, budget);
        }
        reportPatterns(node, lp.getViolatedPatterns());
        return certificate.isPresent()
                ? new NodeSolver.Proven(certificate.get())
                : new NodeSolver.Unproven(
                        lp.createSnapshot(KEPT_COLUMNS_PER_TYPE).addPatterns(lp.getViolatedPatterns()));
    }

    /** Returns the patterns that exact pricing has found in this task and that {@code node} admits, over its types. */
    List<Pattern> listKnownPatterns(TreeNode node) {
        WarmStart known = new WarmStart(List.of(), new double[rootTypeCount]).addPatterns(violatedPatterns);
        return Lists.transform(node.adaptStart(known).getColumns(), WarmStart.Column::pattern);
    }

    /** Keeps the {@code patterns} that exact pricing found at {@code node} for the later nodes and for the root LP. */
    void reportPatterns(TreeNode node, List<Pattern> patterns) {
        patterns.stream()
                .map(node::expandComposites)
                .filter(violatedPatterns::add)
                .forEach(rootColumns);
    }

    /** The tree is searched anew from its certificate, so nothing that the repair did is trusted. */
    static boolean isClosed(
            PackingNode problem, BoundCertificate certificate, Consumer<Pattern> counterexamples, WorkBudget budget) {
        return CertificateTrees.createSearcher(problem, certificate)
                                .search(CertificateTrees.getRootChildren(certificate), budget, counterexamples)
                        instanceof BoundTreeResult.Searched searched
                && searched.open().isEmpty();
    }

    /** Returns the fractional pair whose children raise the LP most, or nothing if {@code solution} has none. */
    Optional<TypePair> selectPair(TreeNode node, WarmStart solution, int cutoff, WorkBudget budget) {
        return selectPair(
                node,
                listCandidates(node, solution, budget),
                solution.computeObjective(node.getProblem()),
                cutoff,
                0,
                child -> {
                    ColumnGeneration lp = createLp(child, solution, budget);
                    improveLp(lp, FIRST_STEP_SIZE, (int) (TRIAL_SHARE * pricing.iterationCount), budget);
                    return lp.getObjective();
                });
    }

    /**
     * Returns the candidate whose children raise the LP most.
     *
     * @param objective the LP value of {@code node}
     * @param minMeanGain the geometric mean of the children's gains must be higher
     * @param trial estimates the LP value of a child
     */
    static Optional<TypePair> selectPair(
            TreeNode node,
            List<TypePair> candidates,
            double objective,
            int cutoff,
            double minMeanGain,
            ToDoubleFunction<TreeNode> trial) {
        double maxGain = Math.max(AMPLE_SLACK / 2, cutoff - 1 + AMPLE_SLACK - objective);
        Optional<TypePair> best = Optional.empty();
        double bestScore = minMeanGain * minMeanGain;
        for (TypePair pair : candidates) {
            double score = 1;
            // Apart gains less, so it decides first whether the pair can still be the best.
            for (int childIndex : new int[] {TypePair.APART, TypePair.TOGETHER}) {
                if (childIndex == TypePair.APART || score * maxGain > bestScore) {
                    double gain = trial.applyAsDouble(node.followPath(List.of(pair.toStep(childIndex)))) - objective;
                    score *= Math.max(MIN_GAIN, Math.min(maxGain, gain));
                } else {
                    score = 0;
                }
            }
            if (score > bestScore) {
                bestScore = score;
                best = Optional.of(pair);
            }
            if (bestScore >= maxGain * maxGain) {
                break;
            }
        }
        return best;
    }

    /** A decision on a type with many substitutes gains nothing, so both prices must be far from linear. */
    private static List<TypePair> listCandidates(TreeNode node, WarmStart solution, WorkBudget budget) {
        double[] excesses = PriceExcess.computeExcesses(node.getProblem(), solution.copyPrices(), budget);
        return rankPairs(solution, excesses).limit(MAX_CANDIDATE_COUNT).toList();
    }

    /** Returns the fractional pairs of {@code solution}, first those that are balanced and have {@code weights} of a high magnitude. */
    static Stream<TypePair> rankPairs(WarmStart solution, double[] weights) {
        return BranchingRule.countSharedHosts(solution).entrySet().stream()
                .filter(entry -> computeBalance(entry.getValue()) > BranchingRule.MIN_BALANCE)
                .sorted(Comparator.comparingDouble(entry -> -computeBalance(entry.getValue())
                        * Math.sqrt(Math.abs(weights[entry.getKey().first()]
                                * weights[entry.getKey().second()]))))
                .map(Map.Entry::getKey);
    }

    private static double computeBalance(double hostCount) {
        return Math.abs(hostCount - Math.rint(hostCount));
    }

    private ColumnGeneration createLp(TreeNode node, WarmStart start, WorkBudget budget) {
        budget.charge((long) COLUMN_ADAPTATION_WORK * start.getColumns().size());
        return new ColumnGeneration(node.getProblem(), node.adaptStart(start), random);
    }

    private void improveLp(ColumnGeneration lp, double firstStepSize, int iterationCount, WorkBudget budget) {
        // A pass of pricing would skip walks under an exhausted budget.
        WorkBudget unlimited = new WorkBudget(Long.MAX_VALUE);
        for (int iteration = 0; iteration < iterationCount; iteration++) {
            double progress = iteration / (iterationCount - 1.0);
            lp.generateColumns(pricing.moveCount, unlimited);
            lp.solveMaster(
                    firstStepSize * StrictMath.pow(FINAL_STEP_SIZE / firstStepSize, progress * progress),
                    UPDATE_COUNT,
                    unlimited);
        }
        budget.charge(unlimited.getUsed());
    }
}
