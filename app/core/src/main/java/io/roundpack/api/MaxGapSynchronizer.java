package io.roundpack.api;

import io.grpc.Deadline;
import io.roundpack.output.OutputDirectory;
import io.roundpack.output.proto.RunFile;
import io.roundpack.service.client.ClusterClient;
import io.roundpack.service.client.GapChanges;
import io.roundpack.service.proto.GapChange;
import io.roundpack.service.proto.RunStatus;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.List;
import java.util.OptionalInt;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Exchanges the changes of the limit on the gap between a directory and its cluster. Only that of a resume raises the limit of another
 * directory, and of two changes whose order is unknown the lower applies. See journal/bug-later-max-gap-stays-in-one-directory.md.
 */
final class MaxGapSynchronizer {
    private static final Logger LOGGER = LoggerFactory.getLogger(MaxGapSynchronizer.class);

    private MaxGapSynchronizer() {}

    /** Applies the {@code maxGap} of a command that opens {@code runFile}. Without one, an unsent change is that of an earlier command. */
    static void applyOption(RunFile.Builder runFile, OptionalInt maxGap, boolean lowersOnly) {
        runFile.setMaxGapChangeDelayed(maxGap.isEmpty() && runFile.hasUnsentMaxGapChange());
        maxGap.ifPresent(runFile::setMaxGap);
        if (maxGap.isPresent() && runFile.hasCluster()) {
            // A change that only lowers the other directories does not lift an unsent limit from them.
            int sharedMaxGap = lowersOnly && runFile.hasUnsentMaxGapChange()
                    ? Math.min(
                            maxGap.getAsInt(), runFile.getUnsentMaxGapChange().getMaxGap())
                    : maxGap.getAsInt();
            runFile.setUnsentMaxGapChange(GapChange.newBuilder()
                    .setChangeId(ClusterResumption.createResumeId())
                    .setMaxGap(sharedMaxGap)
                    .setLowersOnly(lowersOnly));
        }
    }

    /** Adopts the changes in {@code status}, and sends the unsent one of {@code directory} by {@code deadline}. */
    static void synchronizeLimit(ClusterClient client, OutputDirectory directory, RunStatus status, Deadline deadline)
            throws IOException {
        adoptLimit(directory, status);
        try {
            storeLimit(client, directory, status, deadline);
        } catch (IOException e) {
            logUnsentLimit(directory, e);
            // An attached command goes on to see changes that are later than its own. An interrupted one has ended.
            RunFile stored = directory.getRunFile();
            if (!(e instanceof InterruptedIOException) && !stored.getMaxGapChangeDelayed()) {
                directory.writeRunFile(
                        stored.toBuilder().setMaxGapChangeDelayed(true).build());
            }
        }
    }

    /** Applies the changes in {@code status} that {@code directory} has not seen, in their order. */
    static void adoptLimit(OutputDirectory directory, RunStatus status) throws IOException {
        RunFile stored = directory.getRunFile();
        List<GapChange> changes = status.getGapLimit().getChangesList();
        int firstIndex = GapChanges.listIds(changes).indexOf(stored.getMaxGapChangeId()) + 1;
        if (firstIndex == changes.size()) {
            return;
        }
        // A cluster that was restored from a backup has changes from before the lost one.
        // A change that a full log has merged looks the same.
        boolean hasLostChange = firstIndex == 0 && stored.getMaxGapChangeId() != 0;
        RunFile.Builder runFile = stored.toBuilder();
        int maxGap = directory.getMaxGap().orElse(Integer.MAX_VALUE);
        // A release up to 0.5.0 stores its limit without an id.
        boolean hasUnorderedChange = stored.getMaxGapChangeId() == 0
                && !stored.hasUnsentMaxGapChange()
                && (!stored.getDefinition().hasMaxGap()
                        || maxGap != stored.getDefinition().getMaxGap());
        int upperBound = hasLostChange || hasUnorderedChange ? maxGap : Integer.MAX_VALUE;
        GapChange unsent = stored.getUnsentMaxGapChange();
        for (GapChange change : changes.subList(firstIndex, changes.size())) {
            if (!runFile.hasUnsentMaxGapChange()) {
                maxGap = GapChanges.applyChange(change, maxGap);
            } else if (change.getChangeId() == unsent.getChangeId()) {
                runFile.clearUnsentMaxGapChange().clearMaxGapChangeDelayed();
            } else if (stored.getMaxGapChangeDelayed()) {
                maxGap = Math.min(unsent.getMaxGap(), GapChanges.applyChange(change, maxGap));
                runFile.getUnsentMaxGapChangeBuilder().setLowersOnly(true);
            }
            runFile.setMaxGapChangeId(change.getChangeId());
        }
        directory.writeRunFile(runFile.setMaxGap(Math.min(maxGap, upperBound)).build());
    }

    /** Sends the unsent limit of {@code directory}, if any, to the cluster that it records. */
    static void sendLimit(OutputDirectory directory) {
        RunFile stored = directory.getRunFile();
        if (stored.hasUnsentMaxGapChange() && Backend.readSettings(stored) instanceof Backend.Cluster cluster) {
            try (ClusterClient client = cluster.openClient()) {
                RunStatus status = client.getRunStatus(stored.getDefinition().getRunId());
                synchronizeLimit(client, directory, status, client.createDeadline());
            } catch (IOException e) {
                logUnsentLimit(directory, e);
            }
        }
    }

    private static void storeLimit(ClusterClient client, OutputDirectory directory, RunStatus status, Deadline deadline)
            throws IOException {
        RunStatus current = status;
        while (directory.getRunFile().hasUnsentMaxGapChange()) {
            current = client.setMaxGap(current, directory.getRunFile().getUnsentMaxGapChange(), deadline);
            adoptLimit(directory, current);
        }
    }

    /** A cluster of an earlier release, or with full disks, still delivers its result. */
    private static void logUnsentLimit(OutputDirectory directory, IOException cause) {
        LOGGER.warn(
                "The cluster may lack the new --max-gap, which the next resume or fetch of {} sends: {}",
                directory.getPath(),
                cause.getMessage());
    }
}
