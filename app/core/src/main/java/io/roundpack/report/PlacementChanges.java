package io.roundpack.report;

import io.roundpack.model.Plan;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** How a plan differs from the current placement. */
record PlacementChanges(
        HostList poweredOffHosts,
        HostList spareHosts,
        HostList newHosts,
        int migrationCount,
        List<Plan.Migration> migrations) {
    record HostList(int count, String names) {
        HostList(List<String> hosts) {
            this(hosts.size(), String.join(", ", hosts));
        }
    }

    /** Returns null if the workload has no current hosts. */
    static @Nullable PlacementChanges createChanges(Plan plan) {
        if (!plan.getWorkload().hasCurrentHosts()) {
            return null;
        }
        List<Plan.Migration> migrations = plan.listMigrations();
        return new PlacementChanges(
                new HostList(plan.listHostsToPowerOff()),
                new HostList(plan.listSpareHosts()),
                new HostList(plan.listNewHosts()),
                migrations.size(),
                migrations);
    }
}
