package io.roundpack.cli.node;

import io.roundpack.api.Backend;
import io.roundpack.cli.ClusterOptions;
import io.roundpack.cli.Console;
import io.roundpack.model.BadInputException;
import io.roundpack.store.replicated.backup.BackupFile;
import io.roundpack.store.replicated.backup.BackupReport;
import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
        name = "backup",
        description = "Write all runs of a running cluster to a new file that only you can read.",
        footer = "  roundpack cluster backup monday.backup --cluster m1:7400,m2:7400,m3:7400")
final class ClusterBackupCommand implements Callable<Integer> {
    /** Each attempt first waits for a leader. */
    private static final int MAX_ATTEMPT_COUNT = 5;

    @Parameters(paramLabel = "FILE", description = "The backup to create. An existing file is never replaced.")
    private Path file;

    @Mixin
    private ClusterOptions clusterOptions;

    @Override
    public Integer call() throws IOException {
        if (!Files.isDirectory(file.toAbsolutePath().resolveSibling(""))) {
            throw new BadInputException("The parent directory of " + file + " does not exist.");
        }
        BackupReport report;
        try {
            report = downloadBackup(clusterOptions.getCluster());
        } catch (FileAlreadyExistsException e) {
            throw new BadInputException(e.getFile() + " exists. Give the backup a new name.", e);
        }
        Console.printLine("Wrote " + describeContent(report) + " to "
                + (report.gaps().isEmpty() ? file : BackupFile.getIncompleteFile(file)) + ".");
        if (!report.gaps().isEmpty()) {
            report.gaps().forEach(Console::printWarning);
            throw new IOException("The backup is incomplete, since no master that answers could read all data of these"
                    + " runs. Keep your earlier backups. This one restores only with --allow-incomplete.");
        }
        return ExitCode.OK;
    }

    static String describeContent(BackupReport report) {
        return report.runCount() + (report.runCount() == 1 ? " run" : " runs") + " with " + report.roundCount()
                + (report.roundCount() == 1 ? " round" : " rounds");
    }

    private BackupReport downloadBackup(Backend.Cluster cluster) throws IOException {
        return LeaderCalls.callLeader(
                cluster,
                MAX_ATTEMPT_COUNT,
                failure -> Console.printWarning(failure + ". Starting again."),
                (leader, credentials) -> BackupFile.downloadBackup(leader, credentials, file));
    }
}
