package io.roundpack.packing.strategy;

import io.roundpack.packing.hints.Findings;
import io.roundpack.packing.hints.SearchHints;
import io.roundpack.packing.lp.WarmStartRecords;
import io.roundpack.packing.node.PackingNode;
import io.roundpack.search.FrontierSummary;
import io.roundpack.search.RoundConclusion;
import io.roundpack.search.SearchState;
import java.util.List;

/** Turns what the tasks of a round learned into the next round's hints. */
public final class FindingsMerger {
    static final int MAX_REPORTED_COLUMN_COUNT = 4096;

    private final PackingNode root;

    private final BoundStrategy boundStrategy;

    public FindingsMerger(PackingNode root) {
        this.root = root;
        boundStrategy = new BoundStrategy(root);
    }

    public Findings combineFindings(List<Findings> findings) {
        Findings.Builder combined = Findings.newBuilder();
        List<Findings> lpFindings =
                findings.stream().filter(Findings::hasRootLp).toList();
        if (!lpFindings.isEmpty()) {
            combined.setRootLp(RootLp.averageSolutions(root, lpFindings))
                    .setRootLpWeight(lpFindings.stream()
                            .mapToInt(Findings::getRootLpWeight)
                            .sum());
        }
        combined.setColumns(WarmStartRecords.toPatternList(findings.stream()
                .flatMap(finding -> WarmStartRecords.toPatterns(finding.getColumns()).stream())
                .distinct()
                .limit(MAX_REPORTED_COLUMN_COUNT)
                .toList()));
        List<Findings> diveFindings =
                findings.stream().filter(Findings::hasCheckpoint).toList();
        if (!diveFindings.isEmpty()) {
            combined.setCheckpoint(DiveProgress.combineCheckpoints(diveFindings))
                    .setCheckpointWeight(diveFindings.stream()
                            .mapToInt(Findings::getCheckpointWeight)
                            .sum());
        }
        return combined.setBound(boundStrategy.combineFindings(findings.stream()
                        .filter(Findings::hasBound)
                        .map(Findings::getBound)
                        .toList()))
                .build();
    }

    public RoundConclusion concludeRound(
            SearchState state, SearchHints hints, FrontierSummary frontier, Findings findings) {
        SearchHints.Builder next = hints.toBuilder().setRootLp(RootLp.applyFindings(hints.getRootLp(), findings));
        if (RootLp.isUsable(hints.getRootLp())) {
            next.setSearchRoundCount(hints.getSearchRoundCount() + 1);
        }
        if (findings.hasCheckpoint()) {
            DiveProgress.advanceCheckpoint(
                    next, findings.getCheckpoint(), state.incumbent().objective());
        }
        BoundStrategy.Conclusion bound =
                boundStrategy.concludeRound(state, next.build(), frontier, findings.getBound());
        return new RoundConclusion(
                next.setBound(bound.hints()).build().toByteString(), bound.openedTrees(), bound.abandonedTrees());
    }
}
