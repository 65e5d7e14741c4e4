package io.roundpack.service.client;

import io.roundpack.service.proto.GapChange;
import java.util.ArrayList;
import java.util.List;

/** The log of the changes of a run's limit on the gap. The leader appends to it, and each directory applies each entry once. */
public final class GapChanges {
    public static final int MAX_CHANGE_COUNT = 64;

    private GapChanges() {}

    /** Returns the limit after {@code change}. A {@code maxGap} of {@link Integer#MAX_VALUE} stands for none. */
    public static int applyChange(GapChange change, int maxGap) {
        return change.getLowersOnly() ? Math.min(maxGap, change.getMaxGap()) : change.getMaxGap();
    }

    public static List<Long> listIds(List<GapChange> changes) {
        return changes.stream().map(GapChange::getChangeId).toList();
    }

    /** Merges the two oldest entries of a full log, so that a new directory still gets the same limit. */
    public static List<GapChange> appendChange(List<GapChange> changes, GapChange change) {
        List<GapChange> log = new ArrayList<>(changes);
        log.add(change);
        if (log.size() > MAX_CHANGE_COUNT) {
            GapChange first = log.remove(0);
            GapChange second = log.get(0);
            log.set(
                    0,
                    second.toBuilder()
                            .setMaxGap(applyChange(second, first.getMaxGap()))
                            .setLowersOnly(first.getLowersOnly() && second.getLowersOnly())
                            .build());
        }
        return log;
    }
}
