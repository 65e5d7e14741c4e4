package io.roundpack.service.client;

import com.google.common.util.concurrent.AbstractFuture;
import com.google.common.util.concurrent.ListenableFuture;
import com.google.protobuf.Empty;
import io.grpc.ClientCall;
import io.grpc.stub.ClientCalls;
import io.grpc.stub.StreamObserver;
import io.roundpack.service.proto.RunServiceGrpc;
import io.roundpack.service.proto.RunServiceGrpc.RunServiceFutureStub;
import io.roundpack.service.proto.SubmissionPart;
import io.roundpack.service.proto.SubmitRunRequest;
import io.roundpack.store.Blob;
import java.util.List;

/** The response to one attempt of SubmitRunInParts. Cancelling it cancels the call. */
final class SubmissionSender extends AbstractFuture<Empty> implements StreamObserver<Empty> {
    private final ClientCall<SubmissionPart, Empty> call;

    private SubmissionSender(ClientCall<SubmissionPart, Empty> call) {
        this.call = call;
    }

    /** Sends {@code request} with the {@code parts} of its attachment, and as a unary call if it has none. */
    static ListenableFuture<Empty> sendSubmission(
            RunServiceFutureStub stub, SubmitRunRequest request, List<Blob> parts) {
        if (parts.isEmpty()) {
            return stub.submitRun(request);
        }
        SubmissionSender sender = new SubmissionSender(
                stub.getChannel().newCall(RunServiceGrpc.getSubmitRunInPartsMethod(), stub.getCallOptions()));
        StreamObserver<SubmissionPart> stream = ClientCalls.asyncClientStreamingCall(sender.call, sender);
        stream.onNext(SubmissionPart.newBuilder().setRequest(request).build());
        parts.forEach(part -> stream.onNext(
                SubmissionPart.newBuilder().setAttachmentPart(part.content()).build()));
        stream.onCompleted();
        return sender;
    }

    @Override
    public void onNext(Empty response) {}

    @Override
    public void onError(Throwable failure) {
        setException(failure);
    }

    @Override
    public void onCompleted() {
        set(Empty.getDefaultInstance());
    }

    @Override
    protected void afterDone() {
        if (isCancelled()) {
            call.cancel("The submission was cancelled.", null);
        }
    }
}
