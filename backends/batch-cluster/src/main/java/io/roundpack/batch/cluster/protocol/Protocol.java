package io.roundpack.batch.cluster.protocol;

import com.google.protobuf.ByteString;
import io.roundpack.rpc.Rpc;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** The timing and size rules of the batch protocol. */
public final class Protocol {
    public static final Duration HEARTBEAT_INTERVAL = Duration.ofMillis(500);

    /** Either side ends a session after this long without a message from the other. */
    public static final Duration LEASE_TIMEOUT = Duration.ofSeconds(5);

    /** The limit on a task's input, and on its result and summary together. The rest of a message is metadata. */
    public static final int MAX_PAYLOAD_BYTES = Rpc.MAX_MESSAGE_BYTES - (1 << 20);

    /** A relay forwards each chunk on arrival, so a level of the distribution tree adds one chunk's transfer time. */
    public static final int CHUNK_BYTES = 128 << 10;

    private Protocol() {}

    public static List<BlobChunk> splitIntoChunks(ByteString content) {
        List<BlobChunk> chunks = new ArrayList<>();
        for (int offset = 0; offset < content.size(); offset += CHUNK_BYTES) {
            ByteString chunk = content.substring(offset, Math.min(content.size(), offset + CHUNK_BYTES));
            chunks.add(BlobChunk.newBuilder().setContent(chunk).build());
        }
        return chunks;
    }
}
