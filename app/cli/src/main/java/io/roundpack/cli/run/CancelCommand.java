package io.roundpack.cli.run;

import io.roundpack.api.Backend;
import io.roundpack.api.RunDeletedException;
import io.roundpack.cli.Console;
import io.roundpack.model.BadInputException;
import io.roundpack.output.Stop;
import io.roundpack.service.client.ClusterClient;
import io.roundpack.service.proto.RunStatus;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;

@Command(
        name = "cancel",
        description = "Stop a run on a cluster. It can still be fetched and resumed.",
        footer = "  roundpack cancel 20270108-020000-5f3a9c1e --cluster m1:7400,m2:7400,m3:7400")
public final class CancelCommand implements Callable<Integer> {
    @Mixin
    private RunArgument target;

    @Override
    public Integer call() throws IOException {
        int exitStatus = ExitCode.OK;
        for (RunArgument run : target.listClusterRuns()) {
            Backend.Cluster cluster;
            try {
                cluster = run.getCluster();
            } catch (IOException | BadInputException e) {
                if (target.findFleetDirectory().isEmpty()) {
                    throw e;
                }
                // One cluster's damaged run.pb must not leave the other runs active.
                Console.printError(String.valueOf(e.getMessage()));
                exitStatus = ExitCode.SOFTWARE;
                continue;
            }
            try (ClusterClient client = cluster.openClient()) {
                RunStatus status = client.cancelRun(run.getRunId());
                Console.printLine("Run " + run.getRunId()
                        + (status.hasStop()
                                ? " has stopped: " + Stop.fromStatus(status).formatReason()
                                : " has stopped, and another command has resumed it since."));
            } catch (IOException e) {
                // A command that was killed may have submitted the runs of some clusters only.
                if (!RunDeletedException.isRunMissing(e)) {
                    throw e;
                }
                Console.printError(String.valueOf(e.getMessage()));
                exitStatus = ExitCode.SOFTWARE;
            }
        }
        return exitStatus;
    }
}
