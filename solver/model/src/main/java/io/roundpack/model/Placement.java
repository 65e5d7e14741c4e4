package io.roundpack.model;

import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntUnaryOperator;

/** An immutable assignment of items to hosts, and of hosts to types. Hosts are numbered from 0 by their first item, so none is empty. */
public final class Placement {
    private final int[] hostByItem;
    private final int[] typeByHost;
    private final int hostCount;

    /** Why a placement is infeasible. */
    public sealed interface Violation {}

    /** The demands of {@code item} and the earlier items on its host exceed the capacity in {@code dimension}. */
    public record Overload(int item, int dimension) implements Violation {}

    /** Two items of one conflict group share a host. */
    public record Conflict(int firstItem, int secondItem) implements Violation {}

    /** The type of the host of {@code item} does not accept it. */
    public record BarredItem(int item, int hostType) implements Violation {}

    /** The placement uses more hosts of a type than exist. No host of an unknown type exists. */
    public record MissingHost(int hostType) implements Violation {}

    /** Creates a placement on hosts of {@link HostSupply#UNLIMITED_TYPE}. */
    public Placement(int[] hostLabels) {
        this(hostLabels, label -> HostSupply.UNLIMITED_TYPE);
    }

    /** Creates a placement in which items share a host if their entries in {@code hostLabels} are equal. */
    public Placement(int[] hostLabels, IntUnaryOperator typeByLabel) {
        Map<Integer, Integer> hostByLabel = new HashMap<>();
        hostByItem = Arrays.stream(hostLabels)
                .map(label -> hostByLabel.computeIfAbsent(label, key -> hostByLabel.size()))
                .toArray();
        hostCount = hostByLabel.size();
        typeByHost = new int[hostCount];
        hostByLabel.forEach((label, host) -> typeByHost[host] = typeByLabel.applyAsInt(label));
    }

    /** Returns the number of hosts that hold an item. */
    public int getHostCount() {
        return hostCount;
    }

    public int getItemCount() {
        return hostByItem.length;
    }

    public int getHostOfItem(int item) {
        return hostByItem[item];
    }

    public int getTypeOfHost(int host) {
        return typeByHost[host];
    }

    /** Returns {@link HostSupply#computeObjective} for a placement that has no violation. */
    public int computeObjective(Instance instance) {
        int[] usedCounts = new int[instance.getHostSupply().getTypeCount()];
        Arrays.stream(typeByHost).forEach(type -> usedCounts[type]++);
        return instance.getHostSupply().computeObjective(usedCounts);
    }

    /** Checks every host count, restriction, capacity and conflict in exact arithmetic, and returns a violation if there is one. */
    public Optional<Violation> findViolation(Instance instance) {
        if (hostByItem.length != instance.getItemCount()) {
            throw new IllegalArgumentException("The placement's item count (" + hostByItem.length
                    + ") must equal the instance's (" + instance.getItemCount() + ").");
        }
        return findMissingHost(instance.getHostSupply())
                .or(() -> findMisplacedItem(instance))
                .or(() -> findConflict(instance.getConflictGroups()));
    }

    private Optional<Violation> findMissingHost(HostSupply supply) {
        int[] usedCounts = new int[supply.getTypeCount()];
        for (int type : typeByHost) {
            if (type != HostSupply.UNLIMITED_TYPE
                    && (type < 0
                            || type >= usedCounts.length
                            || ++usedCounts[type] > supply.getExistingType(type).maxCount())) {
                return Optional.of(new MissingHost(type));
            }
        }
        return Optional.empty();
    }

    private Optional<Violation> findMisplacedItem(Instance instance) {
        long[][] residuals = new long[hostCount][];
        Arrays.setAll(residuals, host -> instance.copyCapacities(typeByHost[host]));
        for (int item = 0; item < hostByItem.length; item++) {
            if (!instance.getHostSupply().acceptsItem(typeByHost[hostByItem[item]], item)) {
                return Optional.of(new BarredItem(item, typeByHost[hostByItem[item]]));
            }
            long[] residual = residuals[hostByItem[item]];
            for (int dimension = 0; dimension < residual.length; dimension++) {
                residual[dimension] -= instance.getDemand(item, dimension);
                if (residual[dimension] < 0) {
                    return Optional.of(new Overload(item, dimension));
                }
            }
        }
        return Optional.empty();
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
