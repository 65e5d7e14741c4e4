package io.roundpack.cli.apply;

import io.roundpack.drivers.PlatformDriver;
import io.roundpack.drivers.command.CommandDriver;
import io.roundpack.model.BadInputException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options that select a platform. */
final class DriverOptions {
    enum DriverName {
        COMMAND,
        OPENSTACK
    }

    @Option(
            names = "--driver",
            paramLabel = "NAME",
            required = true,
            description = "The platform's driver: command or openstack.")
    private DriverName name;

    @Option(
            names = "--command",
            paramLabel = "PROGRAM",
            description =
                    "The path of the program that the command driver runs, without a shell. With openstack, it only powers hosts.")
    private @Nullable Path program;

    @Mixin
    private CloudOption cloud = new CloudOption();

    PlatformDriver createDriver() throws IOException, InterruptedException {
        return switch (name) {
            case COMMAND -> {
                if (program == null) {
                    throw new BadInputException("--driver command requires --command.");
                }
                if (cloud.isSet()) {
                    throw new BadInputException("--cloud requires --driver openstack.");
                }
                yield new CommandDriver(program);
            }
            case OPENSTACK -> cloud.createDriver(Optional.ofNullable(program).map(CommandDriver::new));
        };
    }
}
