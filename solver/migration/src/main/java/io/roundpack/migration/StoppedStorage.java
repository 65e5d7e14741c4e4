package io.roundpack.migration;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.primitives.Ints;
import io.roundpack.migration.instance.HostTable;
import io.roundpack.migration.instance.MigrationInstance;
import io.roundpack.migration.order.MoveOrder;
import io.roundpack.migration.proto.HostSize;
import io.roundpack.migration.proto.MigrationRecord;
import io.roundpack.migration.proto.Obstacle;
import io.roundpack.migration.proto.PlanRecord;
import io.roundpack.model.Instance;
import io.roundpack.packing.node.SeededRandom;
import io.roundpack.search.WorkBudget;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Makes a plan leave stopped VMs their storage. The searches for few moves ignore them, so this exchanges items between
 * a placement's hosts afterwards, and orders the moves within the storage that is left. See journal/inventory.md.
 */
final class StoppedStorage {
    /** Independent of the caller's budget, because a plan that overfills a host is not executed. */
    private static final long WORK_PER_ITEM = 200_000;

    private static final int NO_ITEM = -1;

    private final MigrationInstance migrationInstance;
    private final Instance instance;
    private final int[] hostByItem;
    private final int[] usedHosts;
    private final ListMultimap<Integer, Integer> itemsByHost = ArrayListMultimap.create();
    /** By host and dimension. None exceeds the capacity of its host's type. */
    private final long[][] loads;
    /** With the capacities that leave the stopped VMs their storage. */
    private final HostTable hosts;

    private StoppedStorage(MigrationInstance migrationInstance, int[] placement) {
        this.migrationInstance = migrationInstance;
        instance = migrationInstance.getInstance();
        hostByItem = placement.clone();
        usedHosts = migrationInstance.getHosts().listActiveHosts(placement);
        int hostLimit = Math.max(
                migrationInstance.getHosts().getListedCount(),
                Arrays.stream(usedHosts).max().orElseThrow() + 1);
        loads = new long[hostLimit][instance.getDimensionCount()];
        hosts = migrationInstance.reserveStoppedStorage().getHosts();
        for (int item = 0; item < placement.length; item++) {
            addItem(item, placement[item]);
        }
    }

    /**
     * As {@link MoveOrder#createPlan}, for a placement near the feasible {@code placement} on the same hosts. A plan for
     * {@code placement} itself follows if that one needs a missing host, or a limit on moves may exclude its exchanges.
     */
    static List<PlanRecord> createPlans(
            MigrationInstance migrationInstance, int[] placement, SeededRandom random, WorkBudget budget) {
        if (migrationInstance.getRecord().getHostsWithStoppedVmsCount() == 0) {
            return List.of(MoveOrder.createPlan(migrationInstance, placement, random, budget));
        }
        PlanRecord plan = createPlan(migrationInstance, placement, WORK_PER_ITEM * placement.length, random, budget);
        if (plan.getObstacle() == Obstacle.MISSING_HOST) {
            PlanRecord unlimited = MoveOrder.createPlan(migrationInstance, placement, random, budget);
            // It may take the storage of stopped VMs, if only between two moves.
            return List.of(plan, addOverfilledHosts(unlimited, Math.max(1, plan.getOverfilledHostCount())));
        }
        return new PlanGoal(migrationInstance.getRecord()).hasLimit()
                        && !plan.getHostsList().equals(Ints.asList(placement))
                ? List.of(plan, createPlanWithoutExchanges(migrationInstance, placement, random, budget))
                : List.of(plan);
    }

    static PlanRecord createPlanWithoutExchanges(
            MigrationInstance migrationInstance, int[] placement, SeededRandom random, WorkBudget budget) {
        return createPlan(migrationInstance, placement, 0, random, budget);
    }

    private static PlanRecord createPlan(
            MigrationInstance migrationInstance,
            int[] placement,
            long repairWork,
            SeededRandom random,
            WorkBudget budget) {
        StoppedStorage storage = new StoppedStorage(migrationInstance, placement);
        WorkBudget repairBudget = new WorkBudget(repairWork);
        int overfilledCount = 0;
        for (int host : storage.usedHosts) {
            overfilledCount += storage.removeExcess(host, repairBudget) ? 0 : 1;
        }
        budget.charge(repairBudget.getUsed());
        return addOverfilledHosts(
                MoveOrder.createPlan(limitLoads(migrationInstance, storage.loads), storage.hostByItem, random, budget),
                overfilledCount);
    }

    /** Returns the instance in which no move takes the storage of stopped VMs. */
    static MigrationInstance limitLoads(MigrationInstance migrationInstance) {
        return limitLoads(
                migrationInstance,
                new long[migrationInstance.getHosts().getListedCount()]
                        [migrationInstance.getInstance().getDimensionCount()]);
    }

    static PlanRecord addOverfilledHosts(PlanRecord ordered, int overfilledCount) {
        PlanRecord.Builder plan = ordered.toBuilder().setOverfilledHostCount(overfilledCount);
        if (overfilledCount > 0 && plan.getObstacle() == Obstacle.NO_OBSTACLE) {
            plan.setObstacle(Obstacle.OVERFILLED_HOST);
        }
        return plan.build();
    }

    /** Returns whether the load of {@code host} is within its capacities afterwards. No exchange adds to the excess of another host. */
    private boolean removeExcess(int host, WorkBudget budget) {
        while (computeExcess(host, NO_ITEM, NO_ITEM) > 0) {
            if (budget.isExhausted() || !applyBestExchange(host, budget)) {
                return false;
            }
        }
        return true;
    }

    /** Selects the exchange with the fewest further moves for the excess that it removes. */
    private boolean applyBestExchange(int host, WorkBudget budget) {
        double excess = computeExcess(host, NO_ITEM, NO_ITEM);
        double bestScore = Double.POSITIVE_INFINITY;
        int bestItem = NO_ITEM;
        int bestPartner = NO_ITEM;
        int bestTarget = MigrationInstance.NO_HOST;
        // A plan that adds a host must not leave an existing one unused.
        boolean requiresPartner = itemsByHost.get(host).size() == 1
                && Ints.max(usedHosts) >= migrationInstance.getHosts().getListedCount();
        for (int item : itemsByHost.get(host)) {
            // An index after the items stands for a used host without a partner.
            for (int index = 0; index < hostByItem.length + usedHosts.length; index++) {
                int partner = index < hostByItem.length ? index : NO_ITEM;
                int target = partner == NO_ITEM ? usedHosts[index - hostByItem.length] : hostByItem[partner];
                if (target == host
                        || (requiresPartner && partner == NO_ITEM)
                        || !fitsLoad(target, partner, item)
                        || !fitsLoad(host, item, partner)) {
                    continue;
                }
                double gain = excess - computeExcess(host, item, partner);
                double score =
                        (Math.max(0, countFurtherMoves(item, target) + countFurtherMoves(partner, host)) + 0.1) / gain;
                if (gain > 0 && score < bestScore && canMove(item, target, partner) && canMove(partner, host, item)) {
                    bestScore = score;
                    bestItem = item;
                    bestPartner = partner;
                    bestTarget = target;
                }
            }
            budget.charge(10L * (hostByItem.length + usedHosts.length));
        }
        if (bestItem == NO_ITEM) {
            return false;
        }
        removeItem(bestItem);
        if (bestPartner != NO_ITEM) {
            removeItem(bestPartner);
            addItem(bestPartner, host);
        }
        addItem(bestItem, bestTarget);
        return true;
    }

    private long computeChange(int removedItem, int addedItem, int dimension) {
        return (addedItem == NO_ITEM ? 0 : instance.getDemand(addedItem, dimension))
                - (removedItem == NO_ITEM ? 0 : instance.getDemand(removedItem, dimension));
    }

    /** Returns whether each load that the exchange raises stays within its capacity. */
    private boolean fitsLoad(int host, int removedItem, int addedItem) {
        for (int dimension = 0; dimension < loads[host].length; dimension++) {
            long change = computeChange(removedItem, addedItem, dimension);
            long capacity = hosts.getCapacities(host)[dimension];
            if (change > 0 && change > capacity - loads[host][dimension]) {
                return false;
            }
        }
        return true;
    }

    /** Returns the excess after an exchange that {@link #fitsLoad}, in hosts. */
    private double computeExcess(int host, int removedItem, int addedItem) {
        double excess = 0;
        for (int dimension = 0; dimension < loads[host].length; dimension++) {
            long load = loads[host][dimension] + computeChange(removedItem, addedItem, dimension);
            excess +=
                    (double) Math.max(0, load - hosts.getCapacities(host)[dimension]) / instance.getCapacity(dimension);
        }
        return excess;
    }

    private int countFurtherMoves(int item, int target) {
        if (item == NO_ITEM) {
            return 0;
        }
        int origin = migrationInstance.getOrigin(item);
        return migrationInstance.getMoveCost(item)
                * ((hostByItem[item] == origin ? 1 : 0) - (target == origin ? 1 : 0));
    }

    private boolean canMove(int item, int target, int leavingItem) {
        return item == NO_ITEM
                || (!migrationInstance.isPinned(item)
                        && hosts.acceptsItem(target, item)
                        && itemsByHost.get(target).stream()
                                .noneMatch(
                                        other -> other != leavingItem && migrationInstance.hasConflict(item, other)));
    }

    private void addItem(int item, int host) {
        hostByItem[item] = host;
        itemsByHost.put(host, item);
        Arrays.setAll(loads[host], dimension -> loads[host][dimension] + instance.getDemand(item, dimension));
    }

    private void removeItem(int item) {
        int host = hostByItem[item];
        itemsByHost.remove(host, item);
        Arrays.setAll(loads[host], dimension -> loads[host][dimension] - instance.getDemand(item, dimension));
    }

    /**
     * Returns the instance with the stopped VMs subtracted from the load limits, but not below the final {@code loads}, which every
     * order must reach. A usable capacity falls only to such a limit, so the same moves count as using headroom.
     */
    private static MigrationInstance limitLoads(MigrationInstance migrationInstance, long[][] loads) {
        Map<Integer, HostSize> realSizes = new HashMap<>();
        migrationInstance.getRecord().getHostSizesList().forEach(size -> realSizes.put(size.getHost(), size));
        MigrationRecord.Builder record = migrationInstance.getRecord().toBuilder();
        for (HostSize size : migrationInstance.getRecord().getHostsWithStoppedVmsList()) {
            HostSize realSize = realSizes.get(size.getHost());
            HostSize.Builder limitedSize = record.addHostSizesBuilder().setHost(size.getHost());
            for (int dimension = 0; dimension < size.getLoadLimitsCount(); dimension++) {
                long limit = Math.max(size.getLoadLimits(dimension), loads[size.getHost()][dimension]);
                long usable = realSize == null
                        ? migrationInstance.getHosts().getCapacities(size.getHost())[dimension]
                        : realSize.getUsableCapacities(dimension);
                limitedSize.addLoadLimits(limit).addUsableCapacities(Math.min(limit, usable));
            }
        }
        return migrationInstance.withRecord(record.build());
    }
}
