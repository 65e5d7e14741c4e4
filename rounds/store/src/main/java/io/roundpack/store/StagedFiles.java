package io.roundpack.store;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import com.google.common.io.MoreFiles;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;

/**
 * Replaces a set of files in a directory that the caller has locked. No file changes before all new content is on the
 * disk, and while the marker file exists, all files belong to the same set. Not thread-safe.
 */
public final class StagedFiles implements Closeable {
    /** Shared by the publications of this process, and exclusive once it exits. */
    private static final ReadWriteLock PUBLICATION_LOCK = new ReentrantReadWriteLock(/* fair= */ true);
    /** A hung disk must not prevent the exit. */
    private static final Duration EXIT_TIMEOUT = Duration.ofSeconds(30);

    private final Path directory;
    private final Path markerFile;
    private final byte[] markerContent;
    /** By the file that each replaces. */
    private final Map<Path, Path> temporaryFiles = new LinkedHashMap<>();

    private final Set<Path> obsoleteFiles = new LinkedHashSet<>();

    /** Calls {@link #replaceFiles} for one or more sets, on any threads, and waits for them. */
    public interface Publication {
        void replaceFiles() throws IOException;
    }

    /** {@code markerName} is the file that is published last. */
    public StagedFiles(Path directory, String markerName, byte[] markerContent) {
        this.directory = directory;
        this.markerFile = directory.resolve(markerName);
        this.markerContent = markerContent;
    }

    /** Makes an exit of this process wait for each {@link #runPublication} that has started, and block all later ones. */
    public static void registerShutdownHook() {
        Runtime.getRuntime().addShutdownHook(new Thread(() -> {
            var unused = Uninterruptibles.tryLockUninterruptibly(PUBLICATION_LOCK.writeLock(), EXIT_TIMEOUT);
        }));
    }

    /** Writes {@code content} to a temporary file, unless the file {@code name} already holds it. */
    public void stageFile(String name, byte[] content) throws IOException {
        Path file = directory.resolve(name);
        if (!AtomicFiles.hasContent(file, content)) {
            stageMarker();
            writeTemporaryFile(file, content);
        }
    }

    /** Makes {@link #publishFiles} delete the file {@code name}, if it exists. */
    public void stageDeletion(String name) throws IOException {
        Path file = directory.resolve(name);
        if (Files.exists(file, LinkOption.NOFOLLOW_LINKS)) {
            stageMarker();
            obsoleteFiles.add(file);
        }
    }

    /** Stages the marker if it has changed, so that {@link #replaceFiles} needs no free space. */
    public void finishStaging() throws IOException {
        if (!AtomicFiles.hasContent(markerFile, markerContent)) {
            stageMarker();
        }
    }

    /** Returns the path of the staged content of {@code file}, or {@code file} if it does not change. */
    public Path resolveContent(Path file) {
        return temporaryFiles.getOrDefault(file, file);
    }

    /** Applies the staged changes durably. */
    public void publishFiles() throws IOException {
        finishStaging();
        runPublication(this::replaceFiles);
    }

    /** After {@link #registerShutdownHook}, an exit of this process precedes or follows all of {@code publication}. */
    public static void runPublication(Publication publication) throws IOException {
        PUBLICATION_LOCK.readLock().lock();
        try {
            publication.replaceFiles();
        } finally {
            PUBLICATION_LOCK.readLock().unlock();
        }
    }

    /** Call it after {@link #finishStaging}, within {@link #runPublication}. */
    public void replaceFiles() throws IOException {
        if (temporaryFiles.isEmpty()) {
            return;
        }
        if (temporaryFiles.size() > 1 || !obsoleteFiles.isEmpty()) {
            replaceOtherFiles();
        }
        Files.move(temporaryFiles.get(markerFile), markerFile, ATOMIC_MOVE);
        AtomicFiles.syncPath(directory);
    }

    private void replaceOtherFiles() throws IOException {
        if (Files.deleteIfExists(markerFile)) {
            AtomicFiles.syncPath(directory);
        }
        for (Path file : obsoleteFiles) {
            Files.deleteIfExists(file);
        }
        for (Map.Entry<Path, Path> file : temporaryFiles.entrySet()) {
            if (!file.getKey().equals(markerFile)) {
                Files.move(file.getValue(), file.getKey(), ATOMIC_MOVE);
            }
        }
        // The other files must be durable before the marker exists.
        AtomicFiles.syncPath(directory);
    }

    /** Discards the content that was not published. */
    @Override
    public void close() throws IOException {
        for (Path temporaryFile : temporaryFiles.values()) {
            Files.deleteIfExists(temporaryFile);
        }
    }

    private void stageMarker() throws IOException {
        if (!temporaryFiles.containsKey(markerFile)) {
            writeTemporaryFile(markerFile, markerContent);
        }
    }

    private void writeTemporaryFile(Path file, byte[] content) throws IOException {
        if (Files.isDirectory(file, LinkOption.NOFOLLOW_LINKS)) {
            // The rename would fail after the marker is deleted.
            throw new IOException("Cannot write " + file + ": it is a directory");
        }
        // A killed process leaves its staged files behind.
        for (Path sibling : MoreFiles.listFiles(directory)) {
            if (AtomicFiles.isTemporaryFile(sibling, file)) {
                Files.deleteIfExists(sibling);
            }
        }
        temporaryFiles.put(file, AtomicFiles.writeTemporaryFile(file, output -> output.write(content)));
    }
}
