package io.roundpack.cli.run;

import com.google.common.base.Strings;
import com.google.common.base.Throwables;
import com.google.common.util.concurrent.Uninterruptibles;
import io.roundpack.api.Backend;
import io.roundpack.api.RunDeletedException;
import io.roundpack.cli.Console;
import io.roundpack.cli.Timeouts;
import io.roundpack.engine.StopReason;
import io.roundpack.formats.output.SiteIndex;
import io.roundpack.model.BadInputException;
import io.roundpack.output.DirectoryStatus;
import io.roundpack.output.Json;
import io.roundpack.output.OutputDirectory;
import io.roundpack.output.Stop;
import io.roundpack.result.ResultFiles;
import io.roundpack.service.client.ClusterClient;
import io.roundpack.service.proto.RunStatus;
import io.roundpack.site.HostClusterTasks;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "status",
        description = "Show the state of a run, its best result and the next command.",
        footer = {
            "  roundpack status runs/tonight --json",
            "  roundpack status 20270108-020000-5f3a9c1e --cluster m1:7400,m2:7400,m3:7400"
        })
public final class StatusCommand implements Callable<Integer> {
    /** Long enough for a failover. After it, the output directory's own state is shown. */
    private static final Duration CLUSTER_TIMEOUT = Duration.ofSeconds(5);

    private static final int LABEL_WIDTH = 20;

    @Mixin
    private RunArgument run;

    @Option(names = "--json", description = "Print one JSON object.")
    private boolean json;

    @Override
    public Integer call() throws IOException {
        if (run.findFleetDirectory().isPresent()) {
            return printFleet(run.findFleetDirectory().orElseThrow());
        }
        printFields(
                run.findDirectory().isPresent()
                        ? describeDirectory(run.findDirectory().orElseThrow())
                        : describeClusterRun());
        return ExitCode.OK;
    }

    /** Returns the exit status. */
    private int printFleet(Path directory) throws IOException {
        SiteIndex index = SiteIndex.readIndex(directory);
        List<RunState> states = readStates(run.listRuns(), /* checksFinalRuns= */ false);
        if (states.stream().anyMatch(RunState::needsFetch)
                && states.stream().anyMatch(state -> state.nextCommand().contains("verify"))) {
            // A fetch also needs the runs whose results are final.
            states = readStates(run.listRuns(), /* checksFinalRuns= */ true);
        }
        states = SiteStatus.limitClaims(directory, index, states);
        List<Map<String, Object>> clusters = new ArrayList<>();
        for (RunState state : states) {
            Map<String, Object> cluster = new LinkedHashMap<>();
            String name = index.clusterNames().get(clusters.size());
            cluster.put("name", json ? name : BadInputException.quoteText(name));
            cluster.putAll(state.summary().toFields());
            clusters.add(cluster);
        }
        Optional<String> mismatch = SiteStatus.findMismatch(directory, index, states);
        if (mismatch.isPresent()) {
            // The totals then state only this failure.
            states = List.of(new RunState(RunSummary.fromReadFailure(mismatch.get()), List.of("verify")));
        }
        Map<String, Object> fields = SiteStatus.combineStates(directory, index, states);
        if (!index.listRefusedClusters().isEmpty()) {
            fields.replace("status", "feasible");
            fields.put(
                    "refused_clusters",
                    index.listRefusedClusters().stream()
                            .map(cluster -> json ? cluster.name() : BadInputException.quoteText(cluster.name()))
                            .toList());
        }
        if (json) {
            fields.put("clusters", clusters);
        }
        printFields(fields);
        if (!json) {
            Console.printTable(
                    RunSummary.listColumns(
                            List.of("name", "state", "hosts", "lower_bound", "gap", "rounds", "run_id"), clusters),
                    clusters);
        }
        List<String> errors = states.stream()
                .map(RunState::summary)
                .filter(RunSummary::isUnreadable)
                .map(RunSummary::cause)
                .toList();
        errors.forEach(Console::printError);
        return errors.isEmpty() ? ExitCode.OK : ExitCode.SOFTWARE;
    }

    /** Each run may wait for an unreachable cluster, so many do at once. */
    private static List<RunState> readStates(List<RunArgument> runs, boolean checksFinalRuns) throws IOException {
        ExecutorService executor = Executors.newFixedThreadPool(HostClusterTasks.MAX_THREAD_COUNT);
        try {
            List<Future<RunState>> futures = runs.stream()
                    .map(run -> executor.submit(() -> {
                        try {
                            return readState(run, checksFinalRuns);
                        } catch (IOException | BadInputException e) {
                            return new RunState(
                                    RunSummary.fromReadFailure(String.valueOf(e.getMessage())), List.of("verify"));
                        }
                    }))
                    .toList();
            List<RunState> states = new ArrayList<>();
            for (Future<RunState> future : futures) {
                states.add(Uninterruptibles.getUninterruptibly(future));
            }
            return states;
        } catch (ExecutionException e) {
            Throwable cause = Objects.requireNonNull(e.getCause());
            Throwables.throwIfUnchecked(cause);
            throw new IOException(cause.getMessage(), cause);
        } finally {
            executor.shutdown();
        }
    }

    private void printFields(Map<String, Object> fields) throws IOException {
        if (json) {
            Console.printText(Json.formatDocument(fields));
        } else {
            fields.values().removeIf(""::equals);
            fields.forEach((name, value) ->
                    Console.printLine(Strings.padEnd(name.replace('_', ' ') + ":", LABEL_WIDTH, ' ') + value));
        }
    }

    private Map<String, Object> describeClusterRun() throws IOException {
        String runId = run.getRunId();
        Map<String, Object> fields = readClusterSummary(
                        run.getCluster(), runId, ClusterClient.DEFAULT_TIMEOUT, Optional.empty())
                .toFields();
        fields.put(
                "next_command",
                Console.formatCommand(
                        "fetch",
                        runId,
                        "--output",
                        runId,
                        "--cluster",
                        run.getCluster().formatMasters()));
        return fields;
    }

    private Map<String, Object> describeDirectory(Path directory) throws IOException {
        RunState state = readState(run, /* checksFinalRun= */ false);
        Map<String, Object> fields = state.summary().toFields();
        fields.put(
                "log_path",
                OutputDirectory.getLogFile(directory).toAbsolutePath().toString());
        fields.put("next_command", StopText.formatCommand(state.nextCommand(), directory));
        return fields;
    }

    /** If {@code checksFinalRun}, the deletion of a run from its cluster is also detected if the result is final. */
    private static RunState readState(RunArgument run, boolean checksFinalRun) throws IOException {
        Path directory = run.findDirectory().orElseThrow();
        DirectoryStatus status = DirectoryStatus.readStatus(directory);
        RunSummary local = RunSummary.fromDirectory(status, directory);
        RunSummary summary = local;
        // The cluster knows neither a rejected bound nor the plan that was delivered.
        boolean isRejected = local.lastRound().isEmpty() && status.lastRound().isPresent();
        boolean isFinal =
                local.stop().filter(stop -> StopText.isFinal(stop.reason())).isPresent();
        if (status.runFile().hasCluster() && (!isFinal || checksFinalRun) && !isRejected) {
            try {
                // A resume may have replaced run.pb since it was read.
                RunSummary remote = readClusterSummary(
                        run.getCluster(status.runFile()),
                        status.runFile().getDefinition().getRunId(),
                        Timeouts.addStartUpTime(CLUSTER_TIMEOUT),
                        Optional.of(local));
                summary = isFinal ? local : remote;
            } catch (IOException e) {
                if (RunDeletedException.isRunMissing(e)
                        && !status.locked()
                        && OutputDirectory.wasSubmitted(directory)) {
                    List<String> command = new ArrayList<>(
                            StopText.selectCommand(StopReason.DETACHED, !isFinal && local.remainingMillis() <= 0));
                    command.addAll(RunState.LOCAL_BACKEND_OPTION);
                    return new RunState(local.withCause(RunDeletedException.describeMissingRun(e)), command);
                }
                Console.printWarning(
                        "This is the state of the output directory, not of the cluster. " + e.getMessage());
            }
        }
        Optional<StopReason> stopReason = summary.stop().map(Stop::reason);
        // After a failure, the files may keep an earlier result.
        boolean hasResult = summary.lastRound().equals(local.lastRound())
                && (stopReason.equals(local.stop().map(Stop::reason))
                        || (stopReason.equals(Optional.of(StopReason.FAILED))
                                && Files.exists(directory.resolve(ResultFiles.RESULT_FILE_NAME))));
        boolean needsFetch = !summary.active() && !hasResult;
        if (status.locked() || needsFetch) {
            return new RunState(summary, List.of(status.locked() ? "status" : "fetch"));
        }
        if (summary.lastRound().isEmpty() && status.lastRound().isPresent()) {
            // The audit rejected the ledger, so the run cannot be resumed.
            return new RunState(summary, List.of("verify"));
        }
        StopReason reason = stopReason.orElse(StopReason.DETACHED);
        return new RunState(summary, StopText.selectCommand(reason, summary.remainingMillis() <= 0));
    }

    /** The cluster decides the state. {@code local} adds what only a client knows of the same round. */
    private static RunSummary readClusterSummary(
            Backend.Cluster cluster, String runId, Duration timeout, Optional<RunSummary> local) throws IOException {
        try (ClusterClient client = cluster.openClient(timeout)) {
            RunStatus status = client.getRunStatus(runId);
            RunSummary remote = new ClusterSummaries(client).summarizeRun(status);
            return local.map(status.getCommitCount() == 0 ? remote::withInitialRound : remote::withResult)
                    .orElse(remote);
        }
    }
}
