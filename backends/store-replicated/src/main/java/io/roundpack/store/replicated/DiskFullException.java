package io.roundpack.store.replicated;

import java.io.IOException;

/** No majority of the masters can store a pack, and at least one of them has a full disk. */
public final class DiskFullException extends IOException {
    private final boolean majorityFull;

    public DiskFullException(String message, boolean majorityFull) {
        super(message);
        this.majorityFull = majorityFull;
    }

    /** Returns false if the return of an unreachable master may be enough. */
    public boolean isMajorityFull() {
        return majorityFull;
    }
}
