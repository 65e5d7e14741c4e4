package io.roundpack.store.replicated.pack;

import io.roundpack.store.Pack;
import io.roundpack.store.PackId;
import io.roundpack.store.replicated.proto.PackContent;
import java.io.IOException;

/** A pack with the number of the run that it belongs to. */
public record RunPack(long runNumber, Pack pack) {
    /** Checks every byte of {@code message}, which came from {@code source}. */
    public static RunPack fromMessage(PackContent message, Object source) throws IOException {
        return new RunPack(
                message.getRunNumber(),
                Pack.verifyContent(PackId.parseName(message.getPackName()), message.getContent(), source));
    }

    public PackContent toMessage() {
        return PackContent.newBuilder()
                .setRunNumber(runNumber)
                .setPackName(pack.id().toString())
                .setContent(pack.content())
                .build();
    }

    public int getByteCount() {
        return pack.content().size();
    }
}
