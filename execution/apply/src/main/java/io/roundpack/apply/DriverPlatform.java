package io.roundpack.apply;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.roundpack.drivers.Action;
import io.roundpack.drivers.PlatformDriver;
import io.roundpack.model.InputOptions;
import io.roundpack.model.input.WorkloadReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Set;

/**
 * The real platform.
 *
 * @param inputOptions those of the run
 * @param scratchDirectory gets a new directory for each inventory, because the program of a killed apply may still write to its own
 */
record DriverPlatform(
        PlatformDriver driver, InputOptions inputOptions, Path scratchDirectory, Duration inventoryTimeout)
        implements Platform {
    @Override
    public Inventory readInventory() throws IOException, InterruptedException {
        Path directory = Files.createTempDirectory(scratchDirectory, "inventory-");
        try {
            Set<Action> runningActions = driver.writeInventory(directory, inventoryTimeout);
            InputOptions options = inputOptions.withReading(inputOptions.reading().toBuilder()
                    .setIsObservation(true)
                    .setSheet(null)
                    .setHostsSheet(null)
                    .setHostsFile(
                            directory.resolve(PlatformDriver.HOSTS_FILE_NAME).toString())
                    .build());
            return new Inventory(
                    WorkloadReader.readFleet(directory.resolve(PlatformDriver.VMS_FILE_NAME), options),
                    runningActions,
                    driver.listsAllMigrations(),
                    driver.derivesLabelsFromHost());
        } finally {
            MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
        }
    }

    @Override
    public void performAction(Action action, Duration timeout) throws IOException, InterruptedException {
        driver.performAction(action, timeout);
    }
}
