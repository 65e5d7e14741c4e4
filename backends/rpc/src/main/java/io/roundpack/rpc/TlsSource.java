package io.roundpack.rpc;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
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

    TlsSource(CredentialFiles files) throws IOException {
        this.files = files;
        version = files.readVersion();
        snapshot = TlsSnapshot.readFiles(files);
        nextPollNanos = System.nanoTime() + POLL_INTERVAL.toNanos();
    }

    /** Returns the same object until the files change. Files that cannot be read, as during a copy, change nothing. */
    TlsSnapshot getSnapshot() {
        if (System.nanoTime() - nextPollNanos >= 0) {
            nextPollNanos = System.nanoTime() + POLL_INTERVAL.toNanos();
            reloadChangedFiles();
        }
        return snapshot;
    }

    private synchronized void reloadChangedFiles() {
        try {
            List<Map<String, Object>> currentVersion = files.readVersion();
            if (!currentVersion.equals(version)) {
                version = currentVersion;
                snapshot = TlsSnapshot.readFiles(files);
                LOGGER.info(
                        "Reloaded the credentials: serial number {}, {} revoked certificates",
                        snapshot.holder().serial(),
                        snapshot.revokedSerials().size());
            }
        } catch (IOException e) {
            LOGGER.error("The previous credentials stay in use. {}", e.getMessage());
        }
    }
}
