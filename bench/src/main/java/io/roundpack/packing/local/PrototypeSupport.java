package io.roundpack.packing.local;

import io.roundpack.packing.node.*;
import io.roundpack.search.*;
import java.util.*;

/** Parameters from system properties, and entry points into the package. */
public class PrototypeSupport {
    public static double getParameter(String k, double d) {
        return Double.parseDouble(System.getProperty(k, "" + d));
    }

    public static int overload(
            PackingNode n, double[] prices, List<Pattern> start, int targetHostCount, long seed, WorkBudget budget) {
        ScaledItems items = new ScaledItems(n, prices);
        Assignment a = new Assignment(items, start, targetHostCount);
        OverloadSearch s = new OverloadSearch(a, new SeededRandom(seed));
        if (s.findFeasible(budget)) return 0;
        int v = 0;
        for (int h = 0; h < targetHostCount; h++) if (a.isViolated(h)) v++;
        return v;
    }

    public static void runPricedPoolSearch(
            PackingNode n,
            double[] prices,
            int targetHostCount,
            Incumbent incumbent,
            SeededRandom random,
            WorkBudget budget) {
        List<Pattern> p = new PoolSearch(
                        new ScaledItems(n, prices),
                        targetHostCount,
                        targetHostCount + 3,
                        random,
                        budget.createSlice(1 + (long) (budget.getRemaining() * 0.8)))
                .runPass();
        incumbent.offer(FirstFitDecreasing.repairPatterns(n, p));
        if (!incumbent.isOptimal())
            LocalSearch.repairPlacement(
                            n,
                            prices,
                            p.subList(0, Math.min(targetHostCount, p.size())),
                            targetHostCount,
                            random,
                            budget)
                    .ifPresent(incumbent::offer);
    }

    public static int repairOverload(
            PackingNode n,
            double[] prices,
            List<Pattern> start,
            int targetHostCount,
            SeededRandom random,
            WorkBudget budget,
            List<Pattern> out) {
        Assignment a = new Assignment(new ScaledItems(n, prices), start, targetHostCount);
        OverloadSearch s = new OverloadSearch(a, random);
        if (s.findFeasible(budget)) {
            out.addAll(a.toPatterns());
            return 0;
        }
        int v = 0;
        for (int h = 0; h < targetHostCount; h++) if (a.isViolated(h)) v++;
        return Math.max(1, v);
    }

    public static int pool(PackingNode n, double[] prices, int targetHostCount, long seed, WorkBudget budget) {
        ScaledItems items = new ScaledItems(n, prices);
        List<Pattern> p = new PoolSearch(
                        items, targetHostCount, targetHostCount + 3, new SeededRandom(seed), budget.createSlice((long)
                                (budget.getRemaining() * 0.7)))
                .runPass();
        int c = FirstFitDecreasing.repairPatterns(n, p).size();
        if (c <= targetHostCount) return 0;
        return overload(n, prices, p, targetHostCount, seed, budget);
    }
}
