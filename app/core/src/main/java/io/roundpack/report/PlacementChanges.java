package io.roundpack.report;

import io.roundpack.migration.MoveSummary;
import io.roundpack.model.HostAction;
import io.roundpack.model.Plan;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** How a plan differs from the current placement. */
record PlacementChanges(
        HostList poweredOffHosts,
        HostList spareHosts,
        HostList newHosts,
        HostList poweredOnHosts,
        HostList temporaryHosts,
        int migrationCount,
        int movedVmCount,
        int stepCount,
        MoveSummary moves,
        List<Plan.Migration> migrations) {
    record HostList(int count, String names) {
        HostList(List<String> hosts) {
            this(hosts.size(), String.join(", ", hosts));
        }
    }

    /** Returns null if the workload has no current hosts. */
    static @Nullable PlacementChanges createChanges(Plan plan, Optional<MoveSummary> moves) {
        if (moves.isEmpty()) {
            return null;
        }
        List<Plan.Migration> migrations = plan.listMigrations();
        return new PlacementChanges(
                new HostList(plan.listHostsToPowerOff()),
                new HostList(plan.listSpareHosts()),
                new HostList(plan.listNewHosts()),
                new HostList(plan.listHosts(HostAction.Kind.POWER_ON)),
                new HostList(plan.listHosts(HostAction.Kind.TEMPORARY)),
                migrations.size(),
                plan.countMovedVms(),
                plan.countSteps(),
                moves.get(),
                migrations);
    }
}
