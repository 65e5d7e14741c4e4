package io.roundpack.service.master;

import com.google.protobuf.ByteString;
import com.google.protobuf.Empty;
import io.grpc.stub.StreamObserver;
import io.roundpack.service.proto.SubmissionPart;
import io.roundpack.service.proto.SubmitRunRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Collects the messages of one call of SubmitRunInParts, and fails it as soon as they exceed the size of a definition. */
final class SubmissionReceiver implements StreamObserver<SubmissionPart> {
    /** Each part costs memory beyond its bytes. */
    private static final int MAX_PART_COUNT = 1024;

    private final long maxByteCount;
    private final CompletableFuture<Empty> result;
    private final Handler handler;
    private final List<ByteString> parts = new ArrayList<>();
    private SubmitRunRequest request = SubmitRunRequest.getDefaultInstance();
    private long partByteCount;

    interface Handler {
        CompletableFuture<Empty> startSubmission(SubmitRunRequest request, List<ByteString> parts);
    }

    /** @param result completes with the response to the call */
    SubmissionReceiver(long maxByteCount, CompletableFuture<Empty> result, Handler handler) {
        this.maxByteCount = maxByteCount;
        this.result = result;
        this.handler = handler;
    }

    @Override
    public void onNext(SubmissionPart message) {
        if (result.isDone()) {
            return;
        }
        if (message.hasRequest()) {
            request = message.getRequest();
        } else {
            parts.add(message.getAttachmentPart());
            partByteCount += message.getAttachmentPart().size();
        }
        if (partByteCount > maxByteCount || parts.size() > MAX_PART_COUNT) {
            refuseCall("The run has at least %d bytes in %d parts, but the cluster accepts at most %d in %d."
                    .formatted(partByteCount, parts.size(), maxByteCount, MAX_PART_COUNT));
        }
    }

    @Override
    public void onError(Throwable failure) {
        parts.clear();
    }

    @Override
    public void onCompleted() {
        if (!request.hasDefinition()) {
            refuseCall("The submission has no definition.");
        } else if (!result.isDone()) {
            var unused = handler.startSubmission(request, List.copyOf(parts))
                    .thenApply(result::complete)
                    .exceptionally(result::completeExceptionally);
        }
    }

    private void refuseCall(String description) {
        parts.clear();
        result.completeExceptionally(new IllegalArgumentException(description));
    }
}
