package io.roundpack.batch.cluster.local;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.util.concurrent.ThreadFactoryBuilder;
import io.roundpack.batch.cluster.protocol.LocalWorkerConfiguration;
import java.io.BufferedReader;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadFactory;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One child process of a {@link WorkerProcessPool}. */
final class WorkerProcess {
    private static final Logger LOGGER = LoggerFactory.getLogger(WorkerProcess.class);
    private static final int MAX_QUOTED_OUTPUT_BYTES = 1000;
    private static final ThreadFactory THREAD_FACTORY = new ThreadFactoryBuilder()
            .setNameFormat("worker-output-%d")
            .setDaemon(true)
            .build();

    final Process process;
    final int slotCount;
    final long heapBytesPerSlot;
    final long startNanos = System.nanoTime();
    long lastConnectedNanos = startNanos;

    private final CompletableFuture<String> output;

    WorkerProcess(WorkerJvm jvm, int slotCount, OutputStream log) {
        process = jvm.process();
        this.slotCount = slotCount;
        heapBytesPerSlot = jvm.heapBytes() / slotCount;
        output = CompletableFuture.supplyAsync(
                () -> copyOutput(log), task -> THREAD_FACTORY.newThread(task).start());
    }

    /** Appends the output to {@code log} until it ends, and returns its beginning. */
    private String copyOutput(OutputStream log) {
        ByteArrayOutputStream beginning = new ByteArrayOutputStream();
        try (BufferedReader reader = process.inputReader(UTF_8)) {
            // Whole lines, because all workers share the file.
            for (String line = reader.readLine(); line != null; line = reader.readLine()) {
                byte[] bytes = (line + "\n").getBytes(UTF_8);
                beginning.write(bytes, 0, Math.min(bytes.length, MAX_QUOTED_OUTPUT_BYTES - beginning.size()));
                log.write(bytes);
            }
        } catch (IOException e) {
            LOGGER.debug("The output of worker {} ended early", getName(), e);
        }
        return beginning.toString(UTF_8).strip();
    }

    String getName() {
        return "local-" + process.pid();
    }

    boolean wasConnected() {
        return lastConnectedNanos != startNanos;
    }

    /** Returns the beginning of the output of the process, which must have exited, once all of it is in the log. */
    String awaitOutput() {
        return output.join();
    }

    void sendConfiguration(LocalWorkerConfiguration masterConfiguration) {
        try {
            masterConfiguration.toBuilder()
                    .setName(getName())
                    .setSlotCount(slotCount)
                    .build()
                    .writeDelimitedTo(process.getOutputStream());
            process.getOutputStream().flush();
        } catch (IOException e) {
            LOGGER.warn("Worker {} exited before it read its configuration", getName());
        }
    }
}
