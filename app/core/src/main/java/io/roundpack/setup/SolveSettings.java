package io.roundpack.setup;

import io.roundpack.api.Backend;
import io.roundpack.engine.plan.PlanningOptions;
import io.roundpack.migration.MoveLimits;
import io.roundpack.records.packing.SolverParameters;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.function.UnaryOperator;

/** The values of a {@code SolveOptions} when a run is created or opened. That class validates and documents them. */
public record SolveSettings(
        Optional<Duration> deadline,
        Duration elapsedTime,
        OptionalInt maxRounds,
        OptionalInt maxWorkerSeconds,
        OptionalInt maxHosts,
        OptionalInt maxGap,
        Backend.Selector backendSelector,
        OptionalInt workerCount,
        MoveLimits moveLimits,
        boolean sharesLimits,
        boolean keepsReachedLimits,
        Duration siteReserve,
        Map<String, String> labels,
        String submissionId,
        long seed,
        boolean usesAllWorkers,
        boolean heuristicsDisabled,
        SolverParameters solverParameters,
        boolean clusterRequired,
        UnaryOperator<PlanningOptions> planningOverride) {}
