package io.roundpack.model;

import java.math.BigDecimal;
import java.util.List;

/**
 * A host that exists before the plan is carried out.
 *
 * @param capacities one for each resource, in its unit; empty if the host has the size that the workload plans for
 */
public record Host(String name, State state, List<BigDecimal> capacities) {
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
    }

    public Host(String name, State state) {
        this(name, state, List.of());
    }

    public boolean acceptsVms() {
        return state.acceptsVms();
    }

    public Host withState(State newState) {
        return new Host(name, newState, capacities);
    }
}
