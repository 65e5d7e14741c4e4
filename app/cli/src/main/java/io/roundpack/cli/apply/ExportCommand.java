package io.roundpack.cli.apply;

import static io.roundpack.model.ShellArguments.quoteArgument;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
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
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "export",
        description = "Write the VMs, hosts and rules of a platform as the input of solve.",
        footer = {
            "  roundpack export --driver openstack --cloud production --output inventory",
            "  roundpack export --driver command --command ./libvirt-driver --output inventory"
        })
public final class ExportCommand implements Callable<Integer> {
    private static final Duration TIMEOUT = Duration.ofMinutes(30);

    @Mixin
    private DriverOptions driverOptions = new DriverOptions();

    @Option(
            names = "--output",
            paramLabel = "DIR",
            required = true,
            description = "The directory for vms.csv, hosts.csv and OpenStack's schema.yaml, none of which may exist.")
    @SuppressWarnings("NullAway.Init")
    private Path directory;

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
        Map<String, byte[]> files;
        try (PlatformDriver driver = driverOptions.createDriver()) {
            files = driver instanceof OpenStackDriver cloud ? cloud.exportFiles(TIMEOUT) : readInventory(driver);
        }
        AtomicFiles.createDirectories(directory);
        try (FileTransaction transaction = new FileTransaction(directory)) {
            for (Map.Entry<String, byte[]> file : files.entrySet()) {
                transaction.stageFile(directory.resolve(file.getKey()), file.getValue());
            }
            transaction.commitFiles();
        }
        String input = quoteArgument(vms.toString()) + " --hosts " + quoteArgument(hosts.toString());
        Console.printLine("Wrote the inventory. To plan it: roundpack solve " + input
                + (files.containsKey(OpenStackDriver.SCHEMA_FILE_NAME)
                        ? " --schema " + quoteArgument(schema.toString())
                        : "")
                + " --output DIR");
        return ExitCode.OK;
    }

    /** The driver writes to a temporary directory, so that one which fails leaves no incomplete table in the output. */
    private static Map<String, byte[]> readInventory(PlatformDriver driver) throws IOException, InterruptedException {
        Path temporaryDirectory = Files.createTempDirectory("roundpack-export-");
        try {
            var unused = driver.writeInventory(temporaryDirectory, TIMEOUT);
            Map<String, byte[]> files = new HashMap<>();
            for (String name : List.of(PlatformDriver.VMS_FILE_NAME, PlatformDriver.HOSTS_FILE_NAME)) {
                Path file = temporaryDirectory.resolve(name);
                if (Files.notExists(file)) {
                    throw new IOException("The action inventory of --command did not write " + name + ".");
                }
                files.put(name, Files.readAllBytes(file));
            }
            return files;
        } finally {
            MoreFiles.deleteRecursively(temporaryDirectory, RecursiveDeleteOption.ALLOW_INSECURE);
        }
    }
}
