package io.roundpack.verifier.ledger;

import static io.roundpack.verifier.VerificationException.checkValue;

import com.google.protobuf.ByteString;
import com.google.protobuf.Parser;
import io.roundpack.records.ledger.BlobReference;
import io.roundpack.records.ledger.FrontierSegment;
import io.roundpack.records.ledger.RunSpec;
import io.roundpack.records.ledger.TreeSubtrees;
import io.roundpack.store.BlobId;
import io.roundpack.store.BlobReader;
import io.roundpack.verifier.certificate.PackingRules;
import java.io.IOException;
import java.util.List;

/** Resolves blob references. {@code blobs} checks each blob against its hash. */
public record RecordReader(BlobReader blobs) {
    public ByteString readBytes(BlobReference reference) throws IOException {
        ByteString content = ByteString.EMPTY;
        if (!reference.getSha256().isEmpty()) {
            checkValue("the length of a sha256", reference.getSha256().size(), BlobId.BYTE_COUNT);
            content = blobs.readBlob(new BlobId(reference.getSha256()));
        }
        checkValue("the size in a blob reference", reference.getSize(), content.size());
        return content;
    }

    public <T> T readMessage(BlobReference reference, Parser<T> parser) throws IOException {
        return parser.parseFrom(readBytes(reference));
    }

    /** Returns the rules for the problem of a {@link RunSpec}. */
    public PackingRules readRules(BlobReference spec) throws IOException {
        return PackingRules.parseProblem(readMessage(spec, RunSpec.parser()).getProblem());
    }

    List<TreeSubtrees> readSegment(BlobReference reference) throws IOException {
        return readMessage(reference, FrontierSegment.parser()).getTreesList();
    }
}
