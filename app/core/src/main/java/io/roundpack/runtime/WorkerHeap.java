package io.roundpack.runtime;

import io.roundpack.batch.cluster.local.MachineCapacity;

/** The heap that one running task needs. See "Memory" in docs/operations.md. */
public final class WorkerHeap {
    static final long MIN_BYTES_PER_SLOT = 512L << 20;
    /** 2 GiB at 10,000 VMs. */
    private static final long BYTES_PER_VM = (2L << 30) / 10_000;

    /** Above this, a task searches one shard, and only checks and bounds hold the whole input. */
    private static final int MAX_UNSHARDED_VM_COUNT = 20_000;
    /** 1 GiB at 100,000 VMs. */
    private static final long BYTES_PER_SHARDED_VM = (1L << 30) / 100_000;

    /** A cluster's worker does not know its inputs, so it plans for those of about 5,000 VMs in every slot. */
    private static final long DEFAULT_BYTES_PER_SLOT = 1L << 30;

    private WorkerHeap() {}

    public static long computeBytesPerSlot(int vmCount) {
        return vmCount > MAX_UNSHARDED_VM_COUNT
                ? Math.max(DEFAULT_BYTES_PER_SLOT, BYTES_PER_SHARDED_VM * vmCount)
                : Math.max(MIN_BYTES_PER_SLOT, BYTES_PER_VM * vmCount);
    }

    /** Returns the default slots of cluster workers whose heaps have {@code heapBytes} in total. */
    public static int countDefaultSlots(long heapBytes) {
        return MachineCapacity.countSlots(heapBytes, DEFAULT_BYTES_PER_SLOT);
    }
}
