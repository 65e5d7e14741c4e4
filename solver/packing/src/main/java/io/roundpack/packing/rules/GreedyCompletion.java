package io.roundpack.packing.rules;

import static io.roundpack.packing.rules.RuleModel.NO_HOST;

import com.google.common.primitives.Ints;
import io.roundpack.model.HostAssignment;
import io.roundpack.packing.node.SeededRandom;
import io.roundpack.search.WorkBudget;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/** Makes any placement meet all rules, by first fit and with as many further hosts as that takes. It ignores its budget's limit. */
public final class GreedyCompletion {
    /** First fit considers the newest hosts, and a rotating window of the others. */
    private static final int WINDOW_SIZE = 256;

    /** A placement that is valid must not get a further host only because a restart was missed. */
    private static final int RESTART_ATTEMPT_COUNT = 200;

    private final Layout layout;
    private final RuleModel model;
    private final WorkBudget budget;
    /** The existing hosts that are not active, the largest first. */
    private final HostSequence inactiveHosts;

    private int nextAddedHost;
    private int windowStart;

    private GreedyCompletion(Layout layout, WorkBudget budget) {
        this.layout = layout;
        this.budget = budget;
        model = layout.model;
        inactiveHosts = new HostSequence(
                model,
                Arrays.stream(model.existingHosts)
                        .filter(host -> !layout.isActive(host))
                        .mapToObj(host -> new ActiveHost(model, host))
                        .sorted(Comparator.<ActiveHost>comparingDouble(
                                        host -> -Vectors.computeDotProduct(host.capacities, model.scales))
                                .thenComparing(host -> !model.isOccupied(host.index)))
                        .toList());
        nextAddedHost = model.rules.getListedCount();
    }

    /** Returns a valid assignment. It keeps the hosts of {@code hostByItem} if they meet the capacities and the groups. */
    public static HostAssignment completeAssignment(
            RuleModel model, int[] hostByItem, SeededRandom random, WorkBudget budget) {
        return completeAssignment(model, hostByItem, new int[0], random, budget);
    }

    /** As {@link #completeAssignment(RuleModel, int[], SeededRandom, WorkBudget)}, but uses {@code standbyHosts} before any other empty host. */
    public static HostAssignment completeAssignment(
            RuleModel model, int[] hostByItem, int[] standbyHosts, SeededRandom random, WorkBudget budget) {
        Layout layout = new Layout(model, hostByItem, Ints.concat(standbyHosts, hostByItem));
        GreedyCompletion completion = new GreedyCompletion(layout, budget);
        completion.unassignViolators();
        for (int item : layout.listUnassignedItems()) {
            WorkBudget.checkInterrupt();
            layout.moveItem(item, completion.findHost(item));
        }
        if (model.rules.toleratesFailure()) {
            completion.planRestarts(random);
        }
        budget.charge(500L * model.itemCount);
        return layout.toAssignment().orElseGet(() -> isolateItems(model));
    }

    /** Returns an assignment that needs no arithmetic, in case the exact check rejects the completed one. */
    private static HostAssignment isolateItems(RuleModel model) {
        int standbyHost = model.rules.getListedCount();
        return new HostAssignment(
                IntStream.range(0, model.itemCount)
                        .map(item -> model.isPinned(item) ? model.rules.getPinnedHost(item) : standbyHost + 1 + item)
                        .toArray(),
                IntStream.range(0, model.rules.toleratesFailure() ? model.itemCount : 0)
                        .map(item -> model.rules.needsRestart(item) ? standbyHost : NO_HOST)
                        .toArray());
    }

    private void unassignViolators() {
        for (ActiveHost host : layout.hosts) {
            int[] items = layout.sortItems(IntStream.of(host.items.toArray()).filter(item -> !model.isPinned(item)));
            for (int index = items.length - 1; index >= 0; index--) {
                if (model.isOverloaded(host) || layout.hasConflict(items[index], host.index)) {
                    layout.moveItem(items[index], NO_HOST);
                }
            }
        }
    }

    private int findHost(int item) {
        List<ActiveHost> hosts = layout.listCandidates(item);
        int hostCount = hosts.size();
        for (int index = 0, count = 0; index < hostCount && count < 2 * WINDOW_SIZE; index++) {
            int position = index < WINDOW_SIZE || hostCount <= 2 * WINDOW_SIZE
                    ? hostCount - 1 - index
                    : windowStart++ % hostCount;
            ActiveHost host = hosts.get(position);
            count += model.acceptsItem(host, item) ? 1 : 0;
            if (hasRoom(host, item, host.limits)
                    && model.acceptsItem(host, item)
                    && !layout.hasConflict(item, host.index)) {
                return host.index;
            }
        }
        for (ActiveHost host : inactiveHosts.listCandidates(item)) {
            if (!layout.isActive(host.index)
                    && hasRoom(host, item, host.limits)
                    && model.acceptsItem(host, item)
                    && !layout.hasConflict(item, host.index)) {
                return layout.activateHost(host.index).index;
            }
        }
        return addHost().index;
    }

    private boolean hasRoom(ActiveHost host, int item, long[] limits) {
        budget.charge(10 + model.dimensionCount);
        return Vectors.isSumWithin(host.loads, model.demands[item], limits);
    }

    private ActiveHost addHost() {
        while (layout.isActive(nextAddedHost)) {
            nextAddedHost++;
        }
        return layout.activateHost(nextAddedHost);
    }

    /** An empty added host has room for the items of any host, so one is enough. */
    private void planRestarts(SeededRandom random) {
        RestartPlanner planner = new RestartPlanner(layout, random, budget);
        boolean hasAddedStandby = false;
        for (ActiveHost failed : List.copyOf(layout.hosts)) {
            WorkBudget.checkInterrupt();
            for (int item = planner.planRestart(failed, RESTART_ATTEMPT_COUNT);
                    item != RestartPlanner.NO_ITEM && !hasAddedStandby;
                    item = planner.planRestart(failed, RESTART_ATTEMPT_COUNT)) {
                ActiveHost standby = activateStandby(item);
                planner.addTarget(standby);
                hasAddedStandby = model.isAdded(standby.index);
            }
        }
    }

    private ActiveHost activateStandby(int item) {
        return inactiveHosts.listCandidates(item).stream()
                .filter(host -> !layout.isActive(host.index)
                        && hasRoom(host, item, host.restartCapacities)
                        && model.acceptsRestart(host, item))
                .findFirst()
                .map(host -> layout.activateHost(host.index))
                .orElseGet(this::addHost);
    }
}
