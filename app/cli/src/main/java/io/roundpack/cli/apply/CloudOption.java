package io.roundpack.cli.apply;

import io.roundpack.drivers.command.CommandDriver;
import io.roundpack.drivers.openstack.CloudConfig;
import io.roundpack.drivers.openstack.OpenStackDriver;
import java.io.IOException;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The option that selects an OpenStack cloud. */
final class CloudOption {
    @Option(
            names = "--cloud",
            paramLabel = "NAME",
            description = "The entry of OpenStack's clouds.yaml. Default: OS_CLOUD, or else the other OS_ variables.")
    private @Nullable String name;

    boolean isSet() {
        return name != null;
    }

    OpenStackDriver createDriver(Optional<CommandDriver> powerDriver) throws IOException, InterruptedException {
        return new OpenStackDriver(CloudConfig.readConfig(Optional.ofNullable(name), System.getenv()), powerDriver);
    }
}
