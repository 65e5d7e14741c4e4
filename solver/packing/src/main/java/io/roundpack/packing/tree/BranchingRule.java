package io.roundpack.packing.tree;

import io.roundpack.packing.lp.WarmStart;
import io.roundpack.packing.node.PackingNode;
import io.roundpack.packing.node.Pattern;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;

/** Chooses the pair of types that a node branches on. */
final class BranchingRule {
    static final double MIN_BALANCE = 0.02;
    /** Above one half, because Together is searched first and moves the LP more than Apart does. */
    private static final double BEST_FRACTION = 0.6;

    private BranchingRule() {}

    /** Returns a pair that can share a host; empty only if there is none. */
    static Optional<TypePair> selectPair(PackingNode problem, WarmStart solution) {
        return selectFromLp(solution).or(() -> findCompatiblePair(problem));
    }

    /** Returns the fractional number of hosts that each pair shares in {@code solution}, where that is positive. */
    static Map<TypePair, Double> countSharedHosts(WarmStart solution) {
        Map<TypePair, Double> sharedHosts = new LinkedHashMap<>();
        for (WarmStart.Column column : solution.getColumns()) {
            Pattern pattern = column.pattern();
            for (int first = 0; column.value() > 0 && first < pattern.size(); first++) {
                boolean isFirstCopy = first == 0 || pattern.getType(first) != pattern.getType(first - 1);
                for (int second = first + 1; isFirstCopy && second < pattern.size(); second++) {
                    if (second == first + 1 || pattern.getType(second) != pattern.getType(second - 1)) {
                        sharedHosts.merge(
                                new TypePair(pattern.getType(first), pattern.getType(second)),
                                column.value(),
                                Double::sum);
                    }
                }
            }
        }
        return sharedHosts;
    }

    /** Prefers pairs that share a fractional number of hosts, then high-priced pairs that share a whole one. */
    private static Optional<TypePair> selectFromLp(WarmStart solution) {
        double[] prices = solution.copyPrices();
        TypePair bestPair = null;
        double bestScore = -1;
        for (Map.Entry<TypePair, Double> entry : countSharedHosts(solution).entrySet()) {
            double fraction = entry.getValue() % 1;
            double balance = Math.min(fraction / BEST_FRACTION, (1 - fraction) / (1 - BEST_FRACTION));
            double price =
                    prices[entry.getKey().first()] + prices[entry.getKey().second()];
            double score = balance > MIN_BALANCE ? 4 + balance : Math.min(1, entry.getValue()) * (1 + price);
            if (score > bestScore) {
                bestScore = score;
                bestPair = entry.getKey();
            }
        }
        return Optional.ofNullable(bestPair);
    }

    static Optional<TypePair> findCompatiblePair(PackingNode problem) {
        for (int first = 0; first < problem.getTypeCount(); first++) {
            for (int second = first; problem.getCount(first) > 0 && second < problem.getTypeCount(); second++) {
                if (problem.isFeasible(Pattern.of(first, second))) {
                    return Optional.of(new TypePair(first, second));
                }
            }
        }
        return Optional.empty();
    }
}
