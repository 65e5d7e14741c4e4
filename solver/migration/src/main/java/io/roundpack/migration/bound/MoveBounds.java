package io.roundpack.migration.bound;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import io.roundpack.migration.columns.Restrictions;
import io.roundpack.migration.fleet.Fleet;
import io.roundpack.migration.fleet.MoveBound;
import io.roundpack.records.moves.MoveCertificate;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** All that is proven about the moves: the counting bound and some certificates. */
public record MoveBounds(Fleet fleet, MoveBound countingBound, List<MoveCertificate> certificates) {
    /** Returns a number of VMs that every placement on at most {@code hostCount} hosts moves. */
    public int computeBound(int hostCount) {
        return certificates.stream()
                .mapToInt(certificate -> computeBound(certificate, hostCount))
                .reduce(countingBound.computeBound(hostCount), Math::max);
    }

    /** Returns the bound of {@code certificate} alone. */
    public int computeBound(MoveCertificate certificate, int hostCount) {
        return Certificates.computeBound(fleet, Restrictions.createRoot(fleet), certificate, hostCount);
    }

    public MoveBounds addCertificates(List<MoveCertificate> added) {
        return new MoveBounds(fleet, countingBound, ImmutableList.copyOf(Iterables.concat(certificates, added)));
    }

    /** Keeps the certificates that the bounds for {@code hostCounts} need, since a full verification searches each again. */
    public MoveBounds retainBounds(int[] hostCounts) {
        Set<MoveCertificate> needed = new LinkedHashSet<>();
        for (int hostCount : hostCounts) {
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
        return new MoveBounds(fleet, countingBound, List.copyOf(needed));
    }
}
