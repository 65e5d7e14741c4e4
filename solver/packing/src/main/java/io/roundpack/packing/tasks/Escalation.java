package io.roundpack.packing.tasks;

import com.google.common.primitives.Doubles;
import io.roundpack.packing.dive.StagedDive;
import io.roundpack.packing.hints.CountProverRecord;
import io.roundpack.packing.hints.Phase;
import io.roundpack.packing.strategy.PlanningContext;
import io.roundpack.packing.strategy.Rule;
import io.roundpack.packing.strategy.TaskKind;
import java.util.List;
import java.util.function.Predicate;

/**
 * The one table of when each kind of task runs, and with which weight. Cheap kinds come first in a run, and each further
 * kind starts once those have failed. Only this class reads one kind's history to plan another. See docs/design/solver.md.
 */
public final class Escalation {
    private static final TaskKind OUTLIER_PROVER = new OutlierProverTasks();
    private static final TaskKind COUNT_PROVER = new CountProverTasks();
    private static final TaskKind PRICING_PROVER = new PricingProverTasks();
    private static final TaskKind REPAIR = new RepairTasks();
    private static final TaskKind ROOT_TREE = new RootTreeTasks();
    private static final TaskKind POOL_TREE = new PoolTreeTasks();
    private static final TaskKind PACKING_TREE = new PackingTreeTasks();
    private static final TaskKind OPENING = new OpeningTasks();
    private static final TaskKind ROOT_LP = new RootLpTasks();
    private static final TaskKind LOCAL_SEARCH = new LocalSearchTasks();
    private static final TaskKind BACKTRACKING_DIVE = new BacktrackingDiveTasks();
    private static final TaskKind RECOMBINATION = new RecombinationTasks();
    private static final TaskKind STAGED_DIVE = new StagedDiveTasks();

    /**
     * In the order in which the kinds take slots and conclude a round. Kinds that can use only a few slots come first, and
     * the root tree concludes after all that propose one.
     */
    public static final List<Rule> RULES = List.of(
            new Rule(OUTLIER_PROVER, requireIdenticalHosts(Escalation::needsOutlierProver), 1),
            new Rule(COUNT_PROVER, Escalation::needsCountProver, 1),
            new Rule(COUNT_PROVER, requireIdenticalHosts(CountProverTasks::mayReplaceTree), 1),
            new Rule(PRICING_PROVER, requireIdenticalHosts(Escalation::needsPricingProver), 1),
            new Rule(PRICING_PROVER, requireIdenticalHosts(PricingProverTasks::mayReplaceTree), 1),
            new Rule(REPAIR, context -> context.hints().getProof().hasRepair(), 1),
            new Rule(ROOT_TREE, PlanningContext::hasOpenRootTree, 1),
            new Rule(POOL_TREE, requireIdenticalHosts(PoolTreeTasks::needsRoot), 1),
            new Rule(POOL_TREE, Escalation::mayBranchOnPools, PoolTreeTasks::computeWeight),
            new Rule(PACKING_TREE, Escalation::isTinyBeforeSearch, 1),
            new Rule(PACKING_TREE, Escalation::mayBranchWithPricing, Escalation::computePackingTreeWeight),
            new Rule(OPENING, context -> context.getPhase() == Phase.OPENING, 1),
            new Rule(ROOT_LP, context -> context.getPhase() == Phase.RELAXATION, 1),
            new Rule(
                    ROOT_LP,
                    context -> isLateSearch(context) && needsBetterPrices(context),
                    Escalation::computeLpWeight),
            new Rule(ROOT_LP, Escalation::needsPreciseEstimate, 0.3),
            new Rule(ROOT_LP, context -> needsRecombination(context) && !context.mayImproveBound(), 0.03),
            new Rule(ROOT_LP, Escalation::isLateSearch, 0.1),
            // In the early search, count provers improve the LP too, if the VMs have size classes.
            new Rule(ROOT_LP, context -> context.getPhase() == Phase.SEARCH && lacksCatalogue(context), 0.2),
            new Rule(LOCAL_SEARCH, context -> needsLocalSearch(context) && suitsLocalSearch(context), 0.3),
            new Rule(LOCAL_SEARCH, Escalation::needsRecombination, 0.02),
            new Rule(LOCAL_SEARCH, Escalation::needsLocalSearch, 0.05),
            new Rule(BACKTRACKING_DIVE, Escalation::needsIndependentDives, 0.5),
            new Rule(BACKTRACKING_DIVE, Escalation::needsRecombination, 0.03),
            new Rule(BACKTRACKING_DIVE, PlanningContext::mayImproveIncumbent, 0.08),
            new Rule(RECOMBINATION, Escalation::needsRecombination, 0.45),
            new Rule(STAGED_DIVE, context -> needsStagedDive(context) && hasLargePatterns(context), 0.2),
            new Rule(STAGED_DIVE, Escalation::needsStagedDive, 0.35));

    /** The search rounds that are left to the kinds whose rounds do not build on each other. */
    private static final int EARLY_ROUND_COUNT = 2;

    private static final double FULL_LP_DRIFT_SHARE = 0.01;
    private static final double MIN_LARGE_PATTERN_SIZE = 7.5;

    /** With fewer VMs, a member has too few hosts to share. */
    private static final int MIN_RECOMBINATION_ITEM_COUNT = 200;

    /** With more types, a task creates too few children. */
    private static final int MAX_RECOMBINATION_TYPE_COUNT = 2500;

    private static final int MAX_EARLY_PRICING_TYPE_COUNT = 4000;

    /** With more host types, the LP takes many rounds to settle. */
    private static final int MAX_LP_HOST_TYPE_COUNT = 200;

    private Escalation() {}

    public static List<String> getKindNames() {
        return RULES.stream().map(rule -> rule.kind().getName()).distinct().toList();
    }

    /** For a kind whose certificates have one threshold for all hosts. */
    private static Predicate<PlanningContext> requireIdenticalHosts(Predicate<PlanningContext> condition) {
        return context -> !context.root().hasHostTypes() && condition.test(context);
    }

    private static boolean isLateSearch(PlanningContext context) {
        return context.getPhase() == Phase.SEARCH && context.hints().getSearchRoundCount() >= EARLY_ROUND_COUNT;
    }

    private static boolean lacksCatalogue(PlanningContext context) {
        return context.hints().getCountProver().getLacksCatalogue();
    }

    private static boolean hasLargePatterns(PlanningContext context) {
        return context.getPatternSize() >= MIN_LARGE_PATTERN_SIZE;
    }

    /** With size classes, longer rounds and better prices make a tree fit. Without, the classes may have been missed. */
    private static boolean needsCountProver(PlanningContext context) {
        boolean isPromising = !lacksCatalogue(context)
                || (context.hints().getPricingProver().getFailedRoundCount() > 1 && context.isRetryRound());
        boolean hasWork = context.getPhase() == Phase.RELAXATION
                || (context.getPhase() == Phase.SEARCH
                        && context.mayPromiseBound(CountProverTasks.selectMinBound(context)));
        return hasWork && isPromising;
    }

    private static boolean needsOutlierProver(PlanningContext context) {
        return context.getPhase() == Phase.SEARCH
                && context.needsProposal()
                && context.mayImproveBound()
                && (context.hints().getCountProver().getHasUnfinishedTree()
                        || context.hints().getSearchRoundCount() > 0)
                && OutlierProverTasks.isPromising(context);
    }

    private static boolean needsPricingProver(PlanningContext context) {
        CountProverRecord countProver = context.hints().getCountProver();
        // At this size, count provers that still raise the bound are nearly always the ones that finish it.
        boolean isLarge = context.root().getTypeCount() > MAX_EARLY_PRICING_TYPE_COUNT;
        int roundCount = isLarge ? countProver.getFailedRoundCount() - 1 : countProver.getRoundCount();
        boolean hasCountProverFailed = countProver.getLacksCatalogue()
                || (countProver.getHasUnfinishedTree() && roundCount > 1)
                || (isLateSearch(context) && (!isLarge || countProver.getFailedRoundCount() > 0));
        boolean isPromising =
                context.hints().getPricingProver().getFailedRoundCount() < 2 * PlanningContext.RETRY_PERIOD
                        || context.isRetryRound();
        return context.getPhase() == Phase.SEARCH
                && context.needsProposal()
                && context.mayImproveBound()
                && hasCountProverFailed
                && isPromising;
    }

    /** Better prices have far smaller trees. */
    private static boolean needsBetterPrices(PlanningContext context) {
        return context.mayImproveBound() && context.hints().getCountProver().getHasUnfinishedTree();
    }

    /** The estimate of the first rounds is up to 0.07 too high at 200 VMs, so it may be next to an integer by error. */
    private static boolean needsPreciseEstimate(PlanningContext context) {
        return isLateSearch(context)
                && context.hints().getSearchRoundCount() < 2 * EARLY_ROUND_COUNT
                && PackingTreeTasks.usesStrongBranching(context);
    }

    /** The LP earns its slots by how far its last round moved it, relative to its excess over the bound. */
    private static double computeLpWeight(PlanningContext context) {
        double driftShare = context.getLpDrift()
                / (context.getLpEstimate() - context.state().lowerBound());
        return Doubles.constrainToRange(driftShare / FULL_LP_DRIFT_SHARE, 0.2, 1);
    }

    private static boolean mayBranchOnPools(PlanningContext context) {
        return context.getPhase() == Phase.SEARCH && !context.hasOpenRootTree() && PoolTreeTasks.hasRoot(context);
    }

    private static boolean mayBranchWithPricing(PlanningContext context) {
        return context.getPhase() == Phase.SEARCH && !context.hasOpenRootTree() && !PoolTreeTasks.hasRoot(context);
    }

    /** The packing tree solves such an instance before the heuristics have started. */
    private static boolean isTinyBeforeSearch(PlanningContext context) {
        int maxTypeCount = context.parameters().getMaxTinyTypeCount();
        return (context.getPhase() == Phase.OPENING || context.getPhase() == Phase.RELAXATION)
                && context.root().getTypeCount() <= maxTypeCount
                && context.root().countItems() <= 2 * maxTypeCount
                && context.limits().slotCount() > 1;
    }

    /** With many types, a node is too slow to close a gap, and each split before the pool tree starts doubles that tree. */
    private static double computePackingTreeWeight(PlanningContext context) {
        int roundCount = context.hints().getSearchRoundCount();
        int typeCount = context.root().getTypeCount();
        if (typeCount <= context.parameters().getMaxSmallTypeCount()) {
            if (!context.hasManyPatterns()) {
                return roundCount == 0 ? 0 : 2.3;
            }
            // Branching hardly moves such an LP, and each split on early prices doubles the tree.
            boolean isPromising = PackingTreeTasks.usesStrongBranching(context) && !hasLargePatterns(context);
            return !isLateSearch(context) ? 0 : isPromising ? 2.3 : 0.2;
        }
        // Above the integer, the provers usually end the run before a node would have.
        int firstRound = context.mayImproveBound() ? 2 * EARLY_ROUND_COUNT : EARLY_ROUND_COUNT;
        if (PackingTreeTasks.usesStrongBranching(context)
                && roundCount >= firstRound
                && !PoolTreeTasks.needsRoot(context)) {
            return 1;
        }
        return Math.min(0.1, 2.0 * (roundCount - 20) / typeCount);
    }

    private static boolean needsLocalSearch(PlanningContext context) {
        return context.getPhase() == Phase.RELAXATION || context.mayImproveIncumbent();
    }

    private static boolean suitsLocalSearch(PlanningContext context) {
        return hasLargePatterns(context)
                || context.root().getHosts().getTypeCount() > MAX_LP_HOST_TYPE_COUNT
                || LocalSearchTasks.isVolumeTight(context.root(), context.hints());
    }

    private static boolean needsIndependentDives(PlanningContext context) {
        return context.mayImproveIncumbent() && (!isLateSearch(context) || hasLargePatterns(context));
    }

    private static boolean needsStagedDive(PlanningContext context) {
        return context.mayImproveIncumbent()
                && isLateSearch(context)
                && !needsRecombination(context)
                && context.root().getTypeCount() > StagedDive.MAX_FINAL_TYPE_COUNT;
    }

    private static boolean needsRecombination(PlanningContext context) {
        return context.mayImproveIncumbent()
                && isLateSearch(context)
                && !hasLargePatterns(context)
                && context.root().countItems() >= MIN_RECOMBINATION_ITEM_COUNT
                && context.root().getTypeCount() <= MAX_RECOMBINATION_TYPE_COUNT;
    }
}
