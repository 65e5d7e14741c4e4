package io.roundpack.formats.table;

import static java.util.Objects.requireNonNullElse;

import com.google.common.math.LongMath;
import io.roundpack.model.BadInputException;
import io.roundpack.model.InputOptions;
import io.roundpack.model.Vm;
import io.roundpack.model.schema.ClusterPolicy;
import java.math.RoundingMode;
import java.util.Iterator;
import java.util.List;

/** The largest accepted input. docs/input.md states the same limits. */
public final class SizeLimits {
    public static final int MAX_FILE_MEBIBYTES = 64;
    public static final int MAX_FILE_BYTES = MAX_FILE_MEBIBYTES << 20;
    public static final int MAX_VM_COUNT = 250_000;

    /** Each cluster is a run of its own, with a directory and threads. */
    public static final int MAX_CLUSTER_COUNT = 20_000;

    /** The limit on a table's non-empty rows, including those that a filter removes. */
    public static final int MAX_ROW_COUNT = 500_000;

    public static final int MAX_RESOURCE_COUNT = 1_000;
    public static final int MAX_LINE_LENGTH = 100_000;

    /** Allows an export of a spreadsheet's whole grid of mostly empty rows. */
    public static final int MAX_LINE_COUNT = 2_000_000;

    /** The limit on VMs times resources, where each sample counts as a resource. */
    public static final int MAX_DEMAND_COUNT = 4_200_000;

    /**
     * The limit on the scaled demands of a cluster as decimal text. instance.json has them twice, and must fit one RPC message.
     */
    public static final int MAX_DEMAND_CHARACTER_COUNT = 25_000_000;

    /** The limit on the sum of all anti-affinity groups' sizes, to which every process's memory is proportional. */
    public static final int MAX_GROUP_MEMBERSHIP_COUNT = 4_000_000;

    /** The limit on a VM, host or group name, in characters. */
    public static final int MAX_NAME_LENGTH = 1_000;

    private SizeLimits() {}

    static void checkFileSize(String subject, long byteCount) {
        if (byteCount > MAX_FILE_BYTES) {
            throw new BadInputException(subject + " exceeds the limit of " + MAX_FILE_MEBIBYTES + " MiB.");
        }
    }

    public static void checkRowCount(int row, int rowCount) {
        if (rowCount > MAX_ROW_COUNT) {
            throw BadInputException.forRow(row, "the table exceeds the limit of " + MAX_ROW_COUNT + " rows.");
        }
    }

    /** Bounds the cost of parsing, which is far higher per character than this check. */
    static void checkLines(String text) {
        int lineNumber = 0;
        for (Iterator<String> lines = text.lines().iterator(); lines.hasNext(); ) {
            int length = lines.next().length();
            if (++lineNumber > MAX_LINE_COUNT) {
                throw new BadInputException("the file exceeds the limit of " + MAX_LINE_COUNT + " lines.");
            }
            if (length > MAX_LINE_LENGTH) {
                throw BadInputException.forRow(
                        lineNumber,
                        "the line length (" + length + ") exceeds the limit of " + MAX_LINE_LENGTH + " characters.");
            }
        }
    }

    public static void checkClusterCount(int clusterCount) {
        if (clusterCount > MAX_CLUSTER_COUNT) {
            throw new BadInputException("the count of clusters with VMs (" + clusterCount + ") exceeds the limit of "
                    + MAX_CLUSTER_COUNT + ".");
        }
    }

    public static void checkGroupMemberships(List<Vm> vms) {
        long count = vms.stream()
                .mapToLong(vm -> (long) vm.antiAffinityGroups().size()
                        + vm.spreadGroups().size())
                .sum();
        if (count > MAX_GROUP_MEMBERSHIP_COUNT) {
            throw new BadInputException("the sizes of the anti-affinity groups sum to " + count
                    + ", which exceeds the limit of " + MAX_GROUP_MEMBERSHIP_COUNT
                    + ". Give VMs that must all be apart one group instead of a group per pair.");
        }
    }

    public static void checkDemandLengths(List<Vm> vms) {
        long length = 0;
        for (Vm vm : vms) {
            for (long demand : vm.demands()) {
                length += 2 + LongMath.log10(Math.max(1, demand), RoundingMode.FLOOR);
            }
        }
        if (length > MAX_DEMAND_CHARACTER_COUNT) {
            throw new BadInputException(
                    "the demands of one cluster take " + length + " characters as integers, which exceeds the limit of "
                            + MAX_DEMAND_CHARACTER_COUNT + ". Round them up to fewer digits, or use fewer samples.");
        }
    }

    public static void checkWorkloadSize(int row, long vmCount, int resourceCount) {
        if (resourceCount > MAX_RESOURCE_COUNT) {
            throw BadInputException.forRow(
                    row, "the resource count (" + resourceCount + ") exceeds the limit of " + MAX_RESOURCE_COUNT + ".");
        }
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

    public static void checkPolicies(InputOptions options) {
        checkHostCount("--spare-hosts", options.spareHosts());
        checkHostCount("--min-hosts", options.minHosts());
        for (ClusterPolicy policy : options.reading().schema().clusters().values()) {
            checkHostCount("spare_hosts", requireNonNullElse(policy.spareHosts(), 0));
            checkHostCount("min_hosts", requireNonNullElse(policy.minHosts(), 0));
        }
    }

    private static void checkHostCount(String name, int count) {
        if (count < 0 || count > MAX_VM_COUNT) {
            throw new BadInputException(
                    name + " (" + count + ") must be between 0 and the limit of " + MAX_VM_COUNT + ".");
        }
    }
}
