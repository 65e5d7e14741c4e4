package io.roundpack.migration.search;

import com.google.common.primitives.Ints;
import io.roundpack.migration.instance.Indexes;
import io.roundpack.migration.instance.MigrationInstance;
import io.roundpack.migration.instance.RunningVm;
import io.roundpack.migration.order.MoveTimes;
import java.util.Arrays;

/** Estimates how long each bin of a block sends and receives VMs. The estimates only steer a search. */
final class LinkLoads {
    private static final int MAX_SLOT_COUNT = 256;

    private final MigrationInstance migrationInstance;
    private final Block block;
    private final int[] hosts;
    private final MoveTimes times;
    private final int[][] vmsByItem;
    private final double maxSeconds;
    /** Unless it is 0, every move counts as this long, and a longer one is excluded. */
    private final double slotSeconds;
    /** By bin, the time to send all its VMs. It is infinite for one that must stay on. */
    private final double[] evacuationSeconds;
    /** By item, the time to send its VMs at the speed of their own hosts. */
    private final double[] departureSeconds;
    /** By bin, the time to receive the VMs that have moved to it. */
    private final double[] arrivalSeconds;

    /**
     * Each entry of {@code block} must be on its origin, or on no bin.
     *
     * @param hosts by bin, ascending
     * @param hasEqualSteps see {@link DirectEvacuation#evacuateQuickestHosts}
     */
    LinkLoads(MigrationInstance migrationInstance, Block block, int[] hosts, double maxSeconds, boolean hasEqualSteps) {
        this.migrationInstance = migrationInstance;
        this.block = block;
        this.hosts = hosts;
        this.maxSeconds = maxSeconds;
        times = new MoveTimes(migrationInstance.getMigration());
        slotSeconds = hasEqualSteps ? selectSlotSeconds() : 0;
        vmsByItem = Indexes.groupIndexes(
                migrationInstance.getVms().stream().mapToInt(vm -> vm.item).toArray(),
                migrationInstance.getItemCount());
        arrivalSeconds = new double[hosts.length];
        evacuationSeconds = new double[hosts.length];
        departureSeconds = new double[migrationInstance.getItemCount()];
        Arrays.setAll(
                evacuationSeconds,
                bin -> migrationInstance.getHosts().isKeptOn(hosts[bin]) ? Double.POSITIVE_INFINITY : 0);
        for (RunningVm vm : migrationInstance.getVms()) {
            double seconds = estimateSeconds(vm.index, vm.host, vm.host);
            departureSeconds[vm.item] += seconds;
            int bin = Arrays.binarySearch(hosts, vm.host);
            if (bin >= 0) {
                evacuationSeconds[bin] += migrationInstance.isPinned(vm.item) ? Double.POSITIVE_INFINITY : seconds;
            }
        }
    }

    /** Divides the time into the number of equal slots at which the most bins have a slot for each of their VMs. */
    private double selectSlotSeconds() {
        int[] vmCounts = new int[hosts.length];
        double[] longestSeconds = new double[hosts.length];
        for (RunningVm vm : migrationInstance.getVms()) {
            int bin = Arrays.binarySearch(hosts, vm.host);
            if (bin >= 0) {
                vmCounts[bin]++;
                longestSeconds[bin] =
                        Math.max(longestSeconds[bin], times.estimateBusySeconds(vm.index, vm.host, vm.host));
            }
        }
        int[] binCounts = new int[MAX_SLOT_COUNT + 1];
        for (int bin = 0; bin < hosts.length; bin++) {
            for (int count = vmCounts[bin];
                    count <= MAX_SLOT_COUNT && count * longestSeconds[bin] <= maxSeconds;
                    count++) {
                binCounts[count]++;
            }
        }
        binCounts[0] = -1;
        // Rounded down, so that the sum of all slots is exact and within the time.
        return Math.floor(maxSeconds / Ints.indexOf(binCounts, Ints.max(binCounts)));
    }

    private double estimateSeconds(int vm, int source, int target) {
        double seconds = times.estimateBusySeconds(vm, source, target);
        if (slotSeconds == 0) {
            return seconds;
        }
        return seconds <= slotSeconds ? slotSeconds : Double.POSITIVE_INFINITY;
    }

    double getEvacuationSeconds(int bin) {
        return evacuationSeconds[bin];
    }

    boolean canEmpty(int bin) {
        return evacuationSeconds[bin] <= maxSeconds;
    }

    /** A slower link of {@code bin} must also leave time to empty the origin, if all its moves are slowed down as much. */
    boolean canReceive(int entry, int bin) {
        double seconds = computeArrivalSeconds(entry, bin);
        int origin = block.origins[entry];
        return arrivalSeconds[bin] + seconds <= maxSeconds
                && (origin == Block.NONE
                        || !canEmpty(origin)
                        || seconds * evacuationSeconds[origin] <= maxSeconds * departureSeconds[block.getItem(entry)]);
    }

    /** Must precede the move of {@code entry} in the block. */
    void recordMove(int entry, int targetBin) {
        int sourceBin = block.getBin(entry);
        if (sourceBin != Block.NONE) {
            arrivalSeconds[sourceBin] -= computeArrivalSeconds(entry, sourceBin);
        }
        if (targetBin != Block.NONE) {
            arrivalSeconds[targetBin] += computeArrivalSeconds(entry, targetBin);
        }
    }

    private double computeArrivalSeconds(int entry, int bin) {
        if (bin == block.origins[entry]) {
            return 0;
        }
        double seconds = 0;
        for (int vm : vmsByItem[block.getItem(entry)]) {
            int source = migrationInstance.getVms().get(vm).host;
            seconds += source == hosts[bin] ? 0 : estimateSeconds(vm, source, hosts[bin]);
        }
        return seconds;
    }
}
