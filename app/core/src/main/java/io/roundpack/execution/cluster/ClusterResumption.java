package io.roundpack.execution.cluster;

import io.grpc.Deadline;
import io.roundpack.output.OutputDirectory;
import io.roundpack.output.proto.RunFile;
import io.roundpack.output.proto.SettingsChange;
import io.roundpack.service.client.ClusterClient;
import io.roundpack.service.client.ClusterUnreachableException;
import io.roundpack.service.client.RunFollower;
import io.roundpack.service.proto.RunMetadata;
import io.roundpack.service.proto.RunStatus;
import io.roundpack.setup.SettingsChanges;
import java.io.IOException;
import java.security.SecureRandom;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One resume of a run on its cluster, which takes effect once however often it is attempted. It applies the unsent changes
 * of run.pb to the limits that the cluster has.
 */
public final class ClusterResumption {
    private final ClusterClient client;
    private final OutputDirectory directory;
    private final List<SettingsChange> changes;
    private final long resumeId;

    /** The precondition of every attempt. */
    private @Nullable RunStatus observed;

    private boolean acknowledged;

    ClusterResumption(ClusterClient client, OutputDirectory directory) {
        this.client = client;
        this.directory = directory;
        changes = directory.getRunFile().getUnsentChangesList();
        resumeId = changes.isEmpty()
                ? createResumeId()
                : changes.get(changes.size() - 1).getResumeId();
    }

    public static long createResumeId() {
        return new SecureRandom().nextLong();
    }

    long getResumeId() {
        return resumeId;
    }

    /** @throws ClusterUnreachableException if the call must be repeated */
    synchronized void resumeRun(Deadline searchDeadline) throws IOException {
        String runId = directory.getRunFile().getDefinition().getRunId();
        while (!acknowledged) {
            if (observed == null) {
                RunStatus current = client.getRunStatus(runId);
                RunFollower.checkHistory(current, directory.getStore());
                observed = current;
            }
            RunStatus status = observed;
            if (!status.getResumeIdsList().contains(resumeId)) {
                List<SettingsChange> unsent = listUnsentChanges(status);
                client.resumeRun(
                        status,
                        resumeId,
                        SettingsChanges.changesDeadline(unsent) ? searchDeadline : null,
                        SettingsChanges.applyChanges(getLimits(status), unsent));
                status = client.getRunStatus(runId);
            }
            if (status.getResumeIdsList().contains(resumeId)
                    || status.getResumeIdsList().equals(observed.getResumeIdsList())) {
                recordStatus(status);

                acknowledged = true;
            } else {
                // Another resume came first and left the run open, so any stop since then is not for this one to undo.
                observed = status.toBuilder().clearStop().build();
            }
        }
    }

    /** Keeps the changes that the cluster has declined, for a later resume. */
    private void recordStatus(RunStatus status) throws IOException {
        RunMetadata limits = getLimits(status);
        List<SettingsChange> unsent = listUnsentChanges(status);
        if (!SettingsChanges.changesDeadline(unsent)
                && SettingsChanges.applyChanges(limits, unsent).equals(limits)) {
            unsent = List.of();
        }
        RunFile runFile = SettingsChanges.applyChanges(directory.getRunFile().toBuilder(), limits, unsent)
                .clearUnsentChanges()
                .addAllUnsentChanges(unsent)
                .build();
        if (!runFile.equals(directory.getRunFile())) {
            directory.writeRunFile(runFile);
        }
    }

    /** An earlier command may have ended between the cluster's change and its response. */
    private List<SettingsChange> listUnsentChanges(RunStatus status) {
        int firstIndex = changes.size();
        while (firstIndex > 0
                && !status.getResumeIdsList()
                        .contains(changes.get(firstIndex - 1).getResumeId())) {
            firstIndex--;
        }
        return changes.subList(firstIndex, changes.size());
    }

    private static RunMetadata getLimits(RunStatus status) {
        return RunMetadata.newBuilder()
                .setMaxRound(status.getMaxRound())
                .setMaxWorkerSeconds(status.getMaxWorkerSeconds())
                .build();
    }
}
