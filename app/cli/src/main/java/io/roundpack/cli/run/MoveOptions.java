package io.roundpack.cli.run;

import io.roundpack.api.SolveOptions;
import io.roundpack.migration.MoveLimits;
import io.roundpack.migration.MovePolicy;
import java.util.OptionalInt;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that decide among the plans for an input with current hosts. The run keeps them. */
final class MoveOptions {
    @Option(
            names = "--max-moves",
            paramLabel = "N",
            description = "Find the fewest hosts that N rows of migrations.csv reach. Exit status 1 if no plan does.")
    private @Nullable Integer maxMoves;

    @Option(
            names = "--max-parallel-moves",
            paramLabel = "N",
            description = "The most moves to or from one host in one step. Default: ${DEFAULT-VALUE}.")
    private int maxParallelMoves = MoveLimits.DEFAULT_MAX_PARALLEL_MOVES;

    @Option(
            names = "--power-off-price",
            paramLabel = "N",
            description = "Power off a host only if that costs at most N more moves. Default: at any cost.")
    private @Nullable Integer powerOffPrice;

    @Option(
            names = "--fewest-moves",
            description = "Deliver the fewest moves on the hosts of --max-hosts, or else on those that are on.")
    private boolean fewestMoves;

    @Option(
            names = "--move-cost-per-gib",
            paramLabel = "MOVES",
            description = "What each moved GiB of memory costs: with 0.01, 100 GiB count as one more move. By default,"
                    + " memory only decides among plans with equal moves.")
    private double costPerGibibyte;

    void applyTo(SolveOptions options) {
        options.setMaxParallelMoves(maxParallelMoves)
                .setMovePolicy(new MovePolicy(
                        powerOffPrice == null ? OptionalInt.empty() : OptionalInt.of(powerOffPrice),
                        fewestMoves,
                        costPerGibibyte));
        if (maxMoves != null) {
            options.setMaxMoves(maxMoves);
        }
    }
}
