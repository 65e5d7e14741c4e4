package io.roundpack.migration.instance;

import io.roundpack.model.Instance;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** A feasible assignment of some items to hosts, with the capacity that each host has left. */
public final class Assignment {
    private final MigrationInstance migrationInstance;
    private final Instance instance;
    private final int[] hostByItem;
    /** This and the next are by host, and grow with the highest host in use. */
    private final List<long[]> residuals = new ArrayList<>();

    private final List<List<Integer>> itemsByHost = new ArrayList<>();

    /** Creates the assignment of no item. */
    public Assignment(MigrationInstance migrationInstance) {
        this.migrationInstance = migrationInstance;
        instance = migrationInstance.getInstance();
        hostByItem = new int[migrationInstance.getItemCount()];
        Arrays.fill(hostByItem, MigrationInstance.NO_HOST);
    }

    /** {@code hosts} has the host of each item, or {@link MigrationInstance#NO_HOST}, and is feasible. */
    public Assignment(MigrationInstance migrationInstance, int[] hosts) {
        this(migrationInstance);
        for (int item = 0; item < hosts.length; item++) {
            moveItem(item, hosts[item]);
        }
    }

    public int getHost(int item) {
        return hostByItem[item];
    }

    public int[] copyHosts() {
        return hostByItem.clone();
    }

    public boolean isEmpty(int host) {
        return getItems(host).isEmpty();
    }

    /** Returns the least share of the largest host that {@code host} has left in a dimension. */
    public double computeRoom(int host) {
        long[] residual = getResidual(host);
        double room = 1;
        for (int dimension = 0; dimension < residual.length; dimension++) {
            room = Math.min(room, (double) residual[dimension] / instance.getCapacity(dimension));
        }
        return room;
    }

    /** Moves {@code item}, which is not on {@code host}, there if the assignment stays feasible. Returns whether it has. */
    public boolean tryMove(int item, int host) {
        long[] residual = getResidual(host);
        for (int dimension = 0; dimension < residual.length; dimension++) {
            if (instance.getDemand(item, dimension) > residual[dimension]) {
                return false;
            }
        }
        if (!migrationInstance.getHosts().acceptsItem(host, item)
                || (migrationInstance.countConflictGroups(item) > 0
                        && getItems(host).stream().anyMatch(other -> migrationInstance.hasConflict(item, other)))) {
            return false;
        }
        moveItem(item, host);
        return true;
    }

    /** Moves {@code item} to {@code host}, which may be {@link MigrationInstance#NO_HOST}, without a test. */
    public void moveItem(int item, int host) {
        if (hostByItem[item] != MigrationInstance.NO_HOST) {
            addDemands(item, hostByItem[item], -1);
            getItems(hostByItem[item]).remove(Integer.valueOf(item));
        }
        if (host != MigrationInstance.NO_HOST) {
            addDemands(item, host, 1);
            getItems(host).add(item);
        }
        hostByItem[item] = host;
    }

    private void addDemands(int item, int host, int sign) {
        long[] residual = getResidual(host);
        for (int dimension = 0; dimension < residual.length; dimension++) {
            residual[dimension] -= sign * instance.getDemand(item, dimension);
        }
    }

    private long[] getResidual(int host) {
        addHosts(host);
        return residuals.get(host);
    }

    private List<Integer> getItems(int host) {
        addHosts(host);
        return itemsByHost.get(host);
    }

    private void addHosts(int lastHost) {
        while (residuals.size() <= lastHost) {
            residuals.add(
                    migrationInstance.getHosts().getCapacities(residuals.size()).clone());
            itemsByHost.add(new ArrayList<>());
        }
    }
}
