package io.roundpack.batch.cluster.worker;

import com.google.protobuf.ByteString;
import io.roundpack.batch.TaskFunction;
import io.roundpack.batch.TaskOutput;
import io.roundpack.batch.cluster.protocol.AttemptReport;
import io.roundpack.batch.cluster.protocol.BlobSource;
import io.roundpack.batch.cluster.protocol.OpenJob;
import io.roundpack.batch.cluster.protocol.Protocol;
import io.roundpack.batch.cluster.protocol.StartAttempt;
import io.roundpack.batch.cluster.protocol.Summary;
import io.roundpack.store.Blob;
import io.roundpack.store.BlobId;
import io.roundpack.store.BlobReader;
import io.roundpack.store.BlobUnavailableException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * The part of an attempt that needs neither threads nor a network, shared by real and simulated workers.
 *
 * @param summaryCache receives each summary that is too large to send inline
 */
public record AttemptExecutor(TaskFunction function, Consumer<Blob> summaryCache) {
    /** Returns the blobs that {@link #executeAttempt} requires. */
    public static List<BlobSource> listInputs(OpenJob job, StartAttempt start) {
        if (start.getStandalone()) {
            return List.of();
        }
        return Stream.concat(
                        job.getSharedInputsList().stream(),
                        start.getSummariesList().stream()
                                .filter(Summary::hasSource)
                                .map(Summary::getSource))
                .toList();
    }

    public AttemptReport.Output executeAttempt(StartAttempt start, Map<BlobId, ByteString> inputs)
            throws IOException, InterruptedException {
        BlobReader reader = id -> Optional.ofNullable(inputs.get(id))
                .orElseThrow(() -> BlobUnavailableException.forMissingBlob(id, "the job's shared inputs"));
        TaskOutput output = start.getSummariesCount() == 0
                ? function.runTask(start.getInput(), reader)
                : new TaskOutput(ByteString.EMPTY, combineSummaries(start, reader));
        long byteCount = (long) output.result().size() + output.summary().size();
        if (byteCount > Protocol.MAX_PAYLOAD_BYTES) {
            throw new IOException("The task output has %d bytes, above the limit of %d."
                    .formatted(byteCount, Protocol.MAX_PAYLOAD_BYTES));
        }
        Summary.Builder summary = Summary.newBuilder();
        if (output.summary().size() <= start.getMaxInlineSummaryBytes()) {
            summary.setContent(output.summary());
        } else {
            Blob summaryBlob = Blob.of(output.summary());
            summaryCache.accept(summaryBlob);
            summary.getSourceBuilder().setBlobId(summaryBlob.id().bytes());
        }
        return AttemptReport.Output.newBuilder()
                .setResult(output.result())
                .setSummary(summary)
                .setReferenceNanos(output.referenceDuration().toNanos())
                .build();
    }

    private ByteString combineSummaries(StartAttempt start, BlobReader reader)
            throws IOException, InterruptedException {
        List<ByteString> summaries = new ArrayList<>();
        for (Summary summary : start.getSummariesList()) {
            summaries.add(
                    summary.hasSource()
                            ? reader.readBlob(new BlobId(summary.getSource().getBlobId()))
                            : summary.getContent());
        }
        return summaries.size() == 1
                ? summaries.get(0)
                : function.combineSummaries(start.getInput(), summaries, reader);
    }
}
