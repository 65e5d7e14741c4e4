package io.roundpack.cli.run;

import io.roundpack.api.SolveOptions;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The limit on the gap of the commands that write a result. */
final class MaxGapOption {
    @Option(
            names = "--max-gap",
            paramLabel = "N",
            description =
                    "Exit with status 1 if the hosts exceed the lower bound by more than N. With --minimize cost, N is a cost without its decimal point. The directory keeps it.")
    private @Nullable Integer maxGap;

    SolveOptions applyTo(SolveOptions options) {
        return maxGap == null ? options : options.setMaxGap(maxGap);
    }
}
