package io.roundpack.api;

import com.google.common.collect.ImmutableSortedMap;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.roundpack.engine.plan.PlanningOptions;
import io.roundpack.migration.MoveLimits;
import io.roundpack.migration.MovePolicy;
import io.roundpack.model.BadInputException;
import io.roundpack.model.ScheduleLimits;
import io.roundpack.packing.ParameterParser;
import io.roundpack.records.packing.SolverParameters;
import io.roundpack.service.client.RunLabels;
import io.roundpack.setup.SolveSettings;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.function.UnaryOperator;

/** The options of {@link Run#create}. {@link Run#open} uses only the deadline, the limits on rounds, worker-seconds and the gap, and the backend. */
public final class SolveOptions implements Cloneable {
    public static final Duration DEFAULT_DEADLINE = Duration.ofMinutes(30);
    public static final int MAX_WORKER_COUNT = 10_000;

    Optional<Duration> deadline = Optional.empty();
    Duration elapsedTime = Duration.ZERO;
    OptionalInt maxRounds = OptionalInt.empty();
    OptionalInt maxWorkerSeconds = OptionalInt.empty();
    OptionalInt maxHosts = OptionalInt.empty();
    OptionalInt maxGap = OptionalInt.empty();
    Backend.Selector backendSelector = defaultBackend -> defaultBackend;
    OptionalInt workerCount = OptionalInt.empty();
    MoveLimits moveLimits = MoveLimits.DEFAULT;
    /** Whether {@link #maxHosts} and the limit on moves apply to the totals of several runs. */
    boolean sharesLimits;
    /** Whether a limit at which the run has stopped still applies, because its site has not stopped. */
    boolean keepsReachedLimits;
    /** By how much {@link #deadline} precedes that of the run's site. */
    Duration siteReserve = Duration.ZERO;

    Map<String, String> labels = Map.of();
    /** Shared by the runs of one site, and empty for any other. */
    String submissionId = "";

    long seed;
    boolean usesAllWorkers;
    boolean heuristicsDisabled;
    SolverParameters solverParameters = SolverParameters.getDefaultInstance();
    boolean clusterRequired;
    UnaryOperator<PlanningOptions> planningOverride = UnaryOperator.identity();

    /** Returns a shallow copy, which is independent because every field's value is immutable. */
    SolveOptions copyOptions() {
        try {
            return (SolveOptions) clone();
        } catch (CloneNotSupportedException e) {
            throw new AssertionError(e);
        }
    }

    int getMaxMoves() {
        return moveLimits.maxMoves().orElseThrow(() -> new IllegalArgumentException("The options must set maxMoves."));
    }

    SolveSettings toSolveSettings() {
        return new SolveSettings(
                deadline,
                elapsedTime,
                maxRounds,
                maxWorkerSeconds,
                maxHosts,
                maxGap,
                backendSelector,
                workerCount,
                moveLimits,
                sharesLimits,
                keepsReachedLimits,
                siteReserve,
                labels,
                submissionId,
                seed,
                usesAllWorkers,
                heuristicsDisabled,
                solverParameters,
                clusterRequired,
                planningOverride);
    }

    /** Sets the time from {@link Run#create} or {@link Run#open} by which the result is on disk. */
    @CanIgnoreReturnValue
    public SolveOptions setDeadline(Duration deadline) {
        if (deadline.isNegative() || deadline.isZero()) {
            throw new BadInputException("deadline (" + deadline.toMillis() + " ms) must be positive.");
        }
        this.deadline = Optional.of(deadline);
        return this;
    }

    /**
     * Makes {@link Run#create} fail, and create no directory, if the cluster is unreachable. It suits {@link
     * Run#submit}. By default {@link Run#solve} waits for the cluster, and returns the initial placement without it.
     */
    @CanIgnoreReturnValue
    public SolveOptions setClusterRequired(boolean clusterRequired) {
        this.clusterRequired = clusterRequired;
        return this;
    }

    /** Counts time that the caller has already spent, such as its start-up, against the deadline. */
    @CanIgnoreReturnValue
    public SolveOptions setElapsedTime(Duration elapsedTime) {
        this.elapsedTime = elapsedTime;
        return this;
    }

    /** Stops the run after round {@code maxRounds}. Round 0 is the initial placement. */
    @CanIgnoreReturnValue
    public SolveOptions setMaxRounds(int maxRounds) {
        if (maxRounds < 0) {
            throw new BadInputException("max-rounds (" + maxRounds + ") must not be negative.");
        }
        this.maxRounds = OptionalInt.of(maxRounds);
        return this;
    }

    /** Stops the run once its attempts have been busy for about {@code seconds} in all. */
    @CanIgnoreReturnValue
    public SolveOptions setMaxWorkerSeconds(int seconds) {
        this.maxWorkerSeconds = requirePositive("max-worker-seconds", seconds);
        return this;
    }

    /** Stops the run as soon as it is known whether {@code hostCount} hosts suffice for the VMs and the spare hosts. */
    @CanIgnoreReturnValue
    public SolveOptions setMaxHosts(int hostCount) {
        this.maxHosts = requirePositive("max-hosts", hostCount);
        return this;
    }

    /** Labels the run on its cluster, by which {@code list} selects it. Labels have no effect on the plan. */
    @CanIgnoreReturnValue
    public SolveOptions setLabels(Map<String, String> labels) {
        try {
            RunLabels.checkLabels(labels);
        } catch (IllegalArgumentException e) {
            throw new BadInputException(String.valueOf(e.getMessage()), e);
        }
        this.labels = ImmutableSortedMap.copyOf(labels);
        return this;
    }

    /** Gives a result whose gap exceeds {@code maxGap} the outcome {@code MAX_GAP_EXCEEDED}. It stops no search. */
    @CanIgnoreReturnValue
    public SolveOptions setMaxGap(int maxGap) {
        if (maxGap < 0) {
            throw new BadInputException("max-gap (" + maxGap + ") must not be negative.");
        }
        this.maxGap = OptionalInt.of(maxGap);
        return this;
    }

    /** Asks for the fewest hosts that {@code moveCount} moves reach. The workload must have current hosts. */
    @CanIgnoreReturnValue
    public SolveOptions setMaxMoves(int moveCount) {
        this.moveLimits = new MoveLimits(
                OptionalInt.of(moveCount), moveLimits.maxParallelMoves(), moveLimits.policy(), moveLimits.schedule());
        return this;
    }

    /** Sets the greatest number of moves to or from one host in one step. */
    @CanIgnoreReturnValue
    public SolveOptions setMaxParallelMoves(int moveCount) {
        this.moveLimits = new MoveLimits(moveLimits.maxMoves(), moveCount, moveLimits.policy(), moveLimits.schedule());
        return this;
    }

    /** Sets what hosts and moved memory are worth in moves. The workload must have current hosts. */
    @CanIgnoreReturnValue
    public SolveOptions setMovePolicy(MovePolicy policy) {
        this.moveLimits =
                new MoveLimits(moveLimits.maxMoves(), moveLimits.maxParallelMoves(), policy, moveLimits.schedule());
        return this;
    }

    /** Sets the window, the greatest number of moves in one step and the speed of the links that the hosts do not state. */
    @CanIgnoreReturnValue
    public SolveOptions setScheduleLimits(ScheduleLimits limits) {
        this.moveLimits =
                new MoveLimits(moveLimits.maxMoves(), moveLimits.maxParallelMoves(), moveLimits.policy(), limits);
        return this;
    }

    private static OptionalInt requirePositive(String name, int value) {
        if (value < 1) {
            throw new BadInputException(name + " (" + value + ") must be positive.");
        }
        return OptionalInt.of(value);
    }

    /** Sets where the rounds execute. The default is {@link Backend.Local}. */
    @CanIgnoreReturnValue
    public SolveOptions setBackend(Backend backend) {
        return setBackendSelector(defaultBackend -> backend);
    }

    /** Like {@link #setBackend}, for a choice that depends on each opened run's own backend. */
    @CanIgnoreReturnValue
    public SolveOptions setBackendSelector(Backend.Selector selector) {
        this.backendSelector = selector;
        return this;
    }

    /** Sets the parallelism that rounds are planned for. The default is the cores, or the cluster's workers. */
    @CanIgnoreReturnValue
    public SolveOptions setWorkerCount(int workerCount) {
        if (workerCount < 1 || workerCount > MAX_WORKER_COUNT) {
            throw new BadInputException(
                    "workers (" + workerCount + ") must be between 1 and " + MAX_WORKER_COUNT + ".");
        }
        this.workerCount = OptionalInt.of(workerCount);
        return this;
    }

    @CanIgnoreReturnValue
    public SolveOptions setSeed(long seed) {
        this.seed = seed;
        return this;
    }

    /**
     * Keeps all workers busy when no result is within reach of the deadline. By default such a search narrows to 8
     * workers, which saves over 90% of the work of 400. Turn it on if the workers would idle otherwise. It is stored with
     * the run. See journal/measured-use.md.
     */
    @CanIgnoreReturnValue
    public SolveOptions setUseAllWorkers(boolean usesAllWorkers) {
        this.usesAllWorkers = usesAllWorkers;
        return this;
    }

    /**
     * Leaves all work to the search trees. Off by default because it is far slower; turn it on to test the trees. See
     * journal/search-api.md.
     */
    @CanIgnoreReturnValue
    public SolveOptions setHeuristicsDisabled(boolean heuristicsDisabled) {
        this.heuristicsDisabled = heuristicsDisabled;
        return this;
    }

    /** Changes the solver's strategy by assignments such as {@code widening_factor=8}, for measurements. See docs/design/solver.md. */
    @CanIgnoreReturnValue
    public SolveOptions setSolverParameters(List<String> assignments) {
        try {
            // The parser builds protobuf's descriptors, which would delay every command.
            solverParameters = assignments.isEmpty()
                    ? SolverParameters.getDefaultInstance()
                    : ParameterParser.parseAssignments(assignments);
        } catch (IllegalArgumentException e) {
            throw new BadInputException("Invalid --solver-parameter: " + e.getMessage(), e);
        }
        return this;
    }

    /** Changes the backend's default planning options, for measurements. See journal/round-length.md. */
    @CanIgnoreReturnValue
    public SolveOptions setPlanningOverride(UnaryOperator<PlanningOptions> planningOverride) {
        this.planningOverride = planningOverride;
        return this;
    }
}
