package io.roundpack.batch.slurm;

import java.io.IOException;

/** One of Slurm's programs is not on the PATH of this process, which no retry changes. */
final class MissingProgramException extends IOException {
    private static final long serialVersionUID = 1;

    MissingProgramException(String program, Throwable cause) {
        super("Cannot run " + program + ". Slurm's client programs must be on PATH.", cause);
    }
}
