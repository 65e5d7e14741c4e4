package io.roundpack.rpc;

import com.google.common.collect.Sets;
import com.google.common.io.MoreFiles;
import io.roundpack.store.AtomicFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;

/**
 * Every revoked serial number that a process has read, so that a shorter revoked.txt undoes no revocation. Each is stored
 * as an empty file, so concurrent processes cannot remove one. Not thread-safe.
 */
final class RevocationHistory {
    private final Path directory;
    private final Set<String> serials = new HashSet<>();
    private final Set<String> storedSerials = new HashSet<>();
    private String writeError = "";
    private boolean isStoring;

    RevocationHistory(Path parentDirectory) throws IOException {
        directory = parentDirectory.resolve(Credentials.REVOCATION_DIRECTORY);
        // A directory that another user's command has created holds no history of this user.
        if (Files.isDirectory(directory) && Files.isReadable(directory)) {
            for (Path file : MoreFiles.listFiles(directory)) {
                storedSerials.add(String.valueOf(file.getFileName()));
            }
        }
        storedSerials.removeIf(name -> !TlsSnapshot.isSerial(name));
        serials.addAll(storedSerials);
    }

    Set<String> getSerials() {
        return Set.copyOf(serials);
    }

    void startStoring() {
        isStoring = true;
        addSerials(Set.of());
    }

    /** A read-only directory is no error while revoked.txt is complete. The next call repeats a failed write. */
    void addSerials(Set<String> addedSerials) {
        if (!isStoring) {
            serials.addAll(addedSerials);
            return;
        }
        try {
            storeSerials(addedSerials);
        } catch (IOException e) {
            writeError = e.toString();
        }
    }

    void storeSerials(Set<String> addedSerials) throws IOException {
        serials.addAll(addedSerials);
        if (storedSerials.size() < serials.size()) {
            AtomicFiles.createDirectories(directory);
            for (String serial : Sets.difference(serials, storedSerials)) {
                AtomicFiles.openLog(directory.resolve(serial)).close();
            }
            AtomicFiles.syncPath(directory);
            storedSerials.addAll(serials);
        }
    }

    /** Describes the revocations that a restart would undo, if revoked.txt has only {@code listedSerials}. */
    Optional<String> findProblem(Set<String> listedSerials) {
        return Sets.difference(serials, storedSerials).stream()
                .filter(serial -> !listedSerials.contains(serial))
                .sorted()
                .findFirst()
                .map(serial -> "revoked.txt no longer has the serial number " + serial
                        + ", so a restart would accept that certificate again. Append it to that file. Cannot store it"
                        + " in " + directory + ": " + writeError);
    }
}
