package io.roundpack.cli.apply;

import static io.roundpack.model.ShellArguments.quoteArgument;

import io.roundpack.cli.Console;
import io.roundpack.drivers.PlatformDriver;
import io.roundpack.drivers.openstack.OpenStackDriver;
import io.roundpack.model.BadInputException;
import io.roundpack.store.AtomicFiles;
import io.roundpack.store.FileTransaction;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "export",
        description = "Write the VMs, hosts and rules of a platform as the input of solve.",
        footer = "  roundpack export --driver openstack --cloud production --output inventory")
public final class ExportCommand implements Callable<Integer> {
    private static final Duration TIMEOUT = Duration.ofMinutes(30);

    enum DriverName {
        OPENSTACK
    }

    @Option(names = "--driver", paramLabel = "NAME", required = true, description = "The platform's driver: openstack.")
    @SuppressWarnings("NullAway.Init")
    private DriverName name;

    @Option(
            names = "--output",
            paramLabel = "DIR",
            required = true,
            description = "The directory for vms.csv, hosts.csv and schema.yaml, none of which may exist.")
    @SuppressWarnings("NullAway.Init")
    private Path directory;

    @Mixin
    private CloudOption cloud = new CloudOption();

    @Override
    public Integer call() throws IOException, InterruptedException {
        Path vms = directory.resolve(PlatformDriver.VMS_FILE_NAME);
        Path hosts = directory.resolve(PlatformDriver.HOSTS_FILE_NAME);
        Path schema = directory.resolve(OpenStackDriver.SCHEMA_FILE_NAME);
        for (Path file : List.of(vms, hosts, schema)) {
            if (Files.exists(file)) {
                throw new BadInputException("--output already holds " + file + ". Name a new directory.");
            }
        }
        Map<String, byte[]> files = switch (name) {
            case OPENSTACK -> cloud.createDriver(Optional.empty()).exportFiles(TIMEOUT);
        };
        AtomicFiles.createDirectories(directory);
        try (FileTransaction transaction = new FileTransaction(directory)) {
            for (Map.Entry<String, byte[]> file : files.entrySet()) {
                transaction.stageFile(directory.resolve(file.getKey()), file.getValue());
            }
            transaction.commitFiles();
        }
        Console.printLine("Wrote the inventory. To plan it: roundpack solve " + quoteArgument(vms.toString())
                + " --hosts " + quoteArgument(hosts.toString()) + " --schema " + quoteArgument(schema.toString())
                + " --output DIR");
        return ExitCode.OK;
    }
}
