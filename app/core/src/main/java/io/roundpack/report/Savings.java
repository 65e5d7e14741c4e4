package io.roundpack.report;

import io.roundpack.migration.MoveSummary;
import io.roundpack.model.Host;
import io.roundpack.model.HostAction;
import io.roundpack.model.Plan;
import io.roundpack.model.Workload;
import io.roundpack.output.RunResult;
import io.roundpack.planning.MoveText;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What the plans of one or more clusters change. The counts are of the hosts that are on, with spares and without those in maintenance.
 *
 * @param cost null unless all those hosts have a cost
 * @param duration empty without an estimate
 */
public record Savings(
        int hostsBefore,
        int hostsAfter,
        @Nullable CostChange cost,
        int moveCount,
        String movedMemory,
        String duration,
        String durationNote) {
    private static final Set<HostAction.Kind> STAYING_ON =
            Set.of(HostAction.Kind.KEEP, HostAction.Kind.SPARE, HostAction.Kind.POWER_ON, HostAction.Kind.ADD);

    /** {@code amount} and {@code percent} are magnitudes. */
    public record CostChange(String before, String after, boolean isSaving, String amount, String percent) {
        CostChange(BigDecimal before, BigDecimal after) {
            this(
                    before.toPlainString(),
                    after.toPlainString(),
                    after.compareTo(before) <= 0,
                    before.subtract(after).abs().toPlainString(),
                    Formats.formatPercent(before.subtract(after).abs().doubleValue(), before.doubleValue()));
        }
    }

    /** Returns null without {@code moves}, which are those of any of the plans, since all have the same options. */
    static @Nullable Savings sumPlans(List<Plan> plans, Optional<MoveSummary> moves) {
        if (moves.isEmpty()) {
            return null;
        }
        List<Optional<BigDecimal>> before = new ArrayList<>();
        List<Optional<BigDecimal>> after = new ArrayList<>();
        for (Plan plan : plans) {
            plan.getWorkload().getHosts().stream()
                    .filter(host -> host.state() == Host.State.ON)
                    .forEach(host -> before.add(Optional.ofNullable(host.cost())));
            plan.listHostActions().stream()
                    .filter(action -> STAYING_ON.contains(action.kind()))
                    .forEach(action -> after.add(findCost(plan.getWorkload(), action.hostName())));
        }
        boolean hasCosts = !before.isEmpty()
                && Stream.concat(before.stream(), after.stream()).allMatch(Optional::isPresent);
        var limits = moves.get().limits().schedule();
        return new Savings(
                before.size(),
                after.size(),
                hasCosts ? new CostChange(sumCosts(before), sumCosts(after)) : null,
                plans.stream().mapToInt(plan -> plan.listMigrations().size()).sum(),
                MoveText.describeMemory(plans).orElse(""),
                MoveText.findDuration(plans, limits)
                        .map(MoveText::formatDuration)
                        .orElse(""),
                MoveText.assumesLinkSpeed(plans, limits) ? "at an assumed 10 Gbit/s" : "");
    }

    /** Returns the line of a command's summary, unless the plans of {@code results} have no current hosts. */
    public static Optional<String> describeSaving(List<RunResult> results) {
        List<Plan> plans = results.stream().map(RunResult::plan).toList();
        return Optional.ofNullable(sumPlans(plans, results.get(0).moves())).map(Savings::formatLine);
    }

    private String formatLine() {
        String line = "Hosts on:     " + hostsBefore + " before the plan, and " + hostsAfter + " after it.";
        return cost == null || cost.before().equals(cost.after())
                ? line
                : line + " Their cost " + (cost.isSaving() ? "falls" : "rises") + " by " + cost.percent() + "%, from "
                        + cost.before() + " to " + cost.after() + ".";
    }

    private static Optional<BigDecimal> findCost(Workload workload, String hostName) {
        int host = workload.findHostIndex(hostName);
        return host == Workload.NO_HOST
                ? Optional.empty()
                : Optional.ofNullable(workload.getHosts().get(host).cost());
    }

    private static BigDecimal sumCosts(List<Optional<BigDecimal>> costs) {
        return costs.stream().map(Optional::orElseThrow).reduce(BigDecimal.ZERO, BigDecimal::add);
    }
}
