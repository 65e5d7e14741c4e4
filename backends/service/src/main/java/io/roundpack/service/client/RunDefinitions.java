package io.roundpack.service.client;

import com.google.protobuf.ByteString;
import io.roundpack.service.proto.RunDefinition;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.OptionalInt;
import java.util.zip.Deflater;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.InflaterInputStream;

/** Converts between a definition and the form in which a cluster stores it. The attachment is most of a run's bytes. */
public final class RunDefinitions {
    private RunDefinitions() {}

    /** Returns the size of {@code definition} on a cluster, if that exceeds {@code maxByteCount}. */
    public static OptionalInt findExcessiveSize(RunDefinition definition, long maxByteCount) throws IOException {
        // A small definition need not be compressed twice.
        int byteCount = definition.getSerializedSize() <= maxByteCount / 2
                ? 0
                : compressAttachment(definition).getSerializedSize();
        return byteCount > maxByteCount ? OptionalInt.of(byteCount) : OptionalInt.empty();
    }

    static RunDefinition compressAttachment(RunDefinition definition) throws IOException {
        ByteString.Output compressed = ByteString.newOutput();
        Deflater deflater = new Deflater(Deflater.BEST_SPEED);
        try (OutputStream output = new DeflaterOutputStream(compressed, deflater)) {
            definition.getAttachment().writeTo(output);
        } finally {
            deflater.end();
        }
        return definition.toBuilder()
                .clearAttachment()
                .setDeflatedAttachment(compressed.toByteString())
                .build();
    }

    public static RunDefinition expandAttachment(RunDefinition stored) throws IOException {
        if (stored.getDeflatedAttachment().isEmpty()) {
            return stored;
        }
        try (InputStream input =
                new InflaterInputStream(stored.getDeflatedAttachment().newInput())) {
            return stored.toBuilder()
                    .clearDeflatedAttachment()
                    .setAttachment(ByteString.readFrom(input))
                    .build();
        }
    }
}
