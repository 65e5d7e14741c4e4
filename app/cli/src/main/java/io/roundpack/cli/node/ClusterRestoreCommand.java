package io.roundpack.cli.node;

import static com.google.common.collect.ImmutableMap.toImmutableMap;

import com.google.common.net.HostAndPort;
import io.roundpack.cli.Console;
import io.roundpack.cli.StateHome;
import io.roundpack.model.BadInputException;
import io.roundpack.service.master.RunHeaders;
import io.roundpack.store.replicated.backup.BackupReport;
import io.roundpack.store.replicated.backup.ClusterRestore;
import io.roundpack.store.replicated.backup.InvalidBackupException;
import java.io.IOException;
import java.nio.file.DirectoryNotEmptyException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.OptionalInt;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "restore",
        description = "Create the data directory of one master of a new cluster from a backup. Start the other masters"
                + " with empty directories.",
        footer = {
            "  roundpack cluster restore monday.backup --data /var/lib/roundpack-restored",
            "  roundpack cluster restore monday.backup --masters 3"
        })
final class ClusterRestoreCommand implements Callable<Integer> {
    @Parameters(
            paramLabel = "BACKUP",
            description = "A file of cluster backup, or the data directory of a stopped master. It is not changed.")
    private Path backup;

    @Option(
            names = "--data",
            paramLabel = "DIR",
            description = "A new or empty directory. Default: that of the first master of cluster start.")
    private @Nullable Path dataDirectory;

    @Option(
            names = "--masters",
            paramLabel = "1|3|5",
            description = "The size of the new cluster. Default: that of the backup's cluster.")
    private @Nullable Integer masterCount;

    @Option(
            names = "--allow-incomplete",
            description = "Restore the intact runs and rounds of a backup that lacks others, and list those.")
    private boolean allowsGaps;

    @Override
    public Integer call() throws IOException {
        ClusterStartCommand.validateMasterCount(masterCount);
        if (!Files.exists(backup)) {
            throw new BadInputException("The backup " + backup + " does not exist.");
        }
        if (dataDirectory == null) {
            restoreLocalCluster();
            return ExitCode.OK;
        }
        if (Files.isRegularFile(dataDirectory)) {
            throw new BadInputException("--data (" + dataDirectory + ") is a file, expected a directory.");
        }
        BackupReport report = restoreBackup(dataDirectory);
        Console.printLine(
                report.masterCount() == 1
                        ? "Start its single master with --data " + dataDirectory + "."
                        : "Start one of its " + report.masterCount() + " masters with --data " + dataDirectory
                                + ", and the others with new, empty directories. They copy the runs, so restore nothing"
                                + " for them. Keep the backup until cluster status reports no problem.");
        Console.printLine(
                "The backup lacks the certificates that were revoked after it. If there are any, first append the"
                        + " authority's revoked.txt to that of the masters.");
        return ExitCode.OK;
    }

    private void restoreLocalCluster() throws IOException {
        if (Files.exists(StateHome.getMastersFile())) {
            throw new BadInputException(StateHome.getClusterDirectory() + " holds a cluster. Stop it and rename that"
                    + " directory, set ROUNDPACK_HOME to another directory, or pass --data.");
        }
        BackupReport report = restoreBackup(StateHome.getClusterDirectory().resolve(StateHome.getInitialMasterName(0)));
        HostAndPort address = StateHome.DEFAULT_ADDRESS;
        StateHome.writeLocalMasters(IntStream.range(0, report.masterCount())
                .boxed()
                .collect(toImmutableMap(
                        StateHome::getInitialMasterName,
                        index -> HostAndPort.fromParts(address.getHost(), address.getPort() + index))));
        Console.printLine("To start it: " + Console.formatCommand("cluster", "start"));
    }

    private BackupReport restoreBackup(Path directory) throws IOException {
        try {
            BackupReport report = ClusterRestore.restoreBackup(
                    backup,
                    directory,
                    masterCount == null ? OptionalInt.empty() : OptionalInt.of(masterCount),
                    allowsGaps,
                    RunHeaders::isWellFormed);
            report.gaps().forEach(Console::printWarning);
            Console.printLine("Restored " + ClusterBackupCommand.describeContent(report) + " to " + directory
                    + ", as a new cluster.");
            return report;
        } catch (DirectoryNotEmptyException e) {
            throw new BadInputException(
                    directory + " is not empty, and a restore replaces nothing. Pass a new directory as --data.", e);
        } catch (InvalidBackupException e) {
            throw new BadInputException(String.valueOf(e.getMessage()), e);
        }
    }
}
