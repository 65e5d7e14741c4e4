package io.roundpack.model;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;

/** Searches depth-first for storage for each stopped VM, the largest VM first and the fullest host first. */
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

    /** Storage on {@code host}. Unless it is the VM's target, it only shows that storage is left for the VM. */
    private record Reservation(String host, boolean isTarget) {}

    /**
     * Reserves and returns a target for all of {@code vms}, or for none. For one that does not {@code requireTarget}, it
     * suffices that storage is left, if its groups deny it every host with storage. That VM is not returned, and its storage is not reserved.
     */
    Optional<Map<UnplannedVm, String>> reserveTargets(List<UnplannedVm> vms, Predicate<UnplannedVm> requireTarget) {
        if (isTooLarge(vms)) {
            return Optional.empty();
        }
        List<UnplannedVm> sortedVms = new ArrayList<>(vms);
        sortedVms.sort(storage.createDecreasingOrder());
        Map<UnplannedVm, Reservation> reservations = new HashMap<>();
        Deque<Iterator<Reservation>> path = new ArrayDeque<>();
        long remainingNodeCount = vms.size() + MAX_BACKTRACKING_TEST_COUNT / Math.max(1, hosts.size());
        while (true) {
            if (reservations.size() == vms.size()) {
                List<UnplannedVm> deniedVms = sortedVms.stream()
                        .filter(vm -> !requireNonNull(reservations.get(vm)).isTarget())
                        .toList();
                if (!hasAnyTarget(deniedVms, reservations)) {
                    break;
                }
                remainingNodeCount -= deniedVms.size();
                path.push(Collections.emptyIterator());
            } else if (path.size() == reservations.size()) {
                UnplannedVm vm = sortedVms.get(path.size());
                path.push(listReservations(vm, requireTarget.test(vm)).iterator());
                remainingNodeCount--;
            }
            if (path.element().hasNext() && remainingNodeCount >= 0) {
                UnplannedVm vm = sortedVms.get(reservations.size());
                Reservation reservation = path.element().next();
                storage.reserveStorage(vm, reservation.host(), movesFirst);
                if (reservation.isTarget()) {
                    groups.addVm(vm, reservation.host());
                }
                reservations.put(vm, reservation);
            } else if (reservations.isEmpty()) {
                return Optional.empty();
            } else {
                path.pop();
                UnplannedVm vm = sortedVms.get(reservations.size() - 1);
                releaseReservation(vm, requireNonNull(reservations.remove(vm)));
            }
        }
        Map<UnplannedVm, String> targets = new HashMap<>();
        reservations.forEach((vm, reservation) -> {
            if (reservation.isTarget()) {
                targets.put(vm, reservation.host());
            } else {
                releaseReservation(vm, reservation);
            }
        });
        return Optional.of(targets);
    }

    /** Returns whether one of {@code deniedVms} has a target, if only the targets' storage is reserved. It would get that one. */
    private boolean hasAnyTarget(List<UnplannedVm> deniedVms, Map<UnplannedVm, Reservation> reservations) {
        deniedVms.forEach(vm -> releaseReservation(vm, requireNonNull(reservations.get(vm))));
        boolean hasTarget = deniedVms.stream()
                .anyMatch(
                        vm -> !listReservations(vm, /* requiresTarget= */ true).isEmpty());
        deniedVms.forEach(vm ->
                storage.reserveStorage(vm, requireNonNull(reservations.get(vm)).host(), movesFirst));
        return hasTarget;
    }

    private void releaseReservation(UnplannedVm vm, Reservation reservation) {
        storage.releaseStorage(vm, reservation.host(), movesFirst);
        if (reservation.isTarget()) {
            groups.removeVm(vm, reservation.host());
        }
    }

    /** As {@link #reserveTargets}, for those of {@code vms} that have a target if the others have none. */
    Optional<Map<UnplannedVm, String>> reservePossibleTargets(List<UnplannedVm> vms) {
        return isTooLarge(vms)
                ? Optional.empty()
                : reserveTargets(
                        vms.stream()
                                .filter(vm -> !listReservations(vm, /* requiresTarget= */ true)
                                        .isEmpty())
                                .toList(),
                        vm -> true);
    }

    private boolean isTooLarge(List<UnplannedVm> vms) {
        return (long) vms.size() * hosts.size() > MAX_TEST_COUNT;
    }

    /** Lists the targets first. A later VM may still deny a host to a VM with groups, so each host may also just store it. */
    private List<Reservation> listReservations(UnplannedVm vm, boolean requiresTarget) {
        List<String> candidateHosts = hosts.stream()
                .filter(host -> !host.equals(vm.host())
                        && groups.acceptsVm(vm, host)
                        && storage.hasStorage(List.of(vm), host, movesFirst))
                .map(host -> Map.entry(host, storage.countFittingCopies(vm, host)))
                .sorted(Map.Entry.comparingByValue())
                .map(Map.Entry::getKey)
                .toList();
        List<Reservation> reservations = new ArrayList<>();
        candidateHosts.stream()
                .filter(host -> groups.allowsHost(vm, host))
                .forEach(host -> reservations.add(new Reservation(host, /* isTarget= */ true)));
        if (!requiresTarget
                && (vm.affinityGroup() != null
                        || !vm.antiAffinityGroups().isEmpty()
                        || !vm.spreadGroups().isEmpty())) {
            candidateHosts.forEach(host -> reservations.add(new Reservation(host, /* isTarget= */ false)));
        }
        return reservations;
    }
}
