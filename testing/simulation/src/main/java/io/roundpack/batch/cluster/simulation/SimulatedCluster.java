package io.roundpack.batch.cluster.simulation;

import com.google.common.base.Ticker;
import io.roundpack.batch.BatchBackend;
import io.roundpack.batch.Job;
import io.roundpack.batch.JobResult;
import io.roundpack.batch.TaskFunction;
import io.roundpack.batch.cluster.scheduler.ClusterStatus;
import io.roundpack.batch.cluster.scheduler.Scheduler;
import io.roundpack.batch.cluster.scheduler.SchedulerOptions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * A master and its workers on a virtual clock, which advances only inside {@link #runJob} and {@link #advanceTime}.
 * Everything runs on the calling thread, and equal seeds and calls give equal histories. Not thread-safe.
 */
public final class SimulatedCluster implements BatchBackend {
    private static final double SLOW_MACHINE_FACTOR = 10;

    /** How long each resource of the master has been busy since the simulation started. */
    public record MasterLoad(Duration schedulerThread, Duration inboundLink, Duration outboundLink) {}

    private final EventQueue events = new EventQueue();
    private final List<SimulatedWorker> workers = new ArrayList<>();
    private final SimulatedNetwork network;
    private final SimulationContext context;

    /** Creates a cluster and advances the clock until all workers have registered. */
    public SimulatedCluster(
            TaskFunction function, SchedulerOptions options, HardwareModel hardware, FaultModel faults, long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        network = new SimulatedNetwork(hardware, events);
        Scheduler scheduler = new Scheduler(options, events, random.split());
        context = new SimulationContext(scheduler, events, network, hardware, faults, random.split());
        for (int index = 0; index < hardware.machineCount(); index++) {
            double slowdown = 1 + random.nextDouble() * (hardware.maxSlowdown() - 1);
            // Spreads the slow machines evenly, so that their fraction is exact.
            boolean isSlow =
                    (int) ((index + 1) * faults.slowMachineFraction()) > (int) (index * faults.slowMachineFraction());
            SimulatedWorker worker =
                    new SimulatedWorker(context, index, function, isSlow ? SLOW_MACHINE_FACTOR * slowdown : slowdown);
            workers.add(worker);
            worker.startProcess(function);
        }
        runTick();
        advanceTime(hardware.latency()
                .plus(hardware.sendTime().multipliedBy(hardware.machineCount()))
                .multipliedBy(3));
    }

    private void runTick() {
        context.handleEvent(Scheduler::handleTick);
        scheduleAction(Scheduler.TICK_INTERVAL, this::runTick);
    }

    @Override
    public JobResult runJob(Job job) {
        CompletableFuture<JobResult> result = new CompletableFuture<>();
        submitJob(job, result::complete);
        return runUntilDone(result);
    }

    /** Starts {@code job} without advancing the clock. {@code resultHandler} may submit further jobs. */
    public void submitJob(Job job, Consumer<JobResult> resultHandler) {
        CompletableFuture<JobResult> result = new CompletableFuture<>();
        network.runningJobs.add(job);
        var unused = result.thenAccept(jobResult -> scheduleAction(Duration.ZERO, () -> {
            network.runningJobs.remove(job);
            resultHandler.accept(jobResult);
        }));
        context.handleEvent(scheduler -> scheduler.submitJob(job, result));
    }

    @Override
    public void cancelJobs(String owner) {
        context.handleEvent(
                scheduler -> scheduler.abortJobs(job -> job.owner().equals(owner), JobResult.Status.CANCELLED));
    }

    /** See {@link Scheduler#withdrawJobs}. */
    public void withdrawJobs(String owner) {
        context.handleEvent(scheduler -> scheduler.withdrawJobs(owner));
    }

    @Override
    public int getWorkerCount() {
        return getStatus().countSlots(ClusterStatus.WorkerHealth.AVAILABLE);
    }

    public ClusterStatus getStatus() {
        return context.scheduler().getStatus();
    }

    public List<SimulatedWorker> getWorkers() {
        return List.copyOf(workers);
    }

    public MasterLoad getMasterLoad() {
        return new MasterLoad(
                Duration.ofNanos(network.schedulerThread.getBusyNanos()),
                Duration.ofNanos(network.master.inboundLink.getBusyNanos()),
                Duration.ofNanos(network.master.outboundLink.getBusyNanos()));
    }

    public Ticker getTicker() {
        return events;
    }

    /** Runs {@code action} after {@code delay} of virtual time. Its exception propagates to whoever advances the clock. */
    public void scheduleAction(Duration delay, Runnable action) {
        events.scheduleAfter(delay.toNanos(), action);
    }

    public void advanceTime(Duration duration) {
        CompletableFuture<Duration> elapsed = new CompletableFuture<>();
        scheduleAction(duration, () -> elapsed.complete(duration));
        runUntilDone(elapsed);
    }

    private <T> T runUntilDone(CompletableFuture<T> future) {
        while (!future.isDone()) {
            events.runNextEvent();
        }
        return future.join();
    }
}
