package io.roundpack.packing.rules;

import static io.roundpack.packing.rules.RuleModel.NO_HOST;

import com.google.common.primitives.ImmutableIntArray;
import com.google.common.primitives.Ints;
import io.roundpack.model.ConflictGroups;
import io.roundpack.model.HostAssignment;
import io.roundpack.model.HostSupply;
import io.roundpack.model.IndexSet;
import io.roundpack.model.Instance;
import io.roundpack.model.Placement;
import io.roundpack.packing.node.SeededRandom;
import io.roundpack.search.WorkBudget;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * An instance without failure rules in which virtual items occupy the capacity that the restarts of one valid assignment need. Its
 * placements usually tolerate a failure, or nearly so. It is no relaxation, so it proves no bound on the hosts.
 *
 * @param placement that assignment, with the virtual items
 */
public record ReservedInstance(Instance instance, Placement placement) {
    public static ReservedInstance fromAssignment(RuleModel model, HostAssignment assignment) {
        Builder builder = new Builder(model, assignment);
        ReservedInstance plain = builder.build();
        if (!model.rules.toleratesFailure()) {
            return plain;
        }
        builder.addReserves();
        ReservedInstance reserved = builder.build();
        // The reserves are exact only if the model has not rounded.
        return reserved.placement.findViolation(reserved.instance).isEmpty() ? reserved : plain;
    }

    private static final class Builder {
        private final RuleModel model;
        private final HostAssignment assignment;
        private final HostSupply supply;
        private final List<long[]> demands = new ArrayList<>();
        private final List<int[]> groups = new ArrayList<>();
        private final List<Integer> hosts = new ArrayList<>();
        private final List<Integer> restrictionByItem = new ArrayList<>();
        /** From restriction 1 on. */
        private final List<IndexSet> restrictions = new ArrayList<>();

        private final Map<IndexSet, Integer> restrictionByTypes = new HashMap<>();

        Builder(RuleModel model, HostAssignment assignment) {
            this.model = model;
            this.assignment = assignment;
            supply = model.instance.getHostSupply();
            for (IndexSet types : supply.getRestrictions()) {
                restrictions.add(types);
                restrictionByTypes.putIfAbsent(types, restrictions.size());
            }
            for (int item = 0; item < model.itemCount; item++) {
                demands.add(model.instance.copyDemands(item));
                groups.add(model.instance.copyConflictGroups(item));
                hosts.add(assignment.getHost(item));
                restrictionByItem.add(supply.getRestriction(item));
            }
        }

        /** Each reserve needs a host of its own that accepts all the items which restart in it. */
        void addReserves() {
            Layout layout = new Layout(model, assignment.copyHosts(), assignment.listActiveHosts(model.rules));
            Arrays.setAll(layout.restartHostByItem, assignment::getRestartHost);
            RestartPlanner planner = new RestartPlanner(layout, new SeededRandom(0), new WorkBudget(Long.MAX_VALUE));
            layout.hosts.forEach(planner::reserveFreeCapacity);
            Map<Integer, IndexSet> typesByHost = new HashMap<>();
            for (int item = 0; item < model.itemCount; item++) {
                if (layout.restartHostByItem[item] != NO_HOST && model.isRestricted(item)) {
                    typesByHost.merge(
                            layout.restartHostByItem[item],
                            supply.getAllowedTypes(supply.getRestriction(item)),
                            IndexSet::intersect);
                }
            }
            ConflictGroups conflictGroups = model.instance.getConflictGroups();
            int groupCount = conflictGroups.getGroupCount();
            int[] reserveGroups = {groupCount == 0 ? 0 : conflictGroups.getId(groupCount - 1) + 1};
            for (ActiveHost host : layout.hosts) {
                long[] reserves = host.capacities.clone();
                Vectors.addScaled(reserves, host.limits, -1);
                IndexSet types = typesByHost.get(host.index);
                if (types != null || Arrays.stream(reserves).anyMatch(reserve -> reserve > 0)) {
                    demands.add(model.toInstanceQuantities(reserves));
                    groups.add(reserveGroups);
                    hosts.add(host.index);
                    restrictionByItem.add(types == null ? HostSupply.UNRESTRICTED : assignRestriction(types));
                }
            }
        }

        private int assignRestriction(IndexSet types) {
            return restrictionByTypes.computeIfAbsent(types, key -> {
                restrictions.add(key);
                return restrictions.size();
            });
        }

        ReservedInstance build() {
            return new ReservedInstance(
                    new Instance(
                            model.instance.copyCapacities(),
                            demands.toArray(long[][]::new),
                            groups.toArray(int[][]::new),
                            new HostSupply(
                                    supply.getExistingTypes(),
                                    restrictions,
                                    ImmutableIntArray.copyOf(restrictionByItem),
                                    supply.getMinHostCount())),
                    new Placement(Ints.toArray(hosts), model.rules::getType));
        }
    }
}
