package io.roundpack.migration.columns;

import io.roundpack.migration.instance.MigrationInstance;
import java.util.Arrays;

/**
 * The moves of a {@link Bidding}, as edges from an item's origin to the host that holds it. A full host can receive an item
 * only after its own have left, so a cycle is usually a deadlock: one of its items must wait on a third host. See
 * journal/move-completion.md.
 */
final class MoveGraph {
    private final HostModel model;
    /** By item, its relative penalty. A large item is less likely to find a host to wait on. */
    private final double[] weights;
    /** By item: a host other than its origin that holds it, or {@link MigrationInstance#NO_HOST}. */
    private final int[] targetHosts;

    private final boolean[] isReached;
    /** The host of {@link #applyPenalties}, and then those to which a path leads from it. */
    private final int[] reachedHosts;

    private int reachedCount;
    private double penalty;

    /** @param sizeFactors by item, the relative penalty for an error in its cover */
    MoveGraph(HostModel model, double[] sizeFactors, int hostLimit) {
        this.model = model;
        weights = Arrays.stream(sizeFactors).map(Math::sqrt).toArray();
        targetHosts = new int[sizeFactors.length];
        Arrays.fill(targetHosts, MigrationInstance.NO_HOST);
        isReached = new boolean[hostLimit];
        reachedHosts = new int[hostLimit];
    }

    /** Sets what an item of the mean size loses, in moves, on a host on which it closes a cycle. The graph ignores all patterns while that is 0. */
    void setPenalty(double newPenalty) {
        if (newPenalty == 0 && penalty > 0) {
            Arrays.fill(targetHosts, MigrationInstance.NO_HOST);
        }
        penalty = newPenalty;
    }

    void addPattern(int host, int[] pattern) {
        for (int index = 0; penalty > 0 && index < pattern.length; index++) {
            if (model.migrationInstance.getOrigin(pattern[index]) != host) {
                targetHosts[pattern[index]] = host;
            }
        }
    }

    void removePattern(int host, int[] pattern) {
        for (int index = 0; penalty > 0 && index < pattern.length; index++) {
            if (targetHosts[pattern[index]] == host) {
                targetHosts[pattern[index]] = MigrationInstance.NO_HOST;
            }
        }
    }

    /** Lowers the {@code values} of the items whose move to {@code host} would close a cycle. */
    void applyPenalties(int host, double[] values) {
        reachedCount = penalty > 0 ? 1 : 0;
        reachedHosts[0] = host;
        isReached[host] = penalty > 0;
        for (int index = 0; index < reachedCount; index++) {
            for (int item : model.getOwnItems(reachedHosts[index])) {
                values[item] -= index > 0 ? penalty * weights[item] : 0;
                int target = targetHosts[item];
                if (target != MigrationInstance.NO_HOST && !isReached[target]) {
                    isReached[target] = true;
                    reachedHosts[reachedCount++] = target;
                }
            }
        }
    }

    /** Undoes {@link #applyPenalties}, and returns the work of both. */
    long revertPenalties(double[] values) {
        long work = 0;
        for (int index = 0; index < reachedCount; index++) {
            int[] ownItems = model.getOwnItems(reachedHosts[index]);
            for (int item : ownItems) {
                values[item] += index > 0 ? penalty * weights[item] : 0;
            }
            isReached[reachedHosts[index]] = false;
            work += 20 + 4L * ownItems.length;
        }
        return work;
    }
}
