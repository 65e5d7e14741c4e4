package io.roundpack.rpc;

import com.google.common.collect.Sets;
import java.io.IOException;
import java.nio.file.FileSystemException;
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
    private volatile String problem = "";
    /** That of the files from which the snapshot has its identity and its authorities. Guarded by this. */
    private List<Map<String, Object>> version;
    /** The last content of revoked.txt that was valid. Guarded by this. */
    private Set<String> listedSerials;
    /** Guarded by this. */
    private final RevocationHistory revocations;

    /** The roles that every later certificate must have. Guarded by this. */
    private final Set<Role> requiredRoles = EnumSet.noneOf(Role.class);

    /** @param stateDirectory gets the {@link RevocationHistory} */
    TlsSource(CredentialFiles files, Path stateDirectory) throws IOException {
        this.files = files;
        version = files.readVersion();
        TlsSnapshot first = TlsSnapshot.readFiles(files);
        listedSerials = first.revokedSerials();
        revocations = new RevocationHistory(stateDirectory);
        revocations.addSerials(listedSerials);
        snapshot = first.withRevokedSerials(revocations.getSerials());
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

    /** Returns why the files are not in effect, or the empty string. */
    String getProblem() {
        var unused = getSnapshot();
        return problem;
    }

    /** Throws unless the present certificate has {@code role}, and accepts no later one without it. */
    synchronized void requireRole(Role role) throws IOException {
        checkRole(snapshot, role);
        requiredRoles.add(role);
    }

    synchronized void startStoringRevocations() {
        revocations.startStoring();
    }

    synchronized void addRevokedSerials(Set<String> serials) {
        revocations.addSerials(serials);
        reloadChangedFiles();
    }

    /** Repeats a failed reload, whose cause need not be in the files. */
    synchronized void reloadChangedFiles() {
        String nextProblem = "";
        TlsSnapshot next = snapshot;
        try {
            List<Map<String, Object>> currentVersion = files.readVersion();
            if (!currentVersion.equals(version)) {
                // An invalid identity must not delay a revocation.
                files.checkRevocationFile();
                listedSerials = TlsSnapshot.readRevokedSerials(files.getRevocationFile());
                next = readValidFiles();
                version = currentVersion;
            }
        } catch (IOException e) {
            nextProblem = "Cannot reload the credentials, so the previous ones stay in use: "
                    + (e instanceof FileSystemException ? e.toString() : e.getMessage());
        }
        revocations.addSerials(listedSerials);
        publishSnapshot(next.withRevokedSerials(revocations.getSerials()));
        nextProblem = revocations.findProblem(listedSerials).orElse(nextProblem);
        if (!nextProblem.isEmpty() && !nextProblem.equals(problem)) {
            LOGGER.error("{}", nextProblem);
        }
        problem = nextProblem;
    }

    private TlsSnapshot readValidFiles() throws IOException {
        TlsSnapshot next = TlsSnapshot.readFiles(files);
        for (Role role : requiredRoles) {
            checkRole(next, role);
        }
        if (!next.identity().hasMatchingKey()) {
            throw new IOException("The private key in " + files.getIdentityFile() + " does not match its certificate.");
        }
        return next;
    }

    private void publishSnapshot(TlsSnapshot next) {
        if (next.equals(snapshot)) {
            return;
        }
        snapshot = next;
        LOGGER.info(
                "Reloaded the credentials: serial number {}, {} revoked certificates",
                next.holder().serial(),
                next.revokedSerials().size());
        int unlistedCount =
                Sets.difference(next.revokedSerials(), listedSerials).size();
        if (unlistedCount > 0) {
            LOGGER.warn("{} lacks {} certificates, which stay revoked", files.getRevocationFile(), unlistedCount);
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
