package io.roundpack.cli.run;

import io.roundpack.cli.ClusterOptions;
import io.roundpack.cli.Console;
import io.roundpack.model.BadInputException;
import io.roundpack.output.Json;
import io.roundpack.service.client.ClusterClient;
import io.roundpack.service.proto.RunStatus;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "list",
        description = "List the runs of a cluster, oldest first.",
        footer = "  roundpack list --cluster m1:7400,m2:7400,m3:7400")
public final class ListCommand implements Callable<Integer> {
    private static final List<String> COLUMNS =
            List.of("run_id", "state", "stop_reason", "hosts", "lower_bound", "gap", "rounds");

    @Mixin
    private ClusterOptions clusterOptions;

    @Option(names = "--json", description = "Print a JSON array.")
    private boolean json;

    @Override
    public Integer call() throws IOException {
        try (ClusterClient client = clusterOptions.getCluster().openClient()) {
            List<RunStatus> statuses = client.listRuns();
            ClusterSummaries summaries = new ClusterSummaries(client);
            List<Map<String, Object>> runs = statuses.stream()
                    .map(status -> summaries.summarizeRun(status).toFields())
                    .toList();
            if (json) {
                Console.printText(Json.formatDocument(runs));
            } else {
                Console.printTable(RunSummary.listColumns(COLUMNS, runs), runs);
                List<String> caveatRunIds = runs.stream()
                        .filter(run -> run.containsKey(RunSummary.CAVEAT_FIELD))
                        .map(run -> String.valueOf(run.get("run_id")))
                        .toList();
                if (!caveatRunIds.isEmpty()) {
                    Console.printWarning(
                            "Runs " + BadInputException.joinEntries(caveatRunIds) + ": " + RunSummary.CAVEAT);
                }
                statuses.stream()
                        .filter(RunStatus::getDiskFull)
                        .findFirst()
                        .ifPresent(status -> Console.printWarning(status.getCause()));
            }
        }
        return ExitCode.OK;
    }
}
