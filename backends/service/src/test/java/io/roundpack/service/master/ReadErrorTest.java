package io.roundpack.service.master;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.grpc.ManagedChannel;
import io.grpc.StatusRuntimeException;
import io.roundpack.service.proto.RunRequest;
import io.roundpack.service.proto.RunServiceGrpc;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import org.junit.jupiter.api.Test;

class ReadErrorTest extends MasterFixture {
    @Test
    void onlyAMissingFileIsReportedAsLostData() throws IOException {
        submitRun("run", /* maxRound= */ 0);
        waitForStop("run");
        Path segment = getDataDirectory().resolve("packs/1.segment");
        // No read of a directory succeeds. File permissions would not stop root.
        Path link = Files.createSymbolicLink(
                getDataDirectory().resolve("link"), getDataDirectory().resolve("raft"));

        Files.move(link, segment, StandardCopyOption.ATOMIC_MOVE);

        assertDefinitionFails("UNAVAILABLE");
        assertThat(client.listRuns())
                .singleElement()
                .satisfies(run -> assertThat(run.getCause()).contains("Cannot read"));
        Files.delete(segment);
        assertDefinitionFails("DATA_LOSS");
    }

    private void assertDefinitionFails(String expectedCode) {
        ManagedChannel channel = openChannel();
        try {
            assertThatThrownBy(() -> RunServiceGrpc.newBlockingStub(channel)
                            .getRunDefinition(
                                    RunRequest.newBuilder().setRunId("run").build()))
                    .isInstanceOf(StatusRuntimeException.class)
                    .hasMessageStartingWith(expectedCode);
        } finally {
            channel.shutdownNow();
        }
    }
}
