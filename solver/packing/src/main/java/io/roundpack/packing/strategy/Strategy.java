package io.roundpack.packing.strategy;

import io.roundpack.packing.hints.Phase;
import io.roundpack.packing.hints.RootProof;
import io.roundpack.packing.hints.SearchHints;
import io.roundpack.packing.hints.SearchHintsOrBuilder;
import io.roundpack.packing.hints.TaskInput;
import io.roundpack.packing.hints.TaskSummary;
import io.roundpack.packing.node.PackingNode;
import io.roundpack.records.packing.SolverParameters;
import io.roundpack.search.Estimates;
import io.roundpack.search.FrontierSummary;
import io.roundpack.search.RoundConclusion;
import io.roundpack.search.RoundLimits;
import io.roundpack.search.RoundRequest;
import io.roundpack.search.SearchState;
import io.roundpack.search.WorkBudget;
import java.util.List;
import java.util.Optional;
import java.util.OptionalDouble;

/**
 * Runs a list of task kinds through the life of a round: plan, run, combine and conclude. After each round the phase is
 * the first of these that applies:
 *
 * <ol>
 *   <li>{@code PROOF} if an open root tree would prove the incumbent optimal.
 *   <li>{@code RELAXATION} if the root LP is not usable.
 *   <li>{@code SEARCH}.
 * </ol>
 *
 * <p>A round is also planned as {@code PROOF} if a short proof needs several rounds, each of which would wait for the heuristics.
 */
public final class Strategy {
    /** A tree that is open for longer, and has used its estimated work, was underestimated. */
    private static final int MAX_EXCLUSIVE_ROUND_COUNT = 4;

    /** A root proof of at most this budget has its later rounds to itself. */
    private static final double MAX_EXCLUSIVE_BUDGET = 3;

    /** The thresholds of host types lag behind the prices, so the estimate of their LP settles later. */
    private static final long HOST_TYPE_ITERATION_FACTOR = 2;

    private static final double MAX_ESTIMATE_ERROR = 4;

    private final PackingNode root;
    private final SolverParameters parameters;
    private final List<TaskKind> kinds;
    private final List<Rule> enabledRules;

    /** @param rules in the order in which their kinds take slots and conclude a round */
    public Strategy(PackingNode root, SolverParameters parameters, List<Rule> rules) {
        this.root = root;
        this.parameters = parameters;
        kinds = rules.stream().map(Rule::kind).distinct().toList();
        enabledRules = rules.stream()
                .filter(rule ->
                        !parameters.getDisabledKindsList().contains(rule.kind().getName()))
                .toList();
    }

    /** Plans a round. It is empty if no enabled kind has work. */
    public Optional<RoundRequest> planRound(
            SearchState state, SearchHints hints, FrontierSummary frontier, RoundLimits limits) {
        SearchHints planned = hasShortProof(hints.getProof(), limits)
                ? hints.toBuilder().setPhase(Phase.PROOF).build()
                : hints;
        return SlotAllocator.allocateSlots(
                new PlanningContext(root, parameters, state, planned, frontier, limits), enabledRules);
    }

    private boolean hasShortProof(RootProof proof, RoundLimits limits) {
        boolean takesSeveralRounds = proof.hasRepair() || proof.getRepairCount() > 0 || proof.getOpenRoundCount() > 0;
        return takesSeveralRounds
                && (proof.getOpenRoundCount() < MAX_EXCLUSIVE_ROUND_COUNT || proof.getUsedWork() < proof.getWork())
                && proof.getWork() / limits.slotCount() < Budgets.scaleBudget(root, MAX_EXCLUSIVE_BUDGET);
    }

    public void runTask(TaskInput input, TaskContext task, WorkBudget budget) {
        String name = RoundDraft.getKindName(input);
        kinds.stream()
                .filter(kind -> kind.getName().equals(name))
                .findFirst()
                .orElseThrow(() -> new IllegalArgumentException("The task kind (" + name + ") is unknown."))
                .runTask(input, task, budget);
    }

    public TaskSummary combineSummaries(List<TaskSummary> summaries) {
        TaskSummary.Builder combined = TaskSummary.newBuilder()
                .setWork(summaries.stream().mapToLong(TaskSummary::getWork).sum());
        kinds.forEach(kind -> kind.combineSummaries(root, summaries, combined));
        return combined.build();
    }

    public RoundConclusion concludeRound(
            SearchState state, SearchHints hints, FrontierSummary frontier, TaskSummary summary) {
        Conclusion conclusion = new Conclusion(root, state, frontier, hints);
        kinds.forEach(kind -> kind.concludeRound(summary, conclusion));
        SearchHints.Builder next = conclusion.hints;
        if (hints.getPhase() == Phase.SEARCH) {
            next.setSearchRoundCount(hints.getSearchRoundCount() + 1);
        }
        int gap = state.incumbent().objective() - state.lowerBound();
        long speculativeWork =
                summary.getWork() + (hasTreeOfUnknownSize(hints.getProof()) ? summary.getRootTreeWork() : 0);
        next.setGap(gap)
                .setStalledWork(gap == hints.getGap() ? hints.getStalledWork() + speculativeWork : 0)
                .setTotalWork(hints.getTotalWork() + summary.getWork() + summary.getRootTreeWork());
        next.setPhase(selectPhase(state, next));
        OptionalDouble lpEstimate = hasUsableLp(next)
                ? OptionalDouble.of(Math.max(next.getRootLp().getObjective(), conclusion.treeEstimate))
                : OptionalDouble.empty();
        return new RoundConclusion(
                next.build().toByteString(),
                conclusion.openedTrees,
                conclusion.abandonedTrees,
                new Estimates(lpEstimate, conclusion.treeProgress));
    }

    /** Returns whether no prover finished or sampled the tree of {@code proof}, or the tree has far outlasted its estimate. */
    public static boolean hasTreeOfUnknownSize(RootProof proof) {
        return proof.hasMaxRoundCount() || proof.getUsedWork() > MAX_ESTIMATE_ERROR * proof.getWork();
    }

    private Phase selectPhase(SearchState state, SearchHintsOrBuilder hints) {
        RootProof proof = hints.getProof();
        if (proof.hasOpenRoundCount()
                && proof.getCertificate().getBound() >= state.incumbent().objective()) {
            return Phase.PROOF;
        }
        return hasUsableLp(hints) ? Phase.SEARCH : Phase.RELAXATION;
    }

    private boolean hasUsableLp(SearchHintsOrBuilder hints) {
        return hints.getRootLp().getIterationCount()
                >= parameters.getUsableIterationCount() * (root.hasHostTypes() ? HOST_TYPE_ITERATION_FACTOR : 1);
    }
}
