package io.roundpack.batch.cluster.local;

import com.google.common.primitives.Longs;
import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;

/** How many worker slots the cores and the memory of this machine or container allow. */
public final class MachineCapacity {
    /** The rest is for the driver, for the workers' memory outside their heaps, and for the operating system. */
    private static final double MAX_HEAP_FRACTION_OF_MEMORY = 0.6;

    private MachineCapacity() {}

    /** Returns the limit on the sum of all workers' heaps. */
    public static long getTotalHeapBytes() {
        long memoryBytes = ((OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean()).getTotalMemorySize();
        // The launcher finds the cgroup limits that older JDK updates miss.
        long limitBytes = Long.getLong("roundpack.memory.limit", Long.MAX_VALUE);
        return (long) (MAX_HEAP_FRACTION_OF_MEMORY * (double) Math.min(memoryBytes, limitBytes));
    }

    /** Returns one slot per core, as far as {@code totalHeapBytes} suffices, and at least one. */
    public static int countSlots(long totalHeapBytes, long heapBytesPerSlot) {
        return (int) Longs.constrainToRange(
                totalHeapBytes / heapBytesPerSlot, 1, Runtime.getRuntime().availableProcessors());
    }
}
