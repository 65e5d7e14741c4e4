package io.roundpack.packing.tasks;

import io.roundpack.model.Instance;
import io.roundpack.packing.classes.ClassBoundTasks;
import io.roundpack.packing.region.ShardTasks;
import io.roundpack.packing.strategy.PlanningContext;
import io.roundpack.packing.strategy.Rule;
import java.util.List;

/** Replaces {@link Escalation} on a region, an instance whose LP is too large for one task. See docs/regions.md. */
public final class RegionRules {
    private RegionRules() {}

    /** Returns the rules in the order in which their kinds take slots and conclude a round. */
    public static List<Rule> createRules(Instance instance, ShardTasks shards) {
        return List.of(
                new Rule(new ClassBoundTasks(instance), ClassBoundTasks::hasWork, 0.5),
                new Rule(new RootTreeTasks(), PlanningContext::hasOpenRootTree, 0.5),
                new Rule(shards, context -> true, 1));
    }
}
