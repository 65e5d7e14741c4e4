package io.roundpack.store.replicated.backup;

import io.roundpack.store.AtomicFiles;
import io.roundpack.store.FileLocks;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.DirectoryStream;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Set;
import java.util.UUID;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The hidden file of a backup in progress, which its writer holds locked. A signal that ends the JVM deletes it. After a crash,
 * the next backup to that directory does.
 */
final class PartialBackup {
    private static final Logger LOGGER = LoggerFactory.getLogger(PartialBackup.class);
    private static final String PREFIX = ".roundpack-backup-";

    private PartialBackup() {}

    /**
     * Gives the content a name in the directory of {@code file} once it is durable. A hard link, unlike a rename, replaces no file.
     *
     * @param finalFile supplies that name once the content is written
     */
    static void createFile(Path file, AtomicFiles.ContentWriter content, Supplier<Path> finalFile) throws IOException {
        Path directory = file.toAbsolutePath().resolveSibling("");
        deleteAbandonedFiles(directory);
        boolean isComplete = false;
        while (!isComplete) {
            isComplete = writePartialFile(directory, file, content, finalFile);
        }
        AtomicFiles.syncPath(directory);
    }

    /** Returns false, and writes nothing, if a concurrent backup has taken the file for abandoned before it was locked. */
    private static boolean writePartialFile(
            Path directory, Path file, AtomicFiles.ContentWriter content, Supplier<Path> finalFile) throws IOException {
        Path partialFile = directory.resolve(PREFIX + UUID.randomUUID() + AtomicFiles.TEMPORARY_SUFFIX);
        partialFile.toFile().deleteOnExit();
        try (FileChannel channel = FileChannel.open(
                partialFile,
                Set.of(StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE),
                PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")))) {
            if (!FileLocks.tryLock(channel, directory, /* shared= */ false) || Files.notExists(partialFile)) {
                return false;
            }
            writeContent(channel, file, content);
            linkFile(finalFile.get(), partialFile);
            return true;
        } finally {
            Files.deleteIfExists(partialFile);
        }
    }

    private static void writeContent(FileChannel channel, Path file, AtomicFiles.ContentWriter content)
            throws IOException {
        try {
            OutputStream output = new BufferedOutputStream(Channels.newOutputStream(channel), 1 << 16);
            content.writeTo(output);
            output.flush();
            channel.force(true);
        } catch (IOException e) {
            throw new IOException("Cannot write " + file + ": " + e.getMessage(), e);
        }
    }

    private static void linkFile(Path file, Path partialFile) throws IOException {
        try {
            Files.createLink(file, partialFile);
        } catch (FileAlreadyExistsException e) {
            if (!Files.isSameFile(file, partialFile)) {
                throw e;
            }
        } catch (FileSystemException | UnsupportedOperationException e) {
            throw new IOException(AtomicFiles.describeLinkFailure(file, e), e);
        }
    }

    private static void deleteAbandonedFiles(Path directory) throws IOException {
        try (DirectoryStream<Path> files =
                Files.newDirectoryStream(directory, PREFIX + "*" + AtomicFiles.TEMPORARY_SUFFIX)) {
            for (Path file : files) {
                try (FileChannel channel =
                        FileChannel.open(file, StandardOpenOption.WRITE, LinkOption.NOFOLLOW_LINKS)) {
                    if (FileLocks.tryLock(channel, directory, /* shared= */ false)) {
                        Files.delete(file);
                    }
                } catch (IOException | OverlappingFileLockException e) {
                    LOGGER.debug("Keeping {}, which is in use or belongs to another user: {}", file, e.toString());
                }
            }
        }
    }
}
