package io.roundpack.migration;

import com.google.common.primitives.Ints;
import io.roundpack.migration.bound.MoveBounds;
import io.roundpack.migration.instance.MigrationInstance;
import io.roundpack.migration.limit.PlanTrimmer;
import io.roundpack.migration.proto.MigrationResult;
import io.roundpack.migration.proto.PlanRecord;
import io.roundpack.migration.search.ArrivalBalancer;
import io.roundpack.migration.search.CurrentPlacement;
import io.roundpack.migration.search.HeadroomBalancer;
import io.roundpack.migration.search.HostMatcher;
import io.roundpack.migration.search.HostSelection;
import io.roundpack.model.Placement;
import io.roundpack.packing.node.SeededRandom;
import io.roundpack.records.moves.MoveCertificate;
import io.roundpack.search.WorkBudget;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;

/** The best plans and bounds that one task knows: those of its round's state, and its own. */
final class Findings {
    /** The most work for the order of one placement, for each item. An order is found however little is left. */
    static final long ORDERING_WORK_PER_ITEM = 60_000;

    private static final double MATCHING_SIZE_SHARE = 0.25;

    private static final int MAX_TRIM_COUNT = 4;
    /** Of the moves. A failure rule adds moves to a plan, and a site divides its limit among clusters. */
    private static final double[] TRIMMED_SHARES = {0.9, 0.5};

    final MigrationInstance migrationInstance;
    final SeededRandom random;
    private final PlanSet initialPlans;
    private final MoveBounds initialBounds;
    /** The first phase's placement. */
    private final Placement incumbent;

    private PlanSet plans;
    private MoveBounds bounds;

    Findings(PlanSet plans, MoveBounds bounds, Placement incumbent, SeededRandom random) {
        migrationInstance = bounds.migrationInstance();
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
        return incumbent.computeObjective(migrationInstance.getInstance());
    }

    boolean hasPlan(int hostCount) {
        return plans.findPlan(hostCount).isPresent();
    }

    /** Returns whether this task has found the best plan on at most {@code hostCount} hosts. */
    boolean hasNewPlan(int hostCount) {
        return !plans.findPlan(hostCount).equals(initialPlans.findPlan(hostCount));
    }

    /** Returns the cost of the best plan on at most {@code hostCount} hosts, or the greatest int. */
    int computeCost(int hostCount) {
        return plans.findPlan(hostCount).map(PlanGoal::computeMoveCost).orElse(Integer.MAX_VALUE);
    }

    boolean needsTemporaryHost(int hostCount) {
        return plans.findPlan(hostCount)
                .filter(plan -> plan.getTemporaryHostCount() > 0)
                .isPresent();
    }

    boolean isOptimal(int hostCount) {
        return computeCost(hostCount) <= computeBound(hostCount);
    }

    /** Returns the best known placement on at most {@code hostCount} hosts, which the incumbent must not exceed. */
    int[] findPlacement(int hostCount) {
        return plans.findPlan(hostCount)
                .map(plan -> Ints.toArray(plan.getHostsList()))
                .orElseGet(this::matchIncumbent);
    }

    /** With costs, no relaxation chooses among the hosts later, so those that are the most expensive to empty get the patterns. */
    private int[] matchIncumbent() {
        int[] hostByItem = HostMatcher.matchHosts(migrationInstance, incumbent);
        if (!migrationInstance.getInstance().getHostSupply().hasCosts()) {
            return hostByItem;
        }
        int[] typeCounts = migrationInstance.getHosts().countTypes(hostByItem);
        return new HostSelection(migrationInstance, countIncumbentHosts(), typeCounts, MATCHING_SIZE_SHARE)
                .adoptPlacement(hostByItem);
    }

    /** Selects {@code hostCount} hosts of {@code weightedInstance} that include the types of {@link #findPlacement}. */
    HostSelection selectHosts(MigrationInstance weightedInstance, int hostCount) {
        return selectHosts(weightedInstance, hostCount, random);
    }

    /** As {@link #selectHosts(MigrationInstance, int)}, for a choice that several tasks share. */
    HostSelection selectHosts(MigrationInstance weightedInstance, int hostCount, SeededRandom source) {
        int[] typeCounts = new int[migrationInstance.getHosts().getTypeCount()];
        IntStream.range(0, incumbent.getHostCount()).forEach(host -> typeCounts[incumbent.getTypeOfHost(host)]++);
        return new HostSelection(
                weightedInstance,
                hostCount,
                plans.findPlan(hostCount)
                        .map(plan -> migrationInstance.getHosts().countTypes(Ints.toArray(plan.getHostsList())))
                        .orElse(typeCounts),
                source.nextDouble() * source.nextDouble());
    }

    /**
     * Balances and orders {@code hostByItem}, unless it cannot beat the best plan. It is ignored if it fails the exact
     * check, which takes quantities above 2^53.
     */
    void offerPlacement(int[] hostByItem, WorkBudget totalBudget) {
        int hostCount = migrationInstance.getHosts().countHosts(hostByItem);
        int movedCount = migrationInstance.countMovedVms(hostByItem);
        double memory = migrationInstance.sumMovedMemory(hostByItem);
        BooleanSupplier canImprove = () -> plans.findPlan(hostCount)
                .map(plan -> plans.goal().canImprove(plan, movedCount, memory))
                .orElse(true);
        if (!canImprove.getAsBoolean()) {
            return;
        }
        WorkBudget budget = totalBudget.createSlice(ORDERING_WORK_PER_ITEM * hostByItem.length);
        int[] placement = HostMatcher.preferExistingHosts(migrationInstance, hostByItem);
        int[] balanced = placement.clone();
        HeadroomBalancer.balanceHosts(
                migrationInstance, balanced, random, budget.createSlice(budget.getRemaining() / 4));
        orderMoves(balanced, budget);
        // Balancing may close a cycle of moves, which costs a further one.
        if (canImprove.getAsBoolean() && !budget.isExhausted()) {
            orderMoves(placement, budget);
        }
    }

    /** Offers {@code hostByItem} without as many of its emptied hosts as the limit on moves takes, and with fewer still. */
    void offerWithinLimit(int[] hostByItem, WorkBudget budget) {
        PlanTrimmer trimmer = new PlanTrimmer(migrationInstance, hostByItem);
        int maxMoves = plans.goal().getMaxMoves();
        // A VM that waits on a third host has two moves.
        for (int attempt = 0, excessCount = 0; attempt < MAX_TRIM_COUNT; attempt++) {
            int[] placement = trimmer.trimPlacement(Math.min(maxMoves, trimmer.countMovedVms()) - excessCount);
            offerPlacement(placement, budget);
            excessCount = plans.findPlan(migrationInstance.getHosts().countHosts(placement))
                    .map(plan -> plan.getMovesCount() - maxMoves)
                    .orElse(0);
            if (excessCount <= 0 || !trimmer.canTrim()) {
                break;
            }
        }
        int movedCount = trimmer.countMovedVms();
        for (int index = 0; index < TRIMMED_SHARES.length && trimmer.canTrim(); index++) {
            orderMoves(trimmer.trimPlacement((int) (TRIMMED_SHARES[index] * movedCount)), budget);
        }
    }

    /** Makes sure that there is a plan on at most {@code hostCount} hosts. */
    void ensurePlan(int hostCount, WorkBudget budget) {
        if (!hasPlan(hostCount)) {
            orderMoves(findPlacement(hostCount), budget);
        }
    }

    /** Adds the {@link CurrentPlacement} if it is feasible and may be delivered instead of the best plan, of which there must be one. */
    void offerCurrentPlacement(WorkBudget budget) {
        if (!migrationInstance.getVms().isEmpty() && mayBeDelivered(migrationInstance.copyOrigins())) {
            CurrentPlacement.completePlacement(migrationInstance, budget)
                    .filter(this::mayBeDelivered)
                    .ifPresent(hostByItem -> orderMoves(hostByItem, budget));
        }
    }

    private boolean mayBeDelivered(int[] hostByItem) {
        return plans.mayDeliver(
                migrationInstance.getHosts().countHosts(hostByItem), migrationInstance.countMovedVms(hostByItem));
    }

    /** Adds the plan for {@code hostByItem} if that is feasible. Only items without demands may get other targets. */
    void orderMoves(int[] hostByItem, WorkBudget budget) {
        if (migrationInstance.isFeasible(hostByItem)) {
            int[] balanced = ArrivalBalancer.balanceArrivals(migrationInstance, hostByItem, budget);
            plans = plans.addPlans(WindowPlans.createPlans(migrationInstance, balanced, random, budget));
        }
    }

    void addPlan(PlanRecord plan) {
        plans = plans.addPlans(List.of(plan));
    }

    void addCertificate(MoveCertificate certificate, int hostCount) {
        if (bounds.computeBound(certificate, hostCount) > computeBound(hostCount)) {
            addCertificate(certificate);
        }
    }

    void addCertificate(MoveCertificate certificate) {
        bounds = bounds.addCertificates(List.of(certificate));
    }

    void addResult(MigrationResult result) {
        plans = plans.addPlans(result.getPlansList());
        bounds = bounds.addCertificates(result.getCertificatesList());
    }

    /** Adds what the task has found to {@code result}. */
    void reportFindings(MigrationResult.Builder result) {
        for (PlanRecord plan : plans.listAllPlans()) {
            if (!initialPlans.listAllPlans().contains(plan)) {
                result.addPlans(plan);
            }
        }
        List<MoveCertificate> certificates = bounds.certificates();
        result.addAllCertificates(
                certificates.subList(initialBounds.certificates().size(), certificates.size()));
    }
}
