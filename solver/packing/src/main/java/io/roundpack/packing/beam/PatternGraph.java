package io.roundpack.packing.beam;

import io.roundpack.packing.node.Pattern;
import io.roundpack.packing.node.SeededRandom;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;

/** Patterns over distinct items, each with the weight {@code exp(-reducedCost / temperature)}. */
final class PatternGraph {
    private static final double MAX_EXPONENT = 40;

    final int itemCount;
    /** Sorted by size, so that the trip counts of the loops over entries are predictable. */
    final List<Pattern> patterns;

    final int[] offsets;
    final int[] entries;
    final double[] weights;

    PatternGraph(List<Pattern> unsortedPatterns, double[] prices, double temperature) {
        itemCount = prices.length;
        patterns = unsortedPatterns.stream()
                .sorted(Comparator.comparingInt(Pattern::size))
                .toList();
        offsets = new int[patterns.size() + 1];
        entries = new int[patterns.stream().mapToInt(Pattern::size).sum()];
        weights = new double[patterns.size()];
        for (int column = 0; column < weights.length; column++) {
            Pattern pattern = patterns.get(column);
            double dualValue = 0;
            for (int index = 0; index < pattern.size(); index++) {
                entries[offsets[column] + index] = pattern.getType(index);
                dualValue += prices[pattern.getType(index)];
            }
            offsets[column + 1] = offsets[column] + pattern.size();
            weights[column] =
                    StrictMath.exp(Math.max(-MAX_EXPONENT, Math.min(MAX_EXPONENT, (dualValue - 1) / temperature)));
        }
    }

    private PatternGraph(PatternGraph source, double[] weights) {
        itemCount = source.itemCount;
        patterns = source.patterns;
        offsets = source.offsets;
        entries = source.entries;
        this.weights = weights;
    }

    /** Returns the graph with the logarithm of each weight changed by up to {@code maxChange} either way. */
    PatternGraph perturbWeights(double maxChange, SeededRandom random) {
        double[] perturbed = new double[weights.length];
        Arrays.setAll(
                perturbed, pattern -> weights[pattern] * StrictMath.exp(maxChange * (2 * random.nextDouble() - 1)));
        return new PatternGraph(this, perturbed);
    }
}
