package io.roundpack.packing.node;

import io.roundpack.model.ConflictGroups;
import io.roundpack.model.Instance;
import io.roundpack.records.packing.BoundCertificate;
import io.roundpack.records.packing.ConflictGroupArgument;
import java.util.Optional;

/** The bound from the largest conflict group, each item of which needs its own host. */
public final class ConflictGroupBound {
    private ConflictGroupBound() {}

    /** Returns the certificate, or nothing if {@code instance} has no conflict group. */
    public static Optional<BoundCertificate> createCertificate(Instance instance) {
        ConflictGroups groups = instance.getConflictGroups();
        return groups.findLargestGroup().stream()
                .mapToObj(largest -> BoundCertificate.newBuilder()
                        .setBound(groups.getSize(largest))
                        .setConflictGroup(ConflictGroupArgument.newBuilder().setGroup(groups.getId(largest)))
                        .build())
                .findAny();
    }
}
