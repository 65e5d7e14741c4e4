package io.roundpack.migration.instance;

import com.google.common.primitives.Longs;
import io.roundpack.migration.proto.VmRecord;
import io.roundpack.model.Instance;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A decoded {@link VmRecord}. Callers must not modify its arrays. */
public final class RunningVm {
    private static final long[] NO_DEFICITS = {};

    public final int index;
    public final int item;
    public final int unit;
    public final int host;
    public final int memoryMebibytes;
    public final long[] demands;
    /** See {@link VmRecord#getDeficitsList}. */
    public final long[] deficits;

    public final int[] groups;

    /** @param instance whose arrays this VM shares if they equal its own, as they do unless its item has further VMs */
    RunningVm(int index, VmRecord record, @Nullable Instance instance) {
        this.index = index;
        item = record.getItem();
        unit = record.getUnit();
        host = record.getHost();
        memoryMebibytes = record.getMemoryMebibytes();
        long[] ownDemands = new long[record.getDemandsCount()];
        Arrays.setAll(ownDemands, record::getDemands);
        int[] ownGroups = new int[record.getGroupsCount()];
        Arrays.setAll(ownGroups, record::getGroups);
        demands = instance != null && Arrays.equals(ownDemands, instance.getSharedDemands(item))
                ? instance.getSharedDemands(item)
                : ownDemands;
        groups = instance != null && Arrays.equals(ownGroups, instance.getSharedConflictGroups(item))
                ? instance.getSharedConflictGroups(item)
                : ownGroups;
        deficits = record.getDeficitsCount() == 0 ? NO_DEFICITS : Longs.toArray(record.getDeficitsList());
    }

    /** Creates {@code vm} after a move to {@code host}. */
    RunningVm(RunningVm vm, int host) {
        index = vm.index;
        item = vm.item;
        unit = vm.unit;
        this.host = host;
        memoryMebibytes = vm.memoryMebibytes;
        demands = vm.demands;
        deficits = vm.deficits;
        groups = vm.groups;
    }
}
