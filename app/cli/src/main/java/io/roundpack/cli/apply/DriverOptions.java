package io.roundpack.cli.apply;

import io.roundpack.drivers.PlatformDriver;
import io.roundpack.drivers.command.CommandDriver;
import io.roundpack.model.BadInputException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that select a platform. */
final class DriverOptions {
    enum DriverName {
        COMMAND
    }

    @Option(names = "--driver", paramLabel = "NAME", required = true, description = "The platform's driver: command.")
    private DriverName name;

    @Option(
            names = "--command",
            paramLabel = "PROGRAM",
            description = "The path of the program that the command driver runs, without a shell.")
    private @Nullable Path program;

    PlatformDriver createDriver() {
        return switch (name) {
            case COMMAND -> {
                if (program == null) {
                    throw new BadInputException("--driver command requires --command.");
                }
                yield new CommandDriver(program);
            }
        };
    }
}
