package io.roundpack.store;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.util.Objects.requireNonNull;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.common.util.concurrent.ThreadFactoryBuilder;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Replaces files in a directory tree with one rename, so that their names show only the old or only the new content at
 * every instant, also after a crash. The caller holds the locks of all affected directories.
 *
 * <p>A staging directory holds the new files, hard links to the old ones in {@code old}, and a symbolic link {@code
 * current} that selects one of the two sets. During a commit, each name is a symbolic link through {@code current}.
 * Before and after it, each is a regular file, which any tool can copy. See journal/atomic-results.md.
 */
public final class FileTransaction implements Closeable {
    private static final String STAGING_PREFIX = ".transaction-";
    private static final String OLD_NAME = "old";
    private static final String CURRENT_NAME = "current";

    /** Starts the name of a staged file, and replaces each slash of its relative path. */
    private static final char SEPARATOR = '+';

    private static final int MAX_THREAD_COUNT = 128;

    /** Shared, because an input with thousands of clusters has as many transactions. */
    private static final ExecutorService SYNC_EXECUTOR = createSyncExecutor();

    private final Path root;
    private final StepListener stepListener;

    /** Those that are created, replaced or deleted. */
    private final Set<Path> changedFiles = ConcurrentHashMap.newKeySet();

    /** The new content of those that are created or replaced. */
    private final Set<Path> stagedFiles = ConcurrentHashMap.newKeySet();

    /** Created by the first change. Guarded by this. */
    private @Nullable Path stagingDirectory;

    /** Called after each change of a name or of {@code current}. A test throws from it to simulate a crash. */
    interface StepListener {
        void onStep() throws IOException;
    }

    /** Starts a transaction on the files below {@code root}, after cleaning up any that a crash has left there. */
    public FileTransaction(Path root) throws IOException {
        this(root, () -> {});
    }

    FileTransaction(Path root, StepListener stepListener) throws IOException {
        this.root = root;
        this.stepListener = stepListener;
        for (Path path : MoreFiles.listFiles(root)) {
            if (String.valueOf(path.getFileName()).startsWith(STAGING_PREFIX)) {
                removeStagingDirectory(path);
            }
        }
    }

    /** Makes {@link #commitFiles} write {@code file}. It needs no space if {@code file} holds {@code content}. Thread-safe. */
    public void stageFile(Path file, byte[] content) throws IOException {
        if (AtomicFiles.hasContent(file, content)) {
            return;
        }
        checkNoDirectory(file);
        Path stagedFile = createStagingDirectory().resolve(encodeName(file));
        try {
            Files.write(
                    Files.createFile(
                            stagedFile,
                            PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------"))),
                    content);
        } catch (IOException e) {
            Files.deleteIfExists(stagedFile);
            // The JDK's message for ENOSPC or EIO names no file.
            throw new IOException("Cannot write " + file + ": " + e.getMessage(), e);
        }
        stagedFiles.add(stagedFile);
        changedFiles.add(file);
    }

    /** Makes {@link #commitFiles} delete {@code file}, if it exists. Thread-safe. */
    public void stageDeletion(Path file) throws IOException {
        if (Files.exists(file)) {
            checkNoDirectory(file);
            var unused = createStagingDirectory();
            changedFiles.add(file);
        }
    }

    /** Applies all staged changes durably. If it throws, either all or none of them have taken effect. */
    public synchronized void commitFiles() throws IOException {
        Path staging = stagingDirectory;
        if (staging == null) {
            return;
        }
        preserveOldFiles(staging);
        Path current = staging.toRealPath().resolve(CURRENT_NAME);
        for (Path file : changedFiles) {
            replaceByLink(file, getParent(file).toRealPath().relativize(current.resolve(encodeName(file))), staging);
        }
        // The new files and all links must be durable before the rename that publishes them.
        Set<Path> paths = listParents(changedFiles);
        paths.addAll(stagedFiles);
        paths.addAll(List.of(root.toAbsolutePath(), staging));
        syncPaths(paths);
        replaceByLink(staging.resolve(CURRENT_NAME), Path.of("."), staging);
        AtomicFiles.syncPath(staging);
        close();
    }

    /** Discards the changes unless they are committed. */
    @Override
    public synchronized void close() throws IOException {
        if (stagingDirectory != null) {
            removeStagingDirectory(stagingDirectory);
            stagingDirectory = null;
        }
    }

    private synchronized Path createStagingDirectory() throws IOException {
        if (stagingDirectory == null) {
            // createTempDirectory sets mode 0700.
            stagingDirectory = Files.createTempDirectory(root, STAGING_PREFIX);
        }
        return stagingDirectory;
    }

    /** Without old files, {@code current} does not exist, and the links to it read as missing files. */
    private void preserveOldFiles(Path staging) throws IOException {
        List<Path> oldFiles = changedFiles.stream().filter(Files::exists).toList();
        if (oldFiles.isEmpty()) {
            return;
        }
        Path oldDirectory = Files.createDirectory(
                staging.resolve(OLD_NAME),
                PosixFilePermissions.asFileAttribute(Files.getPosixFilePermissions(staging)));
        for (Path file : oldFiles) {
            Path copy = oldDirectory.resolve(encodeName(file));
            if (Files.isSymbolicLink(file)) {
                AtomicFiles.syncPath(Files.copy(file, copy));
            } else {
                Files.createLink(copy, file);
            }
        }
        Files.createSymbolicLink(staging.resolve(CURRENT_NAME), Path.of(OLD_NAME));
        syncPaths(List.of(oldDirectory, staging, root));
    }

    private void replaceByLink(Path file, Path target, Path staging) throws IOException {
        Files.move(Files.createSymbolicLink(staging.resolve("link"), target), file, ATOMIC_MOVE);
        stepListener.onStep();
    }

    /** Turns each link into {@code staging} into the file that it shows, so the content of no name changes. */
    private void removeStagingDirectory(Path staging) throws IOException {
        List<Path> links = new ArrayList<>();
        for (Path file : listNamedFiles(staging)) {
            if (Files.isSymbolicLink(file)
                    && Files.readSymbolicLink(file).toString().contains(staging.getFileName() + "/")) {
                links.add(file);
            }
        }
        Path temporaryFile = staging.resolve("file");
        Files.deleteIfExists(temporaryFile);
        for (Path link : links) {
            // Files.exists would also return false after an I/O error.
            if (Files.notExists(link)) {
                Files.delete(link);
            } else {
                Files.move(Files.createLink(temporaryFile, link.toRealPath()), link, ATOMIC_MOVE);
            }
            stepListener.onStep();
        }
        syncPaths(listParents(links));
        MoreFiles.deleteRecursively(staging, RecursiveDeleteOption.ALLOW_INSECURE);
    }

    /** Returns the files of which {@code staging} has an old or a new version. */
    private Set<Path> listNamedFiles(Path staging) throws IOException {
        List<Path> entries = new ArrayList<>(MoreFiles.listFiles(staging));
        if (Files.isDirectory(staging.resolve(OLD_NAME))) {
            entries.addAll(MoreFiles.listFiles(staging.resolve(OLD_NAME)));
        }
        Set<Path> files = new LinkedHashSet<>();
        for (Path entry : entries) {
            String name = String.valueOf(entry.getFileName());
            if (name.charAt(0) == SEPARATOR) {
                files.add(root.resolve("." + name.replace(SEPARATOR, '/')));
            }
        }
        return files;
    }

    private String encodeName(Path file) {
        String name = root.relativize(file).toString();
        if (name.indexOf(SEPARATOR) >= 0 || name.startsWith("..")) {
            throw new IllegalArgumentException(
                    "file (" + file + ") must be below " + root + ", and have no " + SEPARATOR);
        }
        return SEPARATOR + name.replace('/', SEPARATOR);
    }

    private static void checkNoDirectory(Path file) throws IOException {
        if (Files.isDirectory(file, NOFOLLOW_LINKS)) {
            throw new IOException("Cannot write " + file + ": it is a directory");
        }
    }

    private static Path getParent(Path file) {
        return requireNonNull(file.toAbsolutePath().getParent());
    }

    private static Set<Path> listParents(Collection<Path> files) {
        Set<Path> directories = new LinkedHashSet<>();
        files.forEach(file -> directories.add(getParent(file)));
        return directories;
    }

    /** In parallel, so that the file system can serve all of them with one commit of its journal. */
    private static void syncPaths(Collection<Path> paths) throws IOException {

        Map<Path, Future<?>> futures = new LinkedHashMap<>();
        for (Path path : paths) {
            futures.put(path, SYNC_EXECUTOR.submit(() -> {
                AtomicFiles.syncPath(path);
                return null;
            }));
        }
        for (Map.Entry<Path, Future<?>> future : futures.entrySet()) {
            try {
                var unused = Uninterruptibles.getUninterruptibly(future.getValue());
            } catch (ExecutionException e) {
                throw new IOException(
                        "Cannot write " + future.getKey() + ": "
                                + requireNonNull(e.getCause()).getMessage(),
                        e);
            }
        }
    }

    private static ExecutorService createSyncExecutor() {
        ThreadPoolExecutor executor = new ThreadPoolExecutor(
                MAX_THREAD_COUNT,
                MAX_THREAD_COUNT,
                1,
                TimeUnit.SECONDS,
                new LinkedBlockingQueue<>(),
                new ThreadFactoryBuilder()
                        .setNameFormat("file-sync-%d")
                        .setDaemon(true)
                        .build());
        executor.allowCoreThreadTimeOut(true);
        return executor;
    }
}
