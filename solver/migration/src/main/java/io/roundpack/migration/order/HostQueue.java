package io.roundpack.migration.order;

import io.roundpack.migration.instance.RunningVm;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The transfers from or to one host that have not started, in the order of their sequence. It replays them once for all the arrivals
 * that are tested in that order, until the host changes.
 */
final class HostQueue {
    /** The most transfers that one overtakes, so that the work is linear. */
    static final int MAX_OVERTAKEN_COUNT = 64;

    private static final long[] NO_VALUES = new long[0];

    private final int host;
    private final HostLoads loads;
    private final List<Transfer> sequence;
    private final int[][] sources;
    private int[] transfers = new int[2];
    private int size;
    private int changeCount;

    /** The transfers that the following fields include, or -1 after a change. */
    private int replayedCount = -1;

    private long[] replayedLoads = NO_VALUES;
    /** By dimension, the least capacity that a replayed arrival leaves. */
    private long[] minResiduals = NO_VALUES;

    private final List<RunningVm> groupedArrivals = new ArrayList<>(0);
    private boolean hasArrival;
    /** Whether a replayed arrival admits no further VM. */
    private boolean isBlocked;

    /** @param sources by transfer of {@code sequence}, the host that each of its VMs leaves */
    HostQueue(int host, HostLoads loads, List<Transfer> sequence, int[][] sources) {
        this.host = host;
        this.loads = loads;
        this.sequence = sequence;
        this.sources = sources;
    }

    /** {@code transfer} must not precede any that was added. */
    void addTransfer(int transfer) {
        if (size == 0 || transfers[size - 1] != transfer) {
            transfers = size < transfers.length ? transfers : Arrays.copyOf(transfers, 2 * size);
            transfers[size++] = transfer;
        }
    }

    /** Removes {@code transfer} if it is present, and records a change. */
    void removeTransfer(int transfer) {
        int position = Arrays.binarySearch(transfers, 0, size, transfer);
        if (position >= 0) {
            System.arraycopy(transfers, position + 1, transfers, position, --size - position);
        }
        recordChange();
    }

    /** Call it after each change to the VMs on the host. */
    void recordChange() {
        changeCount++;
        replayedCount = -1;
    }

    int getChangeCount() {
        return changeCount;
    }

    IntStream streamTransfers() {
        return Arrays.stream(transfers, 0, size);
    }

    /** Returns the first departure among the transfers that {@code arrival} would overtake, or else the first transfer. */
    int selectPrerequisite(int arrival) {
        for (int position = 0; position < MAX_OVERTAKEN_COUNT && transfers[position] < arrival; position++) {
            if (sequence.get(transfers[position]).targetHost() != host) {
                return transfers[position];
            }
        }
        return transfers[0];
    }

    int getFirstTransfer() {
        return transfers[0];
    }

    /** Returns whether at most {@link #MAX_OVERTAKEN_COUNT} transfers precede {@code arrival}. */
    boolean isNearHead(int arrival) {
        return size <= MAX_OVERTAKEN_COUNT || arrival <= transfers[MAX_OVERTAKEN_COUNT];
    }

    /**
     * Returns whether the earlier arrivals still fit if {@code arrival}, which the host can receive now, precedes them. The loads of
     * running departures count as present, which is safe.
     */
    boolean canOvertake(int arrival) {
        if (transfers[0] == arrival) {
            return true;
        } else if (replayedCount < 0 || (replayedCount > 0 && transfers[replayedCount - 1] >= arrival)) {
            restartReplay();
        }
        while (transfers[replayedCount] < arrival && !isBlocked) {
            replayTransfer(transfers[replayedCount++]);
        }
        return !hasArrival
                || (!isBlocked && fitsBesideArrivals(sequence.get(arrival).vms()));
    }

    private void restartReplay() {
        replayedCount = 0;
        replayedLoads = loads.copyLoads(host);
        minResiduals = new long[replayedLoads.length];
        Arrays.fill(minResiduals, Long.MAX_VALUE);
        groupedArrivals.clear();
        hasArrival = false;
        isBlocked = false;
    }

    private void replayTransfer(int index) {
        loads.chargeCheck();
        Transfer transfer = sequence.get(index);
        boolean isArrival = transfer.targetHost() == host;
        for (int member = 0; member < sources[index].length && !isBlocked; member++) {
            RunningVm vm = transfer.vms().get(member);
            if (isArrival) {
                replayArrival(vm, loads.getLimits(host, transfer.usesHeadroom()));
            } else if (sources[index][member] == host) {
                for (int dimension = 0; dimension < replayedLoads.length; dimension++) {
                    replayedLoads[dimension] -= vm.demands[dimension];
                }
            }
        }
    }

    /** A VM with deficits nearly fills a host, so nothing overtakes an arrival beside one. */
    private void replayArrival(RunningVm vm, long[] limits) {
        hasArrival = true;
        isBlocked = vm.deficits.length > 0 || loads.hasDeficit(host);
        for (int dimension = 0; dimension < limits.length && !isBlocked; dimension++) {
            isBlocked = vm.demands[dimension] > limits[dimension] - replayedLoads[dimension];
            replayedLoads[dimension] += vm.demands[dimension];
            minResiduals[dimension] = Math.min(minResiduals[dimension], limits[dimension] - replayedLoads[dimension]);
        }
        if (vm.groups.length > 0) {
            groupedArrivals.add(vm);
        }
    }

    private boolean fitsBesideArrivals(List<RunningVm> vms) {
        for (int dimension = 0; dimension < minResiduals.length; dimension++) {
            long residual = minResiduals[dimension];
            for (int index = 0; index < vms.size() && residual >= 0; index++) {
                residual -= vms.get(index).demands[dimension];
            }
            if (residual < 0) {
                return false;
            }
        }
        for (RunningVm vm : vms) {
            if (vm.deficits.length > 0 || (vm.groups.length > 0 && loads.hasConflict(vm, groupedArrivals))) {
                return false;
            }
        }
        return true;
    }
}
