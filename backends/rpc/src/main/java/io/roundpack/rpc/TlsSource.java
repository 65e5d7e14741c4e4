package io.roundpack.rpc;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Follows a credentials directory, so that certificates are replaced and revoked without a restart. Thread-safe. */
final class TlsSource {
    private static final Logger LOGGER = LoggerFactory.getLogger(TlsSource.class);
    private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);

    private final CredentialFiles files;
    private volatile TlsSnapshot snapshot;
    private volatile long nextPollNanos;
    /** That of the last attempt to read the files. Guarded by this. */
    private List<Map<String, Object>> version;

    /** The roles that every later certificate must have. Guarded by this. */
    private final Set<Role> requiredRoles = EnumSet.noneOf(Role.class);

    TlsSource(CredentialFiles files) throws IOException {
        this.files = files;
        version = files.readVersion();
        snapshot = TlsSnapshot.readFiles(files);
        nextPollNanos = System.nanoTime() + POLL_INTERVAL.toNanos();
    }

    Path getDirectory() {
        return files.directory();
    }

    /** Returns the same object until the files change. Files that cannot be read, as during a copy, change nothing. */
    TlsSnapshot getSnapshot() {
        if (System.nanoTime() - nextPollNanos >= 0) {
            nextPollNanos = System.nanoTime() + POLL_INTERVAL.toNanos();
            reloadChangedFiles();
        }
        return snapshot;
    }

    /** Throws unless the present certificate has {@code role}, and accepts no later one without it. */
    synchronized void requireRole(Role role) throws IOException {
        checkRole(snapshot, role);
        requiredRoles.add(role);
    }

    synchronized void reloadChangedFiles() {
        try {
            List<Map<String, Object>> currentVersion = files.readVersion();
            if (!currentVersion.equals(version)) {
                version = currentVersion;
                TlsSnapshot next = TlsSnapshot.readFiles(files);
                for (Role role : requiredRoles) {
                    checkRole(next, role);
                }
                if (!next.identity().hasMatchingKey()) {
                    throw new IOException(
                            "The private key in " + files.getIdentityFile() + " does not match its certificate.");
                }
                snapshot = next;
                LOGGER.info(
                        "Reloaded the credentials: serial number {}, {} revoked certificates",
                        snapshot.holder().serial(),
                        snapshot.revokedSerials().size());
            }
        } catch (IOException e) {
            LOGGER.error("The previous credentials stay in use. {}", e.getMessage());
        }
    }

    private static void checkRole(TlsSnapshot snapshot, Role role) throws IOException {
        Role ownRole = snapshot.holder().role();
        if (!ownRole.includes(role)) {
            throw new IOException("The credentials have the role " + ownRole.formatName() + ", expected "
                    + role.formatName() + ". Create them with roundpack credentials issue --role " + role.formatName()
                    + ".");
        }
    }
}
