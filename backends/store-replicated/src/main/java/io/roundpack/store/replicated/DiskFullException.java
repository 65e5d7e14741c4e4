package io.roundpack.store.replicated;

import java.io.IOException;

/** A write needs disk space that only an operator, or the deletion of runs, can free. */
public final class DiskFullException extends IOException {
    DiskFullException(String message) {
        super(message);
    }
}
