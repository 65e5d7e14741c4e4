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
            BigInteger total = sumDemands(node, dimension).add(capacity).subtract(BigInteger.ONE);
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

    /** Adds the two halves of the demands separately. Neither sum can overflow, since the item count is an int. */
    private static BigInteger sumDemands(PackingNode node, int dimension) {
        long highSum = 0;
        long lowSum = 0;
        for (int type = 0; type < node.getTypeCount(); type++) {
            long demand = node.getDemand(type, dimension);
            highSum += (demand >>> Integer.SIZE) * node.getCount(type);
            lowSum += Integer.toUnsignedLong((int) demand) * node.getCount(type);
        }
        return BigInteger.valueOf(highSum).shiftLeft(Integer.SIZE).add(BigInteger.valueOf(lowSum));
    }
}
