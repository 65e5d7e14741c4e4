package io.roundpack.output;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.Objects.requireNonNull;

import com.google.common.util.concurrent.Uninterruptibles;
import io.roundpack.store.FileLocks;
import io.roundpack.store.WriteRejectedException;
import java.io.Closeable;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;

/** Exclusive use of a directory. The operating system releases the lock when its process dies. */
public final class DirectoryLock implements Closeable {
    private static final String FILE_NAME = ".lock";
    // Another process's isLocked holds the lock briefly, so one failed attempt proves nothing.
    private static final int ATTEMPT_COUNT = 10;
    private static final Duration RETRY_DELAY = Duration.ofMillis(30);

    /** Closing any descriptor of a file releases the process's lock on it, so these files must not be opened again. */
    private static final Set<Object> LOCKED_FILE_KEYS = new HashSet<>();

    private final Path directory;
    /** Identifies the locked file whatever its path. Its open descriptor prevents its reuse. */
    private final Object fileKey;

    private final RandomAccessFile lockFile;
    /** Shared by the writes to the directory, and exclusive for the release. */
    private final ReadWriteLock usage = new ReentrantReadWriteLock();

    /** A change of the directory's content. */
    public interface Write {
        void run() throws IOException;
    }

    private DirectoryLock(Path directory, Object fileKey, RandomAccessFile lockFile) {
        this.directory = directory;
        this.fileKey = fileKey;
        this.lockFile = lockFile;
    }

    /** Locks an existing directory, or throws if it is in use. */
    public static DirectoryLock acquireLock(Path directory) throws IOException {
        Path file = directory.toRealPath().resolve(FILE_NAME);
        synchronized (LOCKED_FILE_KEYS) {
            if (findFileKey(file).filter(LOCKED_FILE_KEYS::contains).isEmpty()) {
                FileChannel.open(
                                file,
                                Set.of(CREATE, WRITE),
                                PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")))
                        .close();
                // An interrupt during a write would close a FileChannel.
                RandomAccessFile lockFile = new RandomAccessFile(file.toFile(), "rw");
                try {
                    Object fileKey = readFileKey(file);
                    for (int attempt = 0; attempt < ATTEMPT_COUNT; attempt++) {
                        if (!LockOwner.isActive(file)
                                && FileLocks.tryLock(lockFile.getChannel(), directory, /* shared= */ false)) {
                            LockOwner.recordOwner(lockFile);
                            LOCKED_FILE_KEYS.add(fileKey);
                            return new DirectoryLock(directory, fileKey, lockFile);
                        }
                        Uninterruptibles.sleepUninterruptibly(RETRY_DELAY);
                    }
                } catch (IOException e) {
                    lockFile.close();
                    throw e;
                }
                lockFile.close();
            }
        }
        throw createLockedException(directory);
    }

    static IOException createLockedException(Path directory) {
        return new DirectoryBusyException(
                "The directory " + directory + " is locked: it is in use by another command.");
    }

    public static boolean isLocked(Path directory) throws IOException {
        Path file = directory.toRealPath().resolve(FILE_NAME);
        synchronized (LOCKED_FILE_KEYS) {
            Optional<Object> fileKey = findFileKey(file);
            if (fileKey.isEmpty() || LOCKED_FILE_KEYS.contains(fileKey.get())) {
                return fileKey.isPresent();
            }
            try (FileChannel channel = FileChannel.open(file, READ)) {
                return LockOwner.isActive(file) || !FileLocks.tryLock(channel, directory, /* shared= */ true);
            }
        }
    }

    /** Throws {@link WriteRejectedException} if the lock is released, or its path now names no directory or another one. */
    public void checkHeld() throws IOException {
        if (!lockFile.getChannel().isOpen()) {
            throw new WriteRejectedException(
                    WriteRejectedException.Reason.STALE_EPOCH, "The directory " + directory + " has been closed.");
        }
        if (!findFileKey(directory.resolve(FILE_NAME)).equals(Optional.of(fileKey))) {
            throw new WriteRejectedException(
                    WriteRejectedException.Reason.STALE_EPOCH,
                    "The directory " + directory + " or its file " + FILE_NAME + " was moved or deleted while this"
                            + " command used it. If it still exists, resume it under its present path.");
        }
    }

    /** Runs {@code write} after {@link #checkHeld}. {@link #close} waits for its end. */
    public void runWrite(Write write) throws IOException {
        usage.readLock().lock();
        try {
            checkHeld();
            write.run();
        } finally {
            usage.readLock().unlock();
        }
    }

    @Override
    public void close() throws IOException {
        usage.writeLock().lock();
        try {
            synchronized (LOCKED_FILE_KEYS) {
                if (lockFile.getChannel().isOpen()) {
                    LOCKED_FILE_KEYS.remove(fileKey);
                    try (lockFile) {
                        lockFile.setLength(0);
                    }
                }
            }
        } finally {
            usage.writeLock().unlock();
        }
    }

    private static Optional<Object> findFileKey(Path file) throws IOException {
        try {
            return Optional.of(readFileKey(file));
        } catch (NoSuchFileException e) {
            return Optional.empty();
        }
    }

    private static Object readFileKey(Path file) throws IOException {
        return requireNonNull(
                Files.readAttributes(file, BasicFileAttributes.class).fileKey());
    }
}
