package io.roundpack.batch.cluster.worker;

import com.google.protobuf.ByteString;
import io.roundpack.batch.cluster.protocol.AttemptReport;
import io.roundpack.batch.cluster.protocol.BlobSource;
import io.roundpack.batch.cluster.protocol.OpenJob;
import io.roundpack.batch.cluster.protocol.StartAttempt;
import io.roundpack.store.BlobId;
import java.io.IOException;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One attempt on a worker. It can be stopped before or while it runs. */
final class RunningAttempt {
    private static final Logger LOGGER = LoggerFactory.getLogger(RunningAttempt.class);

    final OpenJob job;

    private final StartAttempt start;
    private @Nullable Thread thread;
    private boolean stopped;

    RunningAttempt(OpenJob job, StartAttempt start) {
        this.job = job;
        this.start = start;
    }

    synchronized void stopAttempt() {
        stopped = true;
        if (thread != null) {
            thread.interrupt();
        }
    }

    /** Fetches the inputs and runs the task function on the calling thread. */
    AttemptReport.Builder runAttempt(AttemptExecutor executor, BlobCache cache) {
        AttemptReport.Builder report = AttemptReport.newBuilder().setAttemptId(start.getAttemptId());
        long startNanos = System.nanoTime();
        try {
            if (setThread(Thread.currentThread())) {
                Map<BlobId, ByteString> inputs = fetchInputs(cache, report);
                if (report.getUnavailableBlobIdsCount() == 0) {
                    report.setOutput(executor.executeAttempt(start, inputs));
                }
            }
        } catch (IOException | InterruptedException | RuntimeException | Error e) {
            // Errors too: after a task's StackOverflowError or OutOfMemoryError the master must still get the slot
            // back.
            if (setThread(null)) {
                LOGGER.warn("Attempt {} of owner {} failed", start.getAttemptId(), job.getOwner(), e);
                report.setError(e.toString());
            }
        } finally {
            setThread(null);
        }
        return report.setRunNanos(System.nanoTime() - startNanos - report.getInputNanos());
    }

    private Map<BlobId, ByteString> fetchInputs(BlobCache cache, AttemptReport.Builder report)
            throws InterruptedException {
        long startNanos = System.nanoTime();
        Map<BlobId, BlobDownload> downloads = new LinkedHashMap<>();
        for (BlobSource source : AttemptExecutor.listInputs(job, start)) {
            downloads.put(new BlobId(source.getBlobId()), cache.requestBlob(source));
        }
        Map<BlobId, ByteString> inputs = new HashMap<>();
        try {
            for (Map.Entry<BlobId, BlobDownload> download : downloads.entrySet()) {
                Optional<ByteString> content = download.getValue().awaitContent();
                if (content.isPresent()) {
                    inputs.put(download.getKey(), content.get());
                } else {
                    report.addUnavailableBlobIds(download.getKey().bytes());
                }
            }
        } finally {
            report.setInputNanos(System.nanoTime() - startNanos);
        }
        return inputs;
    }

    /** Sets the thread that a stop interrupts, and returns whether the attempt has not been stopped. */
    private synchronized boolean setThread(@Nullable Thread runningThread) {
        thread = runningThread;
        return !stopped;
    }
}
