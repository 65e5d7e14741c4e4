package io.roundpack.packing.dive;

import static io.roundpack.packing.local.PrototypeSupport.getParameter;

import io.roundpack.packing.local.*;
import io.roundpack.packing.lp.*;
import io.roundpack.packing.node.*;
import io.roundpack.search.*;
import java.util.*;

/** Releases the hosts of the highest reduced cost and dives again; the objective is the LP of the rest. */
public class HostRepacking {
    static DiveNode dive(DiveNode n, int m, double cut, SeededRandom random, WorkBudget budget) {
        double f = getParameter("fix", 0.1), st = getParameter("step", 0.05);
        int it = (int) getParameter("it", 3);
        while (n.residual.countItems() > m) {
            int c = n.residual.countItems();
            n = n.fixBestColumns(Math.min(f, 1.0 - (m - 1.0) / c), random).solveLp(st, it, random, budget);
            if (n.estimateHostCount() > cut) return null;
        }
        return n.solveLp(st / 3, (int) getParameter("fit", 4), random, budget);
    }

    public static String run(
            PackingNode root, WarmStart rootStart, Incumbent incumbent, SeededRandom random, WorkBudget budget) {
        DiveNode top = DiveNode.createRoot(root, rootStart);
        double lp = top.estimateHostCount();
        int targetHostCount = incumbent.getLowerBound();
        double[] prices = rootStart.copyPrices();
        int m = (int) getParameter("m", 120);
        DiveNode current = dive(top, m, 1e9, random, budget);
        String log = String.format("%.3f", current.estimateHostCount() - lp);
        double next = 0.1;
        long total = budget.getRemaining();
        int moves = 0, acceptance = 0;
        List<WarmStart.Column> pool = rootStart.getColumns().stream()
                .map(c -> new WarmStart.Column(c.pattern(), 0))
                .toList();
        while (!budget.isExhausted() && !incumbent.isOptimal()) {
            long u = budget.getUsed();
            List<Pattern> fixed = new ArrayList<>(current.fixedHosts);
            double[] reducedCosts = new double[fixed.size()];
            double mean = 0;
            for (int i = 0; i < reducedCosts.length; i++) {
                reducedCosts[i] = 1;
                for (int t : fixed.get(i).toArray()) reducedCosts[i] -= prices[t];
                reducedCosts[i] = Math.max(0, reducedCosts[i]);
                mean += reducedCosts[i] / reducedCosts.length;
            }
            double[] rel = new double[reducedCosts.length];
            if (getParameter("rel", 0) > 0) {
                int[] host = new int[prices.length];
                Arrays.fill(host, -1);
                for (int i = 0; i < reducedCosts.length; i++)
                    for (int t : fixed.get(i).toArray()) host[t] = i;
                for (var c : rootStart.getColumns())
                    if (c.value() > 0) {
                        int free = 0;
                        for (int t : c.pattern().toArray()) if (host[t] < 0) free++;
                        if (free > 0)
                            for (int t : c.pattern().toArray()) if (host[t] >= 0) rel[host[t]] += c.value() * free;
                    }
            }
            Integer[] order = new Integer[reducedCosts.length];
            double[] key = new double[reducedCosts.length];
            for (int i = 0; i < order.length; i++) {
                order[i] = i;
                key[i] = -Math.log(1 - random.nextDouble())
                        / (Math.pow(reducedCosts[i] / mean + getParameter("base", 0.2), getParameter("pow", 1))
                                * Math.pow(0.1 + rel[i], getParameter("rel", 0)));
            }
            Arrays.sort(order, Comparator.comparingDouble(i -> key[i]));
            int count = current.residual.countItems();
            double limit = m * (1 + getParameter("x", 1.5));
            List<Pattern> keep = new ArrayList<>();
            List<WarmStart.Column> columns = new ArrayList<>(pool);
            for (int i : order)
                if (count < limit) {
                    count += fixed.get(i).size();
                    columns.add(new WarmStart.Column(fixed.get(i), getParameter("val", 0.5)));
                } else keep.add(fixed.get(i));
            var cs = current.solution.getColumns();
            var mapped = current.appendHosts(cs.stream().map(c -> c.pattern()).toList());
            for (int i = 0; i < cs.size(); i++)
                columns.add(new WarmStart.Column(
                        mapped.get(fixed.size() + i), cs.get(i).value()));
            budget.charge(100L * columns.size());
            DiveNode n = top.withSolution(new WarmStart(columns, prices))
                    .fixHosts(keep)
                    .solveLp(0.05, (int) getParameter("it0", 8), random, budget);
            double threshold =
                    current.estimateHostCount() - getParameter("T", 0.01) * Math.log(1 - random.nextDouble());
            n = dive(n, m, threshold + 0.01, random, budget);
            moves++;
            if (n != null && n.estimateHostCount() < threshold) {
                current = n;
                acceptance++;
                if (n.estimateHostCount() < targetHostCount - 0.03) {
                    Incumbent i2 = incumbent;
                    BacktrackingDive.searchPlacement(
                            n, i2, random, budget.createSlice((long) (getParameter("fin", 0.05) * 1e9)));
                }
            }
            if (budget.getUsed() > next * total) {
                next += 0.2;
                log += String.format(" %.3f", current.estimateHostCount() - lp);
            }
        }
        return log + String.format(" [%.3f %d/%d]", current.estimateHostCount() - lp, acceptance, moves);
    }
}
