package io.roundpack.api;

import io.grpc.Deadline;
import io.roundpack.output.OutputDirectory;
import io.roundpack.output.proto.MaxGapChange;
import io.roundpack.output.proto.RunFile;
import io.roundpack.service.client.ClusterClient;
import io.roundpack.service.proto.GapLimit;
import io.roundpack.service.proto.RunStatus;
import java.io.IOException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Exchanges the limit on the gap between a directory and its cluster, so that no directory of a run accepts a gap above the last limit
 * that any was given. See journal/bug-later-max-gap-stays-in-one-directory.md.
 */
final class MaxGapSynchronizer {
    private static final Logger LOGGER = LoggerFactory.getLogger(MaxGapSynchronizer.class);

    private MaxGapSynchronizer() {}

    /** Sets a limit that the cluster has yet to receive. */
    static void changeLimit(RunFile.Builder runFile, int maxGap, MaxGapChange change) {
        runFile.setMaxGap(maxGap);
        if (runFile.hasCluster()) {
            runFile.setMaxGapChangeId(ClusterResumption.createResumeId()).setUnsentMaxGapChange(change);
        }
    }

    /** Sends the unsent limit of {@code directory} by {@code deadline}, or else adopts that of {@code status}. */
    static void synchronizeLimit(ClusterClient client, OutputDirectory directory, RunStatus status, Deadline deadline)
            throws IOException {
        adoptLimit(directory, status);
        if (directory.getRunFile().hasUnsentMaxGapChange()) {
            try {
                storeLimit(client, directory, status, deadline);
            } catch (IOException e) {
                logUnsentLimit(directory, e);
            }
        }
    }

    /** Applies a change in {@code status} that {@code directory} has not seen, unless its own is still unsent. */
    static void adoptLimit(OutputDirectory directory, RunStatus status) throws IOException {
        RunFile stored = directory.getRunFile();
        GapLimit limit = status.getGapLimit();
        long lastChangeId =
                status.hasGapLimit() ? limit.getChangeIds(limit.getChangeIdsCount() - 1) : stored.getMaxGapChangeId();
        if (lastChangeId != stored.getMaxGapChangeId()
                && (!stored.hasUnsentMaxGapChange() || hasChange(status, stored))) {
            directory.writeRunFile(stored.toBuilder()
                    .setMaxGap(limit.getMaxGap())
                    .setMaxGapChangeId(lastChangeId)
                    .clearUnsentMaxGapChange()
                    .build());
        }
    }

    /** Sends the unsent limit of {@code directory}, if any, to the cluster that it records. */
    static void sendLimit(OutputDirectory directory) {
        RunFile stored = directory.getRunFile();
        if (stored.hasUnsentMaxGapChange() && Backend.readSettings(stored) instanceof Backend.Cluster cluster) {
            try (ClusterClient client = cluster.openClient()) {
                storeLimit(
                        client,
                        directory,
                        client.getRunStatus(stored.getDefinition().getRunId()),
                        client.createDeadline());
            } catch (IOException e) {
                logUnsentLimit(directory, e);
            }
        }
    }

    private static void storeLimit(ClusterClient client, OutputDirectory directory, RunStatus status, Deadline deadline)
            throws IOException {
        RunFile stored = directory.getRunFile();
        RunStatus current = status;
        while (!hasChange(current, stored)) {
            current = client.setMaxGap(
                    current, selectClusterLimit(stored, current), stored.getMaxGapChangeId(), deadline);
        }
        directory.writeRunFile(
                directory.getRunFile().toBuilder().clearUnsentMaxGapChange().build());
    }

    /** A cluster of an earlier release, or with full disks, still delivers its result. */
    private static void logUnsentLimit(OutputDirectory directory, IOException cause) {
        LOGGER.warn(
                "The cluster may lack the new --max-gap, which the next resume or fetch of {} sends: {}",
                directory.getPath(),
                cause.getMessage());
    }

    private static boolean hasChange(RunStatus status, RunFile stored) {
        return status.getGapLimit().getChangeIdsList().contains(stored.getMaxGapChangeId());
    }

    private static int selectClusterLimit(RunFile stored, RunStatus status) {
        if (stored.getUnsentMaxGapChange() == MaxGapChange.MAX_GAP_CHANGE_REPLACE) {
            return stored.getMaxGap();
        }
        int firstLimit =
                stored.getDefinition().hasMaxGap() ? stored.getDefinition().getMaxGap() : Integer.MAX_VALUE;
        return Math.min(
                stored.getMaxGap(), status.hasGapLimit() ? status.getGapLimit().getMaxGap() : firstLimit);
    }
}
