package io.roundpack.batch.cluster.master;

import com.google.common.base.Ticker;
import com.google.common.util.concurrent.ThreadFactoryBuilder;
import io.grpc.BindableService;
import io.roundpack.batch.BatchBackend;
import io.roundpack.batch.Job;
import io.roundpack.batch.JobResult;
import io.roundpack.batch.Task;
import io.roundpack.batch.cluster.protocol.Protocol;
import io.roundpack.batch.cluster.scheduler.ClusterStatus;
import io.roundpack.batch.cluster.scheduler.Scheduler;
import io.roundpack.batch.cluster.scheduler.SchedulerOptions;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The batch backend of one master process. Every master runs one, whether or not it is the leader, and workers connect
 * to all of them. A new leader can therefore dispatch at once.
 */
public final class BatchMaster implements BatchBackend, AutoCloseable {
    public static final int SENDER_THREAD_COUNT = 4;

    private static final Logger LOGGER = LoggerFactory.getLogger(BatchMaster.class);

    /** Bounds how long a free slot waits for the rest of a batch. */
    private static final int MAX_BATCH_SIZE = 128;

    /** The only thread that accesses {@link #scheduler}. */
    private final ScheduledExecutorService eventLoop =
            Executors.newSingleThreadScheduledExecutor(new ThreadFactoryBuilder()
                    .setNameFormat("batch-scheduler")
                    .setDaemon(true)
                    .build());

    private final Map<CompletableFuture<JobResult>, Job> runningJobs = new ConcurrentHashMap<>();
    private final LoadCounters counters = new LoadCounters();
    private final Queue<Consumer<Scheduler>> events = new ConcurrentLinkedQueue<>();
    private final AtomicBoolean handlingScheduled = new AtomicBoolean();
    private final MessageSender sender = new MessageSender();
    private final Scheduler scheduler;
    private final Future<?> ticks;
    private volatile Map<String, Integer> availableSlotCounts = Map.of();
    private boolean closed;

    public BatchMaster(SchedulerOptions options) {
        scheduler = new Scheduler(options, Ticker.systemTicker(), new Random());
        long tickNanos = Scheduler.TICK_INTERVAL.toNanos();
        ticks = eventLoop.scheduleWithFixedDelay(
                () -> postEvent(Scheduler::handleTick), tickNanos, tickNanos, TimeUnit.NANOSECONDS);
    }

    /** Returns the services that the master's gRPC server must offer. */
    public List<BindableService> getServices() {
        return List.of(
                new SessionService(this::postEvent, sender, counters),
                new SharedInputService(runningJobs.values(), counters));
    }

    @Override
    public JobResult runJob(Job job) throws IOException, InterruptedException {
        CompletableFuture<JobResult> result = submitJob(job);
        try {
            return result.get();
        } catch (ExecutionException e) {
            throw new IOException("The scheduler failed during the job of owner " + job.owner() + ".", e.getCause());
        } finally {
            result.cancel(false);
        }
    }

    /**
     * Starts {@code job}. Cancelling the future cancels it, and the future's dependent actions must not block.
     * Synchronized with {@link #close()}, so that every submitted job is ended.
     */
    public synchronized CompletableFuture<JobResult> submitJob(Job job) throws IOException {
        for (Task task : job.tasks()) {
            if (task.input().size() > Protocol.MAX_PAYLOAD_BYTES) {
                throw new IOException("A task input has %d bytes, above the limit of %d."
                        .formatted(task.input().size(), Protocol.MAX_PAYLOAD_BYTES));
            }
        }
        if (closed) {
            throw new IOException("The batch master is closed.");
        }
        CompletableFuture<JobResult> result = new CompletableFuture<>();
        runningJobs.put(result, job);
        @SuppressWarnings("CollectionUndefinedEquality") // Identity is intended.
        var unused = result.whenComplete((value, failure) -> runningJobs.remove(result));
        postEvent(target -> target.submitJob(job, result));
        return result;
    }

    @Override
    public void cancelJobs(String owner) {
        postEvent(target -> target.abortJobs(job -> job.owner().equals(owner), JobResult.Status.CANCELLED));
    }

    /** See {@link Scheduler#withdrawJobs}. */
    public void withdrawJobs(String owner) {
        postEvent(target -> target.withdrawJobs(owner));
    }

    @Override
    public int getWorkerCount() {
        return availableSlotCounts.values().stream().mapToInt(Integer::intValue).sum();
    }

    /** Returns the available slots that a job of {@code codeVersion} can use. */
    public int getWorkerCount(String codeVersion) {
        return availableSlotCounts.getOrDefault(codeVersion, 0);
    }

    /** Makes the workers ask for the addresses of the masters whenever {@code masterListHash} changes. */
    public void announceMasters(long masterListHash) {
        postEvent(target -> target.announceMasters(masterListHash));
    }

    /** Returns a snapshot, which is empty once the master is closed. */
    public ClusterStatus getStatus() {
        try {
            return CompletableFuture.supplyAsync(scheduler::getStatus, eventLoop)
                    .join();
        } catch (RejectedExecutionException e) {
            return new ClusterStatus(List.of(), List.of(), Map.of(), Map.of());
        }
    }

    LoadCounters getLoadCounters() {
        return counters;
    }

    /** Ends the running jobs as {@link JobResult.Status#FENCED}, so that their submitters commit nothing more. */
    @Override
    public synchronized void close() {
        if (closed) {
            return;
        }
        closed = true;
        ticks.cancel(false);
        eventLoop.execute(() -> {
            // The submissions that are still queued must end too.
            events.add(target -> target.abortJobs(job -> true, JobResult.Status.FENCED));
            handleEvents(Integer.MAX_VALUE);
            sender.close();
        });
        eventLoop.shutdown();
    }

    private void postEvent(Consumer<Scheduler> event) {
        if (!eventLoop.isShutdown()) {
            events.add(event);
            scheduleHandling();
        }
    }

    private void scheduleHandling() {
        if (events.isEmpty() || handlingScheduled.getAndSet(true)) {
            return;
        }
        try {
            eventLoop.execute(() -> {
                try {
                    handleEvents(MAX_BATCH_SIZE);
                } finally {
                    handlingScheduled.set(false);
                }
                scheduleHandling();
            });
        } catch (RejectedExecutionException e) {
            LOGGER.debug("Dropped an event, because the batch master is closed");
        }
    }

    /** Dispatches and sends once for all of the events, so that the cost of each falls as the load rises. */
    private void handleEvents(int maxCount) {
        long startNanos = System.nanoTime();
        for (int count = 0; count < maxCount && !events.isEmpty(); count++) {
            handleEvent(events.remove());
        }
        handleEvent(Scheduler::advanceJobs);
        sender.flush();
        availableSlotCounts = scheduler.countAvailableSlots();
        counters.schedulerNanos.add(System.nanoTime() - startNanos);
    }

    private void handleEvent(Consumer<Scheduler> event) {
        try {
            event.accept(scheduler);
        } catch (RuntimeException | Error e) {
            // No submitter may wait forever on a job whose state is now unknown.
            LOGGER.error("The scheduler failed to handle an event", e);
            runningJobs.keySet().forEach(result -> result.completeExceptionally(e));
        }
    }
}
