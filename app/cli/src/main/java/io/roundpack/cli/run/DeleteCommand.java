package io.roundpack.cli.run;

import io.roundpack.api.Backend;
import io.roundpack.api.RunDeletedException;
import io.roundpack.cli.ClusterOptions;
import io.roundpack.cli.Console;
import io.roundpack.cli.Durations;
import io.roundpack.formats.output.SiteIndex;
import io.roundpack.model.BadInputException;
import io.roundpack.service.client.ClusterClient;
import io.roundpack.service.proto.RunStatus;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "delete",
        description = "Delete stopped runs from a cluster. Output directories keep their results.",
        footer = {
            "  roundpack delete 20270108-020000-5f3a9c1e --cluster m1:7400,m2:7400,m3:7400",
            "  roundpack delete --older-than 30d --cluster m1:7400,m2:7400,m3:7400"
        })
public final class DeleteCommand implements Callable<Integer> {
    @Parameters(paramLabel = "DIR|RUN_ID", description = "The runs' output directories, or their ids on the cluster.")
    private List<Path> names = new ArrayList<>();

    @Option(
            names = "--older-than",
            converter = Durations.AgeConverter.class,
            paramLabel = "DURATION",
            description = "Delete every run that stopped at least this long ago, such as 30d. 0s selects all of them.")
    private @Nullable Duration minAge;

    @Option(names = "--dry-run", description = "Only print the runs that would be deleted.")
    private boolean dryRun;

    @Mixin
    private ClusterOptions clusterOptions;

    @Override
    public Integer call() throws IOException {
        if (names.isEmpty() == (minAge == null)) {
            throw new BadInputException("Give either the runs to delete or --older-than.");
        }
        Map<Backend.Cluster, List<RunStatus>> runsByCluster = minAge == null ? findNamedRuns() : findOldRuns(minAge);
        int exitStatus = ExitCode.OK;
        for (Map.Entry<Backend.Cluster, List<RunStatus>> entry : runsByCluster.entrySet()) {
            try (ClusterClient client = entry.getKey().openClient()) {
                for (RunStatus run : entry.getValue()) {
                    if (dryRun || client.deleteRun(run, Objects.requireNonNullElse(minAge, Duration.ZERO))) {
                        Console.printLine("Run " + run.getRunId() + (dryRun ? " would be deleted." : " is deleted."));
                    } else if (minAge != null) {
                        Console.printLine("Run " + run.getRunId() + " is kept, because it is no longer that old.");
                    } else {
                        Console.printError("Run " + run.getRunId() + " is kept, because it has just been resumed.");
                        exitStatus = ExitCode.SOFTWARE;
                    }
                }
            }
        }
        return exitStatus;
    }

    /** Fails before anything is deleted if a name is mistyped or its run is still running. */
    private Map<Backend.Cluster, List<RunStatus>> findNamedRuns() throws IOException {
        Map<Backend.Cluster, Set<String>> runIdsByCluster = new LinkedHashMap<>();
        // A command that was killed may have submitted or deleted only some runs of a fleet.
        Set<String> fleetRunIds = new HashSet<>();
        for (Path name : names) {
            for (RunArgument run : new RunArgument(name, clusterOptions).listClusterRuns()) {
                if (SiteIndex.holdsFleet(name)) {
                    fleetRunIds.add(run.getRunId());
                }
                runIdsByCluster
                        .computeIfAbsent(run.getCluster(), cluster -> new LinkedHashSet<>())
                        .add(run.getRunId());
            }
        }
        Map<Backend.Cluster, List<RunStatus>> runsByCluster = new LinkedHashMap<>();
        for (Map.Entry<Backend.Cluster, Set<String>> entry : runIdsByCluster.entrySet()) {
            List<RunStatus> runs = new ArrayList<>();
            try (ClusterClient client = entry.getKey().openClient()) {
                for (String runId : entry.getValue()) {
                    findStoppedRun(client, runId, fleetRunIds.contains(runId)).ifPresent(runs::add);
                }
            }
            runsByCluster.put(entry.getKey(), runs);
        }
        return runsByCluster;
    }

    private static Optional<RunStatus> findStoppedRun(ClusterClient client, String runId, boolean mayBeMissing)
            throws IOException {
        try {
            RunStatus run = client.getRunStatus(runId);
            if (!run.hasStop()) {
                throw new IOException("Run " + runId + " is still running. Cancel it first.");
            }
            return Optional.of(run);
        } catch (IOException e) {
            if (!mayBeMissing || !RunDeletedException.isRunMissing(e)) {
                throw e;
            }
            Console.printLine("Run " + runId + " is not on the cluster.");
            return Optional.empty();
        }
    }

    private Map<Backend.Cluster, List<RunStatus>> findOldRuns(Duration age) throws IOException {
        Backend.Cluster cluster = clusterOptions.getCluster();
        List<RunStatus> runs;
        try (ClusterClient client = cluster.openClient()) {
            runs = client.listRuns().stream()
                    .filter(run -> run.hasStop() && run.getMillisSinceStop() >= age.toMillis())
                    .toList();
        }
        if (runs.isEmpty()) {
            Console.printLine("No run stopped that long ago.");
        }
        return Map.of(cluster, runs);
    }
}
