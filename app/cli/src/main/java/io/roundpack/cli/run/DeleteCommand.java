package io.roundpack.cli.run;

import io.roundpack.cli.Console;
import io.roundpack.service.client.ClusterClient;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;

@Command(
        name = "delete",
        description = "Delete a stopped run from a cluster. Output directories are not changed.",
        footer = "  roundpack delete 20270108-020000-5f3a9c1e --cluster m1:7400,m2:7400,m3:7400")
public final class DeleteCommand implements Callable<Integer> {
    @Mixin
    private RunArgument run;

    @Override
    public Integer call() throws IOException {
        try (ClusterClient client = run.getCluster().openClient()) {
            // Deletion is idempotent, so only the lookup reports a mistyped id.
            client.deleteRun(client.getRunStatus(run.getRunId()).getRunId());
            Console.printLine("Run " + run.getRunId() + " is deleted.");
        }
        return ExitCode.OK;
    }
}
