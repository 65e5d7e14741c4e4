package io.roundpack.migration.columns;

import com.google.common.primitives.Ints;
import io.roundpack.migration.instance.Indexes;
import io.roundpack.migration.instance.MigrationInstance;
import io.roundpack.search.WorkBudget;
import java.util.Arrays;
import java.util.PriorityQueue;

/**
 * Places an item that a placement leaves out: it replaces another item, which replaces a third, until one fits the room that
 * a host has. The search is best-first, by the price of the ejected item plus the moves of the chain.
 */
final class EjectionChains {
    private static final int MAX_EXPANSION_COUNT = 25;
    /** What a move counts in the priority, relative to a price. */
    private static final float MOVE_WEIGHT = 1.9f;

    private static final int NONE = -1;

    private final Relaxation relaxation;
    private final HostModel model;
    private final MigrationInstance migrationInstance;
    private final int[] hosts;
    private final int[] hostByItem;
    private final int[][] patterns;
    /** By host. */
    private final long[][] residuals;

    private final long[] packedResiduals;
    /** By item: the packed capacity that its host has without it, or 0 if it cannot be ejected. */
    private final long[] rooms;
    /** By item: the one that replaces it in the current search, and the moves of the chain up to it. */
    private final int[] predecessors;

    private final int[] chainCosts;
    private final WorkBudget budget;

    /** Changes {@code hostByItem}, which is feasible and uses only {@code hosts}. */
    EjectionChains(Relaxation relaxation, int[] hosts, int[] hostByItem, WorkBudget budget) {
        this.relaxation = relaxation;
        this.hosts = hosts;
        this.hostByItem = hostByItem;
        this.budget = budget;
        model = relaxation.model;
        migrationInstance = model.migrationInstance;
        patterns = Indexes.groupIndexes(hostByItem, Indexes.findHostLimit(hosts, 0));
        residuals = new long[patterns.length][];
        packedResiduals = new long[patterns.length];
        rooms = new long[hostByItem.length];
        predecessors = new int[hostByItem.length];
        chainCosts = new int[hostByItem.length];
        for (int host : hosts) {
            updateHost(host);
        }
        budget.charge(500 + 40L * hosts.length + (12L + model.dimensionCount) * hostByItem.length);
    }

    private void updateHost(int host) {
        long[] residual = migrationInstance.getHosts().getCapacities(host).clone();
        for (int item : patterns[host]) {
            for (int dimension = 0; dimension < residual.length; dimension++) {
                residual[dimension] -= model.demands[item * residual.length + dimension];
            }
        }
        residuals[host] = residual;
        packedResiduals[host] = model.packed.packResiduals(residual);
        for (int item : patterns[host]) {
            rooms[item] = migrationInstance.isPinned(item)
                    ? 0
                    : packedResiduals[host] + model.packed.demands[item] + PackedDemands.UNIT;
        }
    }

    /** Returns whether it has placed {@code item}. Otherwise nothing has changed. */
    boolean placeItem(int item) {
        if (migrationInstance.isPinned(item)) {
            return false;
        }
        Arrays.fill(predecessors, NONE);
        chainCosts[item] = 0;
        PriorityQueue<Long> queue = new PriorityQueue<>();
        queue.add((long) item);
        for (int count = 0; count < MAX_EXPANSION_COUNT && !queue.isEmpty(); count++) {
            int ejected = (int) (long) queue.remove();
            long demand = model.packed.demands[ejected];
            budget.charge(100 + hosts.length + rooms.length);
            for (int host : hosts) {
                if (PackedDemands.fitsResidual(demand, packedResiduals[host]) && canReplace(ejected, host, NONE)) {
                    applyChain(ejected, host);
                    return true;
                }
            }
            for (int other = 0; other < rooms.length; other++) {
                if (PackedDemands.fitsResidual(demand, rooms[other])
                        && rooms[other] != 0
                        && predecessors[other] == NONE
                        && canReplace(ejected, hostByItem[other], other)) {
                    predecessors[other] = ejected;
                    chainCosts[other] = chainCosts[ejected] + model.countStayingVms(other, hostByItem[other]);
                    float priority = (float) Math.max(0, relaxation.prices[other]) + MOVE_WEIGHT * chainCosts[other];
                    queue.add((long) Float.floatToIntBits(priority) << 32 | other);
                }
            }
        }
        return false;
    }

    /** Returns whether {@code item} can take the place of {@code replaced}, or of none, on a host that is not in its chain. */
    private boolean canReplace(int item, int host, int replaced) {
        budget.charge(50);
        int dimensionCount = model.dimensionCount;
        for (int dimension = 0; dimension < dimensionCount; dimension++) {
            long released = replaced == NONE ? 0 : model.demands[replaced * dimensionCount + dimension];
            if (model.demands[item * dimensionCount + dimension] > residuals[host][dimension] + released) {
                return false;
            }
        }
        for (int link = item; link != NONE; link = predecessors[link]) {
            if (hostByItem[link] == host) {
                return false;
            }
        }
        for (int index = 0; model.node.hasAnyConflict(item) && index < patterns[host].length; index++) {
            if (patterns[host][index] != replaced && model.node.hasConflict(item, patterns[host][index])) {
                return false;
            }
        }
        return migrationInstance.getHosts().acceptsItem(host, item);
    }

    private void applyChain(int lastItem, int lastHost) {
        patterns[lastHost] = Arrays.copyOf(patterns[lastHost], patterns[lastHost].length + 1);
        patterns[lastHost][patterns[lastHost].length - 1] = NONE;
        for (int item = lastItem, host = lastHost, replaced = NONE; item != NONE; item = predecessors[item]) {
            int oldHost = hostByItem[item];
            patterns[host][Ints.indexOf(patterns[host], replaced)] = item;
            hostByItem[item] = host;
            updateHost(host);
            replaced = item;
            host = oldHost;
        }
    }
}
