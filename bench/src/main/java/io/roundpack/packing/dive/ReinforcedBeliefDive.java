package io.roundpack.packing.dive;

import static io.roundpack.packing.local.PrototypeSupport.getParameter;

import io.roundpack.packing.beam.*;
import io.roundpack.packing.local.*;
import io.roundpack.packing.lp.*;
import io.roundpack.packing.node.*;
import io.roundpack.search.*;
import java.util.*;

/** LNS whose repair is reinforced BP. */
public class ReinforcedBeliefDive {
    static final class FactorGraph {
        int patternCount, n;
        int[] offsets, entries;
        double[] initialWeights;
        List<Pattern> patterns;

        FactorGraph(WarmStart s, double T) {
            double[] prices = s.copyPrices();
            patterns = s.getColumns().stream()
                    .map(c -> c.pattern())
                    .sorted(Comparator.comparingInt(Pattern::size))
                    .toList();
            patternCount = patterns.size();
            n = prices.length;
            offsets = new int[patternCount + 1];
            for (int j = 0; j < patternCount; j++)
                offsets[j + 1] = offsets[j] + patterns.get(j).size();
            entries = new int[offsets[patternCount]];
            initialWeights = new double[patternCount];
            for (int j = 0; j < patternCount; j++) {
                double v = 0;
                for (int k = 0; k < patterns.get(j).size(); k++) {
                    entries[offsets[j] + k] = patterns.get(j).getType(k);
                    v += prices[entries[offsets[j] + k]];
                }
                initialWeights[j] = Math.exp(Math.min(40, (v - 1) / T));
            }
        }

        double[] weights, messages, sum, odds, probabilitySums;
        int[] activePatterns;
        int A;
        double polarization, total;
        static final double deferralWeight = 1e-4, damp = 0.5;

        long sweep(boolean full, double eps) {
            int count = full ? patternCount : A;
            if (full) {
                A = 0;
                Arrays.fill(sum, deferralWeight);
                for (int e = 0; e < entries.length; e++) sum[entries[e]] += messages[e];
            }
            polarization = 0;
            total = 0;
            long work = 0;
            for (int q = 0; q < count; q++) {
                int j = full ? q : activePatterns[q];
                double prod = 1;
                int s = offsets[j], z = offsets[j + 1];
                for (int e = s; e < z; e++) prod *= sum[entries[e]] - messages[e];
                double o = weights[j] / Math.abs(prod);
                odds[j] = o;
                for (int e = s; e < z; e++) {
                    double t = o * Math.abs(sum[entries[e]] - messages[e]);
                    t = t < 1e7 ? t : 1e7;
                    double d = damp * (t - messages[e]);
                    messages[e] += d;
                    sum[entries[e]] += d;
                }
                double p = o / (1 + o);
                probabilitySums[j] += p;
                polarization += p * p;
                total += p;
                weights[j] *= 1 + eps * p;
                if (full && o > 1e-3) activePatterns[A++] = j;
                work += z - s;
            }
            return work;
        }
        /** disjoint patterns, most certain first */
        List<Pattern> solve(double eps, SeededRandom random, WorkBudget budget) {
            weights = new double[patternCount];
            messages = new double[entries.length];
            sum = new double[n];
            odds = new double[patternCount];
            probabilitySums = new double[patternCount];
            activePatterns = new int[patternCount];
            double noise = getParameter("noise", 0.3),
                    stop = getParameter("stop", 0.97),
                    acceptance = getParameter("acc", 0.01);
            for (int j = 0; j < patternCount; j++) {
                weights[j] = initialWeights[j] * (1 + noise * (random.nextDouble() - 0.5));
                for (int e = offsets[j]; e < offsets[j + 1]; e++) messages[e] = Math.min(1, weights[j]);
            }
            for (int it = 0; it < 3000; it++) {
                budget.charge(5 * sweep(it % 10 == 0, it < 20 ? 0 : Math.min(0.5, eps * (1 + acceptance * it))));
                if (it > 20 && polarization > stop * total) break;
            }
            List<Integer> order = new ArrayList<>();
            for (int j = 0; j < patternCount; j++) if (odds[j] > 1) order.add(j);
            order.sort(Comparator.comparingDouble(j -> -probabilitySums[j]));
            boolean[] used = new boolean[n];
            List<Pattern> selected = new ArrayList<>();
            for (int j : order) {
                boolean ok = true;
                for (int t : patterns.get(j).toArray()) ok &= !used[t];
                if (ok) {
                    for (int t : patterns.get(j).toArray()) used[t] = true;
                    selected.add(patterns.get(j));
                }
            }
            return selected;
        }
    }

    static BeamDive.Stage advance(
            BeamDive.Stage s, FactorGraph g, double ratio, SeededRandom random, WorkBudget budget) {
        int n = s.countItems();
        List<Pattern> selected = g.solve(getParameter("eps", 0.005), random, budget), fix = new ArrayList<>();
        int left = n;
        for (Pattern p : selected) {
            if (left <= ratio * n) break;
            fix.add(p);
            left -= p.size();
        }
        if (fix.isEmpty() || left < 5) return null;
        DiveNode d = s.node().fixHosts(fix);
        double k = d.estimatePatternSize();
        budget.charge(200L * g.patternCount);
        return BeamDive.samplePatterns(
                d,
                s.lp().getTemperature() * Math.sqrt((double) n / left),
                (long) (getParameter("sw", 1e5) * Math.max(1, (k - 2) * (k - 2)) * left),
                random,
                budget);
    }

    static FactorGraph graph(BeamDive.Stage s, WorkBudget budget) {
        FactorGraph g = new FactorGraph(s.node().solution, s.lp().getTemperature() * getParameter("tf", 1));
        budget.charge(100L * g.patternCount);
        return g;
    }

    static void search(
            BeamDive.Stage s,
            int depth,
            double[][] statistics,
            double lp,
            Incumbent incumbent,
            SeededRandom random,
            WorkBudget budget) {
        int targetHostCount = incumbent.getLowerBound();
        statistics[depth][0]++;
        statistics[depth][1] += s.estimateHostCount() - lp;
        statistics[depth][2] = s.countItems();
        if (s.countItems() < getParameter("m", 130)) {
            if (s.estimateHostCount() > targetHostCount + getParameter("cut", 0.1)) return;
            DiveNode d = s.node().solveLp(0.05, 8, random, budget).solveLp(0.01, 4, random, budget);
            if (d.estimateHostCount() < targetHostCount)
                BacktrackingDive.searchPlacement(
                        d, incumbent, random, budget.createSlice((long) (getParameter("fin", 0.05) * 1e9)));
            return;
        }
        FactorGraph g = graph(s, budget);
        List<BeamDive.Stage> children = new ArrayList<>();
        for (int i = 0; i < getParameter("br", 2) && !budget.isExhausted(); i++) {
            var k = advance(s, g, getParameter("ratio", 0.5), random, budget);
            if (k != null) children.add(k);
        }
        children.sort(Comparator.comparingDouble(k -> k.estimateHostCount()));
        for (int i = 0;
                i < Math.min(children.size(), getParameter("keep", 1))
                        && !incumbent.isOptimal()
                        && !budget.isExhausted();
                i++)
            if (children.get(i).estimateHostCount() < targetHostCount + getParameter("cut", 0.1))
                search(children.get(i), depth + 1, statistics, lp, incumbent, random, budget);
    }

    static Map<PackingNode, BeamDive.Stage> cache = Collections.synchronizedMap(new IdentityHashMap<>());
    static Map<PackingNode, double[][]> stats = Collections.synchronizedMap(new IdentityHashMap<>());

    public static String run(
            PackingNode root, WarmStart rootStart, Incumbent incumbent, SeededRandom random, WorkBudget budget) {
        DiveNode top = DiveNode.createRoot(root, rootStart);
        double lp = top.estimateHostCount();
        var st = cache.get(root);
        if (st == null) {
            double k = top.estimatePatternSize();
            st = BeamDive.samplePatterns(
                    top.splitTypes(random), 0, (long) (Math.max(0.5, (k - 2) * (k - 2) * 0.4) * 1e9), random, budget);
            cache.put(root, st);
            stats.put(root, new double[12][3]);
        }
        double[][] statistics = stats.get(root);
        while (!budget.isExhausted() && !incumbent.isOptimal())
            search(st, 0, statistics, lp, incumbent, random, budget);
        String l = "";
        for (var x : statistics) if (x[0] > 0) l += String.format(" %.0f:%.3f(%.0f)", x[2], x[1] / x[0], x[0]);
        return l;
    }
}
