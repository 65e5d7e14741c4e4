package io.roundpack.cli.node;

import io.roundpack.cli.Console;
import io.roundpack.cli.StateHome;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;

@Command(
        name = "cluster",
        description = "Start or stop a cluster on this machine, or show, resize, back up or restore any cluster.",
        subcommands = {
            ClusterStartCommand.class,
            ClusterStatusCommand.class,
            ClusterAddMasterCommand.class,
            ClusterRemoveMasterCommand.class,
            ClusterBackupCommand.class,
            ClusterRestoreCommand.class
        },
        footer = {
            "  roundpack cluster start",
            "  roundpack solve instance.vbp --output runs/test --cluster 127.0.0.1:7400",
            "  roundpack cluster stop"
        })
public final class ClusterCommand {
    @Command(
            name = "stop",
            description =
                    "Stop the cluster on this machine. Its runs are kept, and open ones continue at its next start.")
    int stopCluster() throws IOException, InterruptedException {
        try (NodeProcesses processes = new NodeProcesses(StateHome.getClusterDirectory())) {
            int processCount = processes.stopNodes();
            Console.printLine(processCount == 0 ? "No cluster is running." : "Stopped " + processCount + " processes.");
        }
        return ExitCode.OK;
    }
}
