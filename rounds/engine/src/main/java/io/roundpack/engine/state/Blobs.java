package io.roundpack.engine.state;

import com.google.protobuf.ByteString;
import io.roundpack.records.ledger.BlobReference;
import io.roundpack.store.Blob;
import io.roundpack.store.BlobId;
import io.roundpack.store.BlobReader;
import java.io.IOException;

/** Converts between blobs and the references in records. Empty content has an absent reference and no blob. */
public final class Blobs {
    private Blobs() {}

    public static BlobReference createReference(Blob blob) {
        if (blob.content().isEmpty()) {
            return BlobReference.getDefaultInstance();
        }
        return BlobReference.newBuilder()
                .setSha256(blob.id().bytes())
                .setSize(blob.content().size())
                .build();
    }

    public static ByteString readContent(BlobReader reader, BlobReference reference) throws IOException {
        return reference.getSha256().isEmpty() ? ByteString.EMPTY : reader.readBlob(new BlobId(reference.getSha256()));
    }
}
