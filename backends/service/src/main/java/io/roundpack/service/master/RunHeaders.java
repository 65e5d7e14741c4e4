package io.roundpack.service.master;

import com.google.protobuf.InvalidProtocolBufferException;
import io.roundpack.service.proto.RunMetadata;
import io.roundpack.store.replicated.proto.RunHeader;

/** Checks the fields of a stored run that are opaque to the store. */
public final class RunHeaders {
    private RunHeaders() {}

    /** A malformed run would fail every listing. One whose team has become an unknown field would belong to the default team. */
    public static boolean isWellFormed(RunHeader header) {
        try {
            if (header.hasCloseReason()) {
                var unused = CloseReason.parseText(header.getCloseReason());
            }
            return RunMetadata.parseFrom(header.getSubmission().getMetadata())
                    .getUnknownFields()
                    .asMap()
                    .isEmpty();
        } catch (InvalidProtocolBufferException | IllegalArgumentException | IndexOutOfBoundsException e) {
            return false;
        }
    }
}
