package io.roundpack.packing.dive;

import static io.roundpack.packing.local.PrototypeSupport.getParameter;

import io.roundpack.packing.lp.*;
import io.roundpack.packing.node.*;
import io.roundpack.search.*;
import java.util.*;

/** Recombination: dives restricted to the hosts of earlier dives; or dives below Ryan-Foster decisions. */
public class PopulationDive {
    public static String run(
            PackingNode root, WarmStart rootStart, Incumbent incumbent, SeededRandom random, WorkBudget budget) {
        DiveNode top = DiveNode.createRoot(root, rootStart);
        double lp = top.estimateHostCount();
        int runs = 0;
        String log = "";
        double sum = 0;
        if (getParameter("tree", 0) > 0) {
            while (!budget.isExhausted() && !incumbent.isOptimal()) {
                PackingNode n = root;
                WarmStart s = rootStart;
                for (int d = 0; d < getParameter("tree", 0); d++) {
                    var fr = s.getColumns().stream()
                            .filter(c -> c.value() > 0.35
                                    && c.value() < 0.65
                                    && c.pattern().size() > 1)
                            .toList();
                    if (fr.isEmpty()) break;
                    Pattern p = fr.get(random.nextInt(fr.size())).pattern();
                    PackingNode c = n.applyApart(p.getType(0), p.getType(1));
                    n = c;
                    s = new WarmStart(
                            s.getColumns().stream()
                                    .filter(x -> c.isFeasible(x.pattern()))
                                    .toList(),
                            s.copyPrices());
                }
                s = DiveNode.createRoot(n, s).solveLp(0.03, 8, random, budget).solution;
                TunableDive.run(n, s, incumbent, random, budget.createSlice((long) 2e9));
            }
            return "";
        }
        Map<DiveNode, Double> score = new IdentityHashMap<>();
        int populationSize = (int) getParameter("K", 12);
        double first = 0;
        List<DiveNode> elite = new ArrayList<>();
        while (!budget.isExhausted() && !incumbent.isOptimal()) {
            DiveNode n = top;
            DiveNode A = null;
            if (elite.size() >= populationSize) {
                List<WarmStart.Column> columns = new ArrayList<>();
                List<DiveNode> parents = new ArrayList<>();
                int parentCount = (int) getParameter("par", 6);
                for (int q = 0; q < parentCount; q++) parents.add(elite.get(random.nextInt(populationSize)));
                if (getParameter("crowd", 0) > 0) {
                    A = parents.get(0);
                    for (var h : A.fixedHosts)
                        columns.add(new WarmStart.Column(h, (getParameter("crowd", 0) - 1) / parentCount));
                }
                for (var e : parents) {
                    for (var h : e.fixedHosts) columns.add(new WarmStart.Column(h, 1.0 / parentCount));
                    var cs = e.solution.getColumns();
                    var m = e.appendHosts(cs.stream().map(c -> c.pattern()).toList());
                    for (int i = 0; i < cs.size(); i++)
                        columns.add(new WarmStart.Column(
                                m.get(e.fixedHosts.size() + i), cs.get(i).value() / parentCount));
                }
                var ws = new WarmStart(columns, rootStart.copyPrices()).limitColumns(1 << 20);
                budget.charge(200L * columns.size());
                double keep = getParameter("keep", 0.5) + getParameter("ks", 0) * (2 * random.nextDouble() - 1);
                if (getParameter("noise", 0) > 0) {
                    double nz = getParameter("noise", 0);
                    var noisy = new WarmStart(
                            ws.getColumns().stream()
                                    .map(c -> new WarmStart.Column(
                                            c.pattern(),
                                            Math.min(1, c.value() * Math.exp(nz * (random.nextDouble() - 1)))))
                                    .toList(),
                            rootStart.copyPrices());
                    n = top.withSolution(ws)
                            .fixHosts(new ColumnRounding(root, noisy, random).selectWholeColumns((int) (keep * lp)));
                } else n = top.withSolution(ws).fixBestColumns(keep, random);
                n = n.solveLp(0.05, (int) getParameter("it0", 8), random, budget);
            }
            n = HostRepacking.dive(n, (int) getParameter("m", 150), 1e9, random, budget);
            double childScore = n.estimateHostCount();
            if (getParameter("m2", 0) > 0) {
                DiveNode z = HostRepacking.dive(n, (int) getParameter("m2", 0), 1e9, random, budget);
                childScore = (childScore + z.estimateHostCount()) / 2;
            }
            if (A == null || childScore < score.get(A)) {
                if (A != null) {
                    elite.remove(A);
                    score.remove(A);
                }
                score.put(n, childScore);
                elite.add(n);
            }
            if (++runs <= populationSize) first += (n.estimateHostCount() - lp) / populationSize;
            elite.sort(Comparator.comparingDouble(score::get));
            if (elite.size() > populationSize) score.remove(elite.remove(populationSize));
            if (elite.size() == populationSize
                    && score.get(elite.get(populationSize - 1)) - score.get(elite.get(0)) < 0.02) {
                log += String.format(" R%.3f", score.get(elite.get(0)) - lp);
                elite.clear();
                score.clear();
            }
            if (n.estimateHostCount() < incumbent.getLowerBound())
                BacktrackingDive.searchPlacement(
                        n, incumbent, random, budget.createSlice((long) (1e9 * getParameter("fin", 0.1))));
            if (runs % (int) getParameter("ev", 150) == 0)
                log += String.format(
                        " %.3f",
                        elite.stream()
                                .mapToDouble(e -> e.estimateHostCount() - lp)
                                .average()
                                .orElse(0));
        }
        return log
                + String.format(
                        " runs %d first %.3f elite %.3f",
                        runs,
                        first,
                        elite.stream()
                                .mapToDouble(e -> e.estimateHostCount() - lp)
                                .average()
                                .orElse(0));
    }
}
