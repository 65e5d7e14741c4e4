package io.roundpack.output;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.common.util.concurrent.Uninterruptibles;
import io.roundpack.store.FileLocks;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;

/** Exclusive use of a directory. The operating system releases the lock when its process dies. */
public final class DirectoryLock implements Closeable {
    private static final String FILE_NAME = ".lock";
    // Another process's isLocked holds the lock briefly, so one failed attempt proves nothing.
    private static final int ATTEMPT_COUNT = 10;
    private static final Duration RETRY_DELAY = Duration.ofMillis(30);

    /** Closing any descriptor of a file releases the process's lock on it, so these files must not be opened again. */
    private static final Set<Path> LOCKED_FILES = new HashSet<>();

    private final Path file;
    private final FileChannel channel;

    private DirectoryLock(Path file, FileChannel channel) {
        this.file = file;
        this.channel = channel;
    }

    /** Locks an existing directory, or throws if it is in use. */
    public static DirectoryLock acquireLock(Path directory) throws IOException {
        Path file = directory.toRealPath().resolve(FILE_NAME);
        synchronized (LOCKED_FILES) {
            if (!LOCKED_FILES.contains(file)) {
                FileChannel channel = FileChannel.open(
                        file,
                        Set.of(CREATE, WRITE),
                        PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
                for (int attempt = 0; attempt < ATTEMPT_COUNT; attempt++) {
                    if (FileLocks.tryLock(channel, directory, /* shared= */ false)) {
                        LOCKED_FILES.add(file);
                        return new DirectoryLock(file, channel);
                    }
                    Uninterruptibles.sleepUninterruptibly(RETRY_DELAY);
                }
                channel.close();
            }
        }
        throw createLockedException(directory);
    }

    static IOException createLockedException(Path directory) {
        return new IOException("The directory " + directory + " is locked: it is in use by another command.");
    }

    public static boolean isLocked(Path directory) throws IOException {
        Path file = directory.toRealPath().resolve(FILE_NAME);
        synchronized (LOCKED_FILES) {
            if (LOCKED_FILES.contains(file) || Files.notExists(file)) {
                return LOCKED_FILES.contains(file);
            }
            try (FileChannel channel = FileChannel.open(file, READ)) {
                return !FileLocks.tryLock(channel, directory, /* shared= */ true);
            }
        }
    }

    @Override
    public void close() throws IOException {
        synchronized (LOCKED_FILES) {
            if (channel.isOpen()) {
                LOCKED_FILES.remove(file);
                channel.close();
            }
        }
    }
}
