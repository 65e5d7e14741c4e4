package io.roundpack.model;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.Iterables;
import com.google.common.collect.ListMultimap;
import io.roundpack.model.UnplannedAction.Kind;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Chooses the action of each unplanned VM, and the target of each stopped one that must leave its host. */
final class RelocationPlanner {
    private final List<UnplannedVm> vms;
    private final Map<String, HostAction.Kind> hostActions = new HashMap<>();
    private final Deque<String> usedHosts;
    private final Deque<String> spareHosts;
    private final FreeStorage storage;
    private final GroupMembers groups;

    RelocationPlanner(Plan plan) {
        vms = plan.getWorkload().getUnplannedVms();
        plan.listHostActions().forEach(action -> hostActions.put(action.hostName(), action.kind()));
        usedHosts = new ArrayDeque<>(plan.getHostNames());
        spareHosts = new ArrayDeque<>(plan.listSpareTargets());
        storage = new FreeStorage(plan);
        groups = new GroupMembers(plan, Iterables.concat(usedHosts, spareHosts));
    }

    List<UnplannedAction> listActions() {
        Map<Integer, UnplannedAction> actionByIndex = new HashMap<>();
        // A pinned VM has the first claim on its host's storage, and one that its groups displace the last.
        IntStream.range(0, vms.size())
                .boxed()
                .sorted(Comparator.comparing(
                        vms::get,
                        Comparator.comparing(this::isDisplaced).thenComparing(vm -> !vm.pinned() || isDisplaced(vm))))
                .forEachOrdered(index -> actionByIndex.put(index, selectAction(vms.get(index))));
        List<UnplannedAction> actions = new ArrayList<>();
        ListMultimap<String, UnplannedAction> relocationsByGroup = ArrayListMultimap.create();
        ListMultimap<String, UnplannedVm> storedVms = ArrayListMultimap.create();
        for (int index = 0; index < vms.size(); index++) {
            UnplannedAction action = requireNonNull(actionByIndex.get(index));
            actions.add(action);
            if (action.vm().kind() == UnplannedVm.Kind.STOPPED && !action.precedesMoves()) {
                storedVms.put(action.vm().host(), action.vm());
            }
            if (needsTarget(action) && action.vm().affinityGroup() != null) {
                relocationsByGroup.put(action.vm().affinityGroup(), action);
            }
        }
        spareHosts.forEach(host -> storage.addSpare(host, storedVms.get(host)));
        actions.replaceAll(action -> needsTarget(action)
                ? completeAction(
                        action,
                        assignTarget(
                                action, relocationsByGroup.removeAll(action.vm().affinityGroup())))
                : action);
        return actions;
    }

    private static boolean needsTarget(UnplannedAction action) {
        return action.kind() == Kind.RELOCATE
                && action.vm().kind() == UnplannedVm.Kind.STOPPED
                && !action.vm().pinned();
    }

    private boolean isEmptied(String host) {
        HostAction.Kind hostAction = hostActions.get(host);
        return hostAction != null && (hostAction.powersOff() || hostAction == HostAction.Kind.MAINTENANCE);
    }

    private boolean isDisplaced(UnplannedVm vm) {
        return vm.kind() == UnplannedVm.Kind.STOPPED && groups.isDisplaced(vm);
    }

    private UnplannedAction selectAction(UnplannedVm vm) {
        if (isEmptied(vm.host())) {
            Kind kind = switch (vm.kind()) {
                case AGENT, FINISHED -> Kind.STOP;
                case STOPPED, IMMOVABLE -> vm.pinned() ? Kind.STAY : Kind.RELOCATE;
            };
            return new UnplannedAction(vm, kind, null, false, false);
        }
        if (vm.kind() == UnplannedVm.Kind.STOPPED) {
            if (!storage.reserveStorage(vm, vm.host(), false)) {
                return new UnplannedAction(vm, Kind.RELOCATE, null, true, true);
            }
            if (isDisplaced(vm)) {
                return new UnplannedAction(vm, Kind.RELOCATE, null, false, false);
            }
            groups.addVm(vm, vm.host());
        }
        return new UnplannedAction(vm, Kind.STAY, null, false, false);
    }

    private UnplannedAction completeAction(UnplannedAction action, @Nullable String target) {
        boolean lacksTarget = target == null
                && (action.precedesMoves()
                        || (isEmptied(action.vm().host())
                                && Stream.concat(usedHosts.stream(), spareHosts.stream())
                                        .noneMatch(host -> storage.hasStorage(List.of(action), host))));
        return new UnplannedAction(action.vm(), action.kind(), target, action.precedesMoves(), lacksTarget);
    }

    /** The first VM of an affinity group prefers a host for all of {@code groupActions}, because the others must follow it. */
    private @Nullable String assignTarget(UnplannedAction action, List<UnplannedAction> groupActions) {
        String host = groupActions.size() > 1 ? findTarget(groupActions) : null;
        if (host == null) {
            host = findTarget(List.of(action));
        }
        if (host != null) {
            storage.reserveStorage(action.vm(), host, action.precedesMoves());
            groups.addVm(action.vm(), host);
        }
        return host;
    }

    private @Nullable String findTarget(List<UnplannedAction> actions) {
        String host = findTarget(actions, usedHosts);
        return host != null ? host : findTarget(actions, spareHosts);
    }

    /** Tries {@code targets} round-robin, so that the VMs do not all have to start on one host. */
    private @Nullable String findTarget(List<UnplannedAction> actions, Deque<String> targets) {
        for (int attempt = 0; attempt < targets.size(); attempt++) {
            String host = targets.remove();
            targets.add(host);
            if (actions.stream()
                            .allMatch(
                                    action -> !host.equals(action.vm().host()) && groups.allowsHost(action.vm(), host))
                    && storage.hasStorage(actions, host)) {
                return host;
            }
        }
        return null;
    }
}
