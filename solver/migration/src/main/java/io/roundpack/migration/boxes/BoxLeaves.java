package io.roundpack.migration.boxes;

import com.google.common.primitives.Longs;
import io.roundpack.records.moves.BoxPrices;
import io.roundpack.records.moves.MovePrices;
import io.roundpack.search.WorkBudget;
import java.util.List;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;

/** Turns box prices into the leaf of a certificate, in exact arithmetic. */
final class BoxLeaves {
    private static final long WORK_PER_BOX = 8;

    private BoxLeaves() {}

    /** {@code sizes} and {@code prices} are by box. The work is linear in the instance, and comes on top of {@code budget}. */
    static MovePrices createLeaf(BoxModel model, List<long[]> sizes, int[] prices, WorkBudget budget) {
        int[] boxes =
                IntStream.range(0, sizes.size()).filter(box -> prices[box] > 0).toArray();
        ToLongFunction<long[]> function = quantities -> {
            long value = 0;
            for (int box : boxes) {
                value += prices[box] * countCopies(sizes.get(box), quantities);
            }
            return value;
        };
        BoxPrices.Builder record = BoxPrices.newBuilder();
        for (int box : boxes) {
            long[] allSizes = new long[model.migrationInstance.getInstance().getDimensionCount()];
            for (int index = 0; index < model.dimensions.length; index++) {
                allSizes[model.dimensions[index]] = sizes.get(box)[index];
            }
            record.addBoxesBuilder().setPrice(prices[box]).addAllSizes(Longs.asList(allSizes));
        }
        MovePrices.Builder leaf = MovePrices.newBuilder()
                .setStayPrice(HostValuation.STAY_PRICE)
                .setBoxPrices(record)
                .setNewHostValue(function.applyAsLong(model.maxCapacities));
        for (int item = 0; item < model.demands.length; item++) {
            leaf.addItemPrices(HostValuation.computePrice(model, item, function.applyAsLong(model.demands[item])));
        }
        HostValuation valuation = new HostValuation(model, function);
        for (int host = 0; host < model.capacities.length; host++) {
            WorkBudget.checkInterrupt();
            leaf.addHostValues(model.restrictions.isExcluded(host) ? 0 : valuation.computeValue(host));
        }
        budget.chargeFixedWork((valuation.callCount + model.demands.length) * WORK_PER_BOX * (1 + boxes.length));
        return leaf.build();
    }

    /** One of {@code sizes} must be positive. */
    static long countCopies(long[] sizes, long[] quantities) {
        long count = Long.MAX_VALUE;
        for (int dimension = 0; dimension < sizes.length; dimension++) {
            if (quantities[dimension] < sizes[dimension]) {
                return 0;
            } else if (sizes[dimension] > 0) {
                count = Math.min(count, quantities[dimension] / sizes[dimension]);
            }
        }
        return count;
    }
}
