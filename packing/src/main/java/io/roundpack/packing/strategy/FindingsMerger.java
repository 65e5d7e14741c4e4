package io.roundpack.packing.strategy;

import io.roundpack.packing.hints.DiveCheckpoint;
import io.roundpack.packing.hints.Findings;
import io.roundpack.packing.hints.SearchHints;
import io.roundpack.packing.lp.WarmStartRecords;
import io.roundpack.packing.node.PackingNode;
import io.roundpack.search.FrontierSummary;
import io.roundpack.search.RoundConclusion;
import io.roundpack.search.SearchState;
import java.util.Comparator;
import java.util.List;

/** Turns what the tasks of a round learned into the next round's hints. */
public final class FindingsMerger {
    static final int MAX_REPORTED_COLUMN_COUNT = 4096;

    /** The estimate of a checkpoint may be too high by this many hosts, more so while its loads are too many to sample. */
    private static final double MIN_ESTIMATE_ERROR = 0.05;

    private static final double ESTIMATE_ERROR_PER_ITEM = 0.001;
    /** An estimate this far above the root LP and the previous estimate means that the sample covers too few items. */
    private static final double DIVERGED_EXCESS = 3;

    private final BoundStrategy boundStrategy;

    public FindingsMerger(PackingNode root) {
        boundStrategy = new BoundStrategy(root);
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
        findings.stream()
                .filter(Findings::hasCheckpoint)
                .map(Findings::getCheckpoint)
                .min(Comparator.comparing((DiveCheckpoint checkpoint) -> !checkpoint.hasFixedHosts())
                        .thenComparingDouble(DiveCheckpoint::getEstimate))
                .ifPresent(combined::setCheckpoint);
        return combined.setBound(boundStrategy.combineFindings(findings.stream()
                        .filter(Findings::hasBound)
                        .map(Findings::getBound)
                        .toList()))
                .build();
    }

    public RoundConclusion concludeRound(
            SearchState state, SearchHints hints, FrontierSummary frontier, Findings findings) {
        SearchHints.Builder next = hints.toBuilder().setRootLp(RootLp.update(hints.getRootLp(), findings));
        if (RootLp.isUsable(hints.getRootLp())) {
            next.setSearchRoundCount(hints.getSearchRoundCount() + 1);
        }
        if (findings.hasCheckpoint()) {
            advanceCheckpoint(next, findings.getCheckpoint(), state.incumbent().objective());
        }
        BoundStrategy.Conclusion bound =
                boundStrategy.concludeRound(state, next.build(), frontier, findings.getBound());
        return new RoundConclusion(
                next.setBound(bound.hints()).build().toByteString(), bound.openedTrees(), bound.abandonedTrees());
    }

    /** Continues the staged dive from {@code reached}, or restarts it if it has ended or cannot improve the incumbent. */
    private static void advanceCheckpoint(SearchHints.Builder hints, DiveCheckpoint reached, int hostCount) {
        DiveCheckpoint previous = hints.getCheckpoint();
        double expected = Math.max(hints.getRootLp().getObjective(), previous.getEstimate());
        boolean hasDiverged = reached.getTemperature() > 0 && !(reached.getEstimate() < expected + DIVERGED_EXCESS);
        double error = Math.min(
                1,
                MIN_ESTIMATE_ERROR
                        + ESTIMATE_ERROR_PER_ITEM * reached.getWarmStart().getPricesCount());
        if (!hasDiverged && reached.hasFixedHosts() && reached.getEstimate() - error < hostCount - 1) {
            hints.setCheckpoint(reached);
        } else if (!hasDiverged || previous.getTemperature() > 0) {
            hints.clearCheckpoint().setStagedDiveCount(hints.getStagedDiveCount() + 1);
        }
        hints.setBeamDiverged(hasDiverged || hints.getBeamDiverged());
    }
}
