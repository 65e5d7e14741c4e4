package io.roundpack.packing.tasks;

import io.roundpack.packing.dive.Recombination;
import io.roundpack.packing.hints.NoInput;
import io.roundpack.packing.hints.PartialPlacement;
import io.roundpack.packing.hints.Population;
import io.roundpack.packing.hints.TaskInput;
import io.roundpack.packing.hints.TaskSummary;
import io.roundpack.packing.node.PackingNode;
import io.roundpack.packing.strategy.Conclusion;
import io.roundpack.packing.strategy.PlanningContext;
import io.roundpack.packing.strategy.RoundDraft;
import io.roundpack.packing.strategy.TaskContext;
import io.roundpack.packing.strategy.TaskKind;
import io.roundpack.records.packing.SolverParameters;
import io.roundpack.search.WorkBudget;
import java.util.List;

/** Evolves one population of partial placements across rounds. Each task breeds from its own copy. */
final class RecombinationTasks implements TaskKind {
    static final int POPULATION_SIZE = 16;
    /** A population is discarded once this many children have lowered its mean estimate by less than these hosts. */
    private static final int MAX_STALLED_CHILD_COUNT = 300;

    private static final double MIN_IMPROVEMENT = 0.015;
    private static final double MIN_DIVIDED_BUDGET = 1.5;
    /** Below this, a member has too few hosts to share. */
    private static final int MIN_ITEM_COUNT = 200;

    @Override
    public String getName() {
        return "recombination";
    }

    @Override
    public double getWeight(PlanningContext context) {
        SolverParameters parameters = context.parameters();
        boolean isUseful = context.isPlacementShort()
                && context.hints().getSearchRoundCount() >= parameters.getQuickSearchRoundCount()
                && context.root().countItems() >= MIN_ITEM_COUNT
                && context.root().getTypeCount() <= parameters.getMaxRecombinationTypeCount()
                && context.getPatternSize() < parameters.getLargePatternSize();
        return isUseful ? parameters.getRecombinationWeight() : 0;
    }

    @Override
    public void planTasks(PlanningContext context, int slotCount, RoundDraft round) {
        round.addDividedTasks(
                TaskInput.newBuilder().setRecombination(NoInput.getDefaultInstance()),
                slotCount,
                context.scaleBudget(MIN_DIVIDED_BUDGET));
    }

    @Override
    public void runTask(TaskInput input, TaskContext task, WorkBudget budget) {
        Recombination.Offspring offspring = new Recombination(
                        task.root, task.getRootStart(), task.incumbent, task.random, budget)
                .createOffspring(task.getHints().getPopulation().getMembersList(), POPULATION_SIZE);
        task.summary.getOffspringBuilder().addAllMembers(offspring.improved()).setChildCount(offspring.childCount());
    }

    @Override
    public void combineSummaries(PackingNode root, List<TaskSummary> summaries, TaskSummary.Builder combined) {
        if (summaries.stream().anyMatch(TaskSummary::hasOffspring)) {
            combined.setOffspring(mergePopulations(
                    summaries.stream().map(TaskSummary::getOffspring).toList()));
        }
    }

    @Override
    public void concludeRound(TaskSummary summary, Conclusion conclusion) {
        if (summary.hasOffspring()) {
            conclusion.hints.setPopulation(advancePopulation(conclusion.hints.getPopulation(), summary.getOffspring()));
        }
    }

    /** Returns the population of the next round, which is empty if {@code previous} has stalled. */
    static Population advancePopulation(Population previous, Population offspring) {
        Population.Builder next = mergePopulations(List.of(previous, offspring));
        double meanEstimate = next.getMembersList().stream()
                        .mapToDouble(PartialPlacement::getEstimate)
                        .reduce(0, Double::sum)
                / POPULATION_SIZE;
        if (previous.getMembersCount() < POPULATION_SIZE
                || meanEstimate < previous.getReferenceEstimate() - MIN_IMPROVEMENT) {
            return next.clearChildCount().setReferenceEstimate(meanEstimate).build();
        }
        return next.getChildCount() < MAX_STALLED_CHILD_COUNT
                ? next.setReferenceEstimate(previous.getReferenceEstimate()).build()
                : Population.getDefaultInstance();
    }

    private static Population.Builder mergePopulations(List<Population> populations) {
        return Population.newBuilder()
                .addAllMembers(Recombination.selectFittest(
                        populations.stream().flatMap(population -> population.getMembersList().stream())))
                .setChildCount(
                        populations.stream().mapToInt(Population::getChildCount).sum());
    }
}
