package io.roundpack.model;

import java.util.Collection;
import java.util.Collections;
import java.util.EnumSet;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;

/**
 * The limits on the totals of an input with several clusters.
 *
 * @param maxHosts the hosts, spare ones included, of which the run asks whether they suffice
 * @param maxMoves the greatest number of rows in the joined migrations.csv
 */
public record SiteLimits(OptionalInt maxHosts, OptionalInt maxMoves) {
    public static final SiteLimits NONE = new SiteLimits(OptionalInt.empty(), OptionalInt.empty());

    /**
     * The sums over the clusters that have a plan. {@code hostCount} and the bound exclude the spare hosts.
     *
     * @param anySizeLowerBound also holds if hosts that are larger than the planned size are filled
     */
    public record Totals(
            int hostCount,
            int gap,
            int anySizeLowerBound,
            int spareHostCount,
            int moveCount,
            boolean hasRefusedClusters) {}

    /** Returns the outcome of the whole input. {@code maxGap} applies to the total gap. */
    public Outcome judgeSite(Totals totals, Collection<Outcome> clusterOutcomes, OptionalInt maxGap) {
        Set<Outcome> outcomes = EnumSet.of(totals.hasRefusedClusters ? Outcome.CLUSTERS_REFUSED : Outcome.EXECUTABLE);
        outcomes.addAll(clusterOutcomes);
        judgeHosts(totals).ifPresent(outcomes::add);
        if (totals.moveCount > maxMoves.orElse(Integer.MAX_VALUE)) {
            outcomes.add(Outcome.MAX_MOVES_EXCEEDED);
        }
        if (totals.gap > maxGap.orElse(Integer.MAX_VALUE)) {
            outcomes.add(Outcome.MAX_GAP_EXCEEDED);
        }
        return Collections.min(outcomes);
    }

    /** Returns whether {@link #maxHosts} hosts suffice, as the outcome that this implies. What a refused cluster needs is unknown. */
    public Optional<Outcome> judgeHosts(Totals totals) {
        if (maxHosts.isEmpty()) {
            return Optional.empty();
        } else if (totals.anySizeLowerBound > maxHosts.getAsInt() - totals.spareHostCount) {
            return Optional.of(Outcome.MAX_HOSTS_INSUFFICIENT);
        }
        return Optional.of(
                totals.hostCount <= maxHosts.getAsInt() - totals.spareHostCount && !totals.hasRefusedClusters
                        ? Outcome.EXECUTABLE
                        : Outcome.MAX_HOSTS_UNKNOWN);
    }
}
