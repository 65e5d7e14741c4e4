package io.roundpack.store.replicated.disk;

import com.google.common.base.Splitter;
import com.google.common.io.MoreFiles;
import io.roundpack.store.AtomicFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.apache.ratis.server.protocol.TermIndex;

/**
 * Hard links to the files of the log while Ratis loads it. Ratis takes a file that it cannot examine for an
 * absent or empty one, and then deletes it or the whole log.
 */
public final class LogCheckpoint {
    private static final String DIRECTORY_PATTERN = "checkpoint_\\d+_-?\\d+";
    private static final String SNAPSHOT_PREFIX = "snapshot.";
    private static final String FILE_PATTERN = "log_.*|raft-meta(\\.conf)?|snapshot\\..*";

    private final Path groupDirectory;
    private final Path logDirectory;
    private final Path snapshotDirectory;
    private final Path incompleteDirectory;

    /** Says nothing about the log's content. It has no cause, since the failure of a start reports only its root cause. */
    public static final class CreationException extends IOException {
        private static final long serialVersionUID = 1;

        CreationException(String message) {
            super(message);
        }
    }

    LogCheckpoint(Path groupDirectory) {
        this.groupDirectory = groupDirectory;
        logDirectory = groupDirectory.resolve("current");
        snapshotDirectory = groupDirectory.resolve("sm");
        incompleteDirectory = groupDirectory.resolve("incomplete-checkpoint");
    }

    /** @param lastEntry the checkpoint is obsolete once a later entry has taken effect, as under an earlier release */
    void createLinks(TermIndex lastEntry) throws IOException {
        List<Path> files = listLogFiles();
        if (files.isEmpty()) {
            return;
        }
        try {
            Files.createDirectory(incompleteDirectory);
            for (Path file : files) {
                createLink(incompleteDirectory.resolve(file.getFileName()), file);
            }
            AtomicFiles.syncPath(incompleteDirectory);
            renameDirectory(
                    incompleteDirectory,
                    groupDirectory.resolve("checkpoint_" + lastEntry.getTerm() + "_" + lastEntry.getIndex()));
        } catch (IOException e) {
            throw e instanceof CreationException
                    ? e
                    : new CreationException("Cannot write " + incompleteDirectory + ": " + e);
        }
    }

    /** Undoes a load that has failed, or during which the process has ended. Ratis must not be running. */
    void restoreFiles(TermIndex appliedEntry) throws IOException {
        for (Path linkDirectory : listFiles(groupDirectory, DIRECTORY_PATTERN)) {
            List<String> fields =
                    Splitter.on('_').splitToList(linkDirectory.getFileName().toString());
            TermIndex lastEntry = TermIndex.valueOf(Long.parseLong(fields.get(1)), Long.parseLong(fields.get(2)));
            if (appliedEntry.compareTo(lastEntry) <= 0) {
                replaceFiles(linkDirectory);
            }
        }
        deleteLinks();
    }

    /** Must precede the first command. */
    void deleteLinks() throws IOException {
        deleteIncompleteDirectory();
        for (Path directory : listFiles(groupDirectory, DIRECTORY_PATTERN)) {
            renameDirectory(directory, incompleteDirectory);
            deleteIncompleteDirectory();
        }
    }

    private void replaceFiles(Path linkDirectory) throws IOException {
        Set<Path> missingLinks = new HashSet<>(MoreFiles.listFiles(linkDirectory));
        for (Path file : listLogFiles()) {
            Path link = linkDirectory.resolve(file.getFileName());
            if (missingLinks.contains(link) && Files.isSameFile(file, link)) {
                missingLinks.remove(link);
            } else {
                Files.delete(file);
            }
        }
        AtomicFiles.createDirectories(logDirectory);
        AtomicFiles.createDirectories(snapshotDirectory);
        for (Path link : missingLinks) {
            String name = link.getFileName().toString();
            Files.createLink((name.startsWith(SNAPSHOT_PREFIX) ? snapshotDirectory : logDirectory).resolve(name), link);
        }
        AtomicFiles.syncPath(logDirectory);
        AtomicFiles.syncPath(snapshotDirectory);
    }

    private void deleteIncompleteDirectory() throws IOException {
        List<Path> links = listFiles(incompleteDirectory, ".*");
        if (!links.isEmpty()) {
            // A power loss must not give a part of the links the name of a checkpoint again.
            AtomicFiles.syncPath(groupDirectory);
        }
        for (Path link : links) {
            Files.delete(link);
        }
        Files.deleteIfExists(incompleteDirectory);
    }

    private List<Path> listLogFiles() throws IOException {
        List<Path> files = new ArrayList<>(listFiles(logDirectory, FILE_PATTERN));
        files.addAll(listFiles(snapshotDirectory, FILE_PATTERN));
        return files;
    }

    private static void createLink(Path link, Path file) throws CreationException {
        try {
            Files.createLink(link, file);
        } catch (IOException | UnsupportedOperationException e) {
            throw new CreationException(
                    AtomicFiles.describeLinkFailure(link, e) + " The master's user must own " + file);
        }
    }

    private static void renameDirectory(Path source, Path target) throws IOException {
        Files.move(source, target, StandardCopyOption.ATOMIC_MOVE);
    }

    private static List<Path> listFiles(Path directory, String namePattern) throws IOException {
        try {
            return MoreFiles.listFiles(directory).stream()
                    .filter(file -> file.getFileName().toString().matches(namePattern))
                    .toList();
        } catch (NoSuchFileException e) {
            return List.of();
        }
    }
}
