package io.roundpack.model;

import static java.math.RoundingMode.CEILING;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.math.LongMath;
import java.util.List;

/** The estimate of how long live migrations take. docs/schedule.md gives its assumptions. */
public final class MoveDurations {
    /** What a move takes besides the copy of its memory. */
    public static final int SETUP_SECONDS = 20;

    /** 64 TiB. Greater sizes count as this, so that no estimate overflows. */
    static final int MAX_MEBIBYTES = 1 << 26;

    /** The bytes sent for one MiB of memory, with the protocol's overhead and the pages that are copied again. */
    private static final long SENT_BYTES_PER_MEBIBYTE = 2 << 20;

    /** One move between two hosts, which may be of any type with value equality. The speeds are in bytes per second. */
    public record Copy<H>(int mebibytes, H source, long sourceSpeed, H target, long targetSpeed) {
        /** Returns the duration beside other moves. The counts include this one. */
        public long computeSeconds(int departureCount, int arrivalCount) {
            long speed = Math.max(1, Math.min(sourceSpeed / departureCount, targetSpeed / arrivalCount));
            return SETUP_SECONDS + LongMath.divide(SENT_BYTES_PER_MEBIBYTE * mebibytes, speed, CEILING);
        }
    }

    private MoveDurations() {}

    /** Returns the seconds of each move of one step. The moves share each host's link equally, in each direction. */
    public static <H> long[] computeSeconds(List<Copy<H>> step) {
        Multiset<H> sources = HashMultiset.create();
        Multiset<H> targets = HashMultiset.create();
        for (Copy<H> copy : step) {
            sources.add(copy.source());
            targets.add(copy.target());
        }
        return step.stream()
                .mapToLong(copy -> copy.computeSeconds(sources.count(copy.source()), targets.count(copy.target())))
                .toArray();
    }
}
