package io.roundpack.packing;

import com.google.common.base.Suppliers;
import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import io.roundpack.model.DecodedProblem;
import io.roundpack.model.Instance;
import io.roundpack.model.PackingRecords;
import io.roundpack.packing.hints.SearchHints;
import io.roundpack.packing.hints.TaskSummary;
import io.roundpack.packing.node.Incumbent;
import io.roundpack.packing.node.PackingNode;
import io.roundpack.packing.node.Pattern;
import io.roundpack.packing.node.RootTypes;
import io.roundpack.packing.node.SeededRandom;
import io.roundpack.packing.region.ShardTasks;
import io.roundpack.packing.rules.RuleProblem;
import io.roundpack.packing.strategy.PlanningContext;
import io.roundpack.packing.strategy.Rule;
import io.roundpack.packing.strategy.SlotAllocator;
import io.roundpack.packing.strategy.Strategy;
import io.roundpack.packing.strategy.TaskContext;
import io.roundpack.packing.tasks.RegionRules;
import io.roundpack.records.packing.BoundCertificate;
import io.roundpack.records.packing.PlacementRecord;
import io.roundpack.records.packing.ProblemRecord;
import io.roundpack.search.FrontierSummary;
import io.roundpack.search.InitialState;
import io.roundpack.search.RoundConclusion;
import io.roundpack.search.RoundLimits;
import io.roundpack.search.RoundRequest;
import io.roundpack.search.SearchProblem;
import io.roundpack.search.SearchState;
import io.roundpack.search.SearchTask;
import io.roundpack.search.Solution;
import java.util.List;
import java.util.Optional;

/** Minimizes the number or the cost of the hosts for one instance. */
public final class PackingProblem implements SearchProblem {
    /** Keeps the entry of {@link DecodedProblem#parseSharedProblem} alive. */
    private final DecodedProblem problem;

    private final ProblemRecord record;
    private final RootTypes rootTypes;

    /** The root of a search that adds hosts to all existing ones. With identical hosts it equals the root. */
    private final PackingNode addingRoot;

    private final ShardTasks shards;
    private final List<Rule> rules;

    public PackingProblem(ProblemRecord record) {
        this(DecodedProblem.fromRecord(record));
    }

    private PackingProblem(DecodedProblem problem) {
        this.problem = problem;
        record = problem.record();
        Instance instance = problem.instance();
        rootTypes = new RootTypes(instance);
        addingRoot =
                rootTypes.getNode().withHosts(rootTypes.getNode().getHosts().allowAddedHosts());
        shards = new ShardTasks(record, instance, rootTypes);
        rules = RegionRules.createRules(instance, rootTypes.getNode(), record.getParameters(), shards);
    }

    /** Creates the problem from a serialized {@link ProblemRecord}. */
    public static SearchProblem parse(ByteString definition) {
        DecodedProblem problem = DecodedProblem.parseSharedProblem(definition);
        return problem.record().hasFailureRules()
                ? new RuleProblem(problem, PackingProblem::new)
                : new PackingProblem(problem);
    }

    @Override
    public InitialState createInitialState() {
        Solution solution = InitialStates.createSolution(record, rootTypes);
        BoundCertificate certificate =
                InitialStates.createCertificate(problem.instance(), rootTypes.getNode(), solution.objective());
        return new InitialState(
                new SearchState(solution, certificate.getBound(), ByteString.EMPTY), certificate.toByteString());
    }

    @Override
    public void checkSolution(Solution solution) {
        PackingRecords.toPlacement(solution.content()).checkObjective(problem.instance(), solution.objective());
    }

    @Override
    public RoundRequest planRound(SearchState state, FrontierSummary frontier, RoundLimits limits) {
        Optional<RoundRequest> request = record.getHeuristicsDisabled()
                ? Optional.empty()
                : createStrategy(addsHosts(state)).planRound(state, parseHints(state), frontier, limits);
        return request.orElseGet(() -> SlotAllocator.planTrees(frontier, limits.slotCount(), limits));
    }

    @Override
    public boolean isStalled(SearchState state) {
        return PlanningContext.isRegion(rootTypes.getNode(), record.getParameters())
                && ShardTasks.isStalled(parseHints(state));
    }

    @Override
    public SearchTask createTask(SearchState state, long seed) {
        ByteString content = state.incumbent().content();
        // A placement renumbers its hosts, whose order guides the search. The record keeps it.
        PlacementRecord placement = PackingRecords.parseMessage(PlacementRecord.parser(), content);
        Incumbent incumbent = new Incumbent(
                problem.instance().getHostSupply(),
                rootTypes.groupItems(Ints.toArray(placement.getHostsList()), placement.getHostTypesList()),
                state.lowerBound());
        TaskContext context = new TaskContext(
                getRoot(addsHosts(state)),
                record.getParameters(),
                Suppliers.memoize(() -> parseHints(state)),
                incumbent,
                new SeededRandom(seed));
        context.summary.setAddsHosts(addsHosts(state));
        return new PackingTask(rootTypes, createStrategy(addsHosts(state)), context, !record.getHeuristicsDisabled());
    }

    @Override
    public ByteString combineSummaries(List<ByteString> summaries) {
        List<TaskSummary> parsed =
                summaries.stream().map(PackingProblem::parseSummary).toList();
        boolean addsHosts = parsed.stream().anyMatch(TaskSummary::getAddsHosts);
        return createStrategy(addsHosts).combineSummaries(parsed).toBuilder()
                .setAddsHosts(addsHosts)
                .build()
                .toByteString();
    }

    @Override
    public SearchState mergeStandaloneOutputs(SearchState state, List<ByteString> outputs) {
        return shards.mergeOutputs(state, parseHints(state), outputs);
    }

    @Override
    public RoundConclusion concludeRound(SearchState state, FrontierSummary frontier, ByteString summary) {
        TaskSummary parsed = parseSummary(summary);
        if (parsed.getAddsHosts() && !addsHosts(state)) {
            // The LP of the added hosts says nothing about the fewest existing ones.
            return new RoundConclusion(ByteString.EMPTY, List.of(), List.of());
        }
        return createStrategy(addsHosts(state)).concludeRound(state, parseHints(state), frontier, parsed);
    }

    /** Returns whether hosts of several types exist, and a placement with one host fewer would still add some. */
    private boolean addsHosts(SearchState state) {
        return addingRoot.hasHostTypes()
                && problem.instance()
                                .getHostSupply()
                                .computeAddedHostLimit(state.incumbent().objective())
                        > 1;
    }

    private PackingNode getRoot(boolean addsHosts) {
        return addsHosts ? addingRoot : rootTypes.getNode();
    }

    private Strategy createStrategy(boolean addsHosts) {
        return new Strategy(getRoot(addsHosts), record.getParameters(), rules);
    }

    /** @param hosts a feasible placement without an empty host */
    static Solution toSolution(RootTypes rootTypes, List<Pattern> hosts) {
        PackingNode root = rootTypes.getNode();
        PlacementRecord.Builder record =
                PlacementRecord.newBuilder().addAllHosts(Ints.asList(rootTypes.assignItems(hosts)));
        if (root.hasHostTypes()) {
            hosts.forEach(host -> record.addHostTypes(host.getHostType()));
        }
        return new Solution(
                root.getHosts().getSupply().computeObjective(root.getHosts().countByType(hosts)),
                record.build().toByteString());
    }

    private static SearchHints parseHints(SearchState state) {
        return PackingRecords.parseMessage(SearchHints.parser(), state.hints());
    }

    private static TaskSummary parseSummary(ByteString summary) {
        return PackingRecords.parseMessage(TaskSummary.parser(), summary);
    }
}
