package io.roundpack.packing.rules;

import static io.roundpack.packing.rules.RuleModel.NO_HOST;

import io.roundpack.model.HostAssignment;
import io.roundpack.packing.node.SeededRandom;
import io.roundpack.search.WorkBudget;
import java.util.Arrays;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * Makes a placement meet all rules on given hosts. It removes the violations, plans the restarts, reserves capacity for those that do
 * not fit, and repeats. Both phases of a run use it. See docs/design/rule-search.md.
 */
public final class RuleRepair {
    /** A pass reserves capacity for this many failures. Their reserves usually serve the others too. */
    private static final int MAX_RESERVATION_COUNT = 4;

    private static final int RESTART_ATTEMPT_COUNT = 6;
    private static final long SETUP_WORK_PER_ITEM = 300;

    /** The first set of reserves gets this share of the budget, and each further one twice as much. */
    private static final double FIRST_TRIAL_SHARE = 0.15;

    private static final int REBALANCING_PERIOD = 4;
    private static final int PREFERRED_RANK_COUNT = 3;

    /**
     * What the search pays at first, where a conflict costs 0.3.
     *
     * @param move for each moved VM
     * @param overload for an overload by one mean item
     */
    public record Weights(double move, double overload) {
        /** With this weight, the search resolves conflicts without an overload for as long as it can. */
        private static final double HIGH_OVERLOAD_WEIGHT = 3000;

        /** A tight placement needs a high weight of overloads, and dense conflicts a low one. So this draws either. */
        public static Weights drawWeights(double move, SeededRandom random) {
            return new Weights(move, random.nextInt(2) == 0 ? 1 : HIGH_OVERLOAD_WEIGHT);
        }
    }

    private final Layout layout;
    private final RuleModel model;
    private final ViolationSearch search;
    private final SeededRandom random;
    private int preferredHost = NO_HOST;

    private RuleRepair(Layout layout, Weights weights, SeededRandom random) {
        this.layout = layout;
        this.random = random;
        model = layout.model;
        search = new ViolationSearch(layout, weights, random);
    }

    /**
     * Returns a valid assignment near {@code start} on {@code hosts} and the required ones, if it finds one. With an exhausted budget
     * it only searches for the restart hosts of {@code start} as it is.
     *
     * @param start may break any rule. Its restart hosts, if any, are tried first
     */
    public static Optional<HostAssignment> repairAssignment(
            RuleModel model,
            HostAssignment start,
            int[] hosts,
            Weights weights,
            SeededRandom random,
            WorkBudget budget) {
        Layout layout = new Layout(model, start.copyHosts(), hosts);
        Arrays.setAll(layout.restartHostByItem, start::getRestartHost);
        budget.charge((SETUP_WORK_PER_ITEM + 10L * model.dimensionCount) * model.itemCount);
        return new RuleRepair(layout, weights, random).repairLayout(budget);
    }

    private Optional<HostAssignment> repairLayout(WorkBudget budget) {
        if (!hasTotalCapacity() || !hasEnoughDomains() || !search.assignItems(budget)) {
            return Optional.empty();
        }
        double trialWork = FIRST_TRIAL_SHARE * (double) budget.getRemaining();
        for (int trial = 0; search.removeViolations(budget); trial++, trialWork *= 2) {
            if (!model.rules.toleratesFailure() || planRestarts(trial, budget.createSlice((long) trialWork))) {
                return layout.toAssignment();
            } else if (budget.isExhausted()) {
                break;
            }
            layout.hosts.forEach(host -> System.arraycopy(host.capacities, 0, host.limits, 0, model.dimensionCount));
        }
        return Optional.empty();
    }

    /** Every other trial concentrates the reserves on one host. The others scatter them, which uses the headroom of more hosts. */
    private boolean planRestarts(int trial, WorkBudget budget) {
        preferredHost = NO_HOST;
        boolean concentrates = trial % 2 == 1 || random.nextInt(2) == 0;
        boolean rebalances = random.nextInt(2) == 0;
        do {
            RestartPlanner planner = new RestartPlanner(layout, random, budget);
            if (concentrates && preferredHost == NO_HOST) {
                preferredHost = planner.getEmptiestHost(trial == 0 ? 0 : random.nextInt(PREFERRED_RANK_COUNT)).index;
            }
            int reservationCount = 0;
            int offset = random.nextInt(layout.hosts.size());
            for (int index = 0; index < layout.hosts.size() && reservationCount < MAX_RESERVATION_COUNT; index++) {
                ActiveHost failed = layout.hosts.get((offset + index) % layout.hosts.size());
                int item = planner.planRestart(failed, RESTART_ATTEMPT_COUNT);
                if (item != RestartPlanner.NO_ITEM) {
                    reservationCount++;
                    if (rebalances
                            && model.isRestricted(item)
                            && !budget.isExhausted()
                            && random.nextInt(REBALANCING_PERIOD) > 0) {
                        // Few hosts accept such items, so their share of each host matters as much as the reserves.
                        search.exchangeRestrictedItem(item);
                        break;
                    }
                    if (!planner.reserveCapacity(failed, preferredHost)) {
                        // No reserve helps if each host that accepts the item holds a member of its groups.
                        if (!budget.isExhausted()) {
                            search.displaceItem(item);
                        }
                        return false;
                    }
                }
            }
            if (reservationCount == 0) {
                return true;
            }
        } while (hasTotalCapacity() && !budget.isExhausted() && search.removeViolations(budget));
        return false;
    }

    private boolean hasTotalCapacity() {
        double[] totalLimits = new double[model.dimensionCount];
        layout.hosts.forEach(host -> Vectors.addToTotals(totalLimits, host.limits));
        return !layout.hosts.isEmpty()
                && IntStream.range(0, totalLimits.length)
                        .allMatch(dimension -> model.totalDemands[dimension] <= totalLimits[dimension]);
    }

    private boolean hasEnoughDomains() {
        long domainCount =
                layout.hosts.stream().mapToInt(host -> host.domain).distinct().count();
        for (int group = 0; group < model.itemsByGroup.length; group++) {
            if (model.itemsByGroup[group].length > (model.isSpreadGroup[group] ? domainCount : layout.hosts.size())) {
                return false;
            }
        }
        return true;
    }
}
