package io.roundpack.model;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.Iterables;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.Ordering;
import io.roundpack.model.UnplannedAction.Kind;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the action of each unplanned VM, and the target of each stopped one that must leave its host, for a resumed run of a
 * release up to 0.8.0. Any other workload {@linkplain Workload#placesStoppedVms places its stopped VMs}.
 */
final class RelocationPlanner {
    private final List<UnplannedVm> vms;
    private final Map<String, HostAction.Kind> hostActions = new HashMap<>();
    private final Deque<String> usedHosts;
    private final Deque<String> spareHosts;
    private final FreeStorage storage;
    private final GroupMembers groups;

    /** The rows do not say when a VM leaves, so all relocations must also fit before the first move. */
    private final boolean movesFirst = true;

    private enum Strategy {
        ROUND_ROBIN,
        /** Includes the VMs that block no move without a target. */
        SEARCH_FOR_ALL_VMS,
        /** Leaves storage for every VM that could block the plan, even on a host that its groups deny. */
        SEARCH,
        /** On a host that lacks storage, the large VMs stay and the small ones leave. */
        SEARCH_FOR_SMALL_VMS
    }

    private RelocationPlanner(Plan plan) {
        vms = plan.getWorkload().getUnplannedVms();
        plan.listHostActions().forEach(action -> hostActions.put(action.hostName(), action.kind()));
        usedHosts = new ArrayDeque<>(plan.getHostNames());
        spareHosts = new ArrayDeque<>(plan.listSpareTargets());
        storage = new FreeStorage(plan);
        groups = new GroupMembers(plan, Iterables.concat(usedHosts, spareHosts));
    }

    static List<UnplannedAction> listActions(Plan plan) {
        List<UnplannedAction> bestActions = new RelocationPlanner(plan).listActions(Strategy.ROUND_ROBIN);
        for (Strategy strategy : List.of(Strategy.SEARCH_FOR_ALL_VMS, Strategy.SEARCH, Strategy.SEARCH_FOR_SMALL_VMS)) {
            if (countMissingTargets(bestActions) > 0) {
                List<UnplannedAction> actions = new RelocationPlanner(plan).listActions(strategy);
                if (countMissingTargets(actions) < countMissingTargets(bestActions)) {
                    bestActions = actions;
                }
            }
        }
        return bestActions;
    }

    /** One that blocks the plan outweighs all others. */
    private static long countMissingTargets(List<UnplannedAction> actions) {
        return actions.stream()
                .filter(action -> action.lacksTarget() || (needsTarget(action) && action.targetHost() == null))
                .mapToLong(action -> action.lacksTarget() ? actions.size() + 1 : 1)
                .sum();
    }

    private List<UnplannedAction> listActions(Strategy strategy) {
        Map<Integer, UnplannedAction> actionByIndex = new HashMap<>();
        // A pinned VM has the first claim on its host's storage, and one that its groups displace the last.
        // The checkers derive which displaced VMs keep their storage from the order of the rows.
        Comparator<UnplannedVm> bySize = storage.createDecreasingOrder();
        IntStream.range(0, vms.size())
                .boxed()
                .sorted(Comparator.comparing(
                        vms::get,
                        Comparator.comparing(this::isDisplaced)
                                .thenComparing(vm -> !vm.pinned() || isDisplaced(vm))
                                .thenComparing(
                                        strategy == Strategy.SEARCH_FOR_SMALL_VMS
                                                ? (first, second) ->
                                                        isDisplaced(first) ? 0 : bySize.compare(first, second)
                                                : Ordering.allEqual())))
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

        Map<UnplannedVm, String> targets = switch (strategy) {
            case ROUND_ROBIN -> Map.of();
            case SEARCH_FOR_ALL_VMS -> searchAllTargets(actions);
            case SEARCH, SEARCH_FOR_SMALL_VMS -> searchTargets(actions);
        };
        relocationsByGroup.values().removeIf(action -> targets.containsKey(action.vm()));
        TargetBounds bounds = new TargetBounds(listTargetHosts(), storage, groups, movesFirst);
        actions.replaceAll(action -> needsTarget(action)
                ? action.withTarget(
                        targets.containsKey(action.vm())
                                ? targets.get(action.vm())
                                : assignTarget(
                                        action,
                                        relocationsByGroup.removeAll(action.vm().affinityGroup()),
                                        bounds))
                : action);
        actions.replaceAll(
                action -> action.targetHost() == null && needsStorage(action) ? action.withMissingStorage() : action);
        return actions;
    }

    private boolean needsStorage(UnplannedAction action) {
        return needsTarget(action) && isEmptied(action.vm().host());
    }

    private Map<UnplannedVm, String> searchTargets(List<UnplannedAction> actions) {
        List<UnplannedVm> leavingVms = actions.stream()
                .filter(action -> needsStorage(action) || (needsTarget(action) && action.precedesMoves()))
                .map(UnplannedAction::vm)
                .toList();
        return createSearch()
                .reserveTargets(leavingVms, vm -> !isEmptied(vm.host()))
                .orElse(Map.of());
    }

    private Map<UnplannedVm, String> searchAllTargets(List<UnplannedAction> actions) {
        return createSearch()
                .reservePossibleTargets(actions.stream()
                        .filter(RelocationPlanner::needsTarget)
                        .map(UnplannedAction::vm)
                        .toList())
                .orElse(Map.of());
    }

    private RelocationSearch createSearch() {
        return new RelocationSearch(listTargetHosts(), storage, groups, movesFirst);
    }

    private List<String> listTargetHosts() {
        return Stream.concat(usedHosts.stream(), spareHosts.stream()).toList();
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
            // Another VM may wait on this host.
            boolean precedesMoves =
                    vm.kind() == UnplannedVm.Kind.STOPPED && !storage.reserveStorage(vm, vm.host(), false);
            return new UnplannedAction(vm, precedesMoves ? Kind.RELOCATE : kind, null, precedesMoves, precedesMoves);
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

    /** The first VM of an affinity group prefers a host for all of {@code groupActions}, because the others must follow it. */
    private @Nullable String assignTarget(
            UnplannedAction action, List<UnplannedAction> groupActions, TargetBounds bounds) {
        String host = groupActions.size() > 1 ? findTarget(groupActions) : null;
        if (host == null && bounds.mayHaveTarget(action.vm())) {
            host = findTarget(List.of(action));
            if (host == null) {
                bounds.tightenBounds(action.vm());
            }
        }
        if (host != null) {
            storage.reserveStorage(action.vm(), host, movesFirst);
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
        return findNextHost(
                targets,
                host -> actions.stream()
                                .allMatch(action ->
                                        !host.equals(action.vm().host()) && groups.allowsHost(action.vm(), host))
                        && storage.hasStorage(Lists.transform(actions, UnplannedAction::vm), host, movesFirst));
    }

    /** Rotates {@code hosts} past the first one that passes {@code test}, and returns it. */
    private static @Nullable String findNextHost(Deque<String> hosts, Predicate<String> test) {
        for (int attempt = 0; attempt < hosts.size(); attempt++) {
            String host = hosts.remove();
            hosts.add(host);
            if (test.test(host)) {
                return host;
            }
        }
        return null;
    }
}
