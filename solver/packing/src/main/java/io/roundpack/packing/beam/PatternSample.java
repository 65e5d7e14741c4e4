package io.roundpack.packing.beam;

import io.roundpack.packing.lp.HeuristicPricer;
import io.roundpack.packing.lp.TopScores;
import io.roundpack.packing.node.Pattern;
import io.roundpack.search.WorkBudget;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Keeps the distinct patterns of the highest dual value among those that it is offered. */
final class PatternSample implements HeuristicPricer.PatternCollector {
    private static final int OFFER_WORK = 500;

    private final WorkBudget budget;
    private final int capacity;
    private final Set<Pattern> known = new HashSet<>();
    private final List<Pattern> patterns = new ArrayList<>();
    private final double[] dualValues;
    private double minDualValue;
    private long offerCount;

    PatternSample(int capacity, double minDualValue, WorkBudget budget) {
        this.budget = budget;
        this.capacity = capacity;
        this.minDualValue = minDualValue;
        dualValues = new double[capacity + capacity / 2 + 1];
    }

    @Override
    public double getMinDualValue() {
        return minDualValue;
    }

    @Override
    public void add(Pattern pattern, double dualValue) {
        offerCount++;
        budget.charge(OFFER_WORK);
        if (dualValue > minDualValue && known.add(pattern)) {
            dualValues[patterns.size()] = dualValue;
            patterns.add(pattern);
            if (patterns.size() == dualValues.length) {
                trimPatterns();
            }
        }
    }

    private void trimPatterns() {
        int count = patterns.size();
        if (count <= capacity) {
            return;
        }
        BitSet kept = TopScores.selectIndexes(Arrays.copyOf(dualValues, count), capacity);
        minDualValue =
                kept.stream().mapToDouble(index -> dualValues[index]).min().orElseThrow();
        int keptCount = 0;
        for (int index = 0; index < count; index++) {
            if (kept.get(index)) {
                dualValues[keptCount] = dualValues[index];
                patterns.set(keptCount++, patterns.get(index));
            } else {
                known.remove(patterns.get(index));
            }
        }
        patterns.subList(keptCount, count).clear();
    }

    List<Pattern> getPatterns() {
        trimPatterns();
        return patterns;
    }

    long getOfferCount() {
        return offerCount;
    }
}
