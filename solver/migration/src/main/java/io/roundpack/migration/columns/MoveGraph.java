package io.roundpack.migration.columns;

import io.roundpack.migration.fleet.Fleet;
import java.util.Arrays;

/**
 * The moves of a {@link Bidding} as edges from an item's origin to the host that holds it. A full host can receive an item
 * only after its own have left, so a cycle is usually a deadlock: one of its items must wait on a third host.
 */
final class MoveGraph {
    private final HostModel model;
    /** By item: a host other than its origin that holds it, or {@link Fleet#NO_HOST}. */
    private final int[] targetHosts;

    private final boolean[] isReached;
    /** The hosts of the last {@link #findSuccessors}, after its argument. */
    private final int[] queue;

    private int queueLength;
    long work;

    MoveGraph(HostModel model, int hostLimit) {
        this.model = model;
        targetHosts = new int[model.fleet.getItemCount()];
        Arrays.fill(targetHosts, Fleet.NO_HOST);
        isReached = new boolean[hostLimit];
        queue = new int[hostLimit];
    }

    void addPattern(int host, int[] pattern) {
        for (int item : pattern) {
            if (model.fleet.getOrigin(item) != host) {
                targetHosts[item] = host;
            }
        }
    }

    void removePattern(int host, int[] pattern) {
        for (int item : pattern) {
            if (targetHosts[item] == host) {
                targetHosts[item] = Fleet.NO_HOST;
            }
        }
    }

    /** Finds the hosts to which a path leads from {@code host}, and returns whether there is one. */
    boolean findSuccessors(int host) {
        for (int index = 0; index < queueLength; index++) {
            isReached[queue[index]] = false;
        }
        queue[0] = host;
        isReached[host] = true;
        queueLength = 1;
        for (int index = 0; index < queueLength; index++) {
            int[] ownItems = model.getOwnItems(queue[index]);
            for (int item : ownItems) {
                int target = targetHosts[item];
                if (target != Fleet.NO_HOST && !isReached[target]) {
                    isReached[target] = true;
                    queue[queueLength++] = target;
                }
            }
            work += 20 + 4L * ownItems.length;
        }
        isReached[host] = false;
        return queueLength > 1;
    }

    /** Returns whether the move of {@code item} to the host of the last {@link #findSuccessors} closes a cycle. */
    boolean closesCycle(int item) {
        int origin = model.fleet.getOrigin(item);
        return origin != Fleet.NO_HOST && origin < isReached.length && isReached[origin];
    }

    /** Adds {@code change} to the {@code values} of the items whose move {@link #closesCycle}. */
    void addToCyclicItems(double[] values, double[] changes, int sign) {
        for (int index = 1; index < queueLength; index++) {
            for (int item : model.getOwnItems(queue[index])) {
                values[item] += sign * changes[item];
            }
        }
    }
}
