package io.roundpack.execution.cluster;

import com.google.common.io.Closer;
import io.roundpack.api.Backend;
import io.roundpack.deadline.CpuPermit;
import io.roundpack.deadline.RunDeadlines;
import io.roundpack.deadline.WriteTime;
import io.roundpack.engine.StopReason;
import io.roundpack.execution.cluster.ClusterExecution.StartMode;
import io.roundpack.model.Workload;
import io.roundpack.output.OutputDirectory;
import io.roundpack.output.RunResult;
import io.roundpack.output.Stop;
import io.roundpack.output.proto.RunFile;
import io.roundpack.result.DeliveredResult;
import io.roundpack.result.Delivery;
import io.roundpack.result.ResultBuilder;
import io.roundpack.result.ResultFiles;
import io.roundpack.result.ResultProducer;
import io.roundpack.runtime.JavaCommand;
import io.roundpack.service.client.ClusterClient;
import io.roundpack.service.client.DataLossException;
import io.roundpack.service.client.RunFollower;
import io.roundpack.service.proto.RunDefinition;
import io.roundpack.service.proto.RunStatus;
import io.roundpack.setup.RunFiles;
import io.roundpack.setup.RunSetup;
import io.roundpack.site.SiteDirectory;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.function.Consumer;

/** Copies a run from a cluster into an output directory. */
public final class RunFetcher {
    private RunFetcher() {}

    /** Implements {@code Run.fetch}. */
    public static RunResult fetchRun(Backend.Cluster cluster, String runId, Path outputDirectory, OptionalInt newMaxGap)
            throws IOException {
        try (Closer closer = Closer.create()) {
            List<OutputDirectory> opened = new ArrayList<>();
            Delivery delivery = fetchRun(
                    cluster, runId, outputDirectory, newMaxGap, directory -> opened.add(closer.register(directory)));
            try (CpuPermit unused = CpuPermit.acquire(
                    RunDeadlines.LATE_SPARE_TIME,
                    delivery.reported().plan().getWorkload().getVms().size())) {
                return new ResultFiles(opened.get(0)).publishResult(applyMoveShare(opened.get(0), delivery));
            }
        }
    }

    /**
     * The run of one cluster has the whole limit on the moves of its input. Outside that input's directory nothing sums the
     * clusters, so the run gets an equal share.
     */
    private static Delivery applyMoveShare(OutputDirectory directory, Delivery delivery) throws IOException {
        Workload workload = delivery.reported().plan().getWorkload();
        int clusterCount = workload.getSource().clusterCount();
        OptionalInt maxMoves = delivery.reported()
                .moves()
                .map(moves -> moves.limits().maxMoves())
                .orElse(OptionalInt.empty());
        if (clusterCount == 1
                || maxMoves.isEmpty()
                || delivery.hasFailed()
                || delivery.delivered().record().hasMaxMoves()
                || SiteDirectory.isListedRun(directory.getPath())) {
            return delivery;
        }
        return Delivery.of(new ResultBuilder(directory, workload)
                .limitMoves(delivery.delivered(), maxMoves.getAsInt() / clusterCount));
    }

    /**
     * As {@code Run.fetch}, but publishes neither the result nor the changes of an existing run.pb.
     *
     * @param owner receives the directory once it is open. It closes the directory.
     */
    public static Delivery fetchRun(
            Backend.Cluster cluster,
            String runId,
            Path outputDirectory,
            OptionalInt newMaxGap,
            Consumer<OutputDirectory> owner)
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
            Workload workload = RunSetup.parseWorkload(definition);
            RunFile.Builder builder = createRunFile(cluster, definition, workload, status, stored);
            newMaxGap.ifPresent(builder::setMaxGap);
            RunFile runFile = builder.build();
            OutputDirectory directory = stored.isPresent()
                    ? OutputDirectory.openRun(outputDirectory, stored.get(), stored.get())
                    : OutputDirectory.createRun(outputDirectory, runFile);
            owner.accept(directory);
            directory.deferRunFile(runFile);
            directory.recordSubmission();
            RunSetup setup = new RunSetup(
                    workload,
                    runFile,
                    cluster,
                    StartMode.RESUME,
                    System.nanoTime(),
                    System.currentTimeMillis(),
                    client.createDeadline(),
                    client,
                    directory,
                    WriteTime.fromSyncTime(0),
                    null);
            RunDeadlines deadlines = setup.createDeadlines();
            // The run's deadline does not apply to this command.
            ResultProducer producer = new ResultProducer(setup, deadlines.extendTo(RunDeadlines.LATE_SPARE_TIME));
            RunFollower follower = new RunFollower(client, runId, directory.getStore(), () -> {});
            Stop stop = copyRounds(follower);
            // A run has no round while it is queued, nor if it was cancelled or failed then.
            if (directory.getStore().countCommits() == 0) {
                ClusterExecution.computeInitialRound(follower, definition.getSpec());
            }

            // The stored result counts only if it is that of the last round, which may have just been copied.
            var unused = directory.getRoundLog().appendNewRounds();
            ResultBuilder results = new ResultBuilder(directory, workload);
            DeliveredResult earlier = results.readLastRoundResult().orElse(null);
            if (earlier == null) {
                return stop.reason() == StopReason.DETACHED
                        ? producer.buildInterimResult(definition, stop)
                        : producer.buildResult(definition, stop);
            }
            RunResult result = earlier.result();
            if (results.isUpToDate(earlier)
                    && directory.getRoundLog().getRejection().isEmpty()
                    && status.hasStop()
                    && results.matchesStop(result, stop)
                    && (deadlines.cutoff().isExpired() || !result.bound().isOwed())) {
                return Delivery.of(earlier);
            }
            // Only the stored stop records that the command which wrote it cancelled the run.
            return producer.buildResult(
                    definition,
                    stop.isRemoteCancellation() && result.stop().reason() == StopReason.CANCELLED
                            ? result.stop()
                            : stop);
        }
    }

    /** A round that the cluster has lost costs only itself and the later ones. */
    private static Stop copyRounds(RunFollower follower) throws IOException {
        try {
            return Stop.fromStatus(follower.copyResult());
        } catch (DataLossException e) {
            return new Stop(StopReason.FAILED, String.valueOf(e.getMessage()));
        }
    }

    /** Takes the limits from the cluster, and keeps what only the {@code stored} run file knows. */
    private static RunFile.Builder createRunFile(
            Backend.Cluster cluster,
            RunDefinition definition,
            Workload workload,
            RunStatus status,
            Optional<RunFile> stored) {
        // The cluster knows only the end of the search, which precedes the deadline by a reserve.
        long searchEndMillis = System.currentTimeMillis() + status.getRemainingMillis();
        long deadlineMillis = stored.map(RunFile::getDeadlineUnixMillis)
                .filter(millis -> millis >= searchEndMillis)
                .orElseGet(() -> status.getRemainingMillis() > 0
                        ? RunDeadlines.addReserve(searchEndMillis, workload, Duration.ZERO)
                        : searchEndMillis);
        RunFile.Builder runFile = RunFiles.createRunFile(
                definition, cluster, deadlineMillis, status.getMaxRound(), status.getMaxWorkerSeconds())
                .toBuilder();
        stored.filter(file -> file.getDeadlineUnixMillis() == deadlineMillis)
                .ifPresent(file -> runFile.setSiteReserveMillis(file.getSiteReserveMillis()));
        stored.filter(RunFile::hasMaxGap).ifPresent(file -> runFile.setMaxGap(file.getMaxGap()));

        stored.ifPresent(file -> runFile.addAllUnsentChanges(file.getUnsentChangesList()));
        return runFile;
    }
}
