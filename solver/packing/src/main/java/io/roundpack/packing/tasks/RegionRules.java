package io.roundpack.packing.tasks;

import io.roundpack.model.Instance;
import io.roundpack.packing.classes.ClassBoundTasks;
import io.roundpack.packing.hints.Phase;
import io.roundpack.packing.node.PackingNode;
import io.roundpack.packing.region.HostPrices;
import io.roundpack.packing.region.ShardTasks;
import io.roundpack.packing.strategy.PlanningContext;
import io.roundpack.packing.strategy.Rule;
import io.roundpack.packing.strategy.TaskKind;
import io.roundpack.packing.waste.WasteBoundTasks;
import io.roundpack.records.packing.SolverParameters;
import java.util.List;
import java.util.stream.Stream;

/** Adds the search on shards to {@link Escalation}, or replaces that, by the size of the instance. See docs/design/regions.md. */
public final class RegionRules {
    private static final int MAX_ITEMS_PER_SHARED_SLOT = 6000;

    private RegionRules() {}

    /** Returns the rules in the order in which their kinds take slots and conclude a round. */
    public static List<Rule> createRules(
            Instance instance, PackingNode root, SolverParameters parameters, ShardTasks shards) {
        if (PlanningContext.isRegion(root, parameters)) {
            WasteBoundTasks wasteBound = new WasteBoundTasks(instance, root);
            return List.of(
                    new Rule(wasteBound, context -> !awaitsShards(context) && wasteBound.hasWork(context), 0.3),
                    new Rule(
                            new ClassBoundTasks(instance),
                            context -> !awaitsShards(context) && ClassBoundTasks.hasWork(context),
                            context -> wasteBound.hasWork(context) ? 0.25 : 0.5),
                    new Rule(new RootTreeTasks(), PlanningContext::hasOpenRootTree, 0.5),
                    new Rule(shards.withRegionLp(wasteBound::findItemSolution), context -> true, 1));
        }
        if (!PlanningContext.usesShards(root, parameters)) {
            return Escalation.RULES;
        }
        return Stream.concat(
                        Escalation.RULES.stream()
                                .map(rule -> new Rule(
                                        rule.kind(),
                                        context -> !context.isShardedRound()
                                                && !(ignoresMoves(rule.kind())
                                                        && HostPrices.excludesDistantSearch(
                                                                context.hints().getRegion()))
                                                && rule.condition().test(context),
                                        rule.weight())),
                        Stream.of(new Rule(shards, RegionRules::needsShards, 0.7)))
                .toList();
    }

    /** The first pass of the shards gains far more hosts than any bound, so it takes all slots where they are few. */
    private static boolean awaitsShards(PlanningContext context) {
        return !ShardTasks.hasSearchedAllHosts(context.hints())
                && context.root().countItems()
                        > (long) MAX_ITEMS_PER_SHARED_SLOT * context.limits().slotCount()
                && !context.parameters().getDisabledKindsList().contains(ShardTasks.NAME);
    }

    /** Returns whether {@code kind} only searches for placements, which then move most items. */
    private static boolean ignoresMoves(TaskKind kind) {
        return kind instanceof LocalSearchTasks
                || kind instanceof BacktrackingDiveTasks
                || kind instanceof RecombinationTasks
                || kind instanceof StagedDiveTasks;
    }

    private static boolean needsShards(PlanningContext context) {
        return context.isShardedRound() || context.getPhase() == Phase.RELAXATION || context.mayImproveIncumbent();
    }
}
