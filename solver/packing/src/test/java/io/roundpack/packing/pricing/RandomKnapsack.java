package io.roundpack.packing.pricing;

import io.roundpack.model.Instance;
import io.roundpack.packing.node.PackingNode;
import io.roundpack.packing.node.Pattern;
import io.roundpack.packing.node.RootTypes;
import io.roundpack.packing.node.SeededRandom;
import io.roundpack.records.packing.BoundCertificate;
import io.roundpack.records.packing.PriceArgument;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** A small priced node with equal VMs, zero demands, conflicts and near fits, and all its patterns by brute force. */
public final class RandomKnapsack {
    private static final int[] DIMENSION_COUNTS = {1, 1, 2, 3, 5, 20};

    public final PackingNode node;
    public final double[] prices;
    public final List<Pattern> patterns = new ArrayList<>();

    public RandomKnapsack(SeededRandom random) {
        long[] capacities = new long[DIMENSION_COUNTS[random.nextInt(DIMENSION_COUNTS.length)]];
        long unit = new long[] {1, 1, 1_000_003, Long.MAX_VALUE / 20}[random.nextInt(4)];
        Arrays.setAll(capacities, dimension -> unit * (10 + random.nextInt(11)));
        long[][] demands = new long[2 + random.nextInt(12)][capacities.length];
        int[][] groups = new int[demands.length][];
        for (int item = 0; item < demands.length; item++) {
            Arrays.setAll(demands[item], dimension -> unit * random.nextInt(8) + random.nextInt(2));
            if (random.nextInt(3) == 0) {
                demands[item] = demands[random.nextInt(item + 1)];
            }
            groups[item] = random.nextInt(4) == 0 ? new int[] {random.nextInt(2)} : new int[0];
        }
        PackingNode root = new RootTypes(new Instance(capacities, demands, groups)).getNode();
        int firstType = random.nextInt(root.getTypeCount());
        int secondType = random.nextInt(root.getTypeCount());
        node = random.nextInt(2) == 0 && root.isFeasible(Pattern.of(firstType, secondType))
                ? root.applyTogether(firstType, secondType)
                : root.applyApart(firstType, secondType);
        prices = new double[node.getTypeCount()];
        int priceSteps = random.nextInt(2) == 0 ? 8 : 1 << 20;
        for (int type = 0; type < prices.length; type++) {
            double price = node.getRelativeDemand(type, 0) * (0.7 + random.nextDouble() / 2) + random.nextDouble() / 8;
            prices[type] = Math.floor(price * priceSteps) / priceSteps;
        }
        addPatterns(new int[0], 0);
    }

    /** Exact, because every price is a multiple of 2^-20. */
    double computeDualValue(Pattern pattern) {
        return Arrays.stream(pattern.toArray())
                .mapToDouble(type -> prices[type])
                .sum();
    }

    /** Returns whether {@code bound - 1} times the dual value of every pattern is below the dual value of the node. */
    public boolean isProvenBy(BoundCertificate certificate) {
        int[] allCopies = IntStream.range(0, node.getTypeCount())
                .flatMap(type -> IntStream.generate(() -> type).limit(node.getCount(type)))
                .toArray();
        long total = sumPrices(certificate.getPrices(), allCopies);
        return total > 0
                && patterns.stream()
                        .allMatch(pattern ->
                                sumPrices(certificate.getPrices(), pattern.toArray()) * (certificate.getBound() - 1)
                                        < total);
    }

    private static long sumPrices(PriceArgument argument, int[] types) {
        return Arrays.stream(types).mapToLong(argument::getPrices).sum();
    }

    private void addPatterns(int[] prefix, int firstType) {
        for (int type = firstType; type < node.getTypeCount(); type++) {
            int[] types = Arrays.copyOf(prefix, prefix.length + 1);
            types[prefix.length] = type;
            if (node.isFeasible(Pattern.of(types))) {
                patterns.add(Pattern.of(types));
                addPatterns(types, type);
            }
        }
    }
}
