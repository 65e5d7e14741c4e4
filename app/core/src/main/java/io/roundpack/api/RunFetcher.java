package io.roundpack.api;

import io.roundpack.api.ClusterExecution.StartMode;
import io.roundpack.output.OutputDirectory;
import io.roundpack.output.RunResult;
import io.roundpack.output.Stop;
import io.roundpack.output.proto.RunFile;
import io.roundpack.runtime.JavaCommand;
import io.roundpack.service.client.ClusterClient;
import io.roundpack.service.client.RunFollower;
import io.roundpack.service.proto.RunDefinition;
import io.roundpack.service.proto.RunStatus;
import java.io.IOException;
import java.nio.file.Path;

/** Copies a run from a cluster into an output directory. */
final class RunFetcher {
    private RunFetcher() {}

    /** Implements {@link Run#fetch}. */
    static RunResult fetchRun(Backend.Cluster cluster, String runId, Path outputDirectory) throws IOException {
        JavaCommand.checkVectorModule();
        boolean exists = OutputDirectory.holdsRun(outputDirectory);
        if (exists) {
            RunFile stored = OutputDirectory.readRunFile(outputDirectory);
            exists = stored.hasCluster() && stored.getDefinition().getRunId().equals(runId);
        }
        try (ClusterClient client = cluster.openClient()) {
            RunDefinition definition = client.getRunDefinition(runId);
            RunStatus status = client.getRunStatus(runId);
            RunFile runFile = RunFiles.createRunFile(
                    definition,
                    cluster,
                    System.currentTimeMillis() + status.getRemainingMillis(),
                    status.getMaxRound(),
                    status.getMaxWorkerSeconds());
            try (OutputDirectory directory = exists
                    ? OutputDirectory.openRun(outputDirectory, runFile)
                    : OutputDirectory.createRun(outputDirectory, runFile)) {
                RunSetup setup = new RunSetup(
                        RunSetup.parseWorkload(definition),
                        runFile,
                        cluster,
                        StartMode.RESUME,
                        System.nanoTime(),
                        client,
                        directory,
                        null);
                ResultWriter writer = new ResultWriter(setup, setup.createDeadlines());
                RunFollower follower = new RunFollower(client, runId, directory.getStore(), () -> {});
                return writer.writeResult(definition, Stop.fromStatus(follower.copyResult()));
            }
        }
    }
}
