package io.roundpack.migration.instance;

import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import io.roundpack.migration.proto.VmRecord;

/** A decoded {@link VmRecord}. Callers must not modify its arrays. */
public final class RunningVm {
    public final int index;
    public final int item;
    public final int unit;
    public final int host;
    public final long[] demands;
    /** See {@link VmRecord#getDeficitsList}. */
    public final long[] deficits;

    public final int[] groups;

    RunningVm(int index, VmRecord record) {
        this.index = index;
        item = record.getItem();
        unit = record.getUnit();
        host = record.getHost();
        demands = Longs.toArray(record.getDemandsList());
        deficits = Longs.toArray(record.getDeficitsList());
        groups = Ints.toArray(record.getGroupsList());
    }
}
