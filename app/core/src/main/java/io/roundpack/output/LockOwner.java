package io.roundpack.output;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.io.MoreFiles;
import com.google.common.primitives.Longs;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The process id in a lock file. An application that copies its output directory closes a descriptor of that file, and
 * thereby loses its POSIX lock. Other processes of its machine still see that it has the file open.
 */
final class LockOwner {
    private static final Logger LOGGER = LoggerFactory.getLogger(LockOwner.class);

    private LockOwner() {}

    static void recordOwner(RandomAccessFile lockFile) {
        try {
            lockFile.setLength(0);
            lockFile.writeBytes(Long.toString(ProcessHandle.current().pid()));
        } catch (IOException e) {
            // A directory on a full disk must still open.
            LOGGER.debug("Cannot record the owner of a lock", e);
        }
    }

    /** Returns whether {@code lockFile} names another process that has it open. This process must not hold its lock. */
    static boolean isActive(Path lockFile) throws IOException {
        Long pid = Longs.tryParse(Files.readString(lockFile, ISO_8859_1));
        if (pid == null || pid == ProcessHandle.current().pid()) {
            return false;
        }
        try {
            return MoreFiles.listFiles(Path.of("/proc", pid.toString(), "fd")).stream()
                    .anyMatch(descriptor -> isSameFile(descriptor, lockFile));
        } catch (IOException e) {
            // The process has ended, or its id now belongs to another user.
            return false;
        }
    }

    private static boolean isSameFile(Path descriptor, Path file) {
        try {
            return Files.isSameFile(descriptor, file);
        } catch (IOException e) {
            // The descriptor has been closed.
            return false;
        }
    }
}
