package io.roundpack.engine.plan;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.roundpack.engine.proto.PlanningRecord;
import io.roundpack.search.WorkBudget;
import java.time.Duration;
import java.util.OptionalInt;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * How rounds are planned. Stored with the run, because equal rounds need equal options. Budgets are work units per
 * slot and round.
 *
 * @param launchCost the backend's expected delay between submitting a job and starting its tasks
 * @param minBudget the least budget that the engine suggests to the problem
 * @param maxBudget the greatest budget that the engine suggests to the problem
 * @param budgetLimit the greatest budget that the engine grants, whatever the problem requests
 * @param frontierByteLimit the encoded frontier size near which widening stops; no subtree is ever dropped
 * @param disabledPolicies empty by default; see {@link Policy}
 * @param objectiveTarget if present, the run stops once the incumbent is at most this or the bound is above it
 * @param secondObjectiveTarget if present, {@code objectiveTarget} stops the run only once this one is decided too
 */
public record PlanningOptions(
        Duration launchCost,
        long minBudget,
        long maxBudget,
        long budgetLimit,
        long frontierByteLimit,
        Set<Policy> disabledPolicies,
        OptionalInt objectiveTarget,
        OptionalInt secondObjectiveTarget) {
    private static final long DEFAULT_MIN_BUDGET = WorkBudget.UNITS_PER_SECOND / 4;
    private static final long DEFAULT_MAX_BUDGET = 16 * WorkBudget.UNITS_PER_SECOND;
    public static final long DEFAULT_FRONTIER_BYTE_LIMIT = 32L << 20;
    public static final PlanningOptions DEFAULT = forLaunchCost(Duration.ZERO);

    /**
     * A planning policy that can be disabled. Disabling one gains nothing in production; do so to measure what it is
     * worth. See journal/round-length.md and journal/partitioning.md.
     */
    public enum Policy {
        /** Rounds are short while the bounds move or work is scarce. Otherwise all have {@code maxBudget}. */
        ADAPTIVE_ROUND_LENGTH,
        /** Sibling ranges are split, and tasks search large subtrees first, while subtrees are scarce. */
        WIDENING,
        /** Only the leftmost subtrees are searched, depth-first, while subtrees are plentiful. */
        DEPTH_FIRST_WINDOW,
        /** Each slot has several tasks of decreasing budget. Otherwise it has one. */
        TASK_WAVES,
        /** A task closes the smallest subtrees that its last search returned. Otherwise they enter the frontier. */
        CLOSING_SMALL_SUBTREES
    }

    public PlanningOptions {
        checkArgument(!launchCost.isNegative(), "launchCost (%s) must not be negative.", launchCost);
        checkArgument(
                1 <= minBudget && minBudget <= maxBudget && maxBudget <= budgetLimit,
                "Expected 1 <= minBudget (%s) <= maxBudget (%s) <= budgetLimit (%s).",
                minBudget,
                maxBudget,
                budgetLimit);
        checkArgument(frontierByteLimit >= 1, "frontierByteLimit (%s) must be positive.", frontierByteLimit);
        disabledPolicies = Set.copyOf(disabledPolicies);
    }

    /** Returns the default options for a backend whose jobs start {@code launchCost} after their submission. */
    public static PlanningOptions forLaunchCost(Duration launchCost) {
        return new PlanningOptions(
                launchCost,
                Math.max(DEFAULT_MIN_BUDGET, launchCost.toNanos()),
                Math.max(DEFAULT_MAX_BUDGET, 6 * launchCost.toNanos()),
                Long.MAX_VALUE,
                DEFAULT_FRONTIER_BYTE_LIMIT,
                Set.of(),
                OptionalInt.empty(),
                OptionalInt.empty());
    }

    /** Returns options that suggest budgets in the given range and never grant more than {@code newMaxBudget}. */
    public PlanningOptions withBudgetRange(long newMinBudget, long newMaxBudget) {
        return new PlanningOptions(
                launchCost,
                newMinBudget,
                newMaxBudget,
                newMaxBudget,
                frontierByteLimit,
                disabledPolicies,
                objectiveTarget,
                secondObjectiveTarget);
    }

    public PlanningOptions withFrontierByteLimit(long byteLimit) {
        return new PlanningOptions(
                launchCost,
                minBudget,
                maxBudget,
                budgetLimit,
                byteLimit,
                disabledPolicies,
                objectiveTarget,
                secondObjectiveTarget);
    }

    public PlanningOptions withDisabledPolicies(Set<Policy> policies) {
        return new PlanningOptions(
                launchCost,
                minBudget,
                maxBudget,
                budgetLimit,
                frontierByteLimit,
                policies,
                objectiveTarget,
                secondObjectiveTarget);
    }

    public PlanningOptions withObjectiveTarget(OptionalInt target) {
        return new PlanningOptions(
                launchCost,
                minBudget,
                maxBudget,
                budgetLimit,
                frontierByteLimit,
                disabledPolicies,
                target,
                secondObjectiveTarget);
    }

    public PlanningOptions withSecondObjectiveTarget(OptionalInt target) {
        return new PlanningOptions(
                launchCost,
                minBudget,
                maxBudget,
                budgetLimit,
                frontierByteLimit,
                disabledPolicies,
                objectiveTarget,
                target);
    }

    boolean isEnabled(Policy policy) {
        return !disabledPolicies.contains(policy);
    }

    public ByteString toByteString() {
        PlanningRecord.Builder record = PlanningRecord.newBuilder();
        objectiveTarget.ifPresent(record::setObjectiveTarget);
        secondObjectiveTarget.ifPresent(record::setSecondObjectiveTarget);
        return record.setLaunchCostNanos(launchCost.toNanos())
                .setMinBudget(minBudget)
                .setMaxBudget(maxBudget)
                .setBudgetLimit(budgetLimit)
                .setFrontierByteLimit(frontierByteLimit)
                .addAllDisabledPolicies(
                        disabledPolicies.stream().map(Policy::name).sorted().toList())
                .build()
                .toByteString();
    }

    public static PlanningOptions parseFrom(ByteString bytes) throws InvalidProtocolBufferException {
        PlanningRecord record = PlanningRecord.parseFrom(bytes);
        return new PlanningOptions(
                Duration.ofNanos(record.getLaunchCostNanos()),
                record.getMinBudget(),
                record.getMaxBudget(),
                record.getBudgetLimit(),
                record.getFrontierByteLimit(),
                record.getDisabledPoliciesList().stream().map(Policy::valueOf).collect(Collectors.toSet()),
                record.hasObjectiveTarget() ? OptionalInt.of(record.getObjectiveTarget()) : OptionalInt.empty(),
                record.hasSecondObjectiveTarget()
                        ? OptionalInt.of(record.getSecondObjectiveTarget())
                        : OptionalInt.empty());
    }
}
