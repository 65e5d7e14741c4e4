package io.roundpack.migration.bound;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import com.google.common.primitives.Ints;
import io.roundpack.migration.columns.Restrictions;
import io.roundpack.migration.instance.MigrationInstance;
import io.roundpack.migration.instance.MoveBound;
import io.roundpack.migration.proto.MigrationRecord;
import io.roundpack.records.moves.MoveCertificate;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** All that is proven about the moves: the counting bound and some certificates. */
public record MoveBounds(
        MigrationInstance migrationInstance, MoveBound countingBound, List<MoveCertificate> certificates) {
    /** Returns a number of VMs that every placement on at most {@code hostCount} hosts moves. */
    public int computeBound(int hostCount) {
        return certificates.stream()
                .mapToInt(certificate -> computeBound(certificate, hostCount))
                .reduce(countingBound.computeBound(hostCount), Math::max);
    }

    /** Returns the bound of {@code certificate} alone. */
    public int computeBound(MoveCertificate certificate, int hostCount) {
        return Certificates.computeBound(
                migrationInstance, Restrictions.createRoot(migrationInstance), certificate, hostCount);
    }

    /** Returns whether every placement on at most {@code hostCount} hosts exceeds the limit on moves, which another may meet. */
    public boolean excludesHostCount(int hostCount) {
        MigrationRecord record = migrationInstance.getRecord();
        return record.hasMaxMoves()
                && computeBound(hostCount) > record.getMaxMoves()
                && countingBound.computeBound(Integer.MAX_VALUE) <= record.getMaxMoves();
    }

    /** Returns the fewest hosts, up to {@code maxHostCount}, that {@link #excludesHostCount} leaves. */
    public int computeHostBound(int maxHostCount) {
        int low = 0;
        for (int high = maxHostCount; low < high; ) {
            int middle = (low + high) >>> 1;
            if (excludesHostCount(middle)) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    public MoveBounds addCertificates(List<MoveCertificate> added) {
        return new MoveBounds(
                migrationInstance, countingBound, ImmutableList.copyOf(Iterables.concat(certificates, added)));
    }

    /** Keeps the certificates that the bounds for {@code hostCounts} and for the limit on moves need, since a full verification searches each again. */
    public MoveBounds retainBounds(int[] hostCounts) {
        Set<MoveCertificate> needed = new LinkedHashSet<>();
        int excludedCount = computeHostBound(Arrays.stream(hostCounts).max().orElse(0)) - 1;
        for (int hostCount : excludedCount < 0 ? hostCounts : Ints.concat(hostCounts, new int[] {excludedCount})) {
            int bestBound = countingBound.computeBound(hostCount);
            MoveCertificate best = null;
            for (MoveCertificate certificate : Iterables.concat(needed, certificates)) {
                int bound = computeBound(certificate, hostCount);
                if (bound > bestBound) {
                    bestBound = bound;
                    best = certificate;
                }
            }
            if (best != null) {
                needed.add(best);
            }
        }
        return new MoveBounds(migrationInstance, countingBound, List.copyOf(needed));
    }
}
