package io.roundpack.migration.order;

import com.google.common.collect.Lists;
import io.roundpack.migration.instance.MigrationInstance;
import io.roundpack.migration.instance.RunningVm;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;

/**
 * A valid sequence of transfers, which may be executed out of order. A transfer starts early only if all those that it overtakes
 * still fit afterwards. The pending ones therefore stay a valid sequence, and the first of them can always start.
 */
final class PendingTransfers {
    static final int NO_TRANSFER = -1;

    /** The most transfers of its target that one overtakes, so that the work is linear. */
    private static final int MAX_OVERTAKEN_COUNT = 64;

    private final List<Transfer> sequence;
    private final HostLoads loads;
    private final int[] hostByVm;
    /** By transfer, the one before it that moves the same unit. */
    private final int[] previousTransfers;
    /** By transfer, the host that each of its VMs leaves. */
    private final int[][] sources;
    /** By host, the transfers from or to it that have not started. */
    private final Map<Integer, NavigableSet<Integer>> pendingByHost = new HashMap<>();

    private final long[] seconds;

    /** By host, the changes to its VMs and its pending transfers. */
    private final int[] changeCounts;
    /** By transfer, that count of its target when it was last tested, or -1. */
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
        changeCounts = new int
                [Math.max(
                        migrationInstance.getHosts().getListedCount(),
                        sequence.stream().mapToInt(Transfer::targetHost).max().orElse(0) + 1)];
        testedChangeCounts = new int[sequence.size()];
        Arrays.fill(testedChangeCounts, -1);
        MoveTimes times = new MoveTimes(migrationInstance.getRecord());
        int shareCount = migrationInstance.getRecord().getMaxParallelMoves();
        int[] laterHosts = hostByVm.clone();
        Map<Integer, Integer> lastByUnit = new HashMap<>();
        for (int index = 0; index < sequence.size(); index++) {
            Transfer transfer = sequence.get(index);
            Integer previous = lastByUnit.put(transfer.vms().get(0).unit, index);
            previousTransfers[index] = previous == null ? NO_TRANSFER : previous;
            sources[index] = new int[transfer.vms().size()];
            for (int member = 0; member < sources[index].length; member++) {
                RunningVm vm = transfer.vms().get(member);
                sources[index][member] = laterHosts[vm.index];
                seconds[index] = Math.max(
                        seconds[index],
                        times.createCopy(vm.index, laterHosts[vm.index], transfer.targetHost())
                                .computeSeconds(shareCount, shareCount));
                getPending(laterHosts[vm.index]).add(index);
                laterHosts[vm.index] = transfer.targetHost();
            }
            getPending(transfer.targetHost()).add(index);
        }
    }

    HostLoads getLoads() {
        return loads;
    }

    Transfer getTransfer(int index) {
        return sequence.get(index);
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
        return getPending(host).stream()
                .filter(index -> sequence.get(index).targetHost() != host)
                .sorted(Comparator.comparingLong(index -> -seconds[index]))
                .toList();
    }

    private NavigableSet<Integer> getPending(int host) {
        return pendingByHost.computeIfAbsent(host, unused -> new TreeSet<>());
    }

    /** Returns whether a transfer fits beside those that run, and leaves the pending ones valid. */
    boolean canStart(int index) {
        Transfer transfer = sequence.get(index);
        int changeCount = changeCounts[transfer.targetHost()];
        if (testedChangeCounts[index] != changeCount && !awaitsOwnUnit(index)) {
            testedChangeCounts[index] = changeCount;
            startable.set(
                    index,
                    loads.canReceive(transfer.targetHost(), transfer.vms(), transfer.usesHeadroom())
                            && canOvertake(index));
        }
        return startable.get(index);
    }

    private boolean awaitsOwnUnit(int index) {
        return previousTransfers[index] != NO_TRANSFER && !finished.get(previousTransfers[index]);
    }

    /** Replays the earlier transfers of the target with this one's VMs on it. Running departures count as present, which is safe. */
    private boolean canOvertake(int index) {
        int host = sequence.get(index).targetHost();
        List<Integer> overtaken = new ArrayList<>();
        int arrivalEnd = 0;
        for (int other : getPending(host).headSet(index)) {
            overtaken.add(other);
            if (overtaken.size() > MAX_OVERTAKEN_COUNT) {
                return false;
            }
            arrivalEnd = sequence.get(other).targetHost() == host ? overtaken.size() : arrivalEnd;
        }
        if (arrivalEnd == 0) {
            return true;
        }
        List<Integer> applied = new ArrayList<>(List.of(index));
        changeLoad(index, host, true);
        for (int other : overtaken.subList(0, arrivalEnd)) {
            Transfer transfer = sequence.get(other);
            if (transfer.targetHost() == host && !loads.canReceive(host, transfer.vms(), transfer.usesHeadroom())) {
                break;
            }
            changeLoad(other, host, true);
            applied.add(other);
        }
        Lists.reverse(applied).forEach(other -> changeLoad(other, host, false));
        return applied.size() > arrivalEnd;
    }

    /** Applies or reverts what a transfer does to {@code host}. */
    private void changeLoad(int index, int host, boolean isApplied) {
        Transfer transfer = sequence.get(index);
        boolean isTarget = transfer.targetHost() == host;
        for (int member = 0; member < sources[index].length; member++) {
            if (isTarget || sources[index][member] == host) {
                if (isTarget == isApplied) {
                    loads.addVm(transfer.vms().get(member), host);
                } else {
                    loads.removeVm(transfer.vms().get(member), host);
                }
            }
        }
    }

    /** Returns an earlier transfer that should precede this one, or {@link #NO_TRANSFER} if it can start. No transfer may be running. */
    int findPrerequisite(int index) {
        if (awaitsOwnUnit(index)) {
            return previousTransfers[index];
        }
        int host = sequence.get(index).targetHost();
        NavigableSet<Integer> earlier = getPending(host).headSet(index, false);
        if (earlier.isEmpty() || canStart(index)) {
            return NO_TRANSFER;
        }
        return earlier.stream()
                .limit(MAX_OVERTAKEN_COUNT)
                .filter(other -> sequence.get(other).targetHost() != host)
                .findFirst()
                .orElseGet(earlier::first);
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
            getPending(hostByVm[vm.index]).remove(index);
            changeCounts[hostByVm[vm.index]]++;
        }
        changeCounts[target]++;
        getPending(target).remove(index);
        return headroomCount;
    }

    void finishTransfer(int index) {
        Transfer transfer = sequence.get(index);
        for (RunningVm vm : transfer.vms()) {
            loads.removeVm(vm, hostByVm[vm.index]);
            changeCounts[hostByVm[vm.index]]++;
            hostByVm[vm.index] = transfer.targetHost();
        }
        finished.set(index);
    }
}
