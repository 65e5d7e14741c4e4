package io.roundpack.model;

import com.google.common.collect.ImmutableSortedSet;
import java.math.BigDecimal;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A host that exists before the plan is carried out.
 *
 * @param capacities one for each resource, in its unit; empty if the host has those of the workload's resources
 * @param labels entries such as {@code licence=oracle}, which are compared exactly
 * @param keepOn whether the host is on after every plan, unless it accepts no VMs
 * @param cost what the host costs while it is on, or null if that is not stated
 * @param failureDomain the name of its rack, enclosure or room; empty if that is not stated
 * @param linkSpeed its bandwidth for migrations in bytes per second, or 0 if that is not stated
 */
public record Host(
        String name,
        State state,
        List<BigDecimal> capacities,
        Set<String> labels,
        boolean keepOn,
        @Nullable BigDecimal cost,
        String failureDomain,
        long linkSpeed) {
    /** In the order in which a plan prefers empty hosts. */
    public enum State {
        ON,
        /** Runs no VM, and a plan may power it on. */
        OFF,
        /** Must be evacuated, and is the target of no move. */
        MAINTENANCE,
        /** Disconnected, or running VMs that the plan cannot account for. It holds no VM of the placement, and is not powered off. */
        UNAVAILABLE;

        public boolean acceptsVms() {
            return this == ON || this == OFF;
        }
    }

    public Host {
        capacities = capacities.stream().map(Resource::normalizeQuantity).toList();
        labels = ImmutableSortedSet.copyOf(labels);
    }

    public Host(String name, State state, List<BigDecimal> capacities, Set<String> labels, boolean keepOn) {
        this(name, state, capacities, labels, keepOn, null, "", 0);
    }

    public Host(String name, State state, List<BigDecimal> capacities) {
        this(name, state, capacities, Set.of(), false);
    }

    public Host(String name, State state) {
        this(name, state, List.of());
    }

    public boolean acceptsVms() {
        return state.acceptsVms();
    }

    public Host withState(State newState) {
        return new Host(name, newState, capacities, labels, keepOn, cost, failureDomain, linkSpeed);
    }

    public Host withCapacities(List<BigDecimal> newCapacities) {
        return new Host(name, state, newCapacities, labels, keepOn, cost, failureDomain, linkSpeed);
    }

    public Host withLabels(Set<String> newLabels) {
        return new Host(name, state, capacities, newLabels, keepOn, cost, failureDomain, linkSpeed);
    }

    public Host withKeepOn(boolean newKeepOn) {
        return new Host(name, state, capacities, labels, newKeepOn, cost, failureDomain, linkSpeed);
    }

    public Host withCost(@Nullable BigDecimal newCost) {
        return new Host(name, state, capacities, labels, keepOn, newCost, failureDomain, linkSpeed);
    }

    public Host withFailureDomain(String newFailureDomain) {
        return new Host(name, state, capacities, labels, keepOn, cost, newFailureDomain, linkSpeed);
    }

    public Host withLinkSpeed(long newLinkSpeed) {
        return new Host(name, state, capacities, labels, keepOn, cost, failureDomain, newLinkSpeed);
    }

    /** Returns whether the host counts among a plan's hosts even without VMs. */
    public boolean mustBeOn() {
        return keepOn && acceptsVms();
    }

    /** Returns whether the host has all {@code requiredLabels}, and {@code allowedHosts} is empty or names it. */
    boolean meetsRules(Set<String> requiredLabels, Set<String> allowedHosts) {
        return labels.containsAll(requiredLabels) && (allowedHosts.isEmpty() || allowedHosts.contains(name));
    }

    /** A host without a failure domain shares its domain with no other. */
    FailureDomain getDomain() {
        return new FailureDomain(failureDomain.isEmpty() ? name : failureDomain, failureDomain.isEmpty());
    }
}
