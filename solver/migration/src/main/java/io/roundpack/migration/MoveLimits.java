package io.roundpack.migration;

import io.roundpack.model.BadInputException;
import java.util.OptionalInt;

/**
 * The limits on the moves of a plan.
 *
 * @param maxMoves the greatest number of rows in migrations.csv
 * @param maxParallelMoves the greatest number of moves to or from one host in one step
 */
public record MoveLimits(OptionalInt maxMoves, int maxParallelMoves) {
    public static final int DEFAULT_MAX_PARALLEL_MOVES = 2;
    public static final MoveLimits DEFAULT = new MoveLimits(OptionalInt.empty(), DEFAULT_MAX_PARALLEL_MOVES);

    public MoveLimits {
        if (maxMoves.orElse(0) < 0) {
            throw new BadInputException("max-moves (" + maxMoves.getAsInt() + ") must not be negative.");
        }
        if (maxParallelMoves < 1) {
            throw new BadInputException("max-parallel-moves (" + maxParallelMoves + ") must be positive.");
        }
    }
}
