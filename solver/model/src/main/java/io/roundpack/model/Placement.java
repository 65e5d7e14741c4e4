package io.roundpack.model;

import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/** An immutable assignment of items to hosts, and of hosts to types. Hosts are numbered from 0 by their first item, so none is empty. */
public final class Placement {
    private final int[] hostByItem;
    private final int[] typeByHost;
    private final int hostCount;
    private final @Nullable HostAssignment assignment;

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

    /** The placement has no {@link HostAssignment} although the instance has {@link FailureRules}, or the reverse. */
    public record MismatchedAssignment() implements Violation {}

    /** The assigned host of {@code item} accepts no items, has another type than in the placement, or is not its pinned one or one of its final hosts. */
    public record MisassignedItem(int item) implements Violation {}

    /** Two items of one spread group share a failure domain. */
    public record SharedDomain(int firstItem, int secondItem) implements Violation {}

    /** The restart host of {@code item} is absent or superfluous, bars it, holds an item of its groups or has no room. */
    public record FailedRestart(int item) implements Violation {}

    /** Creates a placement on hosts of {@link HostSupply#UNLIMITED_TYPE}. */
    public Placement(int[] hostLabels) {
        this(hostLabels, label -> HostSupply.UNLIMITED_TYPE);
    }

    /** Creates a placement in which items share a host if their entries in {@code hostLabels} are equal. */
    public Placement(int[] hostLabels, IntUnaryOperator typeByLabel) {
        this(hostLabels, typeByLabel, null);
    }

    /** {@code hostLabels} must be the hosts of {@code assignment}, if there is one. */
    Placement(int[] hostLabels, IntUnaryOperator typeByLabel, @Nullable HostAssignment assignment) {
        this.assignment = assignment;
        Map<Integer, Integer> hostByLabel = new HashMap<>();
        hostByItem = Arrays.stream(hostLabels)
                .map(label -> hostByLabel.computeIfAbsent(label, key -> hostByLabel.size()))
                .toArray();
        hostCount = hostByLabel.size();
        typeByHost = new int[hostCount];
        hostByLabel.forEach((label, host) -> typeByHost[host] = typeByLabel.applyAsInt(label));
    }

    /** Creates a placement for an instance with {@link FailureRules}. It need not be feasible. */
    public static Placement fromAssignment(Instance instance, HostAssignment assignment) {
        FailureRules rules = instance.getFailureRules().orElseThrow();
        return new Placement(
                assignment.copyHosts(), host -> host < 0 ? Workload.NO_TYPE : rules.getType(host), assignment);
    }

    /** Returns the host indexes and restarts, which a placement has exactly if its instance has {@link FailureRules}. */
    public Optional<HostAssignment> getAssignment() {
        return Optional.ofNullable(assignment);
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

    /** Returns {@link HostSupply#computeObjective}, or that of its assignment, for a placement that has no violation. */
    public int computeObjective(Instance instance) {
        return assignment == null
                ? instance.getHostSupply().computeObjective(countActiveHosts(instance))
                : assignment.computeObjective(instance);
    }

    /** Returns for each type the number of its hosts that hold an item, or else {@link HostAssignment#listActiveHosts}. */
    public int[] countActiveHosts(Instance instance) {
        int[] counts = new int[instance.getHostSupply().getTypeCount()];
        if (assignment == null) {
            Arrays.stream(typeByHost).forEach(type -> counts[type]++);
        } else {
            FailureRules rules = instance.getFailureRules().orElseThrow();
            Arrays.stream(assignment.listActiveHosts(rules)).forEach(host -> counts[rules.getType(host)]++);
        }
        return counts;
    }

    /** Checks every host count, restriction, capacity, conflict and failure rule in exact arithmetic, and returns a violation if there is one. */
    public Optional<Violation> findViolation(Instance instance) {
        if (hostByItem.length != instance.getItemCount()) {
            throw new IllegalArgumentException("The placement's item count (" + hostByItem.length
                    + ") must equal the instance's (" + instance.getItemCount() + ").");
        }
        return findMissingHost(instance.getHostSupply())
                .or(() -> findMisplacedItem(instance))
                .or(() -> findConflict(instance.getConflictGroups()))
                .or(() -> findFailureRuleViolation(instance));
    }

    /** Throws an {@link IllegalArgumentException} unless the placement is feasible and has {@code objective}. */
    public void checkObjective(Instance instance, int objective) {
        findViolation(instance).ifPresent(violation -> {
            throw new IllegalArgumentException("The placement is infeasible: " + violation + ".");
        });
        if (computeObjective(instance) != objective) {
            throw new IllegalArgumentException("objective (" + objective + ") differs from the placement's objective ("
                    + computeObjective(instance) + ").");
        }
    }

    private Optional<Violation> findFailureRuleViolation(Instance instance) {
        Optional<FailureRules> rules = instance.getFailureRules();
        if (rules.isPresent() && assignment != null) {
            return new AssignmentCheck(instance, rules.get(), this, assignment).findViolation();
        }
        return rules.isEmpty() && assignment == null ? Optional.empty() : Optional.of(new MismatchedAssignment());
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
