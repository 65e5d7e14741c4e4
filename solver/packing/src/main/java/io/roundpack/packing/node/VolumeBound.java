package io.roundpack.packing.node;

import io.roundpack.records.packing.BoundCertificate;
import io.roundpack.records.packing.VolumeArgument;
import java.math.BigInteger;

/** The bound from total demand over capacity, in exact arithmetic. */
public final class VolumeBound {
    private VolumeBound() {}

    /** Returns the certificate of the dimension that needs the most hosts. */
    public static BoundCertificate createCertificate(PackingNode node) {
        int bestBound = 1;
        int bestDimension = 0;
        for (int dimension = 0; dimension < node.getDimensionCount(); dimension++) {
            BigInteger capacity = BigInteger.valueOf(node.getCapacity(dimension));
            BigInteger total = capacity.subtract(BigInteger.ONE);
            for (int type = 0; type < node.getTypeCount(); type++) {
                total = total.add(BigInteger.valueOf(node.getDemand(type, dimension))
                        .multiply(BigInteger.valueOf(node.getCount(type))));
            }
            int bound = total.divide(capacity).intValueExact();
            if (bound > bestBound) {
                bestBound = bound;
                bestDimension = dimension;
            }
        }
        return BoundCertificate.newBuilder()
                .setBound(bestBound)
                .setVolume(VolumeArgument.newBuilder().setDimension(bestDimension))
                .build();
    }
}
