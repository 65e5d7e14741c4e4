package io.roundpack.store;

import java.io.IOException;

/** A hook at each named step of a write. A test throws from it to simulate a crash or a disk error at that step. */
@FunctionalInterface
public interface CrashPoints {
    CrashPoints NONE = point -> {};

    void reachPoint(Point point) throws IOException;

    /** The steps of a store's writes, in the order in which a round passes them. */
    enum Point {
        EPOCH_BEFORE_PUBLISH,
        EPOCH_DURABLE,
        BLOBS_BEFORE_WRITE,
        /** The blobs can be read, but a power loss may drop them. */
        BLOBS_WRITTEN,
        BLOBS_DURABLE,
        /** The preconditions held, and the commit is not visible yet. */
        COMMIT_BEFORE_PUBLISH,
        /** The commit survives a process crash, but a power loss may drop it. */
        COMMIT_PUBLISHED,
        /** The commit is durable, and the driver has not been told. */
        COMMIT_DURABLE
    }
}
