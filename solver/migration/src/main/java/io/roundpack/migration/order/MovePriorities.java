package io.roundpack.migration.order;

import io.roundpack.migration.instance.MigrationInstance;
import io.roundpack.migration.instance.RunningVm;
import io.roundpack.search.WorkBudget;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * Reorders a valid sequence so that its gains come early. It relieves the overloads and ends the violated rules first, and then
 * empties one host after another, the quickest first. A transfer brings forward only those that it needs.
 */
final class MovePriorities {
    private final MigrationInstance migrationInstance;
    private final PendingTransfers pending;
    private final List<Transfer> ordered = new ArrayList<>();
    /** The hosts that may be above their usable capacity. */
    private final Deque<Integer> loadedHosts = new ArrayDeque<>();

    private final List<Integer> milestones = new ArrayList<>();

    /** What follows the repair of the current placement. */
    enum Goal {
        EARLY_EMPTY_HOSTS,
        /** The longest transfers of all hosts come first, so that those of one step take similar times. */
        EARLY_END
    }

    /** {@code sequence} leads to {@code hostByItem}. */
    MovePriorities(
            MigrationInstance migrationInstance,
            int[] hostByItem,
            List<Transfer> sequence,
            Goal goal,
            WorkBudget budget) {
        this.migrationInstance = migrationInstance;
        pending = new PendingTransfers(migrationInstance, sequence);
        sequence.forEach(transfer -> transfer.vms().forEach(vm -> loadedHosts.add(vm.host)));
        relieveOverloads();
        for (int index = 0; index < sequence.size(); index++) {
            if (!pending.isFinished(index) && violatesRule(sequence.get(index))) {
                advanceTransfer(index);
            }
        }
        makeRoomForNewItems(hostByItem);
        addMilestone();
        for (int host : goal == Goal.EARLY_EMPTY_HOSTS ? listEmptiedHosts(hostByItem, sequence) : List.<Integer>of()) {
            pending.listDepartures(host).forEach(this::advanceTransfer);
            addMilestone();
        }
        IntStream.range(0, sequence.size())
                .boxed()
                .sorted(Comparator.comparingLong(index -> -pending.getSeconds(index)))
                .forEach(this::advanceTransfer);
        budget.charge(pending.getLoads().getWorkUnits());
    }

    List<Transfer> getSequence() {
        return ordered;
    }

    /** Returns the ascending lengths of the prefixes after which the current placement is repaired, and then each further host is empty. */
    List<Integer> getMilestones() {
        return milestones;
    }

    private void addMilestone() {
        relieveOverloads();
        if (milestones.isEmpty() || milestones.get(milestones.size() - 1) < ordered.size()) {
            milestones.add(ordered.size());
        }
    }

    private void relieveOverloads() {
        while (!loadedHosts.isEmpty()) {
            int host = loadedHosts.remove();
            for (int departure : isOverloaded(host) ? pending.listDepartures(host) : List.<Integer>of()) {
                if (isOverloaded(host)) {
                    advanceTransfer(departure);
                }
            }
        }
    }

    private boolean isOverloaded(int host) {
        return !pending.getLoads().canReceive(host, List.of(), false);
    }

    /** Returns whether a VM of {@code transfer} is on a host that is closed to it, apart from its affinity group or beside a conflict. */
    private boolean violatesRule(Transfer transfer) {
        HostLoads loads = pending.getLoads();
        for (RunningVm vm : transfer.vms()) {
            if (pending.getHost(vm) == vm.host) {
                if (vm.host != migrationInstance.getOrigin(vm.item)
                        || !migrationInstance.getHosts().acceptsVms(vm.host)) {
                    return true;
                } else if (vm.groups.length > 0) {
                    loads.removeVm(vm, vm.host);
                    boolean mayStay = loads.canReceive(vm.host, List.of(vm), true);
                    loads.addVm(vm, vm.host);
                    if (!mayStay) {
                        return true;
                    }
                }
            }
        }
        return false;
    }

    private void makeRoomForNewItems(int[] hostByItem) {
        BitSet runningItems = new BitSet();
        migrationInstance.getVms().forEach(vm -> runningItems.set(vm.item));
        for (int item = runningItems.nextClearBit(0);
                item < hostByItem.length;
                item = runningItems.nextClearBit(item + 1)) {
            pending.listDepartures(hostByItem[item]).forEach(this::advanceTransfer);
        }
    }

    /** Returns the hosts that end without VMs, by the ascending time of their remaining departures. */
    private List<Integer> listEmptiedHosts(int[] hostByItem, List<Transfer> sequence) {
        BitSet finalHosts = new BitSet();
        Arrays.stream(hostByItem).forEach(finalHosts::set);
        Map<Integer, Long> secondsByHost = new TreeMap<>();
        for (int index = 0; index < sequence.size(); index++) {
            for (int source : pending.getSources(index)) {
                if (!pending.isFinished(index) && !finalHosts.get(source)) {
                    secondsByHost.merge(source, pending.getSeconds(index), Long::sum);
                }
            }
        }
        return secondsByHost.entrySet().stream()
                .sorted(Comparator.<Map.Entry<Integer, Long>, Boolean>comparing(
                                entry -> migrationInstance.getHosts().isKeptOn(entry.getKey()))
                        .thenComparing(Map.Entry::getValue))
                .map(Map.Entry::getKey)
                .toList();
    }

    /** Appends a transfer after its prerequisites. Those are earlier in the sequence, so the loop ends. */
    private void advanceTransfer(int transfer) {
        Deque<Integer> stack = new ArrayDeque<>(List.of(transfer));
        while (!pending.isFinished(transfer)) {
            WorkBudget.checkInterrupt();
            int index = stack.element();
            int prerequisite = pending.findPrerequisite(index);
            if (prerequisite != PendingTransfers.NO_TRANSFER) {
                stack.push(prerequisite);
                continue;
            }
            stack.pop();
            if (pending.startTransfer(index) > 0) {
                loadedHosts.add(pending.getTransfer(index).targetHost());
            }
            pending.finishTransfer(index);
            ordered.add(pending.getTransfer(index));
        }
    }
}
