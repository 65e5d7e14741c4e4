package io.roundpack.packing.dive;

import static io.roundpack.packing.local.PrototypeSupport.getParameter;

import io.roundpack.packing.beam.*;
import io.roundpack.packing.local.*;
import io.roundpack.packing.lp.*;
import io.roundpack.packing.node.*;
import io.roundpack.search.*;
import java.util.*;

/** LNS on the free energy. Assumes counts of 1. */
public class FreeEnergyRepacking {
    static BeamDive.Stage sample(DiveNode d, double T, SeededRandom random, WorkBudget budget) {
        double k = d.estimatePatternSize();
        return BeamDive.samplePatterns(
                d,
                T,
                (long) (getParameter("sw", 1e5) * Math.max(1, (k - 2) * (k - 2)) * d.residual.getTypeCount()),
                random,
                budget);
    }

    static BeamDive.Stage descendToSize(BeamDive.Stage s, int m, SeededRandom random, WorkBudget budget) {
        int n = s.countItems();
        if (getParameter("beam", 0) == 0)
            return ReinforcedBeliefDive.advance(
                    s, ReinforcedBeliefDive.graph(s, budget), (double) m / n, random, budget);
        BeamSearch bs = new BeamSearch(s.lp(), random, budget);
        while (bs.getUncoveredCount() > m && bs.advanceLevel(budget.createSlice((long) getParameter("lw", 1e6))))
            ;
        return sample(
                s.node().fixHosts(bs.getFixedPatterns()),
                s.lp().getTemperature() * Math.sqrt((double) n / bs.getUncoveredCount()),
                random,
                budget);
    }

    static Map<PackingNode, String> logs = Collections.synchronizedMap(new IdentityHashMap<>());

    public static String run(
            PackingNode root, WarmStart rootStart, Incumbent incumbent, SeededRandom random, WorkBudget budget) {
        DiveNode top = DiveNode.createRoot(root, rootStart);
        double lp = top.estimateHostCount();
        int targetHostCount = incumbent.getLowerBound();
        var st = ReinforcedBeliefDive.cache.get(root);
        if (st == null) {
            double k = top.estimatePatternSize();
            st = BeamDive.samplePatterns(
                    top.splitTypes(random), 0, (long) (Math.max(0.5, (k - 2) * (k - 2) * 0.4) * 1e9), random, budget);
            ReinforcedBeliefDive.cache.put(root, st);
        }
        double[] prices = st.node().solution.copyPrices();
        double rootTemperature = st.lp().getTemperature();
        int N = prices.length, m = (int) getParameter("m", 130);
        if (N != root.getTypeCount()) return "counts";
        var current = st;
        while (current != null && current.countItems() > m)
            current = descendToSize(current, Math.max(m, (int) (current.countItems() * 0.4)), random, budget);
        if (current == null) return "";
        String log = String.format("%.3f: %.3f", st.estimateHostCount() - lp, current.estimateHostCount() - lp);
        long next = budget.getUsed() + (long) 3e9;
        int moves = 0, acceptance = 0;
        var pool = st.node().solution.getColumns();
        double[] patternWeights = new double[pool.size()];
        for (int j = 0; j < patternWeights.length; j++) {
            double v = 0;
            for (int t : pool.get(j).pattern().toArray()) v += prices[t];
            patternWeights[j] = Math.min(1, Math.exp((v - 1) / rootTemperature));
        }
        while (!budget.isExhausted() && !incumbent.isOptimal()) {
            List<Pattern> fixed = current.node().fixedHosts;
            double[] reducedCosts = new double[fixed.size()], rel = new double[fixed.size()];
            int[] host = new int[N];
            Arrays.fill(host, -1);
            for (int i = 0; i < reducedCosts.length; i++) {
                reducedCosts[i] = 1;
                for (int t : fixed.get(i).toArray()) {
                    reducedCosts[i] -= prices[t];
                    host[t] = i;
                }
                reducedCosts[i] = Math.max(0, reducedCosts[i] / rootTemperature);
            }
            for (int j = 0; j < patternWeights.length; j++) {
                Pattern p = pool.get(j).pattern();
                int free = 0;
                for (int k = 0; k < p.size(); k++) if (host[p.getType(k)] < 0) free++;
                if (free > 0)
                    for (int k = 0; k < p.size(); k++)
                        if (host[p.getType(k)] >= 0) rel[host[p.getType(k)]] += patternWeights[j] * free * free;
            }
            Integer[] order = new Integer[reducedCosts.length];
            double[] key = new double[reducedCosts.length];
            double pow = getParameter("pow", 1), rp = getParameter("rel", 1);
            for (int i = 0; i < order.length; i++) {
                order[i] = i;
                key[i] = -Math.log(1 - random.nextDouble())
                        / (Math.pow(reducedCosts[i] + 1, pow) * Math.pow(0.1 + rel[i], rp));
            }
            Arrays.sort(order, Comparator.comparingDouble(i -> key[i]));
            int count = current.countItems();
            double limit = m * getParameter("x", 2.5);
            List<Pattern> keep = new ArrayList<>();
            List<WarmStart.Column> columns = new ArrayList<>(pool);
            for (int i : order)
                if (count < limit) {
                    count += fixed.get(i).size();
                    columns.add(new WarmStart.Column(fixed.get(i), 0));
                } else keep.add(fixed.get(i));
            var mapped = current.node()
                    .appendHosts(current.node().solution.getColumns().stream()
                            .map(c -> c.pattern())
                            .toList());
            for (int i = fixed.size(); i < mapped.size(); i++) columns.add(new WarmStart.Column(mapped.get(i), 0));
            budget.charge(60L * columns.size());
            var mid = sample(
                    top.withSolution(new WarmStart(columns, prices)).fixHosts(keep),
                    rootTemperature * Math.sqrt((double) N / count),
                    random,
                    budget);
            moves++;
            double threshold =
                    current.estimateHostCount() - getParameter("T", 0.01) * Math.log(1 - random.nextDouble());
            for (int q = 0;
                    q < getParameter("br", 2) && mid.estimateHostCount() < threshold && !incumbent.isOptimal();
                    q++) {
                var n = descendToSize(mid, m, random, budget);
                if (n == null || n.countItems() > m) continue;
                if (n.estimateHostCount() < targetHostCount + getParameter("cut", 0.05)) {
                    DiveNode d = n.node().solveLp(0.05, 8, random, budget).solveLp(0.01, 4, random, budget);
                    if (d.estimateHostCount() < targetHostCount)
                        BacktrackingDive.searchPlacement(
                                d, incumbent, random, budget.createSlice((long) (getParameter("fin", 0.05) * 1e9)));
                }
                if (n.estimateHostCount() < threshold) {
                    current = n;
                    threshold = n.estimateHostCount();
                    acceptance++;
                }
            }
            if (budget.getUsed() > next) {
                next += 3e9;
                log += String.format(" %.3f", current.estimateHostCount() - lp);
            }
        }
        return logs.merge(
                root,
                log + String.format(" [%.3f %d/%d]", current.estimateHostCount() - lp, acceptance, moves),
                (x, y) -> x.length() > 100 ? x : x + " | " + y);
    }
}
