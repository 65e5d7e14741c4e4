package io.roundpack.planning;

import io.roundpack.formats.output.PlanCsv;
import io.roundpack.migration.MoveLimits;
import io.roundpack.migration.MovePolicy;
import io.roundpack.migration.MoveSummary;
import io.roundpack.model.MemoryResource;
import io.roundpack.model.MoveSchedule;
import io.roundpack.model.ObjectiveUnit;
import io.roundpack.model.Plan;
import io.roundpack.model.ScheduleLimits;
import io.roundpack.model.Workload;
import io.roundpack.output.RunResult;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;

/** What a command says about the moves of a plan. */
public final class MoveText {
    private MoveText() {}

    /** Returns the summary's lines, with the trade-off of hosts against moves. */
    static List<String> describeMoves(Plan plan, MoveSummary moves, boolean isBoundProved) {
        int moveCount = plan.listMigrations().size();
        ObjectiveUnit unit = plan.getWorkload().getObjectiveUnit();
        String limit = unit.isCost() ? "this cost" : "this host count" + qualifySize(List.of(plan));
        List<String> lines = new ArrayList<>();
        lines.add("Migrations: " + moveCount + " in " + PlanCsv.MIGRATIONS_FILE_NAME + " (VMs: " + plan.countMovedVms()
                + ", steps: " + plan.countSteps()
                + describeMemory(List.of(plan)).map(text -> ", memory: " + text).orElse("") + "). "
                + (moveCount == moves.lowerBound() && isBoundProved
                        ? "That is proven minimal for " + limit + "."
                        : "The lower bound for " + limit + " is " + moves.lowerBound() + "."));
        describeDuration(List.of(plan), moves.limits().schedule()).ifPresent(text -> lines.add("Duration:   " + text));
        if (moves.tradeOffs().size() > 1) {
            List<List<String>> rows = new ArrayList<>();
            rows.add(List.of(unit.isCost() ? "Cost" : "Hosts", "Moves", "Lower bound", "Temporary hosts", ""));
            for (MoveSummary.TradeOff row : moves.tradeOffs()) {
                rows.add(List.of(
                        unit.formatQuantity(row.objective()),
                        Integer.toString(row.moveCount()),
                        Integer.toString(row.lowerBound()),
                        Integer.toString(row.temporaryHostCount()),
                        row.delivered() ? "this plan" : describeRow(row, plan, moves.limits())));
            }
            lines.add("");
            lines.addAll(PlanSummary.alignColumns(rows));
        }
        return lines;
    }

    /** Returns what is proven about the plans within --max-moves, if the plan of {@code result} is one and that limit may cost hosts. */
    public static Optional<String> describeLimitBound(RunResult result) {
        Plan plan = result.plan();
        MoveSummary moves = result.moves().orElse(null);
        if (moves == null
                || moves.objectiveBound().isEmpty()
                || result.getGap() == 0
                || result.bound().isOwed()
                || plan.listMigrations().size() > moves.limits().maxMoves().orElseThrow()) {
            return Optional.empty();
        }
        return Optional.of(formatLimitBound(
                List.of(plan),
                moves.limits().maxMoves().getAsInt(),
                Math.max(moves.objectiveBound().getAsInt(), result.bound().hostCount())));
    }

    /** States {@code bound} on the total objective of {@code plans}, which have one unit. */
    public static String formatLimitBound(List<Plan> plans, int maxMoves, int bound) {
        ObjectiveUnit unit = plans.get(0).getWorkload().getObjectiveUnit();
        return "Every plan within --max-moves " + maxMoves
                + (unit.isCost() ? " costs at least " : " needs at least ") + unit.formatQuantity(bound)
                + (unit.isCost() ? "" : " hosts") + qualifySize(plans)
                + (bound == plans.stream().mapToInt(Plan::getObjective).sum()
                        ? ", so this plan is optimal for that limit."
                        : ".");
    }

    /** Says how to get the plan of {@code row} instead of {@code plan}, or why it was passed over. */
    public static String describeRow(MoveSummary.TradeOff row, Plan plan, MoveLimits limits) {
        return describeRow(row, plan.getObjective(), limits);
    }

    /** Without an option on moves, a plan with a lower objective is passed over only if it lacks a host or storage. */
    static String describeRow(MoveSummary.TradeOff row, int deliveredObjective, MoveLimits limits) {
        if (limits.schedule().window().isPresent()) {
            return row.objective() < deliveredObjective
                    ? describeOption(row, limits.policy()) + " without --window"
                    : describeOption(row, limits.policy());
        }
        boolean limitsMoves = limits.limitsPlans()
                || limits.policy().fewestMoves()
                || limits.policy().powerOffPrice().isPresent();
        return row.objective() < deliveredObjective && !limitsMoves
                ? "lacks a host or storage"
                : describeOption(row, limits.policy());
    }

    /** A price of moves would prefer a row with fewer moves, which is within the same limit. */
    static String describeOption(MoveSummary.TradeOff row, MovePolicy policy) {
        String option = "--max-moves " + row.moveCount();
        if (policy.fewestMoves()) {
            return option + " instead of --fewest-moves";
        }
        return policy.powerOffPrice().isPresent() ? option + " instead of --power-off-price" : option;
    }

    /** Names the stored alternative to a plan that needs a search for moves, if the table has one. */
    public static Optional<String> describeSearchedRow(Workload workload, MoveSummary moves) {
        return MigrationPhase.findSearchedRow(moves, MigrationPhase.countMovableVms(workload))
                .map(row -> {
                    String text = "The plan may move many VMs needlessly. A stored plan for "
                            + ClaimText.describeObjective(workload, row.objective()) + " has " + row.moveCount()
                            + " moves.";
                    // The limit of a site applies to its total.
                    return workload.getSource().clusterCount() > 1
                            ? text
                            : text + " " + formatLimitAdvice(row.moveCount());
                });
    }

    /** Names the limit on the total with which each of {@code results} that needs a search for moves has an alternative. */
    public static Optional<String> describeSearchedTotal(List<RunResult> results) {
        int moveCount = 0;
        for (RunResult result : results) {
            Optional<Integer> count = result.moveSearchMissing()
                    ? MigrationPhase.findSearchedRow(
                                    result.moves().orElseThrow(),
                                    MigrationPhase.countMovableVms(result.plan().getWorkload()))
                            .map(MoveSummary.TradeOff::moveCount)
                    : Optional.of(result.plan().listMigrations().size());
            if (count.isEmpty()) {
                return Optional.empty();
            }
            moveCount += count.get();
        }
        return results.stream().anyMatch(RunResult::moveSearchMissing)
                ? Optional.of("Stored plans of all clusters have " + moveCount + " moves in total. "
                        + formatLimitAdvice(moveCount))
                : Optional.empty();
    }

    private static String formatLimitAdvice(int moveCount) {
        return "Resume the run with --max-moves " + moveCount + " to get that without a search.";
    }

    /** Returns the memory that the moves of {@code plans} copy, if that is one of their resources. */
    public static Optional<String> describeMemory(List<Plan> plans) {
        return MemoryResource.findResource(plans.get(0).getWorkload())
                .map(memory -> memory.formatQuantity(
                        plans.stream().map(memory::sumMovedQuantity).reduce(BigDecimal.ZERO, BigDecimal::add)));
    }

    /** Returns the estimate for the slowest of {@code plans}, which run side by side, if they have moves and an estimate. */
    public static Optional<String> describeDuration(List<Plan> plans, ScheduleLimits limits) {
        return findDuration(plans, limits)
                .filter(duration -> !duration.isZero())
                .map(duration -> "About " + formatDuration(duration)
                        + (assumesLinkSpeed(plans, limits)
                                ? ", if the hosts without a link_speed have 10 Gbit/s."
                                : "."));
    }

    public static boolean assumesLinkSpeed(List<Plan> plans, ScheduleLimits limits) {
        return plans.stream()
                .anyMatch(plan ->
                        limits.findHostWithAssumedSpeed(plan.getWorkload()).isPresent());
    }

    /** Returns the estimate for the slowest of {@code plans}, if they have one. */
    public static Optional<Duration> findDuration(List<Plan> plans, ScheduleLimits limits) {
        return plans.stream()
                .filter(Plan::isOrdered)
                .map(plan -> plan.getSchedule(limits))
                .filter(MoveSchedule::hasEstimate)
                .map(MoveSchedule::getDuration)
                .max(Comparator.naturalOrder());
    }

    /** Rounds up to whole minutes from two minutes on, as in 1 h 5 min. */
    public static String formatDuration(Duration duration) {
        if (duration.toMinutes() < 2) {
            return duration.toSeconds() + " s";
        }
        Duration rounded = duration.plusSeconds(59);
        return (rounded.toHours() > 0 ? rounded.toHours() + " h " : "") + rounded.toMinutesPart() + " min";
    }

    /** Returns an error message if {@code plan} has more moves, or takes longer, than the run allows. */
    public static Optional<String> explainExceededLimit(Plan plan, MoveSummary moves) {
        return explainExceededLimit(List.of(plan), moves.limits().maxMoves(), moves.unavoidableMoveCount())
                .or(() -> explainExceededWindow(plan, moves));
    }

    public static Optional<String> explainExceededWindow(Plan plan, MoveSummary moves) {
        return moves.limits()
                .schedule()
                .window()
                .filter(unused -> moves.exceedsWindow(plan))
                .map(window -> "No plan was found within --window (" + window.toSeconds()
                        + " s). The overloads and rules need at least "
                        + moves.unavoidableMoveCount() + " moves, and the plan that was written takes about "
                        + moves.getSchedule(plan).getDuration().toSeconds() + " s.");
    }

    public static Optional<String> explainExceededLimit(List<Plan> plans, OptionalInt limit, int unavoidableMoveCount) {
        int moveCount =
                plans.stream().mapToInt(plan -> plan.listMigrations().size()).sum();
        int maxMoves = limit.orElse(Integer.MAX_VALUE);
        if (moveCount <= maxMoves) {
            return Optional.empty();
        }
        String size = qualifySize(plans);
        return Optional.of((unavoidableMoveCount > maxMoves && size.isEmpty() ? "No plan exists" : "No plan was found")
                + " within --max-moves (" + maxMoves + "). The overloads and rules need at least "
                + unavoidableMoveCount + " moves" + size + ", and the plan that was written has " + moveCount + ".");
    }

    /** Returns the words that a bound needs if the hosts of any of {@code plans} differ. */
    private static String qualifySize(List<Plan> plans) {
        return plans.stream()
                        .anyMatch(plan -> plan.getWorkload().describeHostSizes().isPresent())
                ? " at the smallest host size"
                : "";
    }
}
