package io.roundpack.service.master;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.roundpack.records.ledger.RunSpec;
import io.roundpack.rpc.DaemonThreads;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.ProcessBuilder.Redirect;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Starts a large run in a child JVM first, so that an input that cannot fit never fills the master's own heap. See
 * journal/driver-memory.md.
 */
final class TrialProcess {
    private static final Logger LOGGER = LoggerFactory.getLogger(TrialProcess.class);
    /** A spec that would fit even at this ratio of heap to its own size needs no trial. */
    private static final int MAX_HEAP_BYTES_PER_SPEC_BYTE = 2000;
    /** The exit status of ExitOnOutOfMemoryError. */
    private static final int OUT_OF_MEMORY_STATUS = 3;
    /** That after a SIGKILL, which the kernel sends if the machine lacks memory. */
    private static final int KILLED_STATUS = 137;

    private static final int STOPPED_STATUS = -1;

    private static final long POLL_MILLIS = 50;
    /** Lets a run whose deadline has passed still get its round 0. */
    private static final long MIN_TIMEOUT_NANOS = Duration.ofSeconds(5).toNanos();

    private final List<String> command;
    private final long heapBytes;
    /** One trial at a time bounds the memory beside the master's heap. */
    private final Executor thread = DaemonThreads.createPool("driver-trial", 1);

    /** @param command as in {@link RunPolicy#trialCommand} */
    TrialProcess(List<String> command, long heapBytes) {
        this.command = command;
        this.heapBytes = heapBytes;
    }

    long getHeapBytes() {
        return heapBytes;
    }

    /** @param suspected whether even a small spec needs a trial */
    boolean isRequired(int specBytes, boolean suspected) {
        boolean small = (long) specBytes * MAX_HEAP_BYTES_PER_SPEC_BYTE < heapBytes;
        return !command.isEmpty() && (suspected || !small);
    }

    /**
     * Returns whether the run exhausts the heap: false if the trial fails otherwise. Cancelling the future ends the trial.
     *
     * @param specReader is called when the trial starts, so that a waiting run holds no memory. Its failure fails the future
     * @param timeoutNanos the time after which the future fails, the wait for other runs' trials included
     */
    CompletableFuture<Boolean> startTrial(Callable<RunSpec> specReader, long timeoutNanos) {
        CompletableFuture<Boolean> result =
                new CompletableFuture<Boolean>().orTimeout(Math.max(MIN_TIMEOUT_NANOS, timeoutNanos), NANOSECONDS);
        thread.execute(() -> {
            try {
                if (!result.isDone()) {
                    result.complete(exhaustsHeap(specReader.call(), result::isDone));
                }
            } catch (Exception e) {
                result.completeExceptionally(e);
            }
        });
        return result;
    }

    private boolean exhaustsHeap(RunSpec spec, BooleanSupplier isStopped) {
        try {
            int exitStatus = runTrial(spec, isStopped);
            if (exitStatus == KILLED_STATUS) {
                // One SIGKILL may be an operator's, or due to the memory of another process.
                exitStatus = runTrial(spec, isStopped);
            }
            return exitStatus == OUT_OF_MEMORY_STATUS || exitStatus == KILLED_STATUS;
        } catch (IOException | InterruptedException | RuntimeException e) {
            LOGGER.warn("Cannot run the trial process: {}", e.toString());
            return false;
        }
    }

    /** Returns the exit status. */
    private int runTrial(RunSpec spec, BooleanSupplier isStopped) throws IOException, InterruptedException {
        List<String> arguments = new ArrayList<>(command);
        arguments.addAll(1, List.of("-Xmx" + heapBytes, "-XX:+ExitOnOutOfMemoryError"));
        Process process = new ProcessBuilder(arguments)
                .redirectOutput(Redirect.DISCARD)
                .redirectError(Redirect.DISCARD)
                .start();
        try {
            try (OutputStream input = process.getOutputStream()) {
                spec.writeTo(input);
            } catch (IOException e) {
                LOGGER.debug("The trial process ended before it had read the spec", e);
            }
            while (!process.waitFor(POLL_MILLIS, MILLISECONDS)) {
                if (isStopped.getAsBoolean()) {
                    return STOPPED_STATUS;
                }
            }
            LOGGER.atInfo().addKeyValue("exit_status", process.exitValue()).log("The trial process has ended");
            return process.exitValue();
        } finally {
            process.destroyForcibly();
        }
    }
}
