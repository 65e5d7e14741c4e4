package io.roundpack.model;

import java.util.Optional;
import java.util.OptionalInt;

/**
 * The limits on the totals of an input with several clusters.
 *
 * @param maxHosts the hosts, spare ones included, of which the run asks whether they suffice
 * @param maxMoves the greatest number of rows in the joined migrations.csv
 */
public record SiteLimits(OptionalInt maxHosts, OptionalInt maxMoves) {
    public static final SiteLimits NONE = new SiteLimits(OptionalInt.empty(), OptionalInt.empty());

    /**
     * Returns whether {@link #maxHosts} hosts suffice, as the outcome that this implies. Both counts include the spare
     * hosts. What a refused cluster needs is unknown.
     */
    public Optional<Outcome> judgeHosts(int hostCount, int lowerBound, boolean hasRefusedClusters) {
        if (maxHosts.isEmpty()) {
            return Optional.empty();
        } else if (lowerBound > maxHosts.getAsInt()) {
            return Optional.of(Outcome.MAX_HOSTS_INSUFFICIENT);
        }
        return Optional.of(
                hostCount <= maxHosts.getAsInt() && !hasRefusedClusters
                        ? Outcome.EXECUTABLE
                        : Outcome.MAX_HOSTS_UNKNOWN);
    }

    public Outcome judgeMoves(int moveCount) {
        return moveCount > maxMoves.orElse(Integer.MAX_VALUE) ? Outcome.MAX_MOVES_EXCEEDED : Outcome.EXECUTABLE;
    }
}
