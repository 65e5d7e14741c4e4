package io.roundpack.model;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;

/** Searches depth-first for a target of each stopped VM, the largest VM first and the fullest host first. */
final class RelocationSearch {
    /** The tests of a VM against a host, beyond those that a search without backtracking needs. */
    private static final long MAX_BACKTRACKING_TEST_COUNT = 100_000;

    /** A larger search would delay the result by seconds. */
    private static final long MAX_TEST_COUNT = 500_000;

    private final List<String> hosts;
    private final FreeStorage storage;
    private final GroupMembers groups;
    private final boolean movesFirst;

    /** {@code movesFirst} tells whether the VMs arrive before the plan's first move. */
    RelocationSearch(List<String> hosts, FreeStorage storage, GroupMembers groups, boolean movesFirst) {
        this.hosts = hosts;
        this.storage = storage;
        this.groups = groups;
        this.movesFirst = movesFirst;
    }

    /** Reserves and returns a target for all of {@code vms}, or for none. */
    Map<UnplannedVm, String> reserveTargets(List<UnplannedVm> vms) {
        if (isTooLarge(vms)) {
            return Map.of();
        }
        List<UnplannedVm> sortedVms = new ArrayList<>(vms);
        sortedVms.sort(storage.createDecreasingOrder());
        Map<UnplannedVm, String> targets = new HashMap<>();
        Deque<Iterator<String>> path = new ArrayDeque<>();
        long remainingNodeCount = vms.size() + MAX_BACKTRACKING_TEST_COUNT / Math.max(1, hosts.size());
        while (targets.size() < vms.size()) {
            if (path.size() == targets.size()) {
                path.push(listTargets(sortedVms.get(path.size())).iterator());
                remainingNodeCount--;
            }
            if (path.element().hasNext() && remainingNodeCount >= 0) {
                UnplannedVm vm = sortedVms.get(targets.size());
                String host = path.element().next();
                storage.reserveStorage(vm, host, movesFirst);
                groups.addVm(vm, host);
                targets.put(vm, host);
            } else if (targets.isEmpty()) {
                break;
            } else {
                path.pop();
                UnplannedVm vm = sortedVms.get(targets.size() - 1);
                String host = requireNonNull(targets.remove(vm));
                storage.releaseStorage(vm, host, movesFirst);
                groups.removeVm(vm, host);
            }
        }
        return targets;
    }

    /** As {@link #reserveTargets}, for those of {@code vms} that have a target if the others have none. */
    Map<UnplannedVm, String> reservePossibleTargets(List<UnplannedVm> vms) {
        return isTooLarge(vms)
                ? Map.of()
                : reserveTargets(
                        vms.stream().filter(vm -> !listTargets(vm).isEmpty()).toList());
    }

    private boolean isTooLarge(List<UnplannedVm> vms) {
        return (long) vms.size() * hosts.size() > MAX_TEST_COUNT;
    }

    private List<String> listTargets(UnplannedVm vm) {
        return hosts.stream()
                .filter(host -> !host.equals(vm.host())
                        && groups.allowsHost(vm, host)
                        && storage.hasStorage(List.of(vm), host, movesFirst))
                .map(host -> Map.entry(host, storage.countFittingCopies(vm, host)))
                .sorted(Map.Entry.comparingByValue())
                .map(Map.Entry::getKey)
                .toList();
    }
}
