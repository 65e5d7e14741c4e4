package io.roundpack.service.master;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.google.protobuf.Empty;
import com.google.protobuf.UnsafeByteOperations;
import io.grpc.ManagedChannel;
import io.grpc.Status;
import io.grpc.stub.StreamObserver;
import io.roundpack.service.proto.RunDefinition;
import io.roundpack.service.proto.RunServiceGrpc;
import io.roundpack.service.proto.SubmissionPart;
import io.roundpack.service.proto.SubmitRunRequest;
import io.roundpack.store.BlobId;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class LargeDefinitionTest extends MasterFixture {
    /** That of 250,000 VMs with 16 resources, five-digit demands, and UUIDs as the names of VMs and hosts. */
    private static final int COMPRESSED_BYTES = 71 << 20;

    private static final ByteString FIRST_PART = ByteString.copyFromUtf8("first");
    private static final ByteString SECOND_PART = ByteString.copyFromUtf8("second");

    @Test
    void aClusterStoresAnyInputWithinTheDocumentedLimits() throws IOException {
        RunPolicy policy = new RunPolicy(Optional.empty(), 17L * COMPRESSED_BYTES, List.of());
        restartMaster(policy);
        byte[] content = new byte[COMPRESSED_BYTES];
        new Random(1).nextBytes(content);
        RunDefinition.Builder definition =
                createDefinition("large").setAttachment(UnsafeByteOperations.unsafeWrap(content));

        submitRun(definition, 1);
        assertThat(waitForStop("large").getCommitCount()).isEqualTo(2);
        restartMaster(policy);

        // A failure of isEqualTo would print both.
        assertThat(client.getRunDefinition("large").equals(definition.build())).isTrue();
    }

    @Test
    void aSubmissionNeedsExactlyThePartsThatItsDefinitionNames() throws IOException {
        assertThat(sendParts(FIRST_PART)).isEqualTo(Status.Code.INVALID_ARGUMENT);
        assertThat(sendParts(SECOND_PART, FIRST_PART)).isEqualTo(Status.Code.INVALID_ARGUMENT);
        assertThat(sendParts(FIRST_PART, SECOND_PART, SECOND_PART)).isEqualTo(Status.Code.INVALID_ARGUMENT);
        assertThatThrownBy(() -> submitRun(createHead(), 1)).hasMessageContaining("names 2 parts");
        assertThat(client.listRuns()).isEmpty();

        assertThat(sendParts(FIRST_PART, SECOND_PART)).isEqualTo(Status.Code.OK);
        assertThat(sendParts(FIRST_PART, SECOND_PART)).isEqualTo(Status.Code.OK);
        assertThat(client.listRuns()).hasSize(1);
    }

    @Test
    void aStreamIsRefusedAtThePartThatExceedsTheLimit() {
        CompletableFuture<Empty> result = new CompletableFuture<>();
        SubmissionReceiver receiver =
                new SubmissionReceiver(FIRST_PART.size(), result, (request, parts) -> new CompletableFuture<>());

        receiver.onNext(createPart(FIRST_PART));
        assertThat(result).isNotDone();
        receiver.onNext(createPart(SECOND_PART));
        assertThat(result).isCompletedExceptionally();
    }

    private static RunDefinition.Builder createHead() {
        return createDefinition("run")
                .addAttachmentPartIds(BlobId.hashContent(FIRST_PART).bytes())
                .addAttachmentPartIds(BlobId.hashContent(SECOND_PART).bytes());
    }

    private static SubmissionPart createPart(ByteString content) {
        return SubmissionPart.newBuilder().setAttachmentPart(content).build();
    }

    private Status.Code sendParts(ByteString... parts) throws IOException {
        // Waits until the master leads.
        var unused = client.listRuns();
        CompletableFuture<Status> status = new CompletableFuture<>();
        ManagedChannel channel = openChannel();
        try {
            StreamObserver<SubmissionPart> stream = RunServiceGrpc.newStub(channel)
                    .submitRunInParts(new StreamObserver<>() {
                        @Override
                        public void onNext(Empty response) {}

                        @Override
                        public void onError(Throwable failure) {
                            status.complete(Status.fromThrowable(failure));
                        }

                        @Override
                        public void onCompleted() {
                            status.complete(Status.OK);
                        }
                    });
            stream.onNext(SubmissionPart.newBuilder()
                    .setRequest(SubmitRunRequest.newBuilder().setDefinition(createHead()))
                    .build());
            List.of(parts).forEach(part -> stream.onNext(createPart(part)));
            stream.onCompleted();
            return status.join().getCode();
        } finally {
            channel.shutdownNow();
        }
    }
}
