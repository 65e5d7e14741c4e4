package io.roundpack.migration.order;

import io.roundpack.migration.instance.MigrationInstance;
import io.roundpack.migration.instance.RunningVm;
import io.roundpack.model.MoveDurations.Copy;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * A valid sequence of transfers, which may be executed out of order. A transfer starts early only if all those that it overtakes
 * still fit afterwards. The pending ones therefore stay a valid sequence, and the first of them can always start.
 */
final class PendingTransfers {
    static final int NO_TRANSFER = -1;

    private final List<Transfer> sequence;
    private final HostLoads loads;
    private final int[] hostByVm;
    /** By transfer, the one before it that moves the same unit. */
    private final int[] previousTransfers;
    /** By transfer, the host that each of its VMs leaves. */
    private final int[][] sources;
    /** By transfer. */
    private final int[] targets;
    /** By host. */
    private final HostQueue[] queues;

    private final List<List<Copy<Integer>>> copies = new ArrayList<>();
    private final long[] seconds;

    /** By transfer, the change count of its target when it was last tested, or -1. */
    private final int[] testedChangeCounts;
    /** The transfers that could start at that test. */
    private final BitSet startable = new BitSet();

    private final BitSet finished = new BitSet();

    PendingTransfers(MigrationInstance migrationInstance, List<Transfer> sequence) {
        this.sequence = sequence;
        loads = HostLoads.createCurrentLoads(migrationInstance);
        hostByVm = migrationInstance.getVms().stream().mapToInt(vm -> vm.host).toArray();
        previousTransfers = new int[sequence.size()];
        sources = new int[sequence.size()][];
        seconds = new long[sequence.size()];
        targets = sequence.stream().mapToInt(Transfer::targetHost).toArray();
        queues = new HostQueue
                [Math.max(
                        migrationInstance.getHosts().getListedCount(),
                        Arrays.stream(targets).max().orElse(0) + 1)];
        Arrays.setAll(queues, host -> new HostQueue(host, loads, sequence, sources));
        testedChangeCounts = new int[sequence.size()];
        Arrays.fill(testedChangeCounts, -1);
        MoveTimes times = new MoveTimes(migrationInstance.getMigration());
        int shareCount = migrationInstance.getRecord().getMaxParallelMoves();
        int[] laterHosts = hostByVm.clone();
        Map<Integer, Integer> lastByUnit = new HashMap<>();
        for (int index = 0; index < sequence.size(); index++) {
            Transfer transfer = sequence.get(index);
            Integer previous = lastByUnit.put(transfer.vms().get(0).unit, index);
            previousTransfers[index] = previous == null ? NO_TRANSFER : previous;
            sources[index] = new int[transfer.vms().size()];
            copies.add(new ArrayList<>(sources[index].length));
            for (int member = 0; member < sources[index].length; member++) {
                RunningVm vm = transfer.vms().get(member);
                sources[index][member] = laterHosts[vm.index];
                Copy<Integer> copy = times.createCopy(vm.index, laterHosts[vm.index], transfer.targetHost());
                copies.get(index).add(copy);
                seconds[index] = Math.max(seconds[index], copy.computeSeconds(shareCount, shareCount));
                queues[laterHosts[vm.index]].addTransfer(index);
                laterHosts[vm.index] = transfer.targetHost();
            }
            queues[transfer.targetHost()].addTransfer(index);
        }
    }

    HostLoads getLoads() {
        return loads;
    }

    Transfer getTransfer(int index) {
        return sequence.get(index);
    }

    /** Returns a number above that of every host. */
    int getHostLimit() {
        return queues.length;
    }

    int getTarget(int index) {
        return targets[index];
    }

    List<Copy<Integer>> getCopies(int index) {
        return copies.get(index);
    }

    /** Returns the host that each VM of a transfer leaves. Callers must not modify the array. */
    int[] getSources(int index) {
        return sources[index];
    }

    /** Returns the host of {@code vm} after the finished transfers. */
    int getHost(RunningVm vm) {
        return hostByVm[vm.index];
    }

    /** Returns the duration of a transfer whose links are as busy as the limit on a host's moves allows. */
    long getSeconds(int index) {
        return seconds[index];
    }

    boolean isFinished(int index) {
        return finished.get(index);
    }

    /** Returns the transfers from {@code host} that have not started, the longest first. */
    List<Integer> listDepartures(int host) {
        return host >= queues.length
                ? List.of()
                : queues[host]
                        .streamTransfers()
                        .filter(index -> targets[index] != host)
                        .boxed()
                        .sorted(Comparator.comparingLong(index -> -seconds[index]))
                        .toList();
    }

    /** Returns false for most transfers that cannot start, without a test of their demands. */
    boolean mayStart(int index) {
        HostQueue queue = queues[targets[index]];
        return queue.isNearHead(index)
                && !awaitsOwnUnit(index)
                && (testedChangeCounts[index] != queue.getChangeCount() || startable.get(index));
    }

    /** Returns whether a transfer fits beside those that run, and leaves the pending ones valid. */
    boolean canStart(int index) {
        if (!mayStart(index)) {
            return false;
        }
        HostQueue queue = queues[targets[index]];
        if (testedChangeCounts[index] != queue.getChangeCount()) {
            testedChangeCounts[index] = queue.getChangeCount();
            Transfer transfer = sequence.get(index);
            startable.set(
                    index,
                    loads.canReceive(targets[index], transfer.vms(), transfer.usesHeadroom())
                            && queue.canOvertake(index));
        }
        return startable.get(index);
    }

    private boolean awaitsOwnUnit(int index) {
        return previousTransfers[index] != NO_TRANSFER && !finished.get(previousTransfers[index]);
    }

    /** Returns an earlier transfer that should precede this one, or {@link #NO_TRANSFER} if it can start. No transfer may be running. */
    int findPrerequisite(int index) {
        if (awaitsOwnUnit(index)) {
            return previousTransfers[index];
        }
        HostQueue queue = queues[targets[index]];
        return queue.getFirstTransfer() == index || canStart(index) ? NO_TRANSFER : queue.selectPrerequisite(index);
    }

    /** Adds the VMs to the target, and returns how many of them take it above its usable capacity. */
    int startTransfer(int index) {
        Transfer transfer = sequence.get(index);
        int target = transfer.targetHost();
        int headroomCount = 0;
        for (RunningVm vm : transfer.vms()) {
            if (transfer.usesHeadroom() && loads.hasHeadroom(target) && !loads.canReceive(target, List.of(vm), false)) {
                headroomCount++;
            }
            loads.addVm(vm, target);
            queues[hostByVm[vm.index]].removeTransfer(index);
        }
        queues[target].removeTransfer(index);
        return headroomCount;
    }

    void finishTransfer(int index) {
        Transfer transfer = sequence.get(index);
        for (RunningVm vm : transfer.vms()) {
            loads.removeVm(vm, hostByVm[vm.index]);
            queues[hostByVm[vm.index]].recordChange();
            hostByVm[vm.index] = transfer.targetHost();
        }
        finished.set(index);
    }
}
