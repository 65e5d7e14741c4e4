package io.roundpack.batch.cluster.local;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.io.MoreFiles;
import io.roundpack.batch.cluster.protocol.LocalWorkerConfiguration;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One child process of a {@link WorkerProcessPool}. */
final class WorkerProcess {
    private static final Logger LOGGER = LoggerFactory.getLogger(WorkerProcess.class);
    private static final int MAX_QUOTED_OUTPUT_BYTES = 1000;

    final Process process;
    final int slotCount;
    final long heapBytesPerSlot;
    final long startNanos = System.nanoTime();
    long lastConnectedNanos = startNanos;

    private final Path logFile;
    private final long logOffset;

    /** Starts the process. */
    WorkerProcess(LocalClusterOptions options, int slotCount, long heapBytesPerSlot) throws IOException {
        this.slotCount = slotCount;
        this.heapBytesPerSlot = heapBytesPerSlot;
        logFile = options.logFile();
        logOffset = Files.size(logFile);
        process = new ProcessBuilder(options.workerCommand().apply(slotCount * heapBytesPerSlot))
                .redirectErrorStream(true)
                .redirectOutput(ProcessBuilder.Redirect.appendTo(logFile.toFile()))
                .start();
    }

    String getName() {
        return "local-" + process.pid();
    }

    boolean wasConnected() {
        return lastConnectedNanos != startNanos;
    }

    /** Returns the beginning of what the workers have printed since this one started. */
    String readOutput() throws IOException {
        return MoreFiles.asByteSource(logFile)
                .slice(logOffset, MAX_QUOTED_OUTPUT_BYTES)
                .asCharSource(UTF_8)
                .read()
                .strip();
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
