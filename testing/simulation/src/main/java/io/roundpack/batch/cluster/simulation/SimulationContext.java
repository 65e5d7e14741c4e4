package io.roundpack.batch.cluster.simulation;

import io.roundpack.batch.cluster.scheduler.Scheduler;
import java.util.random.RandomGenerator;

/** What the workers of one simulated cluster share. */
record SimulationContext(
        Scheduler scheduler,
        EventQueue events,
        SimulatedNetwork network,
        HardwareModel hardware,
        FaultModel faults,
        RandomGenerator random) {}
