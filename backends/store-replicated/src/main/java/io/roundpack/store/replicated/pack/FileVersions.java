package io.roundpack.store.replicated.pack;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Detects that a file was deleted, truncated or overwritten, without reading it. Thread-safe. */
final class FileVersions {
    private static final int MAX_FILES_PER_SCAN = 4096;
    private static final Version MISSING = new Version(-1, FileTime.fromMillis(0), null);

    private final Map<Path, Version> versionByFile = new ConcurrentHashMap<>();
    private Iterator<Path> scanPosition = Collections.emptyIterator();

    private record Version(
            long byteCount, FileTime modifiedTime, @Nullable Object fileKey) {}

    void recordVersion(Path file) {
        versionByFile.put(file, readVersion(file));
    }

    void removeFile(Path file) {
        versionByFile.remove(file);
    }

    /** Returns whether {@code file} differs from its last {@link #recordVersion}. */
    boolean hasChanged(Path file) {
        Version recorded = versionByFile.get(file);
        return recorded != null && !recorded.equals(readVersion(file));
    }

    /** Checks a limited number of files. The next call continues with the others. */
    synchronized List<Path> listChangedFiles() {
        if (!scanPosition.hasNext()) {
            scanPosition = versionByFile.keySet().iterator();
        }
        List<Path> changedFiles = new ArrayList<>();
        for (int count = 0; count < MAX_FILES_PER_SCAN && scanPosition.hasNext(); count++) {
            Path file = scanPosition.next();
            if (hasChanged(file)) {
                changedFiles.add(file);
            }
        }
        return changedFiles;
    }

    private static Version readVersion(Path file) {
        try {
            BasicFileAttributes attributes = Files.readAttributes(file, BasicFileAttributes.class);
            return new Version(attributes.size(), attributes.lastModifiedTime(), attributes.fileKey());
        } catch (IOException e) {
            return MISSING;
        }
    }
}
