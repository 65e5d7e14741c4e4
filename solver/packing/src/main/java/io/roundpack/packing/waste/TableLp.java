package io.roundpack.packing.waste;

import static io.roundpack.packing.pricing.PriceVector.HOST_DUAL_VALUE;

import com.google.common.primitives.Ints;
import io.roundpack.packing.lp.ColumnGeneration;
import io.roundpack.packing.lp.WarmStart;
import io.roundpack.packing.node.PackingNode;
import io.roundpack.packing.node.Pattern;
import io.roundpack.packing.node.SeededRandom;
import io.roundpack.packing.pricing.PriceVector;
import io.roundpack.records.packing.OutlierTables;
import io.roundpack.search.WorkBudget;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The pattern LP in which only outliers may exceed their volume price. Its columns are the hosts of the outliers, as the tables
 * relax them. So the pricing is exact, and every iteration yields true prices.
 */
final class TableLp {
    private static final double COLD_STEP_SIZE = 250 / 1e3;
    private static final double WARM_STEP_SIZE = 30 / 1e3;
    private static final double FINAL_STEP_SIZE = 5 / 1e3;
    private static final int SAMPLE_COUNT = 300;
    private static final int UPDATE_COUNT = 12;
    private static final int MAX_ITERATION_COUNT = 100;
    private static final int TYPE_WORK = 20;
    private static final int HOST_WORK = 40;

    private final Outliers outliers;
    private final PackingNode root;
    private final OutlierHosts hosts;
    private final SeededRandom random;
    private final WorkBudget budget;

    /** By type, in integer units. */
    private final long[] maxPrices;

    PriceVector bestPrices;

    TableLp(Outliers outliers, OutlierTables grid, SeededRandom random, WorkBudget budget) {
        this.outliers = outliers;
        this.random = random;
        this.budget = budget;
        root = outliers.node;
        int[] order = Ints.concat(
                outliers.types,
                IntStream.range(0, root.getTypeCount()).filter(type -> !outliers.contains(type)).toArray());
        hosts = new OutlierHosts(root, grid, order, budget);
        maxPrices = new long[root.getTypeCount()];
        Arrays.setAll(
                maxPrices,
                type -> hosts.computeShare(root.getDemand(type, outliers.bindingDimension), HOST_DUAL_VALUE));
        hosts.tablesByDimension.values().forEach(table -> table.forEachUnboundedType(type -> maxPrices[type] = 0));
        bestPrices = new PriceVector(root, new long[maxPrices.length]);
    }

    WarmStart createCold() {
        return new WarmStart(List.of(), Arrays.stream(maxPrices).mapToDouble(price -> (double) price / HOST_DUAL_VALUE).toArray());
    }

    /** Runs column generation with a falling step size. Few outliers stop before the budget is exhausted. */
    WarmStart improveSolution(WarmStart start) {
        ColumnGeneration lp = new ColumnGeneration(root, start, random);
        double[] limits = createCold().copyPrices();
        Arrays.stream(outliers.types).forEach(type -> limits[type] = Double.POSITIVE_INFINITY);
        lp.limitPrices(limits);
        double firstStepSize = start.getColumns().isEmpty() ? COLD_STEP_SIZE : WARM_STEP_SIZE;
        double totalWork = Math.max(1, budget.getRemaining());
        for (int iteration = 0; ; iteration++) {
            PriceVector prices = roundPrices(lp.copyPrices());
            { PriceVector q = prices.copy(); hosts.tablesByDimension.values().forEach(t -> t.fillValues(q, hosts.hosts.stream().filter(h -> h.table() == t && h.outliers().size() == 1).toList(), budget)); hosts.fillTables(q, budget); offerPrices(q);}
            hosts.fillTables(prices, budget);
            offerPrices(prices.copy());
            if (iteration == MAX_ITERATION_COUNT || (iteration > 0 && budget.isExhausted())) {
                return lp.createSnapshot(1);
            }
            double progress = Math.max(1 - budget.getRemaining() / totalWork, (double) iteration / MAX_ITERATION_COUNT);
            generateColumns(lp, prices, iteration == 0);
            lp.solveMaster(
                    firstStepSize * StrictMath.pow(FINAL_STEP_SIZE / firstStepSize, progress * progress),
                    UPDATE_COUNT,
                    budget);
        }
    }

    private PriceVector roundPrices(double[] lpPrices) {
        long[] prices = new long[lpPrices.length];
        for (int type = 0; type < prices.length; type++) {
            long price = Math.round(lpPrices[type] * HOST_DUAL_VALUE);
            prices[type] = outliers.contains(type) ? price : Math.min(price, maxPrices[type]);
        }
        budget.charge((long) TYPE_WORK * prices.length);
        return new PriceVector(root, prices);
    }

    private void generateColumns(ColumnGeneration lp, PriceVector prices, boolean isFirst) {
        for (OutlierHosts.Host host : hosts.hosts) {
            long value = prices.computeDualValue(host.outliers()) + host.table().getValue(host.residual());
            boolean isSingle = host.outliers().size() == 1;
            if (value > HOST_DUAL_VALUE || (isFirst && isSingle)) {
                addColumn(lp, host, 0);
            }
            for (int k = 0; isSingle && k < 1; k++) {
                addColumn(lp, host, SAMPLE_COUNT);
            }
        }
    }

    private void addColumn(ColumnGeneration lp, OutlierHosts.Host host, int sampleCount) {
        IntStream.Builder entries = IntStream.builder();
        Arrays.stream(host.outliers().toArray()).forEach(entries);
        host.table().findCompletion(host.residual(), sampleCount, random, entries, budget);
        lp.addColumn(Pattern.of(entries.build().toArray()));
    }

    /** Lowers the prices of the outliers until no host exceeds its value, and keeps the highest total. */
    private void offerPrices(PriceVector prices) {
        for (OutlierHosts.Host host : hosts.hosts) {
            if (host.outliers().size() == 1) {
                int type = host.outliers().getType(0);
                prices.lowerPrice(type, prices.getPrice(type) - (HOST_DUAL_VALUE - hosts.limitPartnerValue(host, HOST_DUAL_VALUE)));
            }
        }
        for (OutlierHosts.Host host : hosts.hosts) {
            prices.repairPrices(host.outliers(), HOST_DUAL_VALUE - hosts.limitPartnerValue(host, HOST_DUAL_VALUE));
        }
        budget.charge((long) HOST_WORK * hosts.hosts.size());
        if (prices.computeTotal() > bestPrices.computeTotal()) {
            bestPrices = prices;
        }
    }
}
