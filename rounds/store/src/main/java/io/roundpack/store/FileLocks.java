package io.roundpack.store;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;

/** Advisory locks, which last until their channel is closed. */
public final class FileLocks {
    private FileLocks() {}

    /** Locks the file of {@code channel}, which is in {@code directory}. Returns false if another process holds it. */
    public static boolean tryLock(FileChannel channel, Path directory, boolean shared) throws IOException {
        try {
            return channel.tryLock(0, Long.MAX_VALUE, shared) != null;
        } catch (IOException e) {
            throw new IOException(
                    "Cannot lock " + directory + ": " + e.getMessage() + ". Its file system must support POSIX file"
                            + " locks. Use a local disk, NFS with a lock service, or Lustre mounted with flock.",
                    e);
        }
    }
}
