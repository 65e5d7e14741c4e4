package io.roundpack.store.replicated.disk;

import java.io.IOException;
import java.nio.file.Path;

/** Flushes a file, or the entries of a directory, to the disk. */
@FunctionalInterface
public interface FileSyncer {
    void syncPath(Path path) throws IOException;
}
