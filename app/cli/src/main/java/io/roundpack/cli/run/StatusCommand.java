package io.roundpack.cli.run;

import com.google.common.base.Strings;
import io.roundpack.cli.Console;
import io.roundpack.engine.StopReason;
import io.roundpack.output.DirectoryStatus;
import io.roundpack.output.Json;
import io.roundpack.output.OutputDirectory;
import io.roundpack.output.Stop;
import io.roundpack.service.client.ClusterClient;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.Callable;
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
        Map<String, Object> fields = run.findDirectory().isPresent()
                ? describeDirectory(run.findDirectory().orElseThrow())
                : describeClusterRun();
        if (json) {
            Console.printText(Json.formatDocument(fields));
        } else {
            fields.values().removeIf(""::equals);
            fields.forEach((name, value) ->
                    Console.printLine(Strings.padEnd(name.replace('_', ' ') + ":", LABEL_WIDTH, ' ') + value));
        }
        return ExitCode.OK;
    }

    private Map<String, Object> describeClusterRun() throws IOException {
        Map<String, Object> fields =
                readClusterSummary(ClusterClient.DEFAULT_TIMEOUT).toFields();
        String runId = run.getRunId();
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
        DirectoryStatus status = DirectoryStatus.readStatus(directory);
        RunSummary local = RunSummary.fromDirectory(status, directory);
        RunSummary summary = local;
        boolean optimal =
                local.stop().filter(stop -> stop.reason() == StopReason.OPTIMAL).isPresent();
        if (status.runFile().hasCluster() && !status.locked() && !optimal) {
            try {
                summary = readClusterSummary(CLUSTER_TIMEOUT);
            } catch (IOException e) {
                Console.printWarning(
                        "This is the state of the output directory, not of the cluster. " + e.getMessage());
            }
        }
        boolean needsFetch = !summary.active()
                && !(summary.stop().equals(local.stop()) && summary.lastRound().equals(local.lastRound()));
        Map<String, Object> fields = summary.toFields();
        fields.put(
                "log_path",
                OutputDirectory.getLogFile(directory).toAbsolutePath().toString());
        if (status.locked() || needsFetch) {
            fields.put("next_command", Console.formatCommand(needsFetch ? "fetch" : "status", directory));
        } else if (summary.lastRound().isEmpty() && status.lastRound().isPresent()) {
            // The audit rejected the ledger, so the run cannot be resumed.
            fields.put("next_command", Console.formatCommand("verify", directory));
        } else {
            StopReason reason = summary.stop().map(Stop::reason).orElse(StopReason.DETACHED);
            fields.put("next_command", StopText.suggestCommand(reason, summary.remainingMillis() <= 0, directory));
        }
        return fields;
    }

    private RunSummary readClusterSummary(Duration timeout) throws IOException {
        try (ClusterClient client = run.getCluster().openClient(timeout)) {
            return RunSummary.fromCluster(client.getRunStatus(run.getRunId()));
        }
    }
}
