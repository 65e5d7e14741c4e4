package io.roundpack.output;

import io.roundpack.check.CheckedBound;
import io.roundpack.engine.RoundReport;
import io.roundpack.migration.MoveSummary;
import io.roundpack.model.ObjectiveUnit;
import io.roundpack.model.Outcome;
import io.roundpack.model.Plan;
import io.roundpack.model.Workload;
import io.roundpack.planning.ClaimText;
import io.roundpack.planning.MigrationPhase;
import io.roundpack.planning.MoveText;
import io.roundpack.verifier.output.ArithmeticBound;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * A feasible plan and what has been proven about it.
 *
 * @param bound the lower bound, and whether the verifier has proved it
 * @param wallTime the time of all commands that worked on the run
 * @param maxHosts the hosts, spare ones included, of which the run asks whether they suffice
 * @param maxGap the largest gap that the user accepts
 * @param searchMissing whether the limit on rounds allowed a search, and none of its tasks completed
 * @param usableHostSearchMissing whether no task completed of the search that decides whether the listed hosts suffice, if they are fewer than {@code maxHosts}
 * @param moveSearchMissing whether the plan {@link MigrationPhase#needsSearch}
 * @param moves present if the plan has ordered migrations
 * @param migrationPhase present if the input has current hosts
 * @param inputDefect why the stored input may lack a rule of the user's files; empty unless an earlier release has read them
 */
public record RunResult(
        Plan plan,
        RoundReport lastRound,
        CheckedBound bound,
        Stop stop,
        Duration wallTime,
        OptionalInt maxHosts,
        OptionalInt maxGap,
        boolean searchMissing,
        boolean usableHostSearchMissing,
        boolean moveSearchMissing,
        Optional<MoveSummary> moves,
        Optional<MigrationPhase> migrationPhase,
        String inputDefect) {
    /** Whether a number of hosts suffices. Both {@code YES} and {@code NO} are proven. */
    public enum Answer {
        YES,
        NO,
        UNKNOWN
    }

    /** Returns whether {@link #maxHosts} hosts suffice, if the run asks that. */
    public Optional<Answer> getAnswer() {
        return findAnswer(getProvenLowerBound());
    }

    /** Returns the answer for hosts of the planned size, which is all that a search can decide. */
    public Optional<Answer> getPlannedSizeAnswer() {
        return findAnswer(limitToProof(getLowerBound()));
    }

    private Optional<Answer> findAnswer(int lowerBound) {
        if (maxHosts.isEmpty()) {
            return Optional.empty();
        }
        int usableCount = maxHosts.getAsInt() - plan.getWorkload().getSpareHostCount();
        if (getHostCount() <= usableCount) {
            return Optional.of(Answer.YES);
        }
        return Optional.of(lowerBound > usableCount ? Answer.NO : Answer.UNKNOWN);
    }

    /** Returns this result with another stop. */
    public RunResult withStop(Stop newStop) {
        return withStop(newStop, wallTime);
    }

    public RunResult withStop(Stop newStop, Duration newWallTime) {
        return copyResult(bound, newStop, newWallTime);
    }

    public RunResult withBound(CheckedBound newBound) {
        return copyResult(newBound, stop, wallTime);
    }

    private RunResult copyResult(CheckedBound newBound, Stop newStop, Duration newWallTime) {
        return new RunResult(
                plan,
                lastRound,
                newBound,
                newStop,
                newWallTime,
                maxHosts,
                maxGap,
                searchMissing,
                usableHostSearchMissing,
                moveSearchMissing,
                moves,
                migrationPhase,
                inputDefect);
    }

    /** Returns whether the plan may be executed, and otherwise why not. */
    public Outcome getOutcome() {
        return RunOutcomes.selectOutcome(this);
    }

    public int getHostCount() {
        return plan.getHostCount();
    }

    /** Returns a number of hosts that every feasible placement needs, unless the check of {@link #bound} is owed. */
    public int getLowerBound() {
        return ArithmeticBound.convertToHosts(plan.getWorkload(), bound.hostCount());
    }

    /** Returns a bound that also holds if hosts that are larger than the planned size are filled. */
    public int getAnySizeLowerBound() {
        return ArithmeticBound.limitToAnySize(plan.getWorkload(), getLowerBound());
    }

    /** As {@link #getAnySizeLowerBound}, but without a passed proof check it is at most the bound that needs no search. */
    public int getProvenLowerBound() {
        return limitToProof(getAnySizeLowerBound());
    }

    private int limitToProof(int hostBound) {
        Workload workload = plan.getWorkload();
        return bound.hasPassed()
                ? hostBound
                : Math.min(hostBound, ArithmeticBound.convertToHosts(workload, ArithmeticBound.computeBound(workload)));
    }

    /** Returns the cost of the hosts of {@link #getHostCount}, if the run minimizes it. */
    public Optional<BigDecimal> getCost() {
        return convertToCost(plan.getObjective());
    }

    /** Returns a cost that no feasible placement is below, if the run minimizes the cost. */
    public Optional<BigDecimal> getCostLowerBound() {
        return convertToCost(bound.hostCount());
    }

    /** Returns a number of hosts that every plan within the limit on moves needs; nothing without a limit, or if no plan meets it. */
    public OptionalInt getLowerBoundWithinMaxMoves() {
        return streamObjectiveBound()
                .map(objective -> ArithmeticBound.convertToHosts(plan.getWorkload(), objective))
                .findFirst();
    }

    /** As {@link #getLowerBoundWithinMaxMoves}, for the cost, if the run minimizes it. */
    public Optional<BigDecimal> getCostLowerBoundWithinMaxMoves() {
        return streamObjectiveBound().boxed().findFirst().flatMap(this::convertToCost);
    }

    private IntStream streamObjectiveBound() {
        return moves.stream()
                .flatMapToInt(summary -> summary.objectiveBound().stream())
                .map(objective -> Math.max(objective, bound.hostCount()));
    }

    /** Returns whether all or none of {@code results} minimize the cost. */
    public static boolean haveOneObjective(List<RunResult> results) {
        return results.stream()
                        .map(result -> result.getCost().isPresent())
                        .distinct()
                        .count()
                <= 1;
    }

    /** Returns the sum of a cost over {@code results}, if all have it. */
    public static Optional<BigDecimal> sumCosts(
            List<RunResult> results, Function<RunResult, Optional<BigDecimal>> getter) {
        return results.stream()
                .map(getter)
                .reduce(Optional.of(BigDecimal.ZERO), (sum, cost) -> sum.flatMap(value -> cost.map(value::add)));
    }

    private Optional<BigDecimal> convertToCost(int objective) {
        ObjectiveUnit unit = plan.getWorkload().getObjectiveUnit();
        return unit.isCost() ? Optional.of(unit.toQuantity(objective)) : Optional.empty();
    }

    /** Returns the hosts above their lower bound, or else the cost above its own in units of the costs' last decimal place. */
    public int getGap() {
        return plan.getWorkload().getObjectiveUnit().toScaledInteger(plan.getObjective() - bound.hostCount());
    }

    /** Returns whether the plan meets a bound that the verifier has proved. */
    public boolean isOptimal() {
        return getGap() == 0 && bound.hasPassed();
    }

    /** Returns the limits of this result's claims that a user must know. */
    public List<String> listCaveats() {
        List<String> caveats = new ArrayList<>();
        if (!inputDefect.isEmpty()) {
            caveats.add(inputDefect);
        }
        if (bound.status() != CheckedBound.Status.FAILED) {
            ClaimText.describeRounding(plan.getWorkload(), bound.hostCount(), lastRound.lowerBound())
                    .ifPresent(caveats::add);
        }
        if (moves.isEmpty() || plan.listMigrations().size() > moves.get().lowerBound()) {
            migrationPhase.flatMap(ClaimText::describeMigrationPhase).ifPresent(caveats::add);
        }
        if (moveSearchMissing) {
            MoveText.describeSearchedRow(plan.getWorkload(), moves.orElseThrow())
                    .ifPresent(caveats::add);
        }
        return caveats;
    }
}
