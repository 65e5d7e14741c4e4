package io.roundpack.apply;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.common.primitives.Doubles;
import io.roundpack.drivers.Action;
import io.roundpack.drivers.PlatformDriver;
import io.roundpack.model.InputOptions;
import io.roundpack.model.input.WorkloadReader;
import io.roundpack.model.schema.ClusterPolicy;
import io.roundpack.model.schema.InputSchema;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;

/**
 * The real platform.
 *
 * @param inputOptions those of the run
 * @param scratchDirectory gets a new directory for each inventory, because the program of a killed apply may still write to its own
 */
record DriverPlatform(
        PlatformDriver driver,
        InputOptions inputOptions,
        Path scratchDirectory,
        FailureFiles failureFiles,
        Duration inventoryTimeout)
        implements Platform {
    @Override
    public Inventory readInventory() throws IOException, InterruptedException {
        Path directory = Files.createTempDirectory(scratchDirectory, "inventory-");
        try {
            Set<Action> runningActions = driver.writeInventory(directory, inventoryTimeout);
            Function<Action, Optional<Attempt.Verdict>> verdicts = failureFiles.readVerdicts();
            InputOptions options = inputOptions.withReading(inputOptions.reading().toBuilder()
                    .setSchema(limitOvercommit())
                    .setSheet(null)
                    .setHostsSheet(null)
                    .setHostsFile(
                            directory.resolve(PlatformDriver.HOSTS_FILE_NAME).toString())
                    .build());
            return new Inventory(
                    WorkloadReader.readObservation(directory.resolve(PlatformDriver.VMS_FILE_NAME), options),
                    driver.getMaxOvercommit(),
                    runningActions,
                    driver.listsAllMigrations(),
                    driver.derivesLabelsFromHost(),
                    move -> verdicts.apply(move)
                            .filter(verdict -> verdict.kind() == ApplyEvent.Kind.FAILED)
                            .map(Attempt.Verdict::detail)
                            .or(() -> driver.findFailure(move)),
                    verdicts);
        } finally {
            MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
        }
    }

    /** Returns the run's schema with each overcommit that the platform has lowered since. */
    private InputSchema limitOvercommit() {
        InputSchema schema = inputOptions.reading().schema();
        InputSchema.Builder builder = schema.toBuilder();
        driver.getMaxOvercommit().forEach((cluster, maxFactors) -> {
            ClusterPolicy policy = schema.clusters()
                    .getOrDefault(cluster, new ClusterPolicy(Map.of(), Map.of(), null, null, null, null));
            Map<String, String> factors = new LinkedHashMap<>(policy.overcommit());
            maxFactors.forEach((resource, maxFactor) -> {
                Double factor = Doubles.tryParse(
                        factors.getOrDefault(resource, inputOptions.overcommit().getOrDefault(resource, "1")));
                if (factor != null && factor > maxFactor) {
                    factors.put(resource, BigDecimal.valueOf(maxFactor).toPlainString());
                }
            });
            if (!factors.equals(policy.overcommit())) {
                builder.setClusterPolicy(
                        cluster,
                        new ClusterPolicy(
                                factors,
                                policy.headroom(),
                                policy.minHosts(),
                                policy.spareHosts(),
                                policy.toleratedFailures(),
                                policy.objective()));
            }
        });
        return builder.build();
    }

    @Override
    public void prepareAction(Action action) throws IOException {
        failureFiles.markUnsent(action);
    }

    @Override
    public void performAction(Action action, Duration timeout) throws IOException, InterruptedException {
        failureFiles.performAction(driver, action, timeout);
    }
}
