package io.roundpack.packing.strategy;

import com.google.protobuf.ByteString;
import io.roundpack.packing.hints.Findings;
import io.roundpack.packing.hints.Heuristic;
import io.roundpack.packing.hints.RootLpRecord;
import io.roundpack.packing.hints.SearchHints;
import io.roundpack.packing.lp.WarmStartRecords;
import io.roundpack.packing.node.PackingNode;
import io.roundpack.search.FrontierSummary;
import io.roundpack.search.RoundConclusion;
import io.roundpack.search.RoundLimits;
import io.roundpack.search.RoundRequest;
import io.roundpack.search.SearchState;
import io.roundpack.search.WorkBudget;
import java.util.ArrayList;
import java.util.List;

/** Divides the slots of each round between the bound and the incumbent, and merges what the tasks learned. */
public final class RoundStrategy {
    static final int MAX_REPORTED_COLUMN_COUNT = 4096;

    private static final ByteString LOCAL_SEARCH = Heuristic.newBuilder()
            .setLocalSearch(Heuristic.LocalSearch.getDefaultInstance())
            .build()
            .toByteString();
    private static final ByteString ROOT_LP = Heuristic.newBuilder()
            .setRootLp(Heuristic.RootLp.getDefaultInstance())
            .build()
            .toByteString();
    private static final ByteString DIVE = Heuristic.newBuilder()
            .setDive(Heuristic.Dive.getDefaultInstance())
            .build()
            .toByteString();

    private final PackingNode root;
    private final boolean usesHeuristics;
    private final BoundStrategy boundStrategy;

    public RoundStrategy(PackingNode root, boolean usesHeuristics) {
        this.root = root;
        this.usesHeuristics = usesHeuristics;
        boundStrategy = new BoundStrategy(root);
    }

    public RoundRequest planRound(SearchState state, SearchHints hints, FrontierSummary frontier, RoundLimits limits) {
        int slotCount = limits.slotCount();
        if (!usesHeuristics) {
            int boundTreeSlotCount = frontier.boundTrees().isEmpty() ? 0 : (slotCount + 1) / 2;
            return new RoundRequest(
                    limits.suggestedBudget(), List.of(), slotCount - boundTreeSlotCount, boundTreeSlotCount);
        }
        long scale = WorkBudget.UNITS_PER_SECOND / 1000 * root.countItems();
        if (limits.round() == 1) {
            return new RoundRequest(
                    Math.max(limits.minBudget(), scale * 3 / 10),
                    repeatCycle(List.of(LOCAL_SEARCH), Math.min(slotCount, 2)),
                    0,
                    0);
        }
        RootLpRecord lp = hints.getRootLp();
        if (lp.getIterationCount() < 40) {
            return new RoundRequest(
                    Math.max(limits.minBudget(), scale),
                    repeatCycle(List.of(ROOT_LP, LOCAL_SEARCH), Math.min(slotCount, 64)),
                    0,
                    0);
        }
        boolean canImproveIncumbent =
                lp.getObjective() - lp.getObjectiveChange() < state.incumbent().objective() - 0.99;
        BoundStrategy.Demand demand = boundStrategy.planRound(state, hints, frontier, limits);
        int freeSlotCount =
                canImproveIncumbent ? (slotCount + limits.round() % 2) / 2 : (7 * slotCount + limits.round() % 8) / 8;
        List<ByteString> heuristics = new ArrayList<>();
        demand.heuristics().stream()
                .limit(freeSlotCount)
                .forEach(heuristic -> heuristics.add(
                        Heuristic.newBuilder().setBound(heuristic).build().toByteString()));
        int boundTreeSlotCount = Math.min(demand.treeSlotCount(), freeSlotCount - heuristics.size());
        int mainTreeSlotCount = 0;
        for (int slot = heuristics.size() + boundTreeSlotCount; slot < slotCount; slot++) {
            int turn = (slot + limits.round()) % 7;
            if (turn == 6 && frontier.mainSubtreeCount() > mainTreeSlotCount) {
                mainTreeSlotCount++;
            } else {
                heuristics.add(turn == 0 ? ROOT_LP : turn == 3 ? LOCAL_SEARCH : DIVE);
            }
        }
        long budget = Math.max(Math.max(limits.suggestedBudget(), demand.minBudget()), 3 * scale);
        return new RoundRequest(budget, heuristics, mainTreeSlotCount, boundTreeSlotCount);
    }

    private static List<ByteString> repeatCycle(List<ByteString> cycle, int count) {
        List<ByteString> heuristics = new ArrayList<>();
        for (int index = 0; index < count; index++) {
            heuristics.add(cycle.get(index % cycle.size()));
        }
        return heuristics;
    }

    public Findings combineFindings(List<Findings> findings) {
        Findings.Builder combined = Findings.newBuilder();
        List<Findings> lpFindings =
                findings.stream().filter(Findings::hasRootLp).toList();
        if (!lpFindings.isEmpty()) {
            combined.setRootLp(RootLp.average(lpFindings))
                    .setRootLpWeight(lpFindings.stream()
                            .mapToInt(Findings::getRootLpWeight)
                            .sum());
        }
        combined.setColumns(WarmStartRecords.toPatternList(findings.stream()
                .flatMap(finding -> WarmStartRecords.toPatterns(finding.getColumns()).stream())
                .distinct()
                .limit(MAX_REPORTED_COLUMN_COUNT)
                .toList()));
        return combined.setBound(boundStrategy.combineFindings(findings.stream()
                        .filter(Findings::hasBound)
                        .map(Findings::getBound)
                        .toList()))
                .build();
    }

    public RoundConclusion concludeRound(
            SearchState state, SearchHints hints, FrontierSummary frontier, Findings findings) {
        SearchHints.Builder next = hints.toBuilder().setRootLp(RootLp.update(hints.getRootLp(), findings));
        BoundStrategy.Conclusion bound =
                boundStrategy.concludeRound(state, next.build(), frontier, findings.getBound());
        return new RoundConclusion(
                next.setBound(bound.hints()).build().toByteString(), bound.openedTrees(), bound.abandonedTrees());
    }
}
