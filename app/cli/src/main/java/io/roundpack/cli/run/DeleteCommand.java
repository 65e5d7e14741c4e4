package io.roundpack.cli.run;

import io.roundpack.api.Backend;
import io.roundpack.api.RunDeletedException;
import io.roundpack.cli.ClusterOptions;
import io.roundpack.cli.Console;
import io.roundpack.model.BadInputException;
import io.roundpack.model.files.FleetIndex;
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
        Map<Backend.Cluster, Set<String>> runIdsByCluster = minAge == null ? findNamedRuns() : findOldRuns(minAge);
        for (Map.Entry<Backend.Cluster, Set<String>> entry : runIdsByCluster.entrySet()) {
            try (ClusterClient client = entry.getKey().openClient()) {
                for (String runId : entry.getValue()) {
                    if (!dryRun) {
                        client.deleteRun(runId);
                    }
                    Console.printLine("Run " + runId + (dryRun ? " would be deleted." : " is deleted."));
                }
            }
        }
        return ExitCode.OK;
    }

    /** Fails before anything is deleted if a name is mistyped or its run is still running. */
    private Map<Backend.Cluster, Set<String>> findNamedRuns() throws IOException {
        Map<Backend.Cluster, Set<String>> runIdsByCluster = new LinkedHashMap<>();
        // A command that was killed may have submitted or deleted only some runs of a fleet.
        Set<String> fleetRunIds = new HashSet<>();
        for (Path name : names) {
            for (RunArgument run : new RunArgument(name, clusterOptions).listRuns()) {
                if (FleetIndex.holdsFleet(name)) {
                    fleetRunIds.add(run.getRunId());
                }
                runIdsByCluster
                        .computeIfAbsent(run.getCluster(), cluster -> new LinkedHashSet<>())
                        .add(run.getRunId());
            }
        }
        for (Map.Entry<Backend.Cluster, Set<String>> entry : runIdsByCluster.entrySet()) {
            try (ClusterClient client = entry.getKey().openClient()) {
                for (String runId : entry.getValue()) {
                    checkStopped(client, runId, fleetRunIds.contains(runId));
                }
            }
        }
        return runIdsByCluster;
    }

    private static void checkStopped(ClusterClient client, String runId, boolean mayBeMissing) throws IOException {
        try {
            if (!client.getRunStatus(runId).hasStop()) {
                throw new IOException("Run " + runId + " is still running. Cancel it first.");
            }
        } catch (IOException e) {
            if (!mayBeMissing || !RunDeletedException.isRunMissing(e)) {
                throw e;
            }
        }
    }

    private Map<Backend.Cluster, Set<String>> findOldRuns(Duration age) throws IOException {
        Backend.Cluster cluster = clusterOptions.getCluster();
        Set<String> runIds = new LinkedHashSet<>();
        try (ClusterClient client = cluster.openClient()) {
            for (RunStatus run : client.listRuns()) {
                if (run.hasStop() && run.getMillisSinceStop() >= age.toMillis()) {
                    runIds.add(run.getRunId());
                }
            }
        }
        if (runIds.isEmpty()) {
            Console.printLine("No run stopped that long ago.");
        }
        return Map.of(cluster, runIds);
    }
}
