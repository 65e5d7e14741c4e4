package io.roundpack.migration;

import io.roundpack.model.BadInputException;
import java.util.OptionalInt;

/**
 * What a plan's hosts and memory are worth, in moves. By default the fewest hosts come first, and memory only breaks ties.
 *
 * @param powerOffPrice the most further moves that a plan may make to power off one host
 * @param fewestMoves whether the fewest moves come first, on all the hosts that the run's limit on hosts allows
 * @param costPerGibibyte what each moved GiB of memory adds to a move's cost of 1
 */
public record MovePolicy(OptionalInt powerOffPrice, boolean fewestMoves, double costPerGibibyte) {
    public static final MovePolicy DEFAULT = new MovePolicy(OptionalInt.empty(), false, 0);

    private static final int MAX_COST_PER_GIBIBYTE = 1000;

    public MovePolicy {
        if (powerOffPrice.orElse(0) < 0) {
            throw new BadInputException("power-off-price (" + powerOffPrice.getAsInt() + ") must not be negative.");
        }
        if (powerOffPrice.isPresent() && fewestMoves) {
            throw new BadInputException("power-off-price and fewest-moves exclude each other.");
        }
        if (!(costPerGibibyte >= 0 && costPerGibibyte <= MAX_COST_PER_GIBIBYTE)) {
            throw new BadInputException(
                    "move-cost-per-gib (" + costPerGibibyte + ") must be between 0 and " + MAX_COST_PER_GIBIBYTE + ".");
        }
    }
}
