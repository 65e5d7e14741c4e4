package io.roundpack.packing.beam;

import io.roundpack.packing.lp.HeuristicPricer;
import io.roundpack.packing.node.Pattern;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Keeps the distinct loads of the highest worth among those that it is offered. */
final class LoadSample implements HeuristicPricer.LoadCollector {
    private final int capacity;
    private final Set<Pattern> known = new HashSet<>();
    private final List<Pattern> loads = new ArrayList<>();
    private final double[] worths;
    private double minWorth;
    private long offerCount;

    LoadSample(int capacity, double minWorth) {
        this.capacity = capacity;
        this.minWorth = minWorth;
        worths = new double[capacity + capacity / 2 + 1];
    }

    @Override
    public double getMinWorth() {
        return minWorth;
    }

    @Override
    public void accept(int[] loadTypes, int size, double worth) {
        add(Pattern.copyOf(loadTypes, size), worth);
    }

    void add(Pattern load, double worth) {
        offerCount++;
        if (worth > minWorth && known.add(load)) {
            worths[loads.size()] = worth;
            loads.add(load);
            if (loads.size() == worths.length) {
                trim();
            }
        }
    }

    private void trim() {
        int count = loads.size();
        if (count <= capacity) {
            return;
        }
        double[] sortedWorths = Arrays.copyOf(worths, count);
        Arrays.sort(sortedWorths);
        minWorth = sortedWorths[count - capacity];
        int tieCount = 0;
        while (tieCount < capacity && sortedWorths[count - capacity + tieCount] == minWorth) {
            tieCount++;
        }
        int keptCount = 0;
        for (int index = 0; index < count; index++) {
            if (worths[index] > minWorth || (worths[index] == minWorth && tieCount-- > 0)) {
                worths[keptCount] = worths[index];
                loads.set(keptCount++, loads.get(index));
            } else {
                known.remove(loads.get(index));
            }
        }
        loads.subList(keptCount, count).clear();
    }

    List<Pattern> getLoads() {
        trim();
        return loads;
    }

    long getOfferCount() {
        return offerCount;
    }
}
