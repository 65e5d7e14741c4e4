package io.roundpack.packing.node;

import io.roundpack.model.Instance;
import io.roundpack.records.packing.BoundCertificate;
import io.roundpack.records.packing.ConflictGroupArgument;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/** The bound from the largest conflict group, each item of which needs its own host. */
public final class ConflictGroupBound {
    private ConflictGroupBound() {}

    /** Returns the certificate, or nothing if {@code instance} has no conflict group. */
    public static Optional<BoundCertificate> createCertificate(Instance instance) {
        Map<Integer, Integer> sizeByGroup = new TreeMap<>();
        for (int item = 0; item < instance.getItemCount(); item++) {
            for (int group : instance.copyConflictGroups(item)) {
                sizeByGroup.merge(group, 1, Integer::sum);
            }
        }
        return sizeByGroup.entrySet().stream()
                .max(Map.Entry.comparingByValue())
                .map(largest -> BoundCertificate.newBuilder()
                        .setBound(largest.getValue())
                        .setConflictGroup(ConflictGroupArgument.newBuilder().setGroup(largest.getKey()))
                        .build());
    }
}
