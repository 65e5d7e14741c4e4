package io.roundpack.store;

import com.google.protobuf.ByteString;
import java.io.BufferedOutputStream;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.ClosedByInterruptException;
import java.nio.channels.FileChannel;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Arrays;
import java.util.Objects;
import java.util.Set;

/** Owner-only file writes that a crash or a power loss leaves either complete or absent. */
public final class AtomicFiles {
    /** Ends the name of a file that is still being written. Such a file may be left behind by a crash. */
    public static final String TEMPORARY_SUFFIX = ".tmp";

    private static final int BUFFER_BYTES = 1 << 16;

    /** Produces a file's content. It may close the stream. */
    @FunctionalInterface
    public interface ContentWriter {
        void writeTo(OutputStream output) throws IOException;
    }

    private AtomicFiles() {}

    /** Creates or replaces {@code file}: write a temporary file, fsync it, rename it, fsync the directory. */
    public static void writeFile(Path file, ContentWriter content) throws IOException {
        renameTemporaryFile(file, content);
        syncPath(getDirectory(file));
    }

    /** As {@link #writeFile}, but needs no free space if {@code file} already holds {@code content}. */
    public static void updateFile(Path file, byte[] content) throws IOException {
        if (!hasContent(file, content)) {
            writeFile(file, content);
        }
    }

    /** Returns whether {@code file} is a readable regular file that holds exactly {@code content}. */
    public static boolean hasContent(Path file, byte[] content) {
        try {
            return Files.isRegularFile(file)
                    && Files.size(file) == content.length
                    && Arrays.equals(Files.readAllBytes(file), content);
        } catch (IOException e) {
            return false;
        }
    }

    /** Opens {@code file} for appending, and creates it owner-only if it is missing. Nothing is synced. */
    public static OutputStream openLog(Path file) throws IOException {
        Files.newByteChannel(
                        file,
                        Set.of(StandardOpenOption.CREATE, StandardOpenOption.APPEND),
                        PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")))
                .close();
        // An interrupted writer would close a channel for all others.
        return new FileOutputStream(file.toFile(), /* append= */ true);
    }

    public static void writeFile(Path file, byte[] content) throws IOException {
        writeFile(file, output -> output.write(content));
    }

    public static void writeFile(Path file, ByteString content) throws IOException {
        writeFile(file, content::writeTo);
    }

    /**
     * Creates {@code file} unless it exists, and returns whether it did. Of concurrent callers exactly one succeeds,
     * on NFS too: the file is published by a hard link, which unlike a rename never overwrites.
     */
    public static boolean createFile(Path file, ByteString content) throws IOException {
        return createFile(file, content::writeTo);
    }

    public static boolean createFile(Path file, ContentWriter content) throws IOException {
        boolean created = linkFile(file, content);
        syncPath(getDirectory(file));
        return created;
    }

    /** Returns the message for a {@link Files#createLink} of {@code link} that has failed with {@code error}. */
    public static String describeLinkFailure(Path link, Exception error) {
        String cause = error instanceof FileSystemException failure ? failure.getReason() : null;
        return "Cannot create " + link + " as a hard link: " + Objects.requireNonNullElse(cause, error.toString())
                + ". Its file system must support hard links, which FAT, exFAT and many SMB and"
                + " object-store mounts do not.";
    }

    /** Creates {@code directory} and its missing ancestors, owner-only and durably. */
    public static void createDirectories(Path directory) throws IOException {
        if (Files.isDirectory(directory)) {
            return;
        }
        Path parent = getDirectory(directory);
        createDirectories(parent);
        createUnsyncedDirectory(directory);
        syncPath(parent);
    }

    /** Creates {@code directory} owner-only unless it exists. A power loss may undo that until its parent is synced. */
    public static void createUnsyncedDirectory(Path directory) throws IOException {
        if (!Files.isDirectory(directory)) {
            Files.createDirectories(
                    directory, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
        }
    }

    /** Flushes the content of a file, or the entries of a directory, to the disk. An interrupt does not abort it. */
    public static void syncPath(Path path) throws IOException {
        try (FileChannel channel = FileChannel.open(path, StandardOpenOption.READ)) {
            channel.force(true);
        } catch (ClosedByInterruptException e) {
            // The caller may be between the steps of a replacement.
            var unused = Thread.interrupted();
            try {
                syncPath(path);
            } finally {
                Thread.currentThread().interrupt();
            }
        }
    }

    /** {@link #createFile} without the final fsync of the directory. */
    static boolean linkFile(Path file, ContentWriter content) throws IOException {
        Path temporaryFile = writeTemporaryFile(file, content);
        try {
            Files.createLink(file, temporaryFile);
            return true;
        } catch (FileAlreadyExistsException e) {
            // NFS reports EEXIST for a retransmitted link request whose first copy succeeded.
            return Files.isSameFile(file, temporaryFile);
        } catch (NoSuchFileException e) {
            // A later driver has deleted the temporary file.
            throw e;
        } catch (FileSystemException | UnsupportedOperationException e) {
            throw new IOException(describeLinkFailure(file, e), e);
        } finally {
            Files.deleteIfExists(temporaryFile);
        }
    }

    private static void renameTemporaryFile(Path file, ContentWriter content) throws IOException {
        Path temporaryFile = writeTemporaryFile(file, content);
        try {
            Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
        } finally {
            Files.deleteIfExists(temporaryFile);
        }
    }

    static Path writeTemporaryFile(Path file, ContentWriter content) throws IOException {
        // createTempFile sets mode 0600.
        Path temporaryFile = Files.createTempFile(getDirectory(file), "." + file.getFileName(), TEMPORARY_SUFFIX);
        boolean complete = false;
        try {
            try (OutputStream output = new BufferedOutputStream(Files.newOutputStream(temporaryFile), BUFFER_BYTES)) {
                content.writeTo(output);
            }
            syncPath(temporaryFile);
            complete = true;
            return temporaryFile;
        } catch (IOException e) {
            // The JDK's message for ENOSPC or EIO names no file.
            throw new IOException("Cannot write " + file + ": " + e.getMessage(), e);
        } finally {
            if (!complete) {
                Files.deleteIfExists(temporaryFile);
            }
        }
    }

    private static Path getDirectory(Path path) {
        return Objects.requireNonNull(path.toAbsolutePath().getParent());
    }
}
