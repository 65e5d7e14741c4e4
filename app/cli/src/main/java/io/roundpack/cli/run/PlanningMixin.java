package io.roundpack.cli.run;

import io.roundpack.engine.plan.PlanningOptions;
import io.roundpack.model.BadInputException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The switches of {@link PlanningOptions}. They are stored with the run, because they determine its rounds. */
final class PlanningMixin {
    static final String HEADING = "%nPlanning options, for measurements:%n";

    @Option(
            names = "--launch-cost",
            paramLabel = "DURATION",
            description = "The job launch time that rounds are planned for. Default: the backend's.")
    private @Nullable Duration launchCost;

    @Option(names = "--min-budget", paramLabel = "DURATION", description = "The least work per worker and round.")
    private @Nullable Duration minBudget;

    @Option(names = "--max-budget", paramLabel = "DURATION", description = "The most work per worker and round.")
    private @Nullable Duration maxBudget;

    @Option(
            names = "--frontier-limit",
            paramLabel = "BYTES",
            description = "The frontier size near which tasks stop widening it.")
    private long frontierByteLimit = PlanningOptions.DEFAULT_FRONTIER_BYTE_LIMIT;

    @Option(
            names = "--disable-policy",
            paramLabel = "POLICY",
            split = ",",
            description = "One of ${COMPLETION-CANDIDATES}.")
    private Set<PlanningOptions.Policy> disabledPolicies = new HashSet<>();

    @Option(names = "--no-heuristics", description = "Leave all work to the search trees.")
    boolean heuristicsDisabled;

    @Option(
            names = "--solver-parameter",
            paramLabel = "NAME=VALUE",
            description = "Change a threshold or weight of the solver's strategy. Repeatable.")
    List<String> solverParameters = new ArrayList<>();

    PlanningOptions applyTo(PlanningOptions defaults) {
        try {
            PlanningOptions options = (launchCost == null ? defaults : PlanningOptions.forLaunchCost(launchCost))
                    .withFrontierByteLimit(frontierByteLimit)
                    .withDisabledPolicies(disabledPolicies);
            if (minBudget == null && maxBudget == null) {
                return options;
            }
            // A work unit is one nanosecond on the reference core.
            long minUnits = minBudget == null ? options.minBudget() : minBudget.toNanos();
            long maxUnits = maxBudget == null ? Math.max(minUnits, options.maxBudget()) : maxBudget.toNanos();
            return options.withBudgetRange(minBudget == null ? Math.min(minUnits, maxUnits) : minUnits, maxUnits);
        } catch (IllegalArgumentException e) {
            throw new BadInputException("Invalid planning options: " + e.getMessage(), e);
        }
    }
}
