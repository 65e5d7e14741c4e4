package io.roundpack.service.master;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.lang.management.MemoryType;
import java.util.List;

/** Measures this JVM's heap. Tests substitute a model of one. */
class HeapMeter {
    private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

    /** Only the old generation supports a usage threshold. */
    private final List<MemoryPoolMXBean> tenuredPools = ManagementFactory.getMemoryPoolMXBeans().stream()
            .filter(pool -> pool.getType() == MemoryType.HEAP && pool.isUsageThresholdSupported())
            .toList();

    long getMaxBytes() {
        return Runtime.getRuntime().maxMemory();
    }

    /** Includes all garbage. */
    long readUsedBytes() {
        return Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory();
    }

    /** Omits the young objects, and with them most garbage. */
    long readTenuredBytes() {
        return tenuredPools.stream()
                .mapToLong(pool -> pool.getUsage().getUsed())
                .sum();
    }

    /** Runs a full collection, because only that tells live data from garbage. */
    long measureLiveBytes() {
        System.gc();
        return readUsedBytes();
    }

    long readAllocatedBytes(long threadId) {
        return THREADS.getThreadAllocatedBytes(threadId);
    }
}
