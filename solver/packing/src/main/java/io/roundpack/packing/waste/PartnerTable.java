package io.roundpack.packing.waste;

import io.roundpack.packing.node.PackingNode;
import io.roundpack.packing.node.SeededRandom;
import io.roundpack.packing.pricing.PriceVector;
import io.roundpack.records.packing.OutlierTables;
import io.roundpack.search.WorkBudget;
import java.util.Arrays;
import java.util.function.IntConsumer;

/**
 * The highest dual value of any copies of the partners that fit a residual capacity in the binding dimension and in one tight
 * dimension. All quantities are rounded down to levels. Not thread-safe.
 */
final class PartnerTable {
    private static final int SORT_WORK = 60;
    private static final int PARTNER_WORK = 5;
    private static final int ROW_WORK = 20;
    private static final int CELLS_PER_WORK = 6;

    private final int bindingDimension;
    final int tightDimension;
    private final long bindingUnit;
    private final long tightUnit;

    /** The partners that fit the table, by ascending binding level and then tight level, and their levels. */
    private final int[] types;

    private final int[] bindingLevels;
    private final int[] tightLevels;

    /** The prices of {@link #types} in the last {@link #fillValues}. */
    private final int[] prices;

    /** The indexes of the partners that no combination of earlier ones can replace. */
    private final int[] undominatedIndexes;

    private int undominatedCount;

    /** By tight level, then binding level. */
    private final int[][] values;

    /** @param maxResidual the most that an outlier with this tight dimension leaves of it */
    PartnerTable(
            PackingNode node,
            OutlierTables grid,
            int tightDimension,
            long maxResidual,
            int[] partners,
            WorkBudget budget) {
        this.tightDimension = tightDimension;
        bindingDimension = grid.getBindingDimension();
        long capacity = node.getCapacity(bindingDimension);
        bindingUnit = capacity / grid.getBindingLevelCount() + 1;
        tightUnit = maxResidual / grid.getTightLevelCount() + 1;
        values = new int[(int) (maxResidual / tightUnit) + 1][(int) (capacity / bindingUnit) + 1];
        types = Arrays.stream(partners)
                .filter(type -> node.getDemand(type, tightDimension) <= maxResidual)
                .mapToLong(type -> (node.getDemand(type, bindingDimension) / bindingUnit * values.length
                                                + node.getDemand(type, tightDimension) / tightUnit)
                                        << Integer.SIZE
                        | type)
                .sorted()
                .mapToInt(key -> (int) key)
                .toArray();
        bindingLevels = Arrays.stream(types)
                .map(type -> (int) (node.getDemand(type, bindingDimension) / bindingUnit))
                .toArray();
        tightLevels = Arrays.stream(types)
                .map(type -> (int) (node.getDemand(type, tightDimension) / tightUnit))
                .toArray();
        prices = new int[types.length];
        undominatedIndexes = new int[types.length];
        budget.charge((long) SORT_WORK * partners.length);
    }

    /** Passes on the partners at level 0 in both dimensions. Any number of them fits, so they must have the price 0. */
    void forEachUnboundedType(IntConsumer action) {
        for (int index = 0; index < types.length && bindingLevels[index] + tightLevels[index] == 0; index++) {
            action.accept(types[index]);
        }
    }

    /** No partner may exceed its volume price, so that the values stay within a few hosts, and an unbounded one must have none. */
    void fillValues(PriceVector priceVector, WorkBudget budget) { fillValues(priceVector, java.util.List.of(), budget); }
    void fillValues(PriceVector priceVector, java.util.List<OutlierHosts.Host> hosts, WorkBudget budget) {
        Arrays.stream(values).forEach(row -> Arrays.fill(row, 0));
        int[] shifted = new int[values[0].length];
        undominatedCount = 0;
        for (int index = 0; index < types.length; index++) {
            prices[index] = Math.toIntExact(priceVector.getPrice(types[index]));
            if (prices[index] > values[tightLevels[index]][bindingLevels[index]]) {
                for (var host : hosts) {
                    int x = (int) (host.residual()[bindingDimension] / bindingUnit), y = (int) (host.residual()[tightDimension] / tightUnit);
                    int o = host.outliers().getType(0);
                    if (x < bindingLevels[index] || y < tightLevels[index]) continue;
                    long cap = (long) (priceVector.node.getRelativeDemand(o, bindingDimension) * PriceVector.HOST_DUAL_VALUE);
                    for (int k = 1; x >= k * bindingLevels[index] && y >= k * tightLevels[index] && priceVector.getPrice(o) > cap; k++) {
                        long excess = priceVector.getPrice(o) + (long) k * prices[index] + values[y - k * tightLevels[index]][x - k * bindingLevels[index]] - PriceVector.HOST_DUAL_VALUE;
                        if (excess > 0) {
                            long d = Math.min(prices[index], (long) (excess * (50 / 100.0) / k));
                            prices[index] -= d; priceVector.lowerPrice(types[index], d);
                            priceVector.lowerPrice(o, excess - k * d);
                        }
                    }
                }
            }
            if (prices[index] > values[tightLevels[index]][bindingLevels[index]]) {
                WorkBudget.checkInterrupt();
                undominatedIndexes[undominatedCount++] = index;
                addPartner(bindingLevels[index], tightLevels[index], prices[index], shifted);
                budget.charge((long) (values.length - tightLevels[index])
                        * (ROW_WORK + (shifted.length - bindingLevels[index]) / CELLS_PER_WORK));
            }
        }
        budget.charge((long) PARTNER_WORK * types.length + (long) values.length * shifted.length / CELLS_PER_WORK);
    }

    private void addPartner(int bindingLevel, int tightLevel, int price, int[] shifted) {
        for (int level = tightLevel; level < values.length; level++) {
            int[] row = values[level];
            if (tightLevel == 0) {
                for (int cell = bindingLevel; cell < row.length; cell++) {
                    row[cell] = Math.max(row[cell], row[cell - bindingLevel] + price);
                }
            } else {
                // The compiler vectorizes only a loop whose arrays have the same index.
                System.arraycopy(values[level - tightLevel], 0, shifted, bindingLevel, row.length - bindingLevel);
                raiseValues(row, shifted, bindingLevel, price);
            }
        }
    }

    private static void raiseValues(int[] row, int[] shifted, int start, int price) {
        for (int cell = start; cell < row.length; cell++) {
            row[cell] = Math.max(row[cell], shifted[cell] + price);
        }
    }

    int getValue(long[] residual) {
        return values[(int) (residual[tightDimension] / tightUnit)][(int) (residual[bindingDimension] / bindingUnit)];
    }

    /**
     * Passes on the partners of a completion of {@code residual}. Its first partner is the best of {@code sampleCount} random ones,
     * so that the completions of similar residuals differ. With 0 samples it has the highest value.
     */
    void findCompletion(long[] residual, int sampleCount, SeededRandom random, IntConsumer partners, WorkBudget budget) {
        int bindingLevel = (int) (residual[bindingDimension] / bindingUnit);
        int tightLevel = (int) (residual[tightDimension] / tightUnit);
        int index = sampleCount == 0 ? -1 : samplePartner(bindingLevel, tightLevel, sampleCount, random);
        long testCount = sampleCount;
        while (index >= 0 || values[tightLevel][bindingLevel] > 0) {
            for (int step = index < 0 ? random.nextInt(undominatedCount) : 0; index < 0; step++, testCount++) {
                int candidate = undominatedIndexes[step % undominatedCount];
                index = computeValue(candidate, bindingLevel, tightLevel) == values[tightLevel][bindingLevel] ? candidate : -1;
            }
            partners.accept(types[index]);
            bindingLevel -= bindingLevels[index];
            tightLevel -= tightLevels[index];
            index = -1;
        }
        budget.charge(PARTNER_WORK * testCount);
    }

    /** Returns an index, or -1 if no sample fits. */
    private int samplePartner(int bindingLevel, int tightLevel, int sampleCount, SeededRandom random) {
        int best = -1;
        int bestValue = 0;
        for (int sample = 0; sample < sampleCount && types.length > 0; sample++) {
            int index = random.nextInt(types.length);
            int value = computeValue(index, bindingLevel, tightLevel);
            if (value > bestValue) {
                bestValue = value;
                best = index;
            }
        }
        return best;
    }

    /** Returns the highest value of a cell with the partner at {@code index}, or 0 if that does not fit. */
    private int computeValue(int index, int bindingLevel, int tightLevel) {
        return bindingLevels[index] > bindingLevel || tightLevels[index] > tightLevel
                ? 0
                : prices[index] + values[tightLevel - tightLevels[index]][bindingLevel - bindingLevels[index]];
    }
}
