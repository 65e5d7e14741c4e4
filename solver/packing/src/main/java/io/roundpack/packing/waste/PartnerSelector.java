package io.roundpack.packing.waste;

import io.roundpack.packing.lp.FitIndex;
import io.roundpack.packing.node.PackingNode;
import io.roundpack.packing.node.SeededRandom;
import io.roundpack.search.WorkBudget;
import java.util.Arrays;
import java.util.BitSet;
import java.util.stream.IntStream;

/** Selects the types that best fill the hosts of the outliers, so that the LP need not price all others. */
final class PartnerSelector {
    /** The types that are compared for each selected one. */
    private static final int SAMPLE_COUNT = 400;

    private static final int SETUP_WORK_PER_TYPE = 150;
    private static final int WORD_WORK = 6;
    private static final int DEMAND_WORK = 3;

    private final Outliers outliers;
    private final PackingNode node;
    private final SeededRandom random;
    private final WorkBudget budget;
    private final FitIndex index;

    /** By type, then dimension. */
    private final float[] sizes;

    PartnerSelector(Outliers outliers, SeededRandom random, WorkBudget budget) {
        this.outliers = outliers;
        this.random = random;
        this.budget = budget;
        node = outliers.node;
        index = new FitIndex(node, IntStream.range(0, node.getTypeCount()).toArray());
        int dimensionCount = node.getDimensionCount();
        sizes = new float[node.getTypeCount() * dimensionCount];
        for (int cell = 0; cell < sizes.length; cell++) {
            sizes[cell] = (float) node.getRelativeDemand(cell / dimensionCount, cell % dimensionCount);
        }
        budget.charge((long) SETUP_WORK_PER_TYPE * node.getTypeCount());
    }

    /** Adds up to one type to {@code selected} for each outlier. */
    void addPartners(BitSet selected) {
        long[] residual = new long[node.getDimensionCount()];
        for (int outlier : outliers.types) {
            WorkBudget.checkInterrupt();
            Arrays.setAll(residual, dimension -> node.getCapacity(dimension) - node.getDemand(outlier, dimension));
            int partner = findPartner(residual, selected);
            if (partner >= 0) {
                selected.set(partner);
            }
        }
    }

    /** Returns the type of a random sample that takes the most binding capacity for its share of {@code residual}, or -1. */
    private int findPartner(long[] residual, BitSet excluded) {
        float[] scales = new float[residual.length];
        for (int dimension = 0; dimension < scales.length; dimension++) {
            scales[dimension] = (float) node.getCapacity(dimension) / Math.max(1, residual[dimension]);
        }
        long packedResidual = index.packResidual(residual);
        int wordCount = node.getTypeCount() / Long.SIZE + 1;
        int firstWord = random.nextInt(wordCount);
        int best = -1;
        float bestDensity = 0;
        int sampleCount = 0;
        int step = 0;
        for (; step < wordCount && sampleCount < SAMPLE_COUNT; step++) {
            int firstType = (firstWord + step) % wordCount * Long.SIZE;
            for (long candidates = index.findCandidates(packedResidual, firstType);
                    candidates != 0;
                    candidates &= candidates - 1) {
                int type = firstType + Long.numberOfTrailingZeros(candidates);
                sampleCount++;
                float density = excluded.get(type) ? 0 : computeDensity(type, scales);
                if (density > bestDensity) {
                    bestDensity = density;
                    best = type;
                }
            }
        }
        budget.charge((long) WORD_WORK * step + (long) DEMAND_WORK * scales.length * sampleCount);
        return best;
    }

    /** Returns 0 if {@code type} does not fit. */
    private float computeDensity(int type, float[] scales) {
        float maxShare = Float.MIN_NORMAL;
        for (int dimension = 0; dimension < scales.length; dimension++) {
            float share = sizes[type * scales.length + dimension] * scales[dimension];
            maxShare = share > maxShare ? share : maxShare;
        }
        return maxShare > 1 ? 0 : sizes[type * scales.length + outliers.bindingDimension] / maxShare;
    }
}
