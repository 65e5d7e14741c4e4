package io.roundpack.store;

import java.io.IOException;
import java.nio.file.Path;

/** The system has failed to open or read a file of packs that exists, as with EIO or EMFILE. Its content may be intact. */
public final class PackReadException extends IOException {
    public PackReadException(Path file, IOException cause) {
        super("Cannot read " + file + ": " + cause.getMessage(), cause);
    }
}
