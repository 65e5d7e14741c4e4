package io.roundpack.packing.strategy;

import io.roundpack.packing.bound.Proposal;
import io.roundpack.packing.hints.RootLpRecord;
import io.roundpack.packing.hints.SearchHints;
import io.roundpack.packing.hints.TaskSummary;
import io.roundpack.packing.local.LocalSearch;
import io.roundpack.packing.lp.WarmStart;
import io.roundpack.packing.lp.WarmStartRecords;
import io.roundpack.packing.node.Incumbent;
import io.roundpack.packing.node.PackingNode;
import io.roundpack.packing.node.Pattern;
import io.roundpack.packing.node.SeededRandom;
import io.roundpack.records.packing.SolverParameters;
import io.roundpack.search.WorkBudget;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** What the work of one task attempt starts from, and where it leaves its results. */
public final class TaskContext {
    public static final int MAX_REPORTED_COLUMN_COUNT = 4096;

    public final PackingNode root;
    public final SolverParameters parameters;
    public final Incumbent incumbent;
    public final SeededRandom random;
    public final TaskSummary.Builder summary = TaskSummary.newBuilder();
    private final Supplier<SearchHints> hints;
    private final Set<Pattern> rootColumns = new LinkedHashSet<>();
    private @Nullable WarmStart rootStart;

    public TaskContext(
            PackingNode root,
            SolverParameters parameters,
            Supplier<SearchHints> hints,
            Incumbent incumbent,
            SeededRandom random) {
        this.root = root;
        this.parameters = parameters;
        this.hints = hints;
        this.incumbent = incumbent;
        this.random = random;
    }

    public SearchHints getHints() {
        return hints.get();
    }

    /** Returns the shared root LP, or a cold start before there is one. */
    public WarmStart getRootStart() {
        if (rootStart == null) {
            RootLpRecord lp = getHints().getRootLp();
            rootStart =
                    lp.hasWarmStart() ? WarmStartRecords.toWarmStart(lp.getWarmStart()) : WarmStart.createCold(root);
            rootStart =
                    rootStart.addPatterns(WarmStartRecords.toPatterns(getHints().getViolatedPatterns()));
        }
        return rootStart;
    }

    /** Converts a budget of {@link SolverParameters} to work units. */
    public long scaleBudget(double budget) {
        return Budgets.scaleBudget(root, budget);
    }

    public long scaleLpBudget(double budget) {
        return Budgets.scaleLpBudget(root, budget);
    }

    public void addWork(long units) {
        summary.setWork(summary.getWork() + units);
    }

    /** Reports a pattern over root types to the shared LP. */
    public void addRootColumn(Pattern pattern) {
        if (rootColumns.size() < MAX_REPORTED_COLUMN_COUNT) {
            rootColumns.add(pattern);
        }
    }

    public void reportProposal(Proposal proposal) {
        summary.getProposalBuilder().setCertificate(proposal.certificate()).setWork(proposal.work());
        if (proposal.needsRepair()) {
            summary.getProposalBuilder().getRepairBuilder().setRepaired(proposal.certificate());
        }
    }

    /** Improves the incumbent without an LP. */
    public void runLocalSearch(WorkBudget budget) {
        LocalSearch.reduceHosts(root, incumbent.getHosts(), incumbent.getLowerBound(), random.nextLong(), budget)
                .ifPresent(incumbent::offer);
    }

    public TaskSummary buildSummary() {
        if (!rootColumns.isEmpty()) {
            summary.setColumns(WarmStartRecords.toPatternList(rootColumns));
        }
        return summary.build();
    }
}
