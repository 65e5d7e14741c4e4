package io.roundpack.store.replicated.pack;

import io.roundpack.store.PackId;
import io.roundpack.store.replicated.proto.FetchPackRequest;
import java.util.Comparator;

/** Identifies a pack among those of all runs. */
public record PackKey(long runNumber, PackId id) {
    static final Comparator<PackKey> NEWEST_RUN_FIRST = Comparator.comparingLong(PackKey::runNumber)
            .reversed()
            .thenComparing(key -> key.id().toString());

    public static PackKey fromRequest(FetchPackRequest request) {
        return new PackKey(request.getRunNumber(), PackId.parseName(request.getPackName()));
    }

    public FetchPackRequest toRequest(int maxBytes) {
        return FetchPackRequest.newBuilder()
                .setRunNumber(runNumber)
                .setPackName(id.toString())
                .setMaxBytes(maxBytes)
                .build();
    }
}
