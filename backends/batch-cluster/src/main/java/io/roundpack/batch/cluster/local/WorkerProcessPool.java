package io.roundpack.batch.cluster.local;

import io.roundpack.batch.cluster.protocol.LocalWorkerConfiguration;
import java.io.IOException;
import java.nio.file.Path;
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

    /** The slots of a process share its start-up, compiled code and cached inputs. See journal/local-pool.md. */
    private static final int MAX_SLOTS_PER_PROCESS = 4;

    private static final long DISCONNECT_TIMEOUT_NANOS = Duration.ofSeconds(30).toNanos();
    /** Limits the rate of restarts when every process fails at start-up. */
    private static final long MIN_RESTART_INTERVAL_NANOS = Duration.ofSeconds(1).toNanos();

    private static final class Child {
        final Process process;
        final int slotCount;
        final long startNanos = System.nanoTime();
        long lastConnectedNanos = startNanos;

        Child(Process process, int slotCount) {
            this.process = process;
            this.slotCount = slotCount;
        }

        String getName() {
            return "local-" + process.pid();
        }
    }

    private final LocalClusterOptions options;
    private final int maxSlotCount;
    private final List<Child> children = new ArrayList<>();
    private @Nullable LocalWorkerConfiguration masterConfiguration;
    private int requiredSlotCount;
    private boolean closed;

    WorkerProcessPool(LocalClusterOptions options, int maxSlotCount) {
        this.options = options;
        this.maxSlotCount = maxSlotCount;
    }

    /** Sends the master's address and token to the running processes, and later to each new one. */
    synchronized void setMasterConfiguration(LocalWorkerConfiguration configuration) {
        masterConfiguration = configuration;
        children.forEach(this::sendConfiguration);
    }

    /** Raises the target size to {@code slotCount} slots, as far as the limit allows. The pool never shrinks. */
    synchronized void requireSlots(int slotCount) {
        requiredSlotCount = Math.min(maxSlotCount, Math.max(requiredSlotCount, slotCount));
    }

    synchronized void startMissingProcesses() throws IOException {
        // At least two processes if there are two slots, so that the loss of one does not stop all work.
        int slotsPerProcess = Math.min(MAX_SLOTS_PER_PROCESS, (maxSlotCount + 1) / 2);
        int startedSlotCount =
                children.stream().mapToInt(child -> child.slotCount).sum();
        while (!closed && startedSlotCount < requiredSlotCount) {
            Child child = startProcess(Math.min(slotsPerProcess, maxSlotCount - startedSlotCount));
            children.add(child);
            sendConfiguration(child);
            startedSlotCount += child.slotCount;
        }
    }

    synchronized void replaceFailedProcesses(Set<String> connectedNames) throws IOException {
        long nowNanos = System.nanoTime();
        for (Child child : List.copyOf(children)) {
            if (!child.process.isAlive()) {
                if (nowNanos - child.startNanos > MIN_RESTART_INTERVAL_NANOS) {
                    LOGGER.warn(
                            "Worker {} exited with status {}; its output is in {}",
                            child.getName(),
                            child.process.exitValue(),
                            options.logFile());
                    children.remove(child);
                }
            } else if (connectedNames.contains(child.getName())) {
                child.lastConnectedNanos = nowNanos;
            } else if (nowNanos - child.lastConnectedNanos > DISCONNECT_TIMEOUT_NANOS) {
                LOGGER.warn("Killing worker {}, which has no session", child.getName());
                child.process.destroyForcibly();
            }
        }
        startMissingProcesses();
    }

    private Child startProcess(int slotCount) throws IOException {
        List<String> command = new ArrayList<>();
        command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        command.add("-Xmx" + ((slotCount * options.heapBytesPerSlot()) >> 20) + "m");
        command.addAll(options.jvmOptions());
        command.addAll(List.of(
                "-cp",
                System.getProperty("java.class.path"),
                options.workerMainClass().getName()));
        Process process = new ProcessBuilder(command)
                .redirectErrorStream(true)
                .redirectOutput(
                        ProcessBuilder.Redirect.appendTo(options.logFile().toFile()))
                .start();
        return new Child(process, slotCount);
    }

    private void sendConfiguration(Child child) {
        if (masterConfiguration == null) {
            return;
        }
        try {
            masterConfiguration.toBuilder()
                    .setName(child.getName())
                    .setSlotCount(child.slotCount)
                    .build()
                    .writeDelimitedTo(child.process.getOutputStream());
            child.process.getOutputStream().flush();
        } catch (IOException e) {
            LOGGER.warn("Worker {} exited before it read its configuration", child.getName());
        }
    }

    /** Kills the processes and waits for their exit. They hold no state. */
    @Override
    public synchronized void close() {
        closed = true;
        children.forEach(child -> child.process.destroyForcibly());
        children.forEach(child -> child.process.onExit().join());
        children.clear();
    }
}
