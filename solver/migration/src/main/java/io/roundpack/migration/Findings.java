package io.roundpack.migration;

import com.google.common.primitives.Ints;
import io.roundpack.migration.bound.MoveBounds;
import io.roundpack.migration.fleet.Fleet;
import io.roundpack.migration.proto.MigrationResult;
import io.roundpack.migration.proto.PlanRecord;
import io.roundpack.migration.search.HeadroomBalancer;
import io.roundpack.migration.search.HostMatcher;
import io.roundpack.model.Placement;
import io.roundpack.packing.node.SeededRandom;
import io.roundpack.records.moves.MoveCertificate;
import io.roundpack.search.WorkBudget;
import java.util.Arrays;
import java.util.List;
import java.util.function.BooleanSupplier;

/** The best plans and bounds that one task knows: those of its round's state, and its own. */
final class Findings {
    /** The most work for the order of one placement, for each item. An order is found however little is left. */
    static final long ORDERING_WORK_PER_ITEM = 60_000;

    final Fleet fleet;
    final SeededRandom random;
    private final PlanSet initialPlans;
    private final MoveBounds initialBounds;
    /** The host of each item in the first phase's placement. */
    private final int[] incumbent;

    private PlanSet plans;
    private MoveBounds bounds;

    Findings(PlanSet plans, MoveBounds bounds, int[] incumbent, SeededRandom random) {
        fleet = bounds.fleet();
        initialPlans = plans;
        initialBounds = bounds;
        this.plans = plans;
        this.bounds = bounds;
        this.incumbent = incumbent;
        this.random = random;
    }

    PlanSet getPlans() {
        return plans;
    }

    MoveBounds getBounds() {
        return bounds;
    }

    int computeBound(int hostCount) {
        return bounds.computeBound(hostCount);
    }

    int countIncumbentHosts() {
        return (int) Arrays.stream(incumbent).distinct().count();
    }

    boolean hasPlan(int hostCount) {
        return plans.findPlan(hostCount).isPresent();
    }

    /** Returns the cost of the best plan on at most {@code hostCount} hosts, or the greatest int. */
    int computeCost(int hostCount) {
        return plans.findPlan(hostCount).map(PlanGoal::computeMoveCost).orElse(Integer.MAX_VALUE);
    }

    boolean isOptimal(int hostCount) {
        return computeCost(hostCount) <= computeBound(hostCount);
    }

    /** Returns the best known placement on at most {@code hostCount} hosts, which the incumbent must not exceed. */
    int[] findPlacement(int hostCount) {
        return plans.findPlan(hostCount)
                .map(plan -> Ints.toArray(plan.getHostsList()))
                .orElseGet(() -> HostMatcher.matchHosts(fleet, incumbent));
    }

    /**
     * Balances and orders {@code hostByItem}, unless it cannot beat the best plan. It is ignored if it fails the exact
     * check, which takes quantities above 2^53.
     */
    void offerPlacement(int[] hostByItem, WorkBudget totalBudget) {
        int hostCount = (int) Arrays.stream(hostByItem).distinct().count();
        int movedCount = fleet.countMovedVms(hostByItem);
        double memory = fleet.sumMovedMemory(hostByItem);
        BooleanSupplier canImprove = () -> plans.findPlan(hostCount)
                .map(plan -> plans.goal().canImprove(plan, movedCount, memory))
                .orElse(true);
        if (!canImprove.getAsBoolean()) {
            return;
        }
        WorkBudget budget = totalBudget.createSlice(ORDERING_WORK_PER_ITEM * hostByItem.length);
        int[] placement = HostMatcher.preferExistingHosts(fleet, hostByItem);
        int[] balanced = placement.clone();
        HeadroomBalancer.balanceHosts(fleet, balanced, random, budget.createSlice(budget.getRemaining() / 4));
        orderMoves(balanced, budget);
        // Balancing may close a cycle of moves, which costs a further one.
        if (canImprove.getAsBoolean() && !budget.isExhausted()) {
            orderMoves(placement, budget);
        }
    }

    /** Makes sure that there is a plan on at most {@code hostCount} hosts. */
    void ensurePlan(int hostCount, WorkBudget budget) {
        if (!hasPlan(hostCount)) {
            orderMoves(findPlacement(hostCount), budget);
        }
    }

    private void orderMoves(int[] hostByItem, WorkBudget budget) {
        if (new Placement(hostByItem).findViolation(fleet.getInstance()).isEmpty()) {
            plans = plans.addPlans(List.of(StoppedStorage.createPlan(fleet, hostByItem, random, budget)));
        }
    }

    void addCertificate(MoveCertificate certificate, int hostCount) {
        if (bounds.computeBound(certificate, hostCount) > computeBound(hostCount)) {
            bounds = bounds.addCertificates(List.of(certificate));
        }
    }

    void addResult(MigrationResult result) {
        plans = plans.addPlans(result.getPlansList());
        bounds = bounds.addCertificates(result.getCertificatesList());
    }

    /** Adds what the task has found to {@code result}. */
    void reportFindings(MigrationResult.Builder result) {
        for (PlanRecord plan : plans.plans()) {
            if (!initialPlans.plans().contains(plan)) {
                result.addPlans(plan);
            }
        }
        List<MoveCertificate> certificates = bounds.certificates();
        result.addAllCertificates(
                certificates.subList(initialBounds.certificates().size(), certificates.size()));
    }
}
