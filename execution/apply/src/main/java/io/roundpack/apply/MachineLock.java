package io.roundpack.apply;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.common.hash.Hashing;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/** Locks a platform against all users of this machine, by one byte of an empty file that they share. See journal/apply-limits.md. */
final class MachineLock {
    /** Closing any descriptor of a file releases all locks of the process on it, so these stay open. */
    private static final Map<Path, FileChannel> CHANNELS_BY_FILE = new HashMap<>();

    private MachineLock() {}

    /** Returns nothing if another apply holds the lock. */
    static synchronized Optional<Closeable> tryLock(Path file, String platformId) throws IOException {
        FileChannel channel = CHANNELS_BY_FILE.get(file);
        if (channel == null || !channel.isOpen()) {
            channel = openFile(file);
            CHANNELS_BY_FILE.put(file, channel);
        }
        long position = Hashing.sha256().hashString(platformId, UTF_8).asLong() >>> 2;
        try {
            FileLock lock = channel.tryLock(position, 1, /* shared= */ false);
            return lock == null ? Optional.empty() : Optional.of(lock::release);
        } catch (OverlappingFileLockException e) {
            return Optional.empty();
        }
    }

    private static FileChannel openFile(Path file) throws IOException {
        try {
            Files.setPosixFilePermissions(Files.createFile(file), PosixFilePermissions.fromString("rw-rw-rw-"));
        } catch (FileAlreadyExistsException e) {
            // With fs.protected_regular, another user's file can only be opened without the option CREATE.
        }
        return FileChannel.open(file, READ, WRITE, NOFOLLOW_LINKS);
    }
}
