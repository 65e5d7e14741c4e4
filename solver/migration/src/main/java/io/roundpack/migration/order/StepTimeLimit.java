package io.roundpack.migration.order;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.primitives.Longs;
import io.roundpack.model.MoveDurations;
import io.roundpack.model.MoveDurations.Copy;
import java.util.List;

/**
 * Keeps one step as short as its first transfer. A short move beside a long one halves the long one's speed for the whole step, and
 * saves only its own duration. See journal/plan-in-time.md.
 */
final class StepTimeLimit {
    private final ListMultimap<Integer, Copy<Integer>> copiesBySource = ArrayListMultimap.create();
    private final ListMultimap<Integer, Copy<Integer>> copiesByTarget = ArrayListMultimap.create();
    private final long maxSeconds;

    /**
     * Starts a step with the copies of its first transfer.
     *
     * @param sharedSeconds the duration of that transfer if its links are shared
     * @param maxSharingSeconds the longest duration alone at which it leaves time for that
     */
    StepTimeLimit(List<Copy<Integer>> copies, long sharedSeconds, long maxSharingSeconds) {
        long seconds = Longs.max(MoveDurations.computeSeconds(copies));
        maxSeconds = seconds <= maxSharingSeconds ? Math.max(seconds, sharedSeconds) : seconds;
        copies.forEach(this::addCopy);
    }

    /** Adds {@code copies} unless they would make a move exceed the limit, and returns whether it has. */
    boolean tryAddCopies(List<Copy<Integer>> copies) {
        copies.forEach(this::addCopy);
        if (copies.stream()
                .allMatch(copy -> isWithinLimit(copiesBySource.get(copy.source()))
                        && isWithinLimit(copiesByTarget.get(copy.target())))) {
            return true;
        }
        for (Copy<Integer> copy : copies) {
            copiesBySource.remove(copy.source(), copy);
            copiesByTarget.remove(copy.target(), copy);
        }
        return false;
    }

    private void addCopy(Copy<Integer> copy) {
        copiesBySource.put(copy.source(), copy);
        copiesByTarget.put(copy.target(), copy);
    }

    private boolean isWithinLimit(List<Copy<Integer>> copies) {
        return copies.stream()
                .allMatch(copy -> copy.computeSeconds(
                                copiesBySource.get(copy.source()).size(),
                                copiesByTarget.get(copy.target()).size())
                        <= maxSeconds);
    }
}
