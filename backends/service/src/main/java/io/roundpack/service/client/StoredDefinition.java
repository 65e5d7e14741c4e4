package io.roundpack.service.client;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Lists;
import com.google.common.io.ByteSource;
import com.google.protobuf.ByteString;
import io.roundpack.service.proto.RunDefinition;
import io.roundpack.store.Blob;
import io.roundpack.store.BlobId;
import io.roundpack.store.BlobReader;
import io.roundpack.store.replicated.catalog.RunCatalog;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.zip.Deflater;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.InflaterInputStream;

/**
 * A definition in the form in which a cluster receives and stores it. The attachment is most of a run's bytes, so it is compressed.
 *
 * @param parts the blobs that {@code head} names. Empty if {@code head} holds its attachment
 */
public record StoredDefinition(RunDefinition head, List<Blob> parts) {
    private static final int PART_BYTES = 4 << 20;

    public StoredDefinition {
        checkArgument(
                listPartIds(head).equals(Lists.transform(parts, Blob::id)),
                "The definition names %s parts of its attachment, which differ from the %s parts that came with it.",
                head.getAttachmentPartIdsCount(),
                parts.size());
    }

    /** Divides the attachment only if the definition exceeds one blob, so that releases up to 0.8.0 can read all others. */
    static StoredDefinition compressDefinition(RunDefinition definition) throws IOException {
        ByteString deflated = deflateContent(definition.getAttachment());
        RunDefinition.Builder head = definition.toBuilder().clearAttachment().setDeflatedAttachment(deflated);
        List<Blob> parts = new ArrayList<>();
        if (head.build().getSerializedSize() > RunCatalog.MAX_BLOB_BYTES) {
            for (int offset = 0; offset < deflated.size(); offset += PART_BYTES) {
                parts.add(Blob.of(deflated.substring(offset, Math.min(deflated.size(), offset + PART_BYTES))));
            }
            head.clearDeflatedAttachment()
                    .addAllAttachmentPartIds(
                            Lists.transform(parts, part -> part.id().bytes()));
        }
        return new StoredDefinition(head.build(), parts);
    }

    /** Completes {@code head} with the parts that it names, from the blobs of its run. */
    public static StoredDefinition readParts(RunDefinition head, BlobReader blobs) throws IOException {
        return new StoredDefinition(head, blobs.readBlobs(listPartIds(head)));
    }

    /** Returns the size of {@code definition} on a cluster, if that exceeds {@code maxByteCount}. */
    public static OptionalLong findExcessiveSize(RunDefinition definition, long maxByteCount) throws IOException {
        // A small definition need not be compressed twice.
        long byteCount = definition.getSerializedSize() <= maxByteCount / 2
                ? 0
                : compressDefinition(definition).countBytes();
        return byteCount > maxByteCount ? OptionalLong.of(byteCount) : OptionalLong.empty();
    }

    public long countBytes() {
        return head.getSerializedSize()
                + parts.stream().mapToLong(part -> part.content().size()).sum();
    }

    /** Returns the blobs to store. The first holds {@link #head}. */
    public List<Blob> listBlobs() {
        return ImmutableList.<Blob>builder()
                .add(Blob.of(head.toByteString()))
                .addAll(parts)
                .build();
    }

    RunDefinition expandDefinition() throws IOException {
        try (InputStream attachment = getAttachmentSource().openStream()) {
            return removeAttachment().toBuilder()
                    .setAttachment(ByteString.readFrom(attachment))
                    .build();
        }
    }

    /** Equal definitions differ in bytes if another release or zlib has compressed one of them. This expands neither in memory. */
    public boolean hasEqualContent(StoredDefinition other) throws IOException {
        return removeAttachment().equals(other.removeAttachment())
                && getAttachmentSource().contentEquals(other.getAttachmentSource());
    }

    private RunDefinition removeAttachment() {
        return head.toBuilder()
                .clearAttachment()
                .clearDeflatedAttachment()
                .clearAttachmentPartIds()
                .build();
    }

    private ByteSource getAttachmentSource() {
        ByteString deflated =
                head.getDeflatedAttachment().concat(ByteString.copyFrom(Lists.transform(parts, Blob::content)));
        return new ByteSource() {
            @Override
            public InputStream openStream() {
                return deflated.isEmpty()
                        ? head.getAttachment().newInput()
                        : new InflaterInputStream(deflated.newInput());
            }
        };
    }

    private static List<BlobId> listPartIds(RunDefinition head) {
        return Lists.transform(head.getAttachmentPartIdsList(), BlobId::new);
    }

    private static ByteString deflateContent(ByteString content) throws IOException {
        ByteString.Output compressed = ByteString.newOutput();
        Deflater deflater = new Deflater(Deflater.BEST_SPEED);
        try (OutputStream output = new DeflaterOutputStream(compressed, deflater)) {
            content.writeTo(output);
        } finally {
            deflater.end();
        }
        return compressed.toByteString();
    }
}
