package io.roundpack.report;

import io.roundpack.model.Vm;
import io.roundpack.model.Workload;
import java.math.BigInteger;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The price argument of docs/design/proofs.md: {@code fewerHostCount} hosts hold at most {@code fewerHostDualValue}.
 *
 * @param netDualValue {@code totalPrice} less the penalties of the cuts; null if there are none
 */
record PriceProof(
        String totalPrice,
        @Nullable String netDualValue,
        String threshold,
        int fewerHostCount,
        String fewerHostDualValue,
        List<PricedItem> items) {
    private static final int MAX_ITEM_COUNT = 10;

    /** A VM or affinity group, whose price is {@code share} percent of the threshold. */
    record PricedItem(String price, String share, LoadRow demand) {}

    /** Returns null if the bound does not rest on prices. */
    static @Nullable PriceProof createProof(Workload workload, RunReport.RootBound bound, List<ResourceRow> resources) {
        List<Long> prices = bound.itemPrices();
        if (prices.isEmpty()) {
            return null;
        }
        BigInteger totalPrice = prices.stream().map(BigInteger::valueOf).reduce(BigInteger.ZERO, BigInteger::add);
        BigInteger netDualValue = totalPrice.subtract(BigInteger.valueOf(bound.totalPenalty()));
        BigInteger fewerHostCount = BigInteger.valueOf(bound.hostCount() - 1L);
        BigInteger threshold = netDualValue.subtract(BigInteger.ONE).divide(fewerHostCount);
        List<PricedItem> items = IntStream.range(0, prices.size())
                .boxed()
                .sorted(Comparator.comparing(prices::get, Comparator.reverseOrder()))
                .limit(MAX_ITEM_COUNT)
                .map(item -> {
                    List<Vm> vms = workload.getVmsOfItem(item);
                    String name = vms.size() == 1 ? vms.get(0).name() : workload.describeItem(item);
                    return new PricedItem(
                            Formats.groupDigits(prices.get(item)),
                            Formats.formatPercent(prices.get(item).doubleValue(), threshold.doubleValue()),
                            LoadRow.createRow(name, vms, workload.getResources(), resources));
                })
                .toList();
        return new PriceProof(
                Formats.groupDigits(totalPrice),
                bound.totalPenalty() == 0 ? null : Formats.groupDigits(netDualValue),
                Formats.groupDigits(threshold),
                fewerHostCount.intValue(),
                Formats.groupDigits(threshold.multiply(fewerHostCount)),
                items);
    }
}
