package io.roundpack.batch.cluster.simulation;

import io.roundpack.batch.cluster.scheduler.Scheduler;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** What the workers of one simulated cluster share. */
record SimulationContext(
        Scheduler scheduler,
        EventQueue events,
        SimulatedNetwork network,
        HardwareModel hardware,
        FaultModel faults,
        RandomGenerator random) {
    /** Delivers one event to the scheduler. */
    void handleEvent(Consumer<Scheduler> event) {
        event.accept(scheduler);
        scheduler.advanceJobs();
    }
}
