package io.roundpack.packing.strategy;

import io.roundpack.packing.dive.BacktrackingDive;
import io.roundpack.packing.dive.StagedDive;
import io.roundpack.packing.hints.DiveCheckpoint;
import io.roundpack.packing.hints.Findings;
import io.roundpack.packing.hints.Heuristic;
import io.roundpack.packing.hints.RootLpRecord;
import io.roundpack.packing.hints.SearchHints;
import io.roundpack.packing.local.LocalSearch;
import io.roundpack.packing.lp.WarmStart;
import io.roundpack.packing.lp.WarmStartRecords;
import io.roundpack.packing.node.Incumbent;
import io.roundpack.packing.node.PackingNode;
import io.roundpack.packing.node.Pattern;
import io.roundpack.packing.node.SeededRandom;
import io.roundpack.search.WorkBudget;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Runs the heuristics of one task and collects its findings. */
public final class HeuristicRunner {
    private final PackingNode root;
    private final Supplier<SearchHints> hints;
    private final Incumbent incumbent;
    private final SeededRandom random;
    private final Findings.Builder findings = Findings.newBuilder();
    private final Set<Pattern> rootColumns = new LinkedHashSet<>();
    private @Nullable WarmStart rootStart;

    public HeuristicRunner(PackingNode root, Supplier<SearchHints> hints, Incumbent incumbent, SeededRandom random) {
        this.root = root;
        this.hints = hints;
        this.incumbent = incumbent;
        this.random = random;
    }

    public WarmStart getRootStart() {
        if (rootStart == null) {
            RootLpRecord lp = hints.get().getRootLp();
            rootStart =
                    lp.hasWarmStart() ? WarmStartRecords.toWarmStart(lp.getWarmStart()) : WarmStart.createCold(root);
        }
        return rootStart;
    }

    public void runHeuristic(Heuristic heuristic, WorkBudget budget) {
        if (heuristic.hasBound()) {
            findings.setBound(new BoundStrategy(root)
                    .runHeuristic(
                            heuristic.getBound(),
                            hints.get().getBound(),
                            getRootStart(),
                            random,
                            budget,
                            this::addRootColumn));
            return;
        }
        switch (heuristic.getMethod()) {
            case LOCAL_SEARCH ->
                LocalSearch.reduceHosts(
                                root, incumbent.getHosts(), incumbent.getLowerBound(), random.nextLong(), budget)
                        .ifPresent(incumbent::offer);
            case ROOT_LP ->
                findings.setRootLp(RootLp.improveSolution(
                                root, getRootStart(), hints.get().getRootLp().getIterationCount(), random, budget))
                        .setRootLpWeight(1);
            case BACKTRACKING_DIVE -> BacktrackingDive.searchPlacement(root, getRootStart(), incumbent, random, budget);
            case STAGED_DIVE -> runStagedDive(hints.get(), budget);
            case UNRECOGNIZED ->
                throw new IllegalArgumentException("method (" + heuristic.getMethodValue() + ") is unknown.");
        }
    }

    private void runStagedDive(SearchHints searchHints, WorkBudget budget) {

        findings.setCheckpointWeight(1)
                .setCheckpoint(StagedDive.advanceCheckpoint(
                                root,
                                getRootStart(),
                                searchHints.getCheckpoint(),
                                DiveProgress.selectOptions(searchHints),
                                incumbent,
                                random,
                                budget)
                        .orElse(DiveCheckpoint.getDefaultInstance()));
    }

    /** Reports a pattern over root types to the shared LP. */
    public void addRootColumn(Pattern pattern) {
        if (rootColumns.size() < FindingsMerger.MAX_REPORTED_COLUMN_COUNT) {
            rootColumns.add(pattern);
        }
    }

    public Findings buildFindings() {
        if (!rootColumns.isEmpty()) {
            findings.setColumns(WarmStartRecords.toPatternList(rootColumns));
        }
        return findings.build();
    }
}
