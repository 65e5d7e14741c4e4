package io.roundpack.packing.rules;

import static io.roundpack.packing.rules.RuleModel.NO_HOST;

import io.roundpack.model.HostAssignment;
import io.roundpack.model.HostSupply;
import io.roundpack.packing.node.SeededRandom;
import io.roundpack.search.WorkBudget;
import java.util.Arrays;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * Tries the placements of a tiny instance on its existing hosts, depth first, for the valid one with the fewest moves. Its budget
 * and its restart planner may miss some, so it proves nothing.
 */
public final class ExhaustiveSearch {
    private static final int MAX_ITEM_COUNT = 16;
    private static final int MAX_HOST_COUNT = 10;
    private static final int RESTART_ATTEMPT_COUNT = 12;

    private final RuleModel model;
    private final SeededRandom random;
    private final WorkBudget budget;
    private Optional<HostAssignment> best = Optional.empty();
    private int maxMoveCost = Integer.MAX_VALUE;

    private ExhaustiveSearch(RuleModel model, SeededRandom random, WorkBudget budget) {
        this.model = model;
        this.random = random;
        this.budget = budget;
    }

    /** Returns the best assignment found within {@code maxObjective}, or nothing if the instance is not tiny. */
    public static Optional<HostAssignment> findAssignment(
            RuleModel model, int maxObjective, SeededRandom random, WorkBudget budget) {
        if (model.itemCount > MAX_ITEM_COUNT || model.existingHosts.length > MAX_HOST_COUNT) {
            return Optional.empty();
        }
        ExhaustiveSearch search = new ExhaustiveSearch(model, random, budget);
        int[] masks = IntStream.range(1, 1 << model.existingHosts.length)
                .filter(mask -> search.isMaximalSet(mask, maxObjective))
                .toArray();
        random.shuffle(masks, masks.length);
        int[] noHosts = new int[model.itemCount];
        Arrays.fill(noHosts, NO_HOST);
        for (int index = 0; index < masks.length && !budget.isExhausted(); index++) {
            Layout layout = new Layout(model, noHosts, search.listHosts(masks[index]));
            budget.charge(5000);
            search.assignItems(layout, layout.listUnassignedItems(), 0, 0);
        }
        return search.best;
    }

    private int[] listHosts(int mask) {
        return IntStream.range(0, model.existingHosts.length)
                .filter(index -> (mask >> index & 1) != 0)
                .map(index -> model.existingHosts[index])
                .toArray();
    }

    /** Returns whether the hosts of {@code mask} include the required ones, and leave no room for another within {@code maxObjective}. */
    private boolean isMaximalSet(int mask, int maxObjective) {
        int objective = 0;
        int minFurtherCost = Integer.MAX_VALUE;
        HostSupply supply = model.instance.getHostSupply();
        for (int index = 0; index < model.existingHosts.length; index++) {
            int cost = supply.getCost(model.rules.getType(model.existingHosts[index]));
            if ((mask >> index & 1) != 0) {
                objective += cost;
            } else if (model.isRequired(model.existingHosts[index])) {
                return false;
            } else {
                minFurtherCost = Math.min(minFurtherCost, cost);
            }
        }
        budget.charge(50);
        return objective <= maxObjective && minFurtherCost > maxObjective - objective;
    }

    /** Tries the origin of each item first. */
    private void assignItems(Layout layout, int[] items, int depth, int moveCost) {
        if (moveCost > maxMoveCost || budget.isExhausted()) {
            return;
        } else if (depth == items.length) {
            checkRestarts(layout, moveCost);
            return;
        }
        int item = items[depth];
        int first =
                layout.isActive(model.origins[item]) ? layout.hosts.indexOf(layout.getHost(model.origins[item])) : 0;
        for (int index = 0; index < layout.hosts.size(); index++) {
            ActiveHost host = layout.hosts.get((first + index) % layout.hosts.size());
            budget.charge(40 + 3L * model.dimensionCount);
            if (model.acceptsItem(host, item)
                    && Vectors.isSumWithin(host.loads, model.demands[item], host.capacities)
                    && !layout.hasConflict(item, host.index)) {
                layout.moveItem(item, host.index);
                assignItems(layout, items, depth + 1, moveCost + model.computeMoveCost(item, host.index));
                layout.moveItem(item, NO_HOST);
            }
        }
    }

    private void checkRestarts(Layout layout, int moveCost) {
        if (model.rules.toleratesFailure()) {
            RestartPlanner planner = new RestartPlanner(layout, random, budget);
            if (layout.hosts.stream()
                    .anyMatch(host -> planner.planRestart(host, RESTART_ATTEMPT_COUNT) != RestartPlanner.NO_ITEM)) {
                return;
            }
        }
        budget.charge(5000);
        layout.toAssignment().ifPresent(assignment -> {
            best = Optional.of(assignment);
            maxMoveCost = moveCost - 1;
        });
    }
}
