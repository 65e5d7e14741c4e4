package io.roundpack.migration.order;

import com.google.common.primitives.Longs;
import io.roundpack.model.MoveDurations;
import io.roundpack.model.MoveDurations.Copy;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * Keeps each step as short as its first transfer. A short move beside a long one halves the long one's speed for the whole step, and
 * saves only its own duration. See journal/plan-in-time.md.
 */
final class StepTimeLimit {
    private final long maxSharingSeconds;
    /** By host, the copies of the current step. */
    private final List<List<Copy<Integer>>> departures;

    private final List<List<Copy<Integer>>> arrivals;
    private final List<Copy<Integer>> stepCopies = new ArrayList<>();
    private long maxSeconds;

    /** @param maxSharingSeconds the longest duration alone at which a step's first transfer leaves time for sharing its links */
    StepTimeLimit(int hostLimit, long maxSharingSeconds) {
        this.maxSharingSeconds = maxSharingSeconds;
        departures = createLists(hostLimit);
        arrivals = createLists(hostLimit);
    }

    private static List<List<Copy<Integer>>> createLists(int count) {
        return Stream.<List<Copy<Integer>>>generate(ArrayList::new).limit(count).toList();
    }

    /**
     * Starts a step with the copies of its first transfer.
     *
     * @param sharedSeconds the duration of that transfer if its links are shared
     */
    void startStep(List<Copy<Integer>> copies, long sharedSeconds) {
        for (Copy<Integer> copy : stepCopies) {
            departures.get(copy.source()).clear();
            arrivals.get(copy.target()).clear();
        }
        stepCopies.clear();
        long seconds = Longs.max(MoveDurations.computeSeconds(copies));
        maxSeconds = seconds <= maxSharingSeconds ? Math.max(seconds, sharedSeconds) : seconds;
        addCopies(copies);
    }

    /** Returns whether no move of the step would exceed the limit beside {@code copies}. */
    boolean allowsCopies(List<Copy<Integer>> copies) {
        addCopies(copies);
        boolean isAllowed = true;
        for (int index = 0; index < copies.size() && isAllowed; index++) {
            Copy<Integer> copy = copies.get(index);
            isAllowed = isWithinLimit(arrivals.get(copy.target())) && isWithinLimit(departures.get(copy.source()));
        }
        for (int count = 0; count < copies.size(); count++) {
            Copy<Integer> copy = removeLast(stepCopies);
            var unusedDeparture = removeLast(departures.get(copy.source()));
            var unusedArrival = removeLast(arrivals.get(copy.target()));
        }
        return isAllowed;
    }

    void addCopies(List<Copy<Integer>> copies) {
        for (Copy<Integer> copy : copies) {
            stepCopies.add(copy);
            departures.get(copy.source()).add(copy);
            arrivals.get(copy.target()).add(copy);
        }
    }

    private static Copy<Integer> removeLast(List<Copy<Integer>> copies) {
        return copies.remove(copies.size() - 1);
    }

    private boolean isWithinLimit(List<Copy<Integer>> copies) {
        for (Copy<Integer> copy : copies) {
            if (copy.computeSeconds(
                            departures.get(copy.source()).size(),
                            arrivals.get(copy.target()).size())
                    > maxSeconds) {
                return false;
            }
        }
        return true;
    }
}
