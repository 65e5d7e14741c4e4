package io.roundpack.model;

/** A host that exists before the plan is carried out. */
public record Host(String name, State state) {
    /** In the order in which a plan prefers empty hosts. */
    public enum State {
        ON,
        /** Runs no VM, and a plan may power it on. */
        OFF,
        /** Must be evacuated, and is the target of no move. */
        MAINTENANCE
    }

    public boolean acceptsVms() {
        return state != State.MAINTENANCE;
    }
}
