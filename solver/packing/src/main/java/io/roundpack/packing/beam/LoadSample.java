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

/** Keeps the distinct loads of the highest worth among those that it is offered. */
final class LoadSample implements HeuristicPricer.LoadCollector {
    private static final int OFFER_WORK = 500;

    private final WorkBudget budget;
    private final int capacity;
    private final Set<Pattern> known = new HashSet<>();
    private final List<Pattern> loads = new ArrayList<>();
    private final double[] worths;
    private double minWorth;
    private long offerCount;

    LoadSample(int capacity, double minWorth, WorkBudget budget) {
        this.budget = budget;
        this.capacity = capacity;
        this.minWorth = minWorth;
        worths = new double[capacity + capacity / 2 + 1];
    }

    @Override
    public double getMinWorth() {
        return minWorth;
    }

    @Override
    public void add(Pattern load, double worth) {
        offerCount++;
        budget.charge(OFFER_WORK);
        if (worth > minWorth && known.add(load)) {
            worths[loads.size()] = worth;
            loads.add(load);
            if (loads.size() == worths.length) {
                trimLoads();
            }
        }
    }

    private void trimLoads() {
        int count = loads.size();
        if (count <= capacity) {
            return;
        }
        BitSet kept = TopScores.selectIndexes(Arrays.copyOf(worths, count), capacity);
        minWorth = kept.stream().mapToDouble(index -> worths[index]).min().orElseThrow();
        int keptCount = 0;
        for (int index = 0; index < count; index++) {
            if (kept.get(index)) {
                worths[keptCount] = worths[index];
                loads.set(keptCount++, loads.get(index));
            } else {
                known.remove(loads.get(index));
            }
        }
        loads.subList(keptCount, count).clear();
    }

    List<Pattern> getLoads() {
        trimLoads();
        return loads;
    }

    long getOfferCount() {
        return offerCount;
    }
}
