package io.roundpack.packing.classes;

import io.roundpack.model.Instance;
import io.roundpack.packing.lp.FitIndex;
import io.roundpack.packing.node.PackingNode;
import io.roundpack.search.WorkBudget;
import java.util.Comparator;
import java.util.stream.IntStream;

/** Moves each item to the highest-priced class that it dominates. No class gets smaller, so the prices stay nearly feasible. */
final class ClassAssignment {
    /** Among about equal prices, the larger class is preferred by this share of its size. */
    private static final double SIZE_SHARE = 0.01;

    private static final int ITEM_WORK = 60;
    private static final int WORD_WORK = 4;
    private static final int CANDIDATE_WORK = 8;

    private ClassAssignment() {}

    /** Returns the new class of each item. Classes may become empty. */
    static int[] reassignItems(ItemClasses classes, double[] prices, PriceSlopes slopes, WorkBudget budget) {
        Instance instance = classes.instance;
        int[] restrictions = new int[prices.length];
        for (int item = 0; item < instance.getItemCount(); item++) {
            restrictions[classes.classByItem[item]] = instance.getHostSupply().getRestriction(item);
        }
        int[] ranking = rankClasses(classes.node, prices, slopes, restrictions);
        int[] firstRanks = new int[instance.getHostSupply().getRestrictionCount()];
        for (int rank = ranking.length - 1; rank >= 0; rank--) {
            firstRanks[restrictions[ranking[rank]]] = rank;
        }
        FitIndex index = new FitIndex(classes.node, ranking);
        int[] labels = new int[instance.getItemCount()];
        for (int item = 0; item < labels.length; item++) {
            WorkBudget.checkInterrupt();
            int firstRank = firstRanks[instance.getHostSupply().getRestriction(item)];
            labels[item] =
                    findDominatedClass(classes.node, index, ranking, firstRank, instance.copyDemands(item), budget);
        }
        return labels;
    }

    /** Returns the classes by restriction, and then by descending price. */
    private static int[] rankClasses(PackingNode node, double[] prices, PriceSlopes slopes, int[] restrictions) {
        double[] scores = prices.clone();
        for (int type = 0; type < scores.length; type++) {
            for (int position = 0; position < slopes.dimensions.length; position++) {
                scores[type] += SIZE_SHARE
                        * slopes.weights[position]
                        * node.getRelativeDemand(type, slopes.dimensions[position]);
            }
        }
        return IntStream.range(0, scores.length)
                .boxed()
                .sorted(Comparator.comparingInt((Integer type) -> restrictions[type])
                        .thenComparingDouble(type -> -scores[type]))
                .mapToInt(Integer::intValue)
                .toArray();
    }

    /** Returns the first class from {@code firstRank} on that does not exceed {@code demands}. The item's own is one. */
    private static int findDominatedClass(
            PackingNode node, FitIndex index, int[] ranking, int firstRank, long[] demands, WorkBudget budget) {
        long packedDemands = index.packResidual(demands);
        long work = ITEM_WORK;
        long mask = -1L << firstRank;
        for (int wordRank = firstRank & -Long.SIZE; ; wordRank += Long.SIZE, mask = -1L) {
            work += WORD_WORK;
            for (long candidates = mask & index.findCandidates(packedDemands, wordRank);
                    candidates != 0;
                    candidates &= candidates - 1) {
                int rank = wordRank + Long.numberOfTrailingZeros(candidates);
                work += CANDIDATE_WORK;
                if (FitIndex.isValid(index.subtractDemand(packedDemands, rank))
                        && isDominated(node, ranking[rank], demands)) {
                    budget.charge(work);
                    return ranking[rank];
                }
            }
        }
    }

    private static boolean isDominated(PackingNode node, int type, long[] demands) {
        for (int dimension = 0; dimension < demands.length; dimension++) {
            if (node.getDemand(type, dimension) > demands[dimension]) {
                return false;
            }
        }
        return true;
    }
}
