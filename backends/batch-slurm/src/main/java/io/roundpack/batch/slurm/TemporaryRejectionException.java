package io.roundpack.batch.slurm;

import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Slurm's controller gave no decision on a command, or the user's share of its queue is full. So the failure says nothing about the command's options. */
final class TemporaryRejectionException extends IOException {
    private static final long serialVersionUID = 1;

    TemporaryRejectionException(String message, @Nullable Throwable cause) {
        super(message, cause);
    }
}
