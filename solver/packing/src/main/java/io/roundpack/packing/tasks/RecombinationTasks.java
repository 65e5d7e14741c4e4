package io.roundpack.packing.tasks;

import io.roundpack.packing.dive.Recombination;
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
import io.roundpack.search.WorkBudget;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Evolves populations of partial placements across rounds. Tasks that share a population gain half as much each as a task
 * that has its own, so they share one only when there are more tasks than islands.
 */
final class RecombinationTasks implements TaskKind {
    static final int POPULATION_SIZE = 16;
    /** A population is discarded once this many children have lowered its mean estimate by less than these hosts. */
    private static final int MAX_STALLED_CHILD_COUNT = 100;

    private static final double MIN_IMPROVEMENT = 0.015;
    /** Each costs about 30 kB of hints at 1,000 VMs. */
    private static final int MAX_ISLAND_COUNT = 8;

    /** Enough for a few children. */
    private static final long MIN_DIVIDED_WORK_PER_TYPE = 500_000;

    @Override
    public String getName() {
        return "recombination";
    }

    @Override
    public void planTasks(PlanningContext context, int slotCount, RoundDraft round) {
        for (int slot = 0; slot < slotCount; slot++) {
            round.addLongTasks(
                    TaskInput.newBuilder().setRecombination(slot % MAX_ISLAND_COUNT),
                    1,
                    MIN_DIVIDED_WORK_PER_TYPE * context.root().getTypeCount());
        }
    }

    @Override
    public void runTask(TaskInput input, TaskContext task, WorkBudget budget) {
        int island = input.getRecombination();
        Population population = findPopulation(task.getHints().getPopulationsList(), island);
        Recombination.Offspring offspring = new Recombination(
                        task.root, task.getRootStart(), task.incumbent, task.random, budget)
                .createOffspring(population.getMembersList(), POPULATION_SIZE);
        task.summary
                .addOffspringBuilder()
                .setIsland(island)
                .addAllMembers(offspring.improved())
                .setChildCount(offspring.childCount());
    }

    @Override
    public void combineSummaries(PackingNode root, List<TaskSummary> summaries, TaskSummary.Builder combined) {
        summaries.stream()
                .flatMap(summary -> summary.getOffspringList().stream())
                .collect(Collectors.groupingBy(Population::getIsland, TreeMap::new, Collectors.toList()))
                .values()
                .forEach(offspring -> combined.addOffspring(mergePopulations(offspring)));
    }

    @Override
    public void concludeRound(TaskSummary summary, Conclusion conclusion) {
        SortedMap<Integer, Population> populations = new TreeMap<>();
        conclusion
                .hints
                .getPopulationsList()
                .forEach(population -> populations.put(population.getIsland(), population));
        for (Population offspring : summary.getOffspringList()) {
            int island = offspring.getIsland();
            populations.put(
                    island,
                    advancePopulation(findPopulation(conclusion.hints.getPopulationsList(), island), offspring));
        }
        conclusion.hints.clearPopulations().addAllPopulations(populations.values());
    }

    private static Population findPopulation(List<Population> populations, int island) {
        return populations.stream()
                .filter(population -> population.getIsland() == island)
                .findFirst()
                .orElse(Population.newBuilder().setIsland(island).build());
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
                : next.clearMembers().clearChildCount().build();
    }

    private static Population.Builder mergePopulations(List<Population> populations) {
        return Population.newBuilder()
                .setIsland(populations.get(0).getIsland())
                .addAllMembers(Recombination.selectFittest(
                        populations.stream().flatMap(population -> population.getMembersList().stream())))
                .setChildCount(
                        populations.stream().mapToInt(Population::getChildCount).sum());
    }
}
