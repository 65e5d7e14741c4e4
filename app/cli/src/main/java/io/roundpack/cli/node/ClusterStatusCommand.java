package io.roundpack.cli.node;

import com.google.common.base.Ascii;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Lists;
import com.google.common.net.HostAndPort;
import io.roundpack.api.Backend;
import io.roundpack.batch.cluster.scheduler.ClusterStatus.WorkerHealth;
import io.roundpack.cli.ClusterOptions;
import io.roundpack.cli.Console;
import io.roundpack.cli.Timeouts;
import io.roundpack.output.Json;
import io.roundpack.service.client.ClusterClient;
import io.roundpack.service.client.ClusterSnapshot;
import io.roundpack.service.proto.MasterStatus;
import io.roundpack.service.proto.WorkerGroup;
import io.roundpack.service.proto.WorkerList;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "status",
        description = "Show the masters and workers of a cluster. Exits with status 1 if it cannot solve a run.",
        footer = "  roundpack cluster status --cluster m1:7400,m2:7400,m3:7400")
final class ClusterStatusCommand implements Callable<Integer> {
    @Mixin
    private ClusterOptions clusterOptions;

    @Option(names = "--workers", description = "List every worker process, instead of their totals.")
    private boolean listsWorkers;

    @Option(names = "--json", description = "Print one JSON object.")
    private boolean json;

    @Override
    public Integer call() throws IOException {
        Backend.Cluster cluster = clusterOptions.getCluster();
        ClusterSnapshot snapshot;
        List<Map<String, Object>> workers;
        try (ClusterClient client = cluster.openClient()) {
            snapshot = client.getSnapshot(Timeouts.addStartUpTime(ClusterClient.SNAPSHOT_TIMEOUT));
            // Without a leader there are no groups, and no call would be answered.
            workers = listsWorkers && !snapshot.getWorkerGroups().isEmpty()
                    ? client.listWorkers().getWorkersList().stream()
                            .sorted(Comparator.comparing(WorkerList.Worker::getName))
                            .map(ClusterStatusCommand::describeWorker)
                            .toList()
                    : Lists.transform(snapshot.getWorkerGroups(), ClusterStatusCommand::describeWorkers);
        }
        boolean canCommit = switch (snapshot.getHealth()) {
            case HEALTHY, DEGRADED -> true;
            case FULL, UNAVAILABLE -> false;
        };
        boolean lacksWorkers = canCommit && !hasUsableWorker(snapshot);
        String health = lacksWorkers
                ? "no_workers"
                : Ascii.toLowerCase(snapshot.getHealth().name());
        List<Map<String, Object>> masters = new ArrayList<>();
        snapshot.masters().forEach((address, status) -> masters.add(describeMaster(address, status)));
        if (json) {
            Console.printText(
                    Json.formatDocument(ImmutableMap.of("health", health, "masters", masters, "workers", workers)));
        } else {
            Console.printLine("The cluster at " + cluster.formatMasters()
                    + (lacksWorkers ? " has no worker that can take a task" : " is " + health) + ".\n");
            Console.printTable(
                    List.of(
                            "address",
                            "role",
                            "code_version",
                            "term",
                            "applied_index",
                            "active_runs",
                            "queued_runs",
                            "disk_free_mib",
                            "problem"),
                    masters);
            Console.printLine(workers.isEmpty() ? "\nNo worker is connected to a leader." : "\nWorkers:");
            if (!workers.isEmpty()) {
                Console.printTable(List.copyOf(workers.get(0).keySet()), workers);
            }
        }
        return canCommit && !lacksWorkers ? ExitCode.OK : ExitCode.SOFTWARE;
    }

    /** A worker of a follower's code version counts, because a rolling upgrade restarts the leader last. */
    private static boolean hasUsableWorker(ClusterSnapshot snapshot) {
        List<String> codeVersions = snapshot.masters().values().stream()
                .map(MasterStatus::getCodeVersion)
                .toList();
        return snapshot.getWorkerGroups().stream()
                .anyMatch(group -> codeVersions.contains(group.getCodeVersion())
                        && Ascii.equalsIgnoreCase(group.getHealth(), WorkerHealth.AVAILABLE.name()));
    }

    private static Map<String, Object> describeMaster(HostAndPort address, MasterStatus status) {
        return ImmutableMap.of(
                "address",
                address.toString(),
                "role",
                status.getRole(),
                "code_version",
                status.getCodeVersion(),
                "term",
                status.getTerm(),
                "applied_index",
                status.getAppliedIndex(),
                "fetched_packs",
                status.getFetchedPackCount(),
                "active_runs",
                status.getActiveRunCount(),
                "queued_runs",
                status.getQueuedRunCount(),
                "disk_free_mib",
                status.getDiskFreeBytes() >> 20,
                "problem",
                status.getProblem());
    }

    private static Map<String, Object> describeWorker(WorkerList.Worker worker) {
        return ImmutableMap.of(
                "name", worker.getName(),
                "health", worker.getHealth(),
                "code_version", worker.getCodeVersion(),
                "slots", worker.getSlotCount(),
                "running_tasks", worker.getAttemptCount());
    }

    private static Map<String, Object> describeWorkers(WorkerGroup group) {
        return ImmutableMap.of(
                "health", group.getHealth(),
                "code_version", group.getCodeVersion(),
                "processes", group.getProcessCount(),
                "slots", group.getSlotCount());
    }
}
