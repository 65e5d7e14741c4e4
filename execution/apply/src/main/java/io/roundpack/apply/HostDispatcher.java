package io.roundpack.apply;

import static io.roundpack.model.BadInputException.joinEntries;
import static io.roundpack.model.BadInputException.quoteText;

import com.google.common.base.Suppliers;
import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import io.roundpack.drivers.Action.HostChange;
import io.roundpack.drivers.Action.HostChange.Kind;
import io.roundpack.model.Host;
import io.roundpack.model.HostAction;
import io.roundpack.model.Plan;
import io.roundpack.model.UnplannedAction;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;

/**
 * One pass over the hosts of a plan for one inventory. The inventory must have begun after each change that the history has
 * as complete, so that a host which it shows empty and which the history has as disabled can get no VM.
 */
final class HostDispatcher {
    private final HostClusterState state;
    private final History history;
    private final MoveQueue queue;
    private final Plan plan;
    private final boolean controlsPower;
    private final EventSink events;

    /** The hosts that the plan powers off, its temporary ones included. */
    private final List<String> surplusHosts = new ArrayList<>();

    private final Set<String> plannedOccupiedHosts = new HashSet<>();
    /** The stopped VMs that were on a temporary host while it was off, and that the plan leaves there. */
    private final SetMultimap<String, String> storedVmsByTemporaryHost = HashMultimap.create();

    private final Supplier<Set<String>> restartHosts;
    private final List<Problem> problems = new ArrayList<>();

    /** By how many the hosts that are on and enabled exceed those that the plan leaves on. */
    private int excessCount;
    /** By how many the empty ones among them exceed the spares. */
    private int excessEmptyCount;

    HostDispatcher(
            HostClusterState state,
            History history,
            MoveQueue queue,
            Plan plan,
            PlanGoals goals,
            boolean controlsPower,
            EventSink events) {
        this.state = state;
        this.history = history;
        this.queue = queue;
        this.plan = plan;
        this.controlsPower = controlsPower;
        this.events = events;
        for (HostAction action : plan.listHostActions()) {
            switch (action.kind()) {
                case KEEP, SPARE, POWER_ON, ADD -> excessCount--;
                case POWER_OFF, POWER_OFF_AFTER_RELOCATION, TEMPORARY -> surplusHosts.add(action.hostName());
                case OFF, MAINTENANCE, UNCHANGED -> {}
            }
        }
        List<String> temporaryHosts = plan.listHosts(HostAction.Kind.TEMPORARY);
        plan.listUnplannedActions().stream()
                .filter(action -> action.kind() != UnplannedAction.Kind.STOP && action.targetHost() == null)
                .map(UnplannedAction::vm)
                .forEach(vm -> {
                    if (temporaryHosts.contains(vm.host())) {
                        storedVmsByTemporaryHost.put(vm.host(), VmRow.selectId(vm.id(), vm.name(), state.usesIds));
                    } else {
                        plannedOccupiedHosts.add(vm.host());
                    }
                });
        excessEmptyCount = -plan.getWorkload().getSpareHostCount();
        for (String host : state.workload.getCurrentHostNames()) {
            if (isUsable(host)) {
                excessCount++;
                excessEmptyCount += isSpare(host) ? 1 : 0;
            }
        }
        restartHosts = Suppliers.memoize(() -> RestartCheck.selectNeededHosts(
                state,
                plan,
                goals.listPinnedVms(),
                surplusHosts.stream().filter(this::isEmptyAndOn).toList(),
                host -> isUsable(host) || history.hostsToEnable.contains(host)));
    }

    /** Starts the next change of each host. If {@code isStopping}, that can only be to enable it again. */
    void dispatchChanges(boolean isStopping, Instant now) {
        Set<String> retiringHosts = new HashSet<>();
        if (!isStopping) {
            powerOnHosts(now);
            // Each host that is disabled already is missing from the counts.
            surplusHosts.stream()
                    .sorted((first, second) -> Boolean.compare(isUsable(first), isUsable(second)))
                    .forEach(host -> {
                        if (retireHost(host)) {
                            retiringHosts.add(host);
                        }
                    });
        }
        for (String host : List.copyOf(history.hostsToEnable)) {
            if (!retiringHosts.contains(host) && !isOff(host)) {
                startChange(Kind.ENABLE, host);
            }
        }
    }

    /**
     * Repeats each overdue power-off whose host is still up, disabled and empty. Nothing else would end its disabling, and enabling it
     * instead could put VMs on a host that is shutting down.
     */
    void repeatPowerOffs(Instant now) {
        for (HostChange change : history.listOverdueChanges(Kind.POWER_OFF, now)) {
            String host = change.host();
            if (state.findHost(host)
                            .filter(found -> found.state() == Host.State.MAINTENANCE && !found.keepOn())
                            .isPresent()
                    && listOccupants(host).isEmpty()
                    && state.countRunningMoves(host) == 0
                    && !state.hasMoveWithoutTarget()
                    && !state.isChanging(host)) {
                events.addEvent(ApplyEvent.Kind.STARTED, ApplyEvent.NO_INDEX, change, "The host is still up.");
                state.addRunningAction(change);
            }
        }
    }

    /** Returns what the pass has left undone. That is final once no action is running or can start. */
    List<Problem> getProblems() {
        return problems;
    }

    private void powerOnHosts(Instant now) {
        for (HostAction action : plan.listHostActions()) {
            String host = action.hostName();
            boolean isNeeded = action.kind() == HostAction.Kind.POWER_ON
                    || (action.kind() == HostAction.Kind.TEMPORARY && queue.hasOpenMoves(host));
            if (isNeeded && history.mayBeShuttingDown(host, now)) {
                problems.add(
                        new Problem("Host " + quoteText(host) + " is needed, but may still be shutting down.", true));
            } else if (isNeeded
                    && state.getHostState(host) == Host.State.OFF
                    && !history.hostsToEnable.contains(host)) {
                startChange(controlsPower ? Kind.POWER_ON : Kind.ENABLE, host);
                problems.add(new Problem("Host " + quoteText(host) + " is needed, but is off.", true));
            } else if (isNeeded && !isUsable(host)) {
                problems.add(new Problem("Host " + quoteText(host) + " is needed, but is not on and enabled.", true));
            }
        }
    }

    /** Returns whether {@code host} is on its way to being powered off. */
    private boolean retireHost(String host) {
        if (history.isRetired(host) || isOff(host)) {
            return false;
        }
        if (state.isChanging(host) || queue.hasOpenMoves(host) || history.hasUnknownChange(host)) {
            return false;
        }
        Optional<Problem> obstacle = findObstacle(host);
        if (obstacle.isPresent()) {
            problems.add(new Problem(
                    "Host " + quoteText(host) + " stays on. " + obstacle.get().text(),
                    obstacle.get().needsNewPlan()));
            return false;
        }
        if (!history.disabledHosts.contains(host)) {
            excessCount -= isUsable(host) ? 1 : 0;
            excessEmptyCount -= isUsable(host) ? 1 : 0;
            startChange(Kind.DISABLE, host);
        } else if (controlsPower) {
            startChange(Kind.POWER_OFF, host);
        } else {
            events.addEvent(
                    ApplyEvent.Kind.LEFT_DISABLED, ApplyEvent.NO_INDEX, new HostChange(Kind.POWER_OFF, host), "");
        }
        return true;
    }

    private Optional<Problem> findObstacle(String host) {
        List<String> occupants =
                listOccupants(host).stream().map(row -> quoteText(row.id)).toList();
        if (!occupants.isEmpty()) {
            return Optional.of(
                    new Problem("It holds " + joinEntries(occupants) + ".", !plannedOccupiedHosts.contains(host)));
        }
        for (Kind kind : List.of(Kind.DISABLE, Kind.POWER_OFF)) {
            HostChange change = new HostChange(kind, host);
            if (history.isAbandoned(change) && (kind == Kind.POWER_OFF || !history.disabledHosts.contains(host))) {
                return Optional.of(new Problem(
                        "The action " + kind.formatVerb() + " is given up. " + history.getLastError(change), false));
            }
        }
        int ownCount = isUsable(host) ? 1 : 0;
        String text;
        if (!isOn(host)) {
            text = "It is in maintenance or disconnected.";
        } else if (state.findHost(host).orElseThrow().keepOn()) {
            text = "It has keep_on.";
        } else if (state.countRunningMoves(host) > 0 || state.hasMoveWithoutTarget()) {
            text = "A running migration may use it.";
        } else if (excessCount < ownCount) {
            text = "A host that the plan keeps is not on and enabled.";
        } else if (excessEmptyCount < ownCount) {
            text = "It is needed as a spare.";
        } else if (state.workload.toleratesFailure()
                && (queue.hasOpenMoves() || restartHosts.get().contains(host))) {
            text = "It may be needed for the restarts of --tolerate-failures.";
        } else {
            return Optional.empty();
        }
        return Optional.of(new Problem(text, true));
    }

    private void startChange(Kind kind, String host) {
        HostChange change = new HostChange(kind, host);
        if (!state.isChanging(host) && history.allowsChange(change)) {
            events.addEvent(ApplyEvent.Kind.STARTED, ApplyEvent.NO_INDEX, change, "");
            state.addRunningAction(change);
        }
    }

    /** A driver that cannot power hosts may show a disabled one as off, so that later plans can use it. */
    private boolean isOff(String host) {
        return state.getHostState(host) == Host.State.OFF && (controlsPower || !history.hostsToEnable.contains(host));
    }

    /** Returns whether {@code host} is on, and disabled by nobody else. */
    private boolean isOn(String host) {
        Host.State hostState = state.getHostState(host);
        return !history.isRetired(host)
                && (hostState == Host.State.ON
                        || (hostState != Host.State.UNAVAILABLE
                                && !isOff(host)
                                && history.hostsToEnable.contains(host)));
    }

    private boolean isEmptyAndOn(String host) {
        return isOn(host) && listOccupants(host).isEmpty();
    }

    /** Returns the VMs that keep {@code host} on. */
    private List<VmRow> listOccupants(String host) {
        return state.getOccupants(host).stream()
                .filter(row -> row.occupiesHost()
                        && !(row.isStopped()
                                && host.equals(row.host)
                                && storedVmsByTemporaryHost.containsEntry(host, row.id)))
                .toList();
    }

    private boolean isUsable(String host) {
        return state.getHostState(host) == Host.State.ON
                && history.allowsTarget(host)
                && !history.startedActions.containsKey(new HostChange(Kind.DISABLE, host));
    }

    private boolean isSpare(String host) {
        return !queue.hasOpenMoves(host) && state.isSpare(host, plan);
    }
}
