package io.roundpack.cli.run;

import io.roundpack.cli.Console;
import io.roundpack.result.ClaimLimits;
import io.roundpack.service.client.ClusterClient;
import io.roundpack.service.client.ClusterUnreachableException;
import io.roundpack.service.proto.RunDefinition;
import io.roundpack.service.proto.RunStatus;
import java.io.IOException;

/** Summarizes the runs of one cluster. That takes the definition of a run that a release up to 0.3.0 has stored. */
final class ClusterSummaries {
    private final ClusterClient client;
    private boolean timedOut;

    ClusterSummaries(ClusterClient client) {
        this.client = client;
    }

    /** Omits the last round if the definition is needed and cannot be read. */
    RunSummary summarizeRun(RunStatus status) {
        if (status.hasSharesLimits() || !status.hasLastManifest()) {
            return RunSummary.fromCluster(status);
        }
        RunStatus.Builder completed = status.toBuilder().clearLastManifest();
        try {
            if (!timedOut) {
                RunDefinition definition = ClaimLimits.completeDefinition(client.getRunDefinition(status.getRunId()));
                completed
                        .setLastManifest(status.getLastManifest())
                        .setHostsDiffer(definition.getHostsDiffer())
                        .setMovesLimited(definition.getMovesLimited())
                        .setSharesLimits(definition.getSharesLimits());
                if (definition.hasBoundLimit()) {
                    completed.setBoundLimit(definition.getBoundLimit());
                }
            }
        } catch (IOException e) {
            timedOut = e instanceof ClusterUnreachableException;
            Console.printWarning("Cannot read the input of run " + status.getRunId() + ". " + e.getMessage());
        }
        return RunSummary.fromCluster(completed.build());
    }
}
