package io.roundpack.packing.waste;

import com.google.common.primitives.Doubles;
import io.roundpack.packing.node.PackingNode;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * The types that nearly fill a host in one dimension, but not in the binding one, which has the highest total demand. Few items
 * can fill the rest of such a host. Immutable.
 */
final class Outliers {
    /** The least ratio of the room that an outlier leaves in the binding dimension to that in its tight one. */
    private static final double MIN_ROOM_RATIO = 3.5;

    /** Added to the room in the tight dimension, so that a type that also fills the binding one is no outlier. */
    private static final double ROOM_OFFSET = 0.01;

    private static final int MAX_TYPE_COUNT = 16_000;

    final PackingNode node;
    final int bindingDimension;

    /** By tight dimension, and then by descending demand in it. So the types of a range fit beside about the same items. */
    final int[] types;

    private final double[] volumePrices;
    private final BitSet members = new BitSet();

    /** Takes the volume prices from the binding dimension alone. */
    Outliers(PackingNode node) {
        this(node, listDemands(node, findBindingDimension(node)), type -> false);
    }

    /**
     * @param volumePrices by type; no pattern is worth more than a host at these prices
     * @param isIncluded accepts the types that are outliers whatever room they leave
     */
    Outliers(PackingNode node, double[] volumePrices, IntPredicate isIncluded) {
        this.node = node;
        this.volumePrices = volumePrices;
        bindingDimension = findBindingDimension(node);
        types = IntStream.range(0, node.getTypeCount())
                .filter(type -> node.getCount(type) > 0)
                .filter(type -> computeRoomRatio(type) >= MIN_ROOM_RATIO || isIncluded.test(type))
                .boxed()
                .sorted(Comparator.comparingDouble(type -> -computeRoomRatio(type)))
                .limit(MAX_TYPE_COUNT)
                .sorted(Comparator.comparingInt(this::findTightDimension)
                        .thenComparingLong(type -> -node.getDemand(type, findTightDimension(type))))
                .mapToInt(Integer::intValue)
                .toArray();
        Arrays.stream(types).forEach(members::set);
    }

    private Outliers(Outliers source, double[] volumePrices) {
        node = source.node;
        bindingDimension = source.bindingDimension;
        types = source.types;
        members.or(source.members);
        this.volumePrices = volumePrices;
    }

    /** Returns the same outliers with other volume prices. */
    Outliers withVolumePrices(double[] newPrices) {
        return new Outliers(this, newPrices);
    }

    private static int findBindingDimension(PackingNode node) {
        double[] volumes = node.computeVolumes();
        return Doubles.indexOf(volumes, Doubles.max(volumes));
    }

    private static double[] listDemands(PackingNode node, int dimension) {
        return IntStream.range(0, node.getTypeCount())
                .mapToDouble(type -> node.getRelativeDemand(type, dimension))
                .toArray();
    }

    private int findTightDimension(int type) {
        int tightDimension = 0;
        for (int dimension = 1; dimension < node.getDimensionCount(); dimension++) {
            if (node.getRelativeDemand(type, dimension) > node.getRelativeDemand(type, tightDimension)) {
                tightDimension = dimension;
            }
        }
        return tightDimension;
    }

    private double computeRoomRatio(int type) {
        return (1 - getVolumePrice(type)) / (1 - node.getRelativeDemand(type, findTightDimension(type)) + ROOM_OFFSET);
    }

    boolean contains(int type) {
        return members.get(type);
    }

    double getVolumePrice(int type) {
        return volumePrices[type];
    }

    /** With these limits, no pattern without an outlier is worth more than a host. */
    double getMaxPrice(int type) {
        return contains(type) ? Double.POSITIVE_INFINITY : getVolumePrice(type);
    }
}
