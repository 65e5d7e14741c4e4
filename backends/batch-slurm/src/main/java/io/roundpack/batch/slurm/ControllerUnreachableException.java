package io.roundpack.batch.slurm;

import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Slurm's controller gave no decision on a command, so the failure says nothing about the command's options. */
final class ControllerUnreachableException extends IOException {
    private static final long serialVersionUID = 1;

    ControllerUnreachableException(String message, @Nullable Throwable cause) {
        super(message, cause);
    }
}
