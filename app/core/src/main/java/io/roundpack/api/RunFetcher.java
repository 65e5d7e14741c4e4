package io.roundpack.api;

import io.roundpack.api.ClusterExecution.StartMode;
import io.roundpack.engine.StopReason;
import io.roundpack.output.OutputDirectory;
import io.roundpack.output.ResultFiles;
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
import java.util.Optional;
import java.util.OptionalInt;

/** Copies a run from a cluster into an output directory. */
final class RunFetcher {
    private RunFetcher() {}

    /** Implements {@link Run#fetch}. */
    static RunResult fetchRun(Backend.Cluster cluster, String runId, Path outputDirectory, OptionalInt newMaxGap)
            throws IOException {
        JavaCommand.checkVectorModule();
        Optional<RunFile> stored = OutputDirectory.holdsRun(outputDirectory)
                ? Optional.of(OutputDirectory.readRunFile(outputDirectory))
                        .filter(file -> file.hasCluster()
                                && file.getDefinition().getRunId().equals(runId))
                : Optional.empty();
        try (ClusterClient client = cluster.openClient()) {
            RunDefinition definition = client.getRunDefinition(runId);
            RunStatus status = client.getRunStatus(runId);
            RunFile.Builder builder = RunFiles.createRunFile(
                    definition,
                    cluster,
                    System.currentTimeMillis() + status.getRemainingMillis(),
                    status.getMaxRound(),
                    status.getMaxWorkerSeconds())
                    .toBuilder();
            stored.filter(RunFile::hasMaxGap).ifPresent(file -> builder.setMaxGap(file.getMaxGap()));
            newMaxGap.ifPresent(builder::setMaxGap);
            RunFile runFile = builder.build();
            try (OutputDirectory directory = stored.isPresent()
                    ? OutputDirectory.openRun(outputDirectory, runFile)
                    : OutputDirectory.createRun(outputDirectory, runFile)) {
                OutputDirectory.recordSubmission(directory.getPath());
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
                Stop stop = Stop.fromStatus(follower.copyResult());
                // A run has no round while it is queued, nor if it was cancelled then.
                if (directory.getStore().countCommits() == 0 && stop.reason() != StopReason.FAILED) {
                    ClusterExecution.computeInitialRound(follower, definition.getSpec());
                }
                ResultFiles files = new ResultFiles(directory, definition);
                Optional<RunResult> storedResult = files.readResult(setup.workload())
                        .filter(result -> result.maxGap().equals(directory.getMaxGap()));
                return storedResult.isPresent() && status.hasStop() && files.matchesStop(storedResult.get(), stop)
                        ? storedResult.get()
                        : writer.writeResult(definition, stop);
            }
        }
    }
}
