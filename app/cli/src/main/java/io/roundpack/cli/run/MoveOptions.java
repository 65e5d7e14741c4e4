package io.roundpack.cli.run;

import io.roundpack.api.SolveOptions;
import io.roundpack.formats.table.NumberParser;
import io.roundpack.formats.table.QuantityText;
import io.roundpack.migration.MoveLimits;
import io.roundpack.migration.MovePolicy;
import io.roundpack.model.BadInputException;
import io.roundpack.model.LinkSpeeds;
import io.roundpack.model.ScheduleLimits;
import io.roundpack.model.Unit;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.OptionalLong;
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
            names = "--max-total-parallel-moves",
            paramLabel = "N",
            description = "The most moves of one step in a cluster. Default: no limit.")
    private @Nullable Integer maxTotalParallelMoves;

    @Option(
            names = "--window",
            paramLabel = "DURATION",
            description =
                    "Find the fewest hosts that the moves reach in this estimated time, such as 2h. Exit status 1 if"
                            + " no plan fits.")
    private @Nullable Duration window;

    @Option(
            names = "--link-speed",
            paramLabel = "SPEED",
            description = "The bandwidth for migrations of each host without a link_speed, such as 25Gbit/s.")
    private @Nullable String linkSpeed;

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
                        costPerGibibyte))
                .setScheduleLimits(new ScheduleLimits(
                        Optional.ofNullable(window),
                        maxTotalParallelMoves == null ? OptionalInt.empty() : OptionalInt.of(maxTotalParallelMoves),
                        linkSpeed == null ? OptionalLong.empty() : OptionalLong.of(parseLinkSpeed(linkSpeed))));
        if (maxMoves != null) {
            options.setMaxMoves(maxMoves);
        }
    }

    private static long parseLinkSpeed(String option) {
        QuantityText text = QuantityText.splitQuantity(option);
        BigDecimal number = NumberParser.parseOptionNumber(text.number());
        return (number == null ? OptionalLong.empty() : LinkSpeeds.convertSpeed(number, Unit.findUnit(text.unit())))
                .orElseThrow(() -> new BadInputException(
                        "link-speed (" + BadInputException.quoteText(option) + ") " + LinkSpeeds.REQUIREMENT));
    }
}
