package io.roundpack.batch.cluster.worker;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.net.HostAndPort;
import com.google.protobuf.ByteString;
import io.grpc.ManagedChannel;
import io.grpc.Server;
import io.grpc.stub.StreamObserver;
import io.roundpack.batch.cluster.protocol.BlobChunk;
import io.roundpack.batch.cluster.protocol.BlobSource;
import io.roundpack.batch.cluster.protocol.BlobTransferGrpc;
import io.roundpack.batch.cluster.protocol.Protocol;
import io.roundpack.rpc.Credentials;
import io.roundpack.rpc.Rpc;
import io.roundpack.store.Blob;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class BlobCacheTest {
    private static final Blob BLOB = Blob.of(ByteString.copyFromUtf8("content".repeat(Protocol.CHUNK_BYTES)));
    private static final ByteString DAMAGED_CONTENT = ByteString.copyFromUtf8("damaged".repeat(Protocol.CHUNK_BYTES));

    private final Credentials credentials = Credentials.createEphemeral();
    private final ExecutorService threadPool = Executors.newCachedThreadPool();
    private final BlobFetcher fetcher = new BlobFetcher(credentials);
    private final BlobCache cache = new BlobCache(fetcher, threadPool);
    private final List<Runnable> cleanupActions = new ArrayList<>(List.of(fetcher::close, threadPool::shutdownNow));

    @AfterEach
    void stopServers() {
        cleanupActions.forEach(Runnable::run);
    }

    @Test
    void aDownloadContinuesAfterADamagedAndAStalledPeer() throws Exception {
        ManagedChannel masterChannel =
                Rpc.openChannel(HostAndPort.fromString(startSource(BLOB.content(), true)), credentials);
        cleanupActions.add(masterChannel::shutdownNow);
        fetcher.masterChannels.put(1L, masterChannel);
        BlobSource source = BlobSource.newBuilder()
                .setBlobId(BLOB.id().bytes())
                .addPeerAddresses(startSource(DAMAGED_CONTENT, true))
                .addPeerAddresses(startSource(BLOB.content().substring(0, 2 * Protocol.CHUNK_BYTES), false))
                .setMasterId(1)
                .build();

        assertThat(cache.requestBlob(source).awaitContent()).contains(BLOB.content());
    }

    @Test
    void damagedContentIsNeverReturned() throws Exception {
        BlobSource source = BlobSource.newBuilder()
                .setBlobId(BLOB.id().bytes())
                .addPeerAddresses(startSource(DAMAGED_CONTENT, true))
                .build();

        assertThat(cache.requestBlob(source).awaitContent()).isEmpty();
    }

    private String startSource(ByteString content, boolean endsStream) throws IOException {
        BlobTransferGrpc.BlobTransferImplBase service = new BlobTransferGrpc.BlobTransferImplBase() {
            @Override
            public void readBlob(BlobSource request, StreamObserver<BlobChunk> responses) {
                Protocol.splitIntoChunks(content).forEach(responses::onNext);
                if (endsStream) {
                    responses.onCompleted();
                }
            }
        };
        Server server = Rpc.startServer(HostAndPort.fromParts("127.0.0.1", 0), credentials, List.of(service));
        cleanupActions.add(server::shutdownNow);
        return "127.0.0.1:" + server.getPort();
    }
}
