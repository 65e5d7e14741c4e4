package io.roundpack.packing.rules;

import com.google.protobuf.ByteString;
import io.roundpack.packing.hints.RuleSummary;
import io.roundpack.search.BoundTree;
import io.roundpack.search.BoundTreeResult;
import io.roundpack.search.CertificateSink;
import io.roundpack.search.MainTreeResult;
import io.roundpack.search.OpenSubtree;
import io.roundpack.search.SearchTask;
import io.roundpack.search.Solution;
import io.roundpack.search.Subtree;
import io.roundpack.search.WorkBudget;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One task attempt of a {@link RuleProblem}: the rule search, or a task of the relaxation whose placements then go through it. */
final class RuleTask implements SearchTask {
    /** The input of the rule search. No task of the relaxation has an empty one. */
    static final ByteString INPUT = ByteString.EMPTY;

    /** A task of the relaxation may exceed its budget by this fraction to meet the rules, which saves a round. */
    private static final int REPAIR_DIVISOR = 2;

    private final Supplier<SearchTask> relaxedTask;
    private final int initialObjective;
    private final Supplier<RuleSearch> searchFactory;
    private final RuleSummary.Builder summary = RuleSummary.newBuilder();
    private Solution relaxedSolution;
    private boolean isRuleSearch;
    private @Nullable RuleSearch search;

    RuleTask(
            Supplier<SearchTask> relaxedTask,
            Solution relaxedSolution,
            Solution incumbent,
            Supplier<RuleSearch> searchFactory) {
        this.relaxedTask = relaxedTask;
        this.relaxedSolution = relaxedSolution;
        this.searchFactory = searchFactory;
        initialObjective = incumbent.objective();
    }

    @Override
    public void runHeuristic(ByteString heuristic, WorkBudget budget) {
        isRuleSearch = heuristic.equals(INPUT);
        if (isRuleSearch) {
            reduceHosts(budget);
            summary.setWork(budget.getUsed());
        } else {
            long repairWork = budget.getRemaining() / REPAIR_DIVISOR;
            relaxedTask.get().runHeuristic(heuristic, budget);
            repairImprovement(repairWork, budget);
        }
    }

    private void repairImprovement(long work, WorkBudget budget) {
        Optional<Solution> improved = relaxedTask
                .get()
                .getImprovedSolution()
                .filter(solution -> solution.objective() < relaxedSolution.objective());
        if (improved.isPresent()) {
            relaxedSolution = improved.get();
            summary.setRelaxedSolution(RuleProblem.toRecord(relaxedSolution));
            WorkBudget repairBudget = new WorkBudget(work);
            reduceHosts(repairBudget);
            budget.charge(repairBudget.getUsed());
        }
    }

    private void reduceHosts(WorkBudget budget) {
        if (search == null) {
            search = searchFactory.get();
        }
        search.reduceHosts(relaxedSolution, budget);
    }

    private int getObjective() {
        return search == null ? initialObjective : search.getObjective();
    }

    private boolean hasRuleGap() {
        return relaxedSolution.objective() < getObjective();
    }

    @Override
    public long closeRoot(WorkBudget budget, CertificateSink certificates) {
        return isRuleSearch || hasRuleGap() ? 0 : relaxedTask.get().closeRoot(budget, certificates);
    }

    /** A search that has used the cutoff of a placement which breaks a rule is discarded, with its certificates. */
    @Override
    public MainTreeResult searchMainTree(OpenSubtree subtree, WorkBudget budget, CertificateSink certificates) {
        if (!hasRuleGap()) {
            List<Runnable> emissions = new ArrayList<>();
            long repairWork = budget.getRemaining() / REPAIR_DIVISOR;
            MainTreeResult result = relaxedTask
                    .get()
                    .searchMainTree(
                            subtree,
                            budget,
                            (path, bound, certificate) ->
                                    emissions.add(() -> certificates.accept(path, bound, certificate)));
            repairImprovement(repairWork, budget);
            if (!hasRuleGap()) {
                emissions.forEach(Runnable::run);
                return result;
            }
        }
        budget.charge(budget.getRemaining());
        return new MainTreeResult(List.of(), List.of(subtree), List.of(), 0);
    }

    @Override
    public BoundTreeResult searchBoundTree(BoundTree tree, Subtree subtree, WorkBudget budget) {
        return relaxedTask.get().searchBoundTree(tree, subtree, budget);
    }

    @Override
    public Optional<Solution> getImprovedSolution() {
        return Optional.ofNullable(search)
                .filter(present -> present.getObjective() < initialObjective)
                .map(RuleSearch::toSolution);
    }

    @Override
    public ByteString getSummary() {
        return summary.setRelaxedSummary(
                        isRuleSearch ? ByteString.EMPTY : relaxedTask.get().getSummary())
                .build()
                .toByteString();
    }
}
