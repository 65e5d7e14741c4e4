package io.roundpack.packing.waste;

import com.google.common.primitives.Doubles;
import io.roundpack.packing.node.PackingNode;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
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

    private final BitSet members = new BitSet();

    Outliers(PackingNode node) {
        this.node = node;
        double[] volumes = node.computeVolumes();
        bindingDimension = Doubles.indexOf(volumes, Doubles.max(volumes));
        types = IntStream.range(0, node.getTypeCount())
                .filter(type -> computeRoomRatio(type) >= MIN_ROOM_RATIO)
                .boxed()
                .sorted(Comparator.comparingDouble(type -> -computeRoomRatio(type)))
                .limit(MAX_TYPE_COUNT)
                .sorted(Comparator.comparingInt(this::findTightDimension)
                        .thenComparingLong(type -> -node.getDemand(type, findTightDimension(type))))
                .mapToInt(Integer::intValue)
                .toArray();
        Arrays.stream(types).forEach(members::set);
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

    /** Returns the share of a host that {@code type} takes in the binding dimension. */
    double getVolumePrice(int type) {
        return node.getRelativeDemand(type, bindingDimension);
    }

    /** With these limits, no pattern without an outlier is worth more than a host. */
    double getMaxPrice(int type) {
        return contains(type) ? Double.POSITIVE_INFINITY : getVolumePrice(type);
    }
}
