package io.roundpack.packing.beam;

import io.roundpack.packing.node.Pattern;
import io.roundpack.packing.node.SeededRandom;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;

/** Loads over distinct items, each with the weight {@code exp(-reducedCost / temperature)}. */
final class LoadGraph {
    private static final double MAX_EXPONENT = 40;

    final int itemCount;
    /** Sorted by size, so that the trip counts of the loops over entries are predictable. */
    final List<Pattern> loads;

    final int[] offsets;
    final int[] entries;
    final double[] weights;

    LoadGraph(List<Pattern> unsortedLoads, double[] prices, double temperature) {
        itemCount = prices.length;
        loads = unsortedLoads.stream()
                .sorted(Comparator.comparingInt(Pattern::size))
                .toList();
        offsets = new int[loads.size() + 1];
        entries = new int[loads.stream().mapToInt(Pattern::size).sum()];
        weights = new double[loads.size()];
        for (int load = 0; load < weights.length; load++) {
            Pattern pattern = loads.get(load);
            double worth = 0;
            for (int index = 0; index < pattern.size(); index++) {
                entries[offsets[load] + index] = pattern.getType(index);
                worth += prices[pattern.getType(index)];
            }
            offsets[load + 1] = offsets[load] + pattern.size();
            weights[load] = StrictMath.exp(Math.max(-MAX_EXPONENT, Math.min(MAX_EXPONENT, (worth - 1) / temperature)));
        }
    }

    private LoadGraph(LoadGraph source, double[] weights) {
        itemCount = source.itemCount;
        loads = source.loads;
        offsets = source.offsets;
        entries = source.entries;
        this.weights = weights;
    }

    /** Returns the graph with the logarithm of each weight changed by up to {@code maxChange} either way. */
    LoadGraph perturbWeights(double maxChange, SeededRandom random) {
        double[] perturbed = new double[weights.length];
        Arrays.setAll(perturbed, load -> weights[load] * StrictMath.exp(maxChange * (2 * random.nextDouble() - 1)));
        return new LoadGraph(this, perturbed);
    }
}
