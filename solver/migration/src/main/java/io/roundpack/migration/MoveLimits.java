package io.roundpack.migration;

import io.roundpack.model.BadInputException;
import io.roundpack.model.MemoryResource;
import io.roundpack.model.ScheduleLimits;
import io.roundpack.model.Workload;
import java.util.OptionalInt;

/**
 * The limits on the moves of a plan, and what they are worth.
 *
 * @param maxMoves the greatest number of rows in migrations.csv
 * @param maxParallelMoves the greatest number of moves to or from one host in one step
 */
public record MoveLimits(OptionalInt maxMoves, int maxParallelMoves, MovePolicy policy, ScheduleLimits schedule) {
    public static final int DEFAULT_MAX_PARALLEL_MOVES = 2;
    public static final MoveLimits DEFAULT = new MoveLimits(OptionalInt.empty(), DEFAULT_MAX_PARALLEL_MOVES);

    public MoveLimits(OptionalInt maxMoves, int maxParallelMoves) {
        this(maxMoves, maxParallelMoves, MovePolicy.DEFAULT);
    }

    public MoveLimits(OptionalInt maxMoves, int maxParallelMoves, MovePolicy policy) {
        this(maxMoves, maxParallelMoves, policy, ScheduleLimits.NONE);
    }

    public MoveLimits {
        if (maxMoves.orElse(0) < 0) {
            throw new BadInputException("max-moves (" + maxMoves.getAsInt() + ") must not be negative.");
        }
        if (maxParallelMoves < 1) {
            throw new BadInputException("max-parallel-moves (" + maxParallelMoves + ") must be positive.");
        }
    }

    /** Throws a {@link BadInputException} if {@code workload} lacks what an option refers to. */
    public void checkWorkload(Workload workload) {
        if (workload.getObjectiveUnit().isCost()
                && (policy.fewestMoves() || policy.powerOffPrice().isPresent())) {
            throw new BadInputException((policy.fewestMoves() ? "fewest-moves" : "power-off-price")
                    + " weighs moves against hosts, so it excludes --minimize cost. Limit the moves with --max-moves.");
        }
        checkCurrentHosts(workload, "max-moves", maxMoves.isPresent());
        checkCurrentHosts(workload, "power-off-price", policy.powerOffPrice().isPresent());
        checkCurrentHosts(workload, "fewest-moves", policy.fewestMoves());
        checkCurrentHosts(workload, "move-cost-per-gib", policy.costPerGibibyte() > 0);
        checkCurrentHosts(workload, "window", schedule.window().isPresent());
        if (policy.costPerGibibyte() > 0) {
            MemoryResource.requireUnit(workload, "move-cost-per-gib");
        }
        schedule.checkWorkload(workload);
    }

    /** Returns whether a limit on the number or the duration of the moves may exclude a plan. */
    public boolean limitsPlans() {
        return maxMoves.isPresent() || schedule.window().isPresent();
    }

    private static void checkCurrentHosts(Workload workload, String option, boolean isSet) {
        if (isSet && !workload.hasCurrentHosts()) {
            throw new BadInputException(option + " requires current hosts, but the input has no current_host column.");
        }
    }
}
