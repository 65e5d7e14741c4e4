package io.roundpack.packing.lp;

import static io.roundpack.model.HostSupply.UNLIMITED_TYPE;

import io.roundpack.packing.node.AvailableHosts;
import java.util.Arrays;

/**
 * The rows of the proximal master that keep the count of each host type within its range. A column is worth using if its dual
 * value exceeds its host type's threshold. That is the relative cost of a host plus the row's dual: it is higher for a type that is
 * used up, and lower for one whose hosts would stay on without items.
 */
final class HostRows {
    private static final double MIN_STEP_SHARE = 0.3;

    /** By host type. */
    final double[] steps;

    private final AvailableHosts hosts;
    private final double[] costs;
    private final double[] center;

    /** The center's dual plus the step times the count. */
    private final double[] unclippedDuals;

    /** The range of {@link #unclippedDuals} in which the dual is 0. */
    private final double[] lowerLimits;

    private final double[] upperLimits;

    /** Creates rows that update {@code thresholds} in place. */
    HostRows(AvailableHosts hosts, double[] thresholds) {
        this.hosts = hosts;
        center = thresholds;
        costs = new double[center.length];
        Arrays.setAll(costs, hosts::getRelativeCost);
        steps = new double[center.length];
        unclippedDuals = new double[center.length];
        lowerLimits = new double[center.length];
        upperLimits = new double[center.length];
    }

    /** Starts a solve in which no host is counted yet. Added hosts have no row, so their threshold is constant. */
    void initializeSteps(double stepSize) {
        unclippedDuals[UNLIMITED_TYPE] = center[UNLIMITED_TYPE] - costs[UNLIMITED_TYPE];
        for (int hostType = 1; hostType < center.length; hostType++) {
            int count = center[hostType] < costs[hostType] ? hosts.getMinCount(hostType) : hosts.getMaxCount(hostType);
            steps[hostType] = stepSize * Math.max(MIN_STEP_SHARE, center[hostType]) / Math.max(1, count);
            unclippedDuals[hostType] = center[hostType] - costs[hostType];
            lowerLimits[hostType] = steps[hostType] * hosts.getMinCount(hostType);
            upperLimits[hostType] = steps[hostType] * hosts.getMaxCount(hostType);
        }
    }

    double computeThreshold(int hostType) {
        double excess = unclippedDuals[hostType] - upperLimits[hostType];
        double deficit = lowerLimits[hostType] - unclippedDuals[hostType];
        return costs[hostType] + 0.5 * (excess + Math.abs(excess) - deficit - Math.abs(deficit));
    }

    void addHosts(int hostType, double count) {
        unclippedDuals[hostType] += steps[hostType] * count;
    }

    /** An empty host is worth 0, so no threshold is lower. */
    void moveCenter() {
        for (int hostType = 1; hostType < center.length; hostType++) {
            double threshold = Math.max(0, computeThreshold(hostType));
            unclippedDuals[hostType] += threshold - center[hostType];
            center[hostType] = threshold;
        }
    }
}
