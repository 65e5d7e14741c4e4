package io.roundpack.batch.cluster.local;

import io.roundpack.batch.cluster.protocol.LocalWorkerConfiguration;
import io.roundpack.store.AtomicFiles;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Starts worker processes as the demand grows, and replaces those that exit or hang. */
final class WorkerProcessPool implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(WorkerProcessPool.class);

    private static final long START_TIMEOUT_NANOS = Duration.ofSeconds(30).toNanos();
    /** A process that runs reconnects within a heartbeat. One that hangs may hold all slots. */
    private static final long RECONNECT_TIMEOUT_NANOS = Duration.ofSeconds(3).toNanos();
    /** Limits the rate of restarts while some processes fail and others work. */
    private static final long MIN_RESTART_INTERVAL_NANOS = Duration.ofSeconds(1).toNanos();

    private static final int MAX_START_FAILURE_COUNT = 3;
    /** The exit status of -XX:+ExitOnOutOfMemoryError. */
    private static final int OUT_OF_MEMORY_STATUS = 3;
    /** SIGHUP, SIGINT, SIGKILL and SIGTERM come from outside, so the next start may succeed. */
    private static final Set<Integer> KILLED_STATUSES = Set.of(129, 130, 137, 143);

    private final LocalClusterOptions options;
    /** Opened once, because its path may later name the file of another run. */
    private final OutputStream log;

    private final List<WorkerProcess> children = new ArrayList<>();
    private @Nullable LocalWorkerConfiguration masterConfiguration;
    /** Volatile, so that reading the slot count does not wait for the start of a process. */
    private volatile long heapBytesPerSlot;

    private int requiredSlotCount;
    private boolean hasConnectedProcess;
    /** The consecutive failures while no process was connected. */
    private int startFailureCount;

    private boolean closed;

    WorkerProcessPool(LocalClusterOptions options) throws IOException {
        this.options = options;
        log = AtomicFiles.openLog(options.logFile());
        heapBytesPerSlot = options.heapBytesPerSlot();
    }

    int getMaxSlotCount() {
        return Math.min(
                options.maxWorkerCount(), MachineCapacity.countSlots(options.totalHeapBytes(), heapBytesPerSlot));
    }

    /** Sends the master's address and token to the running processes, and later to each new one. */
    synchronized void setMasterConfiguration(LocalWorkerConfiguration configuration) {
        masterConfiguration = configuration;
        children.forEach(child -> child.sendConfiguration(configuration));
    }

    /** Raises the target size to {@code slotCount} slots, as far as the limit allows. */
    synchronized void requireSlots(int slotCount) {
        requiredSlotCount = Math.max(requiredSlotCount, slotCount);
    }

    /**
     * Replaces the processes that exited or hang, and starts the missing ones.
     *
     * @throws IOException if no process can start, or a task does not fit in the memory of this machine
     */
    synchronized void superviseProcesses(Set<String> connectedNames) throws IOException {
        long nowNanos = System.nanoTime();
        hasConnectedProcess = !connectedNames.isEmpty();
        for (WorkerProcess child : List.copyOf(children)) {
            if (!child.process.isAlive()) {
                if (!hasConnectedProcess || nowNanos - child.startNanos > MIN_RESTART_INTERVAL_NANOS) {
                    children.remove(child);
                    handleExit(child);
                }
            } else if (connectedNames.contains(child.getName())) {
                child.lastConnectedNanos = nowNanos;
                startFailureCount = 0;
            } else if (nowNanos - child.lastConnectedNanos
                    > (child.wasConnected() ? RECONNECT_TIMEOUT_NANOS : START_TIMEOUT_NANOS)) {
                LOGGER.warn("Killing worker {}, which has no session", child.getName());
                child.process.destroyForcibly();
            }
        }
        startMissingProcesses();
    }

    private void handleExit(WorkerProcess child) throws IOException {
        int status = child.process.exitValue();
        String output = child.awaitOutput();
        LOGGER.warn("Worker {} exited with status {}; its output is in {}", child.getName(), status, options.logFile());
        if (status == OUT_OF_MEMORY_STATUS) {
            if (output.contains("OutOfMemoryError: Metaspace")) {
                throw new IOException("A worker process ran out of Metaspace. Raise or remove -XX:MaxMetaspaceSize in"
                        + " JAVA_TOOL_OPTIONS, JDK_JAVA_OPTIONS or _JAVA_OPTIONS.");
            }
            growHeap(child.heapBytesPerSlot);
        } else if (!child.wasConnected() && !KILLED_STATUSES.contains(status)) {
            recordStartFailure("It exited with status " + status + ": " + output);
        }
    }

    private void growHeap(long exhaustedBytesPerSlot) throws IOException {
        if (exhaustedBytesPerSlot >= options.totalHeapBytes()) {
            throw new IOException("A task ran out of heap with " + (exhaustedBytesPerSlot >> 20)
                    + " MiB, which is all that the memory of this machine allows.");
        }
        long grownBytes = Math.min(options.totalHeapBytes(), 2 * exhaustedBytesPerSlot);
        if (grownBytes > heapBytesPerSlot) {
            LOGGER.warn("A worker ran out of heap, so all restart with {} MiB per slot", grownBytes >> 20);
            heapBytesPerSlot = grownBytes;
            children.forEach(child -> child.process.destroyForcibly());
        }
    }

    private void recordStartFailure(String cause) throws IOException {
        startFailureCount = hasConnectedProcess ? 0 : startFailureCount + 1;
        if (startFailureCount >= MAX_START_FAILURE_COUNT) {
            throw new IOException("A worker process cannot start. " + cause);
        }
    }

    private void startMissingProcesses() throws IOException {
        int maxSlotCount = getMaxSlotCount();
        int slotsPerProcess = WorkerJvm.countSlots(maxSlotCount, heapBytesPerSlot);
        int startedSlotCount =
                children.stream().mapToInt(child -> child.slotCount).sum();
        while (!closed && startedSlotCount < Math.min(requiredSlotCount, maxSlotCount)) {
            int slotCount = Math.min(slotsPerProcess, maxSlotCount - startedSlotCount);
            long heapBytes = slotCount * heapBytesPerSlot;
            try {
                addChild(WorkerJvm.start(options.workerCommand().apply(heapBytes), heapBytes), slotCount);
            } catch (IOException e) {
                LOGGER.warn("Cannot start a worker process: {}", e.getMessage());
                recordStartFailure(String.valueOf(e.getMessage()));
                return;
            }
            startedSlotCount += slotCount;
        }
    }

    /** Makes {@code jvm} the first process, or kills it if its heap has another size than that one would. */
    synchronized void offerJvm(WorkerJvm jvm) {
        int slotCount = WorkerJvm.countSlots(getMaxSlotCount(), heapBytesPerSlot);
        if (!closed && jvm.heapBytes() == slotCount * heapBytesPerSlot) {
            addChild(jvm, slotCount);
        } else {
            jvm.killProcess();
        }
    }

    private void addChild(WorkerJvm jvm, int slotCount) {
        WorkerProcess child = new WorkerProcess(jvm, slotCount, log);
        children.add(child);
        if (masterConfiguration != null) {
            child.sendConfiguration(masterConfiguration);
        }
    }

    /** Kills the processes and waits for their exit. They hold no state. */
    @Override
    public synchronized void close() {
        closed = true;
        children.forEach(child -> child.process.destroyForcibly());
        children.forEach(child -> WorkerJvm.awaitExit(child.process));
        children.clear();
        try {
            log.close();
        } catch (IOException e) {
            LOGGER.warn("Cannot close {}", options.logFile(), e);
        }
    }
}
