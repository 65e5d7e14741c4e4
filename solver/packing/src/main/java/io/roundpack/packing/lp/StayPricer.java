package io.roundpack.packing.lp;

import static io.roundpack.packing.lp.MutablePattern.NONE;
import static io.roundpack.packing.lp.StayRows.NO_ORIGIN;

import io.roundpack.packing.node.Pattern;
import io.roundpack.packing.node.SeededRandom;
import io.roundpack.search.WorkBudget;
import java.util.function.Consumer;

/**
 * The walk of a {@link HeuristicPricer} under {@link StayRows}. A bonus is far smaller than the tolerance of a walk, which would
 * therefore lose all staying items within a few moves. So this walk keeps their number within one of that of its start.
 */
final class StayPricer {
    /** The share of the walks that start from the anchor's own origin, instead of its column. */
    private static final double RESTART_SHARE = 0.1;
    /** The share of the moves that bring an item of the origin back, and that where no other move has a choice. */
    private static final double RETURN_SHARE = 0.15;

    private static final double FORCED_RETURN_SHARE = 0.7;
    /** The share of the walks that may lose a staying item. */
    private static final double LOSS_SHARE = 0.3;

    private static final double RANDOM_ENTRY_SHARE = 0.1;
    private static final int MOVE_WORK = 550;

    private final HeuristicPricer pricer;
    private final MutablePattern pattern;
    private final RankedTypes ranked;
    private final StayRows stays;
    private final SeededRandom random;
    private final int[] removedRanks = new int[3];
    private int origin;

    StayPricer(HeuristicPricer pricer, StayRows stays, SeededRandom random) {
        this.pricer = pricer;
        this.stays = stays;
        this.random = random;
        pattern = pricer.pattern;
        ranked = pricer.ranked;
    }

    /** As {@link HeuristicPricer#walk}, with {@code thresholds} by host type. It reports no pattern below {@code minShare} of its threshold. */
    void walk(
            Pattern start,
            int hostType,
            double[] thresholds,
            int anchorType,
            int moveCount,
            double minShare,
            WorkBudget budget,
            Consumer<Pattern> sink) {
        origin = hostType == start.getHostType() ? stays.findOrigin(start) : NO_ORIGIN;
        int anchorOrigin = stays.getOrigin(anchorType);
        boolean isRestarted = anchorOrigin != NO_ORIGIN
                && pricer.node.getHosts().getMaxCount(stays.getHostType(anchorOrigin)) > 0
                && random.nextDouble() < RESTART_SHARE;
        int walkHostType = isRestarted ? stays.getHostType(anchorOrigin) : hostType;
        if (isRestarted || (origin == NO_ORIGIN && stays.getHostType(anchorOrigin) == hostType)) {
            origin = anchorOrigin;
        }
        double threshold = thresholds[walkHostType];
        if (isRestarted) {
            pricer.loadStart(Pattern.of(anchorType), walkHostType, threshold, anchorType);
            int[] types = stays.getTypes(origin);
            for (int count = 0, offset = random.nextInt(types.length); count < types.length; count++) {
                tryAdd(ranked.ranks[types[(offset + count) % types.length]]);
            }
        } else {
            pricer.loadStart(start, hostType, threshold, anchorType);
        }
        double startValue = isRestarted || hostType != start.getHostType() ? -1 : pattern.getDualValue();
        int startCount = countStayingEntries();
        int minCount =
                isRestarted ? 1 + random.nextInt(startCount) : startCount - (random.nextDouble() < LOSS_SHARE ? 1 : 0);
        double bestValue = minShare * threshold;
        Pattern bestPattern = null;
        for (int move = 0; move < moveCount; move++) {
            if (applyMove(minCount, HeuristicPricer.WALK_TOLERANCE * threshold)
                    && Math.abs(pattern.getDualValue() - startValue) > 1e-12) {
                double value = pattern.getDualValue() + computeNetBonus();
                if (value > bestValue) {
                    bestValue = value + 1e-12;
                    bestPattern = pattern.toPattern();
                }
            }
        }
        pattern.clear();
        if (bestPattern != null) {
            sink.accept(bestPattern);
            if (bestValue > threshold) {
                pricer.recordExcess(bestPattern, anchorType, bestValue - threshold);
            }
        }
        budget.charge(pattern.work + (long) MOVE_WORK * moveCount);
        pattern.work = 0;
    }

    private boolean tryAdd(int rank) {
        boolean canAdd = pattern.canAdd(rank);
        if (canAdd) {
            pattern.addEntry(rank);
        }
        return canAdd;
    }

    private boolean isStaying(int position) {
        return origin != NO_ORIGIN && stays.getOrigin(ranked.types[pattern.getEntry(position)]) == origin;
    }

    private int countStayingEntries() {
        int count = 0;
        for (int position = 0; position < pattern.size(); position++) {
            count += isStaying(position) ? 1 : 0;
        }
        return count;
    }

    private double computeNetBonus() {
        int count = countStayingEntries();
        return count > 1 ? stays.computeNetBonus(origin, count) : 0;
    }

    /** Returns a random item of the origin that the pattern lacks, or {@link MutablePattern#NONE}. */
    private int drawMissingRank() {
        int[] types = stays.getTypes(origin);
        for (int count = 0, offset = random.nextInt(Math.max(1, types.length)); count < types.length; count++) {
            int rank = ranked.ranks[types[(offset + count) % types.length]];
            if (pattern.hasFreeCopy(rank)) {
                return rank;
            }
        }
        return NONE;
    }

    /** Returns whether it has changed the pattern, which keeps at least {@code minCount} staying entries. */
    private boolean applyMove(int minCount, double tolerance) {
        double minDualValue = pattern.getDualValue() - tolerance * random.nextDouble();
        int stayingCount = countStayingEntries();
        // The entries beside the anchor that the move may still remove: staying ones, and the others.
        int spareCount = stayingCount - minCount;
        int movingCount = pattern.size() - stayingCount - (isStaying(0) ? 0 : 1);
        int returningRank =
                random.nextDouble() < (spareCount == 0 && movingCount <= 2 ? FORCED_RETURN_SHARE : RETURN_SHARE)
                        ? drawMissingRank()
                        : NONE;
        boolean addsRandomEntry = returningRank == NONE && random.nextDouble() < RANDOM_ENTRY_SHARE;
        spareCount += returningRank == NONE ? 0 : 1;
        int maxRemovedCount = returningRank != NONE || addsRandomEntry ? 2 + random.nextInt(2) : 2;
        int removedCount = 0;
        while (removedCount < maxRemovedCount && pattern.size() > 1 && (spareCount > 0 || movingCount > 0)) {
            int position = 1 + random.nextInt(pattern.size() - 1);
            boolean isStaying = isStaying(position);
            if (!isStaying || spareCount > 0) {
                spareCount -= isStaying ? 1 : 0;
                movingCount -= isStaying ? 0 : 1;
                removedRanks[removedCount++] = pattern.removeEntry(position);
            }
        }
        int keptSize = pattern.size();
        boolean hasMoved = returningRank == NONE || tryAdd(returningRank);
        if (hasMoved) {
            pattern.tabuRank = removedCount > 0 ? removedRanks[0] : NONE;
            hasMoved = pricer.completePattern(addsRandomEntry, minDualValue);
        }
        if (!hasMoved) {
            while (pattern.size() > keptSize) {
                pattern.removeEntry(keptSize);
            }
            for (int count = 0; count < removedCount; count++) {
                pattern.addEntry(removedRanks[count]);
            }
        }
        return hasMoved;
    }
}
