package io.roundpack.packing.rules;

import io.roundpack.model.HostAssignment;
import io.roundpack.model.HostSupply;
import io.roundpack.model.PackingRecords;
import io.roundpack.model.Placement;
import io.roundpack.packing.node.SeededRandom;
import io.roundpack.search.Solution;
import io.roundpack.search.WorkBudget;
import java.util.Arrays;
import java.util.Optional;

/** Searches for a valid assignment on fewer hosts: from a placement of the relaxation, and by emptying hosts of the best assignment. */
final class RuleSearch {
    /** Moves only break ties here. */
    private static final double MOVE_WEIGHT = 0.002;

    private static final double FIRST_ATTEMPT_WORK_PER_ITEM = 60_000;
    private static final double MIN_ATTEMPT_WORK = 1_000_000;
    private static final double ATTEMPT_GROWTH = 1.3;
    private static final double DOMAIN_SHARE = 0.3;
    private static final int EXHAUSTIVE_PERIOD = 4;
    private static final int MAX_EXCHANGE_COUNT = 3;
    /** With fewer items, one task has the work for attempts at every objective. */
    private static final int MIN_LARGE_ITEM_COUNT = 1000;

    private final RuleModel model;
    private final ActiveHostSelection selection;
    private final SeededRandom random;
    private HostAssignment best;
    private int objective;

    RuleSearch(RuleModel model, ActiveHostSelection selection, HostAssignment start, SeededRandom random) {
        this.model = model;
        this.selection = selection;
        this.random = random;
        best = start;
        objective = start.computeObjective(model.instance);
    }

    Solution toSolution() {
        return new Solution(
                objective,
                PackingRecords.toRecord(Placement.fromAssignment(model.instance, best))
                        .toByteString());
    }

    int getObjective() {
        return objective;
    }

    /** Adds as many hosts to {@code relaxed} as first fit needs to meet the rules. */
    private void completePlacement(Placement relaxed, WorkBudget budget) {
        DomainAssignment domains = assignDomains(relaxed, budget);
        offerAssignment(GreedyCompletion.completeAssignment(model, domains.listItemHosts(), random, budget));
    }

    /**
     * Searches until the objective is at most that of {@code relaxedSolution}. The first attempt aims at that, and later ones at an
     * objective that is nearer to the best after each failure.
     */
    void reduceHosts(Solution relaxedSolution, WorkBudget budget) {
        Placement relaxed = PackingRecords.toPlacement(relaxedSolution.content());
        int target = relaxedSolution.objective();
        double attemptWork = Math.max(MIN_ATTEMPT_WORK, FIRST_ATTEMPT_WORK_PER_ITEM * model.itemCount);
        if (objective - target > model.instance.getHostSupply().getCost(HostSupply.UNLIMITED_TYPE)) {
            completePlacement(relaxed, budget.createSlice((long) attemptWork));
        }
        removeAddedHosts(target, attemptWork, budget);
        int step = objective - target;
        for (int attempt = 0; objective > target && !budget.isExhausted(); attempt++) {
            int maxObjective = Math.max(target, objective - step);
            WorkBudget slice = budget.createSlice((long) attemptWork);
            Optional<HostAssignment> repaired = attempt % 2 == 0
                    ? repairRelaxed(relaxed, maxObjective, attempt, slice)
                    : emptyHosts(maxObjective, slice);
            if (repaired.isEmpty() && attempt % EXHAUSTIVE_PERIOD == 1) {
                repaired = ExhaustiveSearch.findAssignment(
                        model, objective - 1, random, budget.createSlice((long) attemptWork));
            }
            int startObjective = objective;
            repaired.ifPresent(this::offerAssignment);
            if (objective < startObjective) {
                step = Math.max(1, (objective - target + 1) / 2);
            } else {
                // An attempt that ends early has had unsuitable hosts, and not too little work.
                attemptWork *= step == 1 && slice.isExhausted() ? ATTEMPT_GROWTH : 1;
                step = Math.max(1, maxObjective == target ? step - 1 : step / 2);
            }
        }
    }

    /** A plan with an added host cannot be executed, and the attempts for fewer hosts may use up the budget before one succeeds. */
    private void removeAddedHosts(int target, double attemptWork, WorkBudget budget) {
        int existingCost = Arrays.stream(model.existingHosts)
                .map(host -> model.instance.getHostSupply().getCost(model.rules.getType(host)))
                .sum();
        if (objective > existingCost && existingCost > target && model.itemCount >= MIN_LARGE_ITEM_COUNT) {
            emptyHosts(existingCost, budget.createSlice(Math.min((long) attemptWork, budget.getRemaining() / 2)))
                    .ifPresent(this::offerAssignment);
        }
    }

    private DomainAssignment assignDomains(Placement relaxed, WorkBudget budget) {
        DomainAssignment domains = new DomainAssignment(model, relaxed);
        budget.charge(100L * model.itemCount + 300L * model.existingHosts.length);
        domains.separateGroups(random, budget.createSlice((long) (DOMAIN_SHARE * budget.getRemaining())));
        return domains;
    }

    private Optional<HostAssignment> repairRelaxed(
            Placement relaxed, int maxObjective, int attempt, WorkBudget budget) {
        DomainAssignment domains = assignDomains(relaxed, budget);
        return repairOnHosts(
                new HostAssignment(domains.listItemHosts(), new int[0]),
                domains.copyActiveHosts(),
                maxObjective,
                attempt % 4 == 0 ? 0 : drawExchangeCount(),
                budget);
    }

    private Optional<HostAssignment> emptyHosts(int maxObjective, WorkBudget budget) {
        return repairOnHosts(best, best.listActiveHosts(model.rules), maxObjective, drawExchangeCount(), budget);
    }

    private int drawExchangeCount() {
        return random.nextInt(2) * random.nextInt(MAX_EXCHANGE_COUNT + 1);
    }

    private Optional<HostAssignment> repairOnHosts(
            HostAssignment start, int[] hosts, int maxObjective, int exchangeCount, WorkBudget budget) {
        int[] selected = selection.selectHosts(hosts, start.copyHosts(), maxObjective, exchangeCount, random, budget);
        return RuleRepair.repairAssignment(
                model, start, selected, RuleRepair.Weights.drawWeights(MOVE_WEIGHT, random), random, budget);
    }

    private void offerAssignment(HostAssignment assignment) {
        int candidateObjective = assignment.computeObjective(model.instance);
        if (candidateObjective < objective) {
            best = assignment;
            objective = candidateObjective;
        }
    }
}
