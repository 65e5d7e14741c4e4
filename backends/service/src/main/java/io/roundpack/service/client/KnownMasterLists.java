package io.roundpack.service.client;

import com.google.common.io.MoreFiles;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import io.grpc.Metadata;
import io.roundpack.service.proto.MasterStatus;
import io.roundpack.store.AtomicFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The highest version of each cluster's list of masters that the holder of some credentials has seen. A single master that is
 * restored from before a growth cannot know of the later masters, so its clients have to. Each version is an empty file
 * {@code masters/CLUSTER_ID.VERSION} in the credentials directory, so concurrent processes cannot lower it. Thread-safe.
 */
public final class KnownMasterLists {
    /** The highest version that the caller knows for the cluster of {@link #CLUSTER_ID_HEADER}. */
    public static final Metadata.Key<String> VERSION_HEADER =
            Metadata.Key.of("roundpack-master-list-version", Metadata.ASCII_STRING_MARSHALLER);

    public static final Metadata.Key<String> CLUSTER_ID_HEADER =
            Metadata.Key.of("roundpack-cluster-id", Metadata.ASCII_STRING_MARSHALLER);

    private static final Logger LOGGER = LoggerFactory.getLogger(KnownMasterLists.class);

    /** Lets the clients of one process share the versions that a read-only directory cannot store. */
    private static final Map<Path, Long> UNSTORED_VERSIONS = new ConcurrentHashMap<>();

    private final Optional<Path> directory;
    private final Map<String, Long> versionByClusterId = new HashMap<>();

    /** @param credentialsDirectory empty for ephemeral credentials */
    KnownMasterLists(Optional<Path> credentialsDirectory) {
        directory = credentialsDirectory.map(path -> path.resolve("masters"));
    }

    /** Records the version in {@code status}. Returns it with the role {@code failed} if it is that of an outdated leader. */
    synchronized MasterStatus checkStatus(MasterStatus status) {
        String clusterId = status.getClusterId();
        if (clusterId.isEmpty()) {
            return status;
        }
        long version = status.getMasterListVersion();
        long knownVersion = versionByClusterId.computeIfAbsent(clusterId, this::readVersion);
        if (version > knownVersion) {
            versionByClusterId.put(clusterId, version);
            findFilePrefix(clusterId).ifPresent(prefix -> storeVersion(prefix, version));
        }
        if (version >= knownVersion
                || !status.getOnlyVoter()
                || !status.getRole().equals(ClusterSnapshot.LEADER_ROLE)) {
            return status;
        }
        return status.toBuilder()
                .setRole("failed")
                .setProblem(
                        ("It leads alone from an old disk: its list of masters has version %d, and this client has seen"
                                        + " version %d. Name the present masters in its --cluster and in this one. If they are"
                                        + " lost, run `roundpack cluster restore` on its data directory")
                                .formatted(version, knownVersion))
                .build();
    }

    /** Returns the headers by which a master that has been restored since its last probe refuses a call. */
    synchronized Metadata createHeaders(String clusterId) {
        Metadata headers = new Metadata();
        long version = versionByClusterId.getOrDefault(clusterId, 0L);
        if (version > 0) {
            headers.put(CLUSTER_ID_HEADER, clusterId);
            headers.put(VERSION_HEADER, Long.toString(version));
        }
        return headers;
    }

    private Optional<Path> findFilePrefix(String clusterId) {
        return directory.map(path -> path.resolve(UUID.fromString(clusterId).toString()));
    }

    private long readVersion(String clusterId) {
        Path prefix = findFilePrefix(clusterId).orElse(null);
        if (prefix == null) {
            return 0;
        }
        long version = UNSTORED_VERSIONS.getOrDefault(prefix, 0L);
        try {
            if (Files.exists(directory.orElseThrow())) {
                for (Path file : MoreFiles.listFiles(directory.orElseThrow())) {
                    if (MoreFiles.getNameWithoutExtension(file).equals(clusterId)) {
                        Long storedVersion = Longs.tryParse(MoreFiles.getFileExtension(file));
                        version = Math.max(version, Objects.requireNonNullElse(storedVersion, 0L));
                    }
                }
            }
        } catch (IOException e) {
            LOGGER.warn("Cannot read the versions of the list of masters in {}: {}", prefix, e.toString());
        }
        return version;
    }

    private void storeVersion(Path prefix, long version) {
        try {
            AtomicFiles.createDirectories(directory.orElseThrow());
            AtomicFiles.writeFile(Path.of(prefix + "." + version), ByteString.EMPTY);
        } catch (IOException e) {
            UNSTORED_VERSIONS.merge(prefix, version, Math::max);
            LOGGER.info("Cannot store version {} of the list of masters in {}: {}", version, prefix, e.toString());
        }
    }
}
