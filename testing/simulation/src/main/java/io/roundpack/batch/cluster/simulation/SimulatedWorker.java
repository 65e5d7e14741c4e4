package io.roundpack.batch.cluster.simulation;

import com.google.protobuf.ByteString;
import io.roundpack.batch.TaskFunction;
import io.roundpack.batch.cluster.protocol.AttemptReport;
import io.roundpack.batch.cluster.protocol.BlobSource;
import io.roundpack.batch.cluster.protocol.MasterMessage;
import io.roundpack.batch.cluster.protocol.OpenJob;
import io.roundpack.batch.cluster.protocol.Protocol;
import io.roundpack.batch.cluster.protocol.Registration;
import io.roundpack.batch.cluster.protocol.StartAttempt;
import io.roundpack.batch.cluster.protocol.WorkerMessage;
import io.roundpack.batch.cluster.scheduler.WorkerLink;
import io.roundpack.batch.cluster.simulation.SimulatedNetwork.CachedBlob;
import io.roundpack.batch.cluster.worker.AttemptExecutor;
import io.roundpack.store.BlobId;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * One machine with its worker process. An attempt runs the real task function at once, and is reported after its
 * {@link io.roundpack.batch.TaskOutput#referenceDuration()} times the machine's slowdown. An {@link OutOfMemoryError} of the
 * function crashes the process a few seconds later.
 */
public final class SimulatedWorker {
    private static final long RESTART_NANOS = Duration.ofSeconds(2).toNanos();
    private static final long HEAP_EXHAUSTION_NANOS = Duration.ofSeconds(3).toNanos();
    private static final long MIN_ATTEMPT_NANOS = Duration.ofMillis(5).toNanos();
    private static final double MAX_RUN_TIME_NOISE = 0.1;

    private final SimulationContext context;
    private final EventQueue events;
    private final int index;
    private final String name;
    private final SimulatedNetwork.Endpoint endpoint = new SimulatedNetwork.Endpoint();
    private final Queue<Runnable> deferredActions = new ArrayDeque<>();

    private TaskFunction function;
    private String machineId;
    private double slowdown;
    private @Nullable Session session;
    private boolean paused;
    private boolean corruptsResults;

    SimulatedWorker(SimulationContext context, int index, TaskFunction function, double slowdown) {
        this.context = context;
        this.index = index;
        this.name = "worker-" + index;
        machineId = name;
        this.function = function;
        this.slowdown = slowdown;
        events = context.events();
    }

    /** Applies to the attempts that start from now on. */
    public void setSlowdown(double newSlowdown) {
        slowdown = newSlowdown;
    }

    /** Changes each later result between its computation and its report, as faulty memory does. */
    public void corruptResults() {
        corruptsResults = true;
    }

    /** Restarts the process as one more worker on the machine of {@code other}. */
    public void moveToMachineOf(SimulatedWorker other) {
        machineId = other.machineId;
        startProcess(function);
    }

    /** Starts the process with an empty cache, in place of the running one if there is one. */
    public void startProcess(TaskFunction newFunction) {
        stopProcess();
        function = newFunction;
        context.network().reachablePeers.put(name, endpoint);
        openSession();
    }

    /** Kills the process without a restart. */
    public void stopProcess() {
        Session endedSession = session;
        session = null;
        endpoint.cache.clear();
        context.network().reachablePeers.remove(name);
        if (endedSession != null) {
            context.network()
                    .sendToMaster(
                            WorkerMessage.getDefaultInstance(),
                            () -> context.handleEvent(scheduler -> scheduler.handleDisconnect(endedSession)));
        }
    }

    /** Freezes the process, which then handles its queued messages and finishes its attempts. */
    public void pauseProcess(Duration duration) {
        paused = true;
        context.network().reachablePeers.remove(name);
        events.scheduleAfter(duration.toNanos(), () -> {
            paused = false;
            if (session != null) {
                context.network().reachablePeers.put(name, endpoint);
            }
            while (!paused && !deferredActions.isEmpty()) {
                deferredActions.remove().run();
            }
        });
    }

    private void crashProcess() {
        stopProcess();
        events.scheduleAfter(RESTART_NANOS, () -> startProcess(function));
    }

    private void openSession() {
        session = new Session();
        session.sendToMaster(WorkerMessage.newBuilder()
                .setRegistration(Registration.newBuilder()
                        .setName(name)
                        .setMachineId(machineId)
                        .setCodeVersion(function.getCodeVersion())
                        .setSlotCount(context.hardware().slotsPerMachine())
                        .setPeerAddress(name)));
        session.scheduleHeartbeat(context.random().nextLong(Protocol.HEARTBEAT_INTERVAL.toNanos()));
    }

    private boolean drawFault(double ratePerSecond) {
        return context.random().nextDouble() < ratePerSecond * (double) Protocol.HEARTBEAT_INTERVAL.toMillis() / 1e3;
    }

    private final class Session implements WorkerLink {
        private final Map<Long, OpenJob> jobs = new HashMap<>();
        private final Map<Long, Long> runStartNanosByAttempt = new HashMap<>();

        @Override
        public void sendMessage(MasterMessage message) {
            context.network().sendToWorker(index, message, () -> runInProcess(() -> handleMessage(message)));
        }

        @Override
        public void closeSession() {
            context.network()
                    .sendToWorker(
                            index,
                            MasterMessage.getDefaultInstance(),
                            () -> runInProcess(SimulatedWorker.this::openSession));
        }

        void sendToMaster(WorkerMessage.Builder builder) {
            WorkerMessage message = builder.build();
            context.network()
                    .sendToMaster(
                            message, () -> context.handleEvent(scheduler -> scheduler.handleMessage(this, message)));
        }

        void scheduleHeartbeat(long delayNanos) {
            events.scheduleAfter(delayNanos, () -> runInProcess(this::sendHeartbeat));
        }

        private void sendHeartbeat() {
            sendToMaster(WorkerMessage.newBuilder());
            scheduleHeartbeat(Protocol.HEARTBEAT_INTERVAL.toNanos());
            if (drawFault(context.faults().killRate())) {
                crashProcess();
            } else if (drawFault(context.faults().pauseRate())) {
                pauseProcess(Duration.ofNanos(context.random().nextLong(2 * Protocol.LEASE_TIMEOUT.toNanos())));
            }
        }

        /** Runs {@code action} once the process is not paused, unless the session has ended by then. */
        private void runInProcess(Runnable action) {
            if (paused) {
                deferredActions.add(() -> runInProcess(action));
            } else if (session == this) {
                action.run();
            }
        }

        private void handleMessage(MasterMessage message) {
            message.getClosedJobIdsList().forEach(jobs::remove);
            if (message.hasOpenJob()) {
                jobs.put(message.getOpenJob().getJobId(), message.getOpenJob());
            }
            switch (message.getBodyCase()) {
                case START_ATTEMPT -> startAttempt(message.getStartAttempt());
                case STOP_ATTEMPT_ID -> sendReport(AttemptReport.newBuilder().setAttemptId(message.getStopAttemptId()));
                case PREFETCH -> context.network().fetchBlob(endpoint, message.getPrefetch());
                case KILL_REASON -> crashProcess();
                case MASTER_ID, BODY_NOT_SET -> {}
            }
        }

        private void startAttempt(StartAttempt start) {
            AttemptReport.Builder report = AttemptReport.newBuilder().setAttemptId(start.getAttemptId());
            Map<BlobId, ByteString> inputs = new HashMap<>();
            long runStartNanos = events.read();
            for (BlobSource source :
                    AttemptExecutor.listInputs(Objects.requireNonNull(jobs.get(start.getJobId())), start)) {
                Optional<CachedBlob> blob = context.network().fetchBlob(endpoint, source);
                if (blob.isPresent()) {
                    inputs.put(new BlobId(source.getBlobId()), blob.get().content());
                    runStartNanos = Math.max(runStartNanos, blob.get().lastChunkNanos());
                } else {
                    report.addUnavailableBlobIds(source.getBlobId());
                }
            }
            if (report.getUnavailableBlobIdsCount() == 0) {
                try {
                    executeAttempt(start, inputs, report);
                } catch (OutOfMemoryError e) {
                    exhaustHeap(start.getAttemptId());
                    return;
                }
            }
            report.setInputNanos(runStartNanos - events.read());
            runStartNanosByAttempt.put(start.getAttemptId(), runStartNanos);
            double runNanos =
                    (double) Math.max(MIN_ATTEMPT_NANOS, report.getOutput().getReferenceNanos())
                            * slowdown
                            * (1 + context.random().nextDouble(MAX_RUN_TIME_NOISE));
            events.scheduleAt(runStartNanos + (long) runNanos, () -> runInProcess(() -> sendReport(report)));
        }

        private void exhaustHeap(long attemptId) {
            runStartNanosByAttempt.put(attemptId, events.read());
            events.scheduleAfter(
                    HEAP_EXHAUSTION_NANOS,
                    () -> runInProcess(() -> {
                        if (runStartNanosByAttempt.containsKey(attemptId)) {
                            crashProcess();
                        }
                    }));
        }

        private void executeAttempt(StartAttempt start, Map<BlobId, ByteString> inputs, AttemptReport.Builder report) {
            if (context.random().nextDouble() < context.faults().attemptFailureProbability()) {
                report.setError("injected failure");
                return;
            }
            AttemptExecutor executor = new AttemptExecutor(
                    function, blob -> endpoint.cache.put(blob.id(), new CachedBlob(blob.content(), 0, 0)));
            try {
                report.setOutput(executor.executeAttempt(start, inputs));
                if (corruptsResults) {
                    report.getOutputBuilder().setResult(ByteString.copyFromUtf8("corrupted"));
                }
            } catch (IOException | InterruptedException | RuntimeException e) {
                report.setError(e.toString());
            }
        }

        /** Sends the first report of an attempt: its output or its stop, whichever comes first. */
        private void sendReport(AttemptReport.Builder report) {
            Long runStartNanos = runStartNanosByAttempt.remove(report.getAttemptId());
            if (runStartNanos != null) {
                sendToMaster(WorkerMessage.newBuilder()
                        .setReport(report.setRunNanos(Math.max(0, events.read() - runStartNanos))));
            }
        }
    }
}
