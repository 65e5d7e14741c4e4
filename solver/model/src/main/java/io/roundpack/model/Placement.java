package io.roundpack.model;

import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/** An immutable assignment of items to hosts. Hosts are numbered from 0 by their first item, so none is empty. */
public final class Placement {
    private final int[] hostByItem;
    private final int hostCount;

    /** Why a placement is infeasible. */
    public sealed interface Violation {}

    /** The demands of {@code item} and the earlier items on its host exceed the capacity in {@code dimension}. */
    public record Overload(int item, int dimension) implements Violation {}

    /** Two items of one conflict group share a host. */
    public record Conflict(int firstItem, int secondItem) implements Violation {}

    /** Creates a placement in which items share a host if their entries in {@code hostLabels} are equal. */
    public Placement(int[] hostLabels) {
        Map<Integer, Integer> hostByLabel = new HashMap<>();
        hostByItem = Arrays.stream(hostLabels)
                .map(label -> hostByLabel.computeIfAbsent(label, key -> hostByLabel.size()))
                .toArray();
        hostCount = hostByLabel.size();
    }

    public int getHostCount() {
        return hostCount;
    }

    public int getHostOfItem(int item) {
        return hostByItem[item];
    }

    /** Checks every capacity and conflict in exact arithmetic, and returns a violation if there is one. */
    public Optional<Violation> findViolation(Instance instance) {
        if (hostByItem.length != instance.getItemCount()) {
            throw new IllegalArgumentException("The placement's item count (" + hostByItem.length
                    + ") must equal the instance's (" + instance.getItemCount() + ").");
        }
        long[][] residuals = new long[hostCount][];
        Arrays.setAll(residuals, host -> instance.copyCapacities());
        for (int item = 0; item < hostByItem.length; item++) {
            long[] residual = residuals[hostByItem[item]];
            for (int dimension = 0; dimension < residual.length; dimension++) {
                residual[dimension] -= instance.getDemand(item, dimension);
                if (residual[dimension] < 0) {
                    return Optional.of(new Overload(item, dimension));
                }
            }
        }
        return findConflict(instance.getConflictGroups());
    }

    private Optional<Violation> findConflict(ConflictGroups groups) {
        int[] lastGroupByHost = new int[hostCount];
        int[] lastItemByHost = new int[hostCount];
        Arrays.fill(lastGroupByHost, -1);
        for (int group = 0; group < groups.getGroupCount(); group++) {
            for (int index = 0; index < groups.getSize(group); index++) {
                int item = groups.getItem(group, index);
                int host = hostByItem[item];
                if (lastGroupByHost[host] == group) {
                    return Optional.of(new Conflict(lastItemByHost[host], item));
                }
                lastGroupByHost[host] = group;
                lastItemByHost[host] = item;
            }
        }
        return Optional.empty();
    }
}
