package io.roundpack.packing.rules;

import com.google.common.base.Suppliers;
import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import io.roundpack.model.DecodedProblem;
import io.roundpack.model.HostAssignment;
import io.roundpack.model.Instance;
import io.roundpack.model.PackingRecords;
import io.roundpack.model.RuleRelaxation;
import io.roundpack.packing.hints.RelaxedSolution;
import io.roundpack.packing.hints.RuleHints;
import io.roundpack.packing.hints.RuleSummary;
import io.roundpack.packing.node.SeededRandom;
import io.roundpack.packing.strategy.Budgets;
import io.roundpack.records.packing.ProblemRecord;
import io.roundpack.search.FrontierSummary;
import io.roundpack.search.HeuristicTask;
import io.roundpack.search.InitialState;
import io.roundpack.search.RoundConclusion;
import io.roundpack.search.RoundLimits;
import io.roundpack.search.RoundRequest;
import io.roundpack.search.SearchProblem;
import io.roundpack.search.SearchState;
import io.roundpack.search.SearchTask;
import io.roundpack.search.Solution;
import io.roundpack.search.WorkBudget;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Minimizes the hosts of an instance with failure rules. The ordinary search solves its {@link RuleRelaxation} and proves the bound.
 * That search's placements stay in the hints, and only the assignments that {@link RuleSearch} derives from them become incumbents.
 * See docs/design/rule-search.md.
 */
public final class RuleProblem implements SearchProblem {
    private static final String KIND_NAME = "rule_search";
    private static final int MAX_TASK_COUNT = 8;

    /** These budgets are seconds at 1,000 items. That of a task grows with each round that fails, up to this factor. */
    private static final double TASK_BUDGET = 0.5;

    private static final int MAX_BUDGET_FACTOR = 4;
    private static final double MAX_STALLED_BUDGET = 60;
    /** While the relaxation has a gap, its search may still supply a higher bound or a better start. */
    private static final int OPEN_RELAXATION_FACTOR = 4;

    private static final long DRIVER_WORK_PER_ITEM = 30_000;
    private static final long MAX_DRIVER_WORK = WorkBudget.UNITS_PER_SECOND;

    private final DecodedProblem problem;
    private final SearchProblem relaxation;
    private final int[] origins;
    private final Supplier<RuleModel> model;
    private final Supplier<ActiveHostSelection> selection;

    /**
     * Creates the search of {@code problem}, which must have failure rules.
     *
     * @param relaxationFactory creates the problem of a record without them
     */
    public RuleProblem(DecodedProblem problem, Function<ProblemRecord, SearchProblem> relaxationFactory) {
        this.problem = problem;
        ProblemRecord record = problem.record();
        Instance instance = problem.instance();
        origins = IntStream.range(0, instance.getItemCount())
                .map(item -> item < record.getCurrentHostsCount() ? record.getCurrentHosts(item) : RuleModel.NO_HOST)
                .toArray();
        model = Suppliers.memoize(() -> new RuleModel(
                instance, origins, Arrays.stream(origins).map(host -> 1).toArray()));
        selection = Suppliers.memoize(() -> new ActiveHostSelection(model.get()));
        relaxation =
                relaxationFactory.apply(RelaxedRecords.relaxRecord(problem, RuleRelaxation.relaxInstance(instance)));
    }

    @Override
    public InitialState createInitialState() {
        InitialState relaxed = relaxation.createInitialState();
        Solution relaxedSolution = relaxed.state().incumbent();
        SeededRandom random = new SeededRandom(0);
        HostAssignment current = GreedyCompletion.completeAssignment(model.get(), origins, random, new WorkBudget(0));
        Solution incumbent =
                repairBriefly(new RuleSearch(model.get(), selection.get(), current, random), relaxedSolution);
        RuleHints hints = RuleHints.newBuilder()
                .setRelaxedHints(relaxed.state().hints())
                .setRelaxedSolution(toRecord(relaxedSolution))
                .build();
        return new InitialState(
                new SearchState(incumbent, relaxed.state().lowerBound(), hints.toByteString()),
                relaxed.boundCertificate());
    }

    @Override
    public void checkSolution(Solution solution) {
        PackingRecords.toPlacement(solution.content()).checkObjective(problem.instance(), solution.objective());
    }

    @Override
    public RoundRequest planRound(SearchState state, FrontierSummary frontier, RoundLimits limits) {
        RuleHints hints = parseHints(state);
        SearchState relaxed = toRelaxedState(state, hints);
        boolean isSolved = isSolved(relaxed);
        if (!isSolved && (limits.round() == 1 || !hasRuleGap(state, relaxed))) {
            return relaxation.planRound(relaxed, frontier, limits);
        }
        // One task usually suffices for a new placement of the relaxation.
        int slotCount =
                isSolved ? limits.slotCount() : Math.min(limits.slotCount() / 2, 1 + hints.getStalledRoundCount());
        int taskCount = Ints.constrainToRange(slotCount, 1, MAX_TASK_COUNT);
        RoundRequest request = isSolved
                ? new RoundRequest(1, List.of(), 0, 0)
                : relaxation.planRound(
                        relaxed,
                        frontier,
                        new RoundLimits(
                                limits.round(),
                                Math.max(1, limits.slotCount() - taskCount),
                                limits.minBudget(),
                                limits.suggestedBudget(),
                                limits.objectiveTarget()));
        long budget = scaleBudget(TASK_BUDGET * Math.min(MAX_BUDGET_FACTOR, 1 + hints.getStalledRoundCount()));
        List<HeuristicTask> tasks = new ArrayList<>(request.heuristics());
        tasks.addAll(Collections.nCopies(
                taskCount, new HeuristicTask(KIND_NAME, RuleTask.INPUT, Math.max(budget, limits.minBudget()))));
        // The packing tree could close its nodes only with the relaxed solution's objective, which is below the
        // incumbent's.
        return new RoundRequest(request.budget(), tasks, 0, request.boundTreeSlotCount());
    }

    @Override
    public boolean isStalled(SearchState state) {
        RuleHints hints = parseHints(state);
        if (hints.getStalledWork() == 0) {
            return false;
        }
        SearchState relaxed = toRelaxedState(state, hints);
        return hasRuleGap(state, relaxed)
                && hints.getStalledWork()
                        >= scaleBudget(MAX_STALLED_BUDGET * (isSolved(relaxed) ? 1 : OPEN_RELAXATION_FACTOR));
    }

    private static boolean isSolved(SearchState relaxed) {
        return relaxed.lowerBound() >= relaxed.incumbent().objective();
    }

    private static boolean hasRuleGap(SearchState state, SearchState relaxed) {
        return relaxed.incumbent().objective() < state.incumbent().objective();
    }

    private long scaleBudget(double seconds) {
        return Budgets.scaleBudget(problem.instance().getItemCount(), seconds);
    }

    @Override
    public SearchTask createTask(SearchState state, long seed) {
        SearchState relaxed = toRelaxedState(state, parseHints(state));
        return new RuleTask(
                Suppliers.memoize(() -> relaxation.createTask(relaxed, seed)),
                relaxed.incumbent(),
                state.incumbent(),
                () -> createSearch(state.incumbent(), ~seed));
    }

    private RuleSearch createSearch(Solution incumbent, long seed) {
        HostAssignment start =
                PackingRecords.toPlacement(incumbent.content()).getAssignment().orElseThrow();
        return new RuleSearch(model.get(), selection.get(), start, new SeededRandom(seed));
    }

    /** Returns the best solution of {@code search} after as much work as the driver can afford. */
    private Solution repairBriefly(RuleSearch search, Solution relaxed) {
        search.reduceHosts(
                relaxed,
                new WorkBudget(Math.min(
                        MAX_DRIVER_WORK,
                        DRIVER_WORK_PER_ITEM * problem.instance().getItemCount())));
        return search.toSolution();
    }

    @Override
    public ByteString combineSummaries(List<ByteString> summaries) {
        List<RuleSummary> parsed =
                summaries.stream().map(RuleProblem::parseSummary).toList();
        RuleSummary.Builder combined = RuleSummary.newBuilder()
                .setRelaxedSummary(relaxation.combineSummaries(
                        parsed.stream().map(RuleSummary::getRelaxedSummary).toList()))
                .setWork(parsed.stream().mapToLong(RuleSummary::getWork).sum());
        parsed.stream()
                .filter(RuleSummary::hasRelaxedSolution)
                .map(RuleSummary::getRelaxedSolution)
                .min(Comparator.comparingInt(RelaxedSolution::getObjective))
                .ifPresent(combined::setRelaxedSolution);
        return combined.build().toByteString();
    }

    @Override
    public SearchState mergeStandaloneOutputs(SearchState state, List<ByteString> outputs) {
        RuleHints hints = parseHints(state);
        SearchState relaxed = toRelaxedState(state, hints);
        SearchState merged = relaxation.mergeStandaloneOutputs(relaxed, outputs);
        RuleHints.Builder next = hints.toBuilder().setRelaxedHints(merged.hints());
        Solution incumbent = state.incumbent();
        if (merged.incumbent().objective() < relaxed.incumbent().objective()) {
            // Without an objective, the round counts as a change.
            next.setRelaxedSolution(toRecord(merged.incumbent())).clearObjective();
            // No task has seen the joined placement, and this round may be the last.
            incumbent = repairBriefly(createSearch(incumbent, 0), merged.incumbent());
        }
        return new SearchState(incumbent, state.lowerBound(), next.build().toByteString());
    }

    @Override
    public RoundConclusion concludeRound(SearchState state, FrontierSummary frontier, ByteString summary) {
        RuleSummary parsed = parseSummary(summary);
        RuleHints hints = parseHints(state);
        SearchState relaxed = toRelaxedState(state, hints);
        boolean hasImproved = parsed.hasRelaxedSolution()
                && parsed.getRelaxedSolution().getObjective()
                        < relaxed.incumbent().objective();
        if (hasImproved) {
            relaxed = new SearchState(toSolution(parsed.getRelaxedSolution()), relaxed.lowerBound(), relaxed.hints());
        }
        RoundConclusion conclusion = isSolved(relaxed)
                ? new RoundConclusion(ByteString.EMPTY, List.of(), List.of())
                : relaxation.concludeRound(relaxed, frontier, parsed.getRelaxedSummary());
        RuleHints.Builder next = RuleHints.newBuilder()
                .setRelaxedHints(conclusion.hints())
                .setRelaxedSolution(toRecord(relaxed.incumbent()))
                .setObjective(state.incumbent().objective())
                .setLowerBound(state.lowerBound());
        if (!hasImproved
                && next.getObjective() == hints.getObjective()
                && state.lowerBound() == hints.getLowerBound()) {
            next.setStalledRoundCount(hints.getStalledRoundCount() + Long.signum(parsed.getWork()))
                    .setStalledWork(hints.getStalledWork() + parsed.getWork());
        }
        return new RoundConclusion(
                next.build().toByteString(),
                conclusion.openedTrees(),
                conclusion.abandonedTrees(),
                conclusion.estimates());
    }

    /** After an upgrade has dropped the hints, the relaxation starts anew. */
    private SearchState toRelaxedState(SearchState state, RuleHints hints) {
        Solution solution = hints.hasRelaxedSolution()
                ? toSolution(hints.getRelaxedSolution())
                : relaxation.createInitialState().state().incumbent();
        return new SearchState(solution, state.lowerBound(), hints.getRelaxedHints());
    }

    private static Solution toSolution(RelaxedSolution record) {
        return new Solution(record.getObjective(), record.getContent());
    }

    static RelaxedSolution toRecord(Solution solution) {
        return RelaxedSolution.newBuilder()
                .setObjective(solution.objective())
                .setContent(solution.content())
                .build();
    }

    private static RuleHints parseHints(SearchState state) {
        return PackingRecords.parseMessage(RuleHints.parser(), state.hints());
    }

    private static RuleSummary parseSummary(ByteString summary) {
        return PackingRecords.parseMessage(RuleSummary.parser(), summary);
    }
}
