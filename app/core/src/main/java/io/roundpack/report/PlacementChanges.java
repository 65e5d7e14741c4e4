package io.roundpack.report;

import io.roundpack.migration.MoveSummary;
import io.roundpack.model.HostAction;
import io.roundpack.model.MemoryResource;
import io.roundpack.model.ObjectiveUnit;
import io.roundpack.model.Plan;
import io.roundpack.model.Vm;
import io.roundpack.planning.MoveText;
import io.roundpack.planning.PlanRisks;
import io.roundpack.planning.PlanSummary;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** How a plan differs from the current placement. */
record PlacementChanges(
        HostList poweredOffHosts,
        HostList keptEmptyHosts,
        String emptyHostsLabel,
        HostList spareHosts,
        HostList newHosts,
        HostList poweredOnHosts,
        HostList temporaryHosts,
        HostList maintenanceHosts,
        boolean inSite,
        int hostCount,
        @Nullable String planCost,
        int requiredSpareCount,
        int migrationCount,
        int movedVmCount,
        int stepCount,
        MoveSummary moves,
        List<TradeOffRow> tradeOffs,
        String movedMemory,
        @Nullable EmptyingChart emptying,
        TableRows<MoveRow> migrations,
        String failures,
        String failureHosts) {
    record TradeOffRow(MoveSummary.TradeOff plan, String rowCost, String option) {}

    record MoveRow(Plan.Migration move, String memory) {}

    /** A page collapses the names of a long list. */
    record HostList(int count, String names, boolean isLong) {
        private static final int MAX_SHORT_COUNT = 40;

        HostList(List<String> hosts) {
            this(hosts.size(), String.join(", ", hosts), hosts.size() > MAX_SHORT_COUNT);
        }
    }

    /** Returns null if the workload has no current hosts. */
    static @Nullable PlacementChanges createChanges(Plan plan, Optional<MoveSummary> moves) {
        if (moves.isEmpty()) {
            return null;
        }
        ObjectiveUnit unit = plan.getWorkload().getObjectiveUnit();
        List<Plan.Migration> migrations = plan.listMigrations();
        return new PlacementChanges(
                new HostList(plan.listHostsToPowerOff()),
                new HostList(plan.listKeptEmptyHosts()),
                PlanSummary.labelEmptyHosts(plan),
                new HostList(plan.listSpareHosts()),
                new HostList(plan.listNewHosts()),
                new HostList(plan.listHosts(HostAction.Kind.POWER_ON)),
                new HostList(plan.listHosts(HostAction.Kind.TEMPORARY)),
                new HostList(plan.listHosts(HostAction.Kind.MAINTENANCE)),
                plan.getWorkload().getSource().clusterCount() > 1,
                plan.getHostCount(),
                unit.isCost() ? unit.formatQuantity(plan.getObjective()) : null,
                plan.getWorkload().getSpareHostCount(),
                migrations.size(),
                plan.countMovedVms(),
                plan.countSteps(),
                moves.get(),
                moves.get().tradeOffs().stream()
                        .map(row -> new TradeOffRow(
                                row,
                                unit.formatQuantity(row.objective()),
                                MoveText.describeRow(row, plan, moves.get().limits())))
                        .toList(),
                MoveText.describeMemory(List.of(plan)).orElse(""),
                plan.isOrdered() ? EmptyingChart.createChart(plan, moves.get().getSchedule(plan)) : null,
                listMoveRows(plan),
                PlanRisks.describeFailures(List.of(plan)),
                PlanRisks.describeFailureHosts(plan));
    }

    private static TableRows<MoveRow> listMoveRows(Plan plan) {
        Optional<MemoryResource> memory = MemoryResource.findResource(plan.getWorkload());
        List<Plan.Migration> migrations = plan.listMigrations();
        List<Vm> vms = plan.listMovingVms();
        return TableRows.createRows(
                IntStream.range(0, migrations.size()).boxed().toList(),
                index -> new MoveRow(
                        migrations.get(index),
                        memory.map(value -> value.formatQuantity(value.sumQuantity(List.of(vms.get(index)))))
                                .orElse("")));
    }
}
