package io.roundpack.model.input;

import io.roundpack.model.BadInputException;

/** The largest accepted input. docs/input.md states the same limits. */
public final class SizeLimits {
    public static final int MAX_FILE_MEBIBYTES = 64;
    public static final int MAX_VM_COUNT = 20_000;

    /** The limit on VMs times resources, which keeps the problem definition within one RPC message. */
    public static final int MAX_DEMAND_COUNT = 1_000_000;

    /** The limit on a VM, host or group name, in characters. */
    public static final int MAX_NAME_LENGTH = 1_000;

    private SizeLimits() {}

    static void checkVmCount(int row, long vmCount, int resourceCount) {
        if (vmCount > MAX_VM_COUNT) {
            throw BadInputException.forRow(
                    row, "the VM count (" + vmCount + ") exceeds the limit of " + MAX_VM_COUNT + ".");
        }
        if (vmCount * resourceCount > MAX_DEMAND_COUNT) {
            throw BadInputException.forRow(
                    row,
                    "the VM count (" + vmCount + ") times the resource count (" + resourceCount
                            + ") exceeds the limit of " + MAX_DEMAND_COUNT + ".");
        }
    }
}
