package io.roundpack.packing;

import com.google.common.base.Suppliers;
import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import io.roundpack.model.Instance;
import io.roundpack.model.PackingRecords;
import io.roundpack.model.Placement;
import io.roundpack.packing.hints.SearchHints;
import io.roundpack.packing.hints.TaskSummary;
import io.roundpack.packing.local.FirstFitDecreasing;
import io.roundpack.packing.node.ConflictGroupBound;
import io.roundpack.packing.node.Incumbent;
import io.roundpack.packing.node.Pattern;
import io.roundpack.packing.node.RootTypes;
import io.roundpack.packing.node.SeededRandom;
import io.roundpack.packing.node.VolumeBound;
import io.roundpack.packing.strategy.SlotAllocator;
import io.roundpack.packing.strategy.Strategy;
import io.roundpack.packing.strategy.TaskContext;
import io.roundpack.packing.tasks.Escalation;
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

/** Minimizes the number of hosts for one instance. */
public final class PackingProblem implements SearchProblem {
    private final ProblemRecord record;
    private final Instance instance;
    private final RootTypes rootTypes;
    private final Strategy strategy;

    public PackingProblem(ProblemRecord record) {
        this.record = record;
        instance = PackingRecords.toInstance(record);
        rootTypes = new RootTypes(instance);
        strategy = new Strategy(rootTypes.getNode(), record.getParameters(), Escalation.RULES);
    }

    /** Creates the problem from a serialized {@link ProblemRecord}. */
    public static PackingProblem parse(ByteString definition) {
        return new PackingProblem(PackingRecords.parseMessage(ProblemRecord.parser(), definition));
    }

    @Override
    public InitialState createInitialState() {
        List<Pattern> hosts = FirstFitDecreasing.packItems(rootTypes.getNode());
        if (record.getCurrentHostsCount() > 0) {
            int[] currentHosts = Ints.toArray(record.getCurrentHostsList());
            List<Pattern> repaired =
                    FirstFitDecreasing.repairPatterns(rootTypes.getNode(), rootTypes.groupItems(currentHosts));
            hosts = repaired.size() <= hosts.size() ? repaired : hosts;
        }
        BoundCertificate volume = VolumeBound.createCertificate(rootTypes.getNode());
        BoundCertificate certificate = ConflictGroupBound.createCertificate(instance)
                .filter(group -> group.getBound() > volume.getBound())
                .orElse(volume);
        Solution solution = toSolution(rootTypes.assignItems(hosts));
        return new InitialState(
                new SearchState(solution, certificate.getBound(), ByteString.EMPTY), certificate.toByteString());
    }

    @Override
    public void checkSolution(Solution solution) {
        Placement placement = new Placement(PackingRecords.toHosts(solution.content()));
        placement.findViolation(instance).ifPresent(violation -> {
            throw new IllegalArgumentException("The placement is infeasible: " + violation + ".");
        });
        if (placement.getHostCount() != solution.objective()) {
            throw new IllegalArgumentException("objective (" + solution.objective()
                    + ") differs from the placement's host count (" + placement.getHostCount() + ").");
        }
    }

    @Override
    public RoundRequest planRound(SearchState state, FrontierSummary frontier, RoundLimits limits) {
        Optional<RoundRequest> request = record.getHeuristicsDisabled()
                ? Optional.empty()
                : strategy.planRound(state, parseHints(state), frontier, limits);
        return request.orElseGet(() -> SlotAllocator.planTrees(frontier, limits.slotCount(), limits));
    }

    @Override
    public SearchTask createTask(SearchState state, long seed) {
        Incumbent incumbent = new Incumbent(
                rootTypes.groupItems(PackingRecords.toHosts(state.incumbent().content())), state.lowerBound());
        TaskContext context = new TaskContext(
                rootTypes.getNode(),
                record.getParameters(),
                Suppliers.memoize(() -> parseHints(state)),
                incumbent,
                new SeededRandom(seed));
        return new PackingTask(rootTypes, strategy, context, !record.getHeuristicsDisabled());
    }

    @Override
    public ByteString combineSummaries(List<ByteString> summaries) {
        return strategy.combineSummaries(
                        summaries.stream().map(PackingProblem::parseSummary).toList())
                .toByteString();
    }

    @Override
    public RoundConclusion concludeRound(SearchState state, FrontierSummary frontier, ByteString summary) {
        return strategy.concludeRound(state, parseHints(state), frontier, parseSummary(summary));
    }

    static Solution toSolution(int[] hostByItem) {
        PlacementRecord.Builder record = PlacementRecord.newBuilder().addAllHosts(Ints.asList(hostByItem));
        return new Solution(Ints.max(hostByItem) + 1, record.build().toByteString());
    }

    private static SearchHints parseHints(SearchState state) {
        return PackingRecords.parseMessage(SearchHints.parser(), state.hints());
    }

    private static TaskSummary parseSummary(ByteString summary) {
        return PackingRecords.parseMessage(TaskSummary.parser(), summary);
    }
}
