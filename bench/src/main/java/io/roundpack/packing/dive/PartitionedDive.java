package io.roundpack.packing.dive;

import static io.roundpack.packing.local.PrototypeSupport.getParameter;

import io.roundpack.packing.local.*;
import io.roundpack.packing.lp.*;
import io.roundpack.packing.node.*;
import io.roundpack.search.*;
import java.util.*;

/** Dives in disjoint parts of a placement, and then solves the union of their remainders. */
public class PartitionedDive {
    static WarmStart lp(PackingNode root, WarmStart rootStart, SeededRandom random, WorkBudget budget) {
        ColumnGeneration lp = new ColumnGeneration(root, rootStart, random);
        int it = 0;
        double total = budget.getRemaining();
        do {
            double p = Math.max(1 - budget.getRemaining() / total, (double) it / (100 + root.getTypeCount()));
            double st = 0.12 * Math.pow(getParameter("fs", 0.003) / 0.12, p * p);
            lp.generateColumns(Math.min((int) getParameter("mv", 10), 1 + it / 10), budget);
            lp.solveMaster(st, Math.min(12, 3 + it / 10), budget);
            it++;
        } while (!budget.isExhausted() && it < 100 + root.getTypeCount());
        return lp.createSnapshot(6);
    }

    public record Result(List<Pattern> fixed, double lp, double est) {}

    public static Result diveInPart(
            PackingNode root,
            List<Pattern> others,
            List<Pattern> mine,
            int tail,
            SeededRandom random,
            WorkBudget budget) {
        WarmStart c = WarmStart.createCold(root);
        DiveNode n = DiveNode.createRoot(
                        root,
                        new WarmStart(
                                mine.stream()
                                        .map(p -> new WarmStart.Column(p, getParameter("val", 1)))
                                        .toList(),
                                c.copyPrices()))
                .fixHosts(others);
        n = n.withSolution(lp(n.residual, n.solution, random, budget.createSlice((long)
                (getParameter("lps", 0.3) * budget.getRemaining()))));
        double lp = n.estimateHostCount() - others.size();
        double f = getParameter("fix", 0.15);
        while (n.residual.countItems() > tail) {
            int m = n.residual.countItems();
            n = n.fixBestColumns(f, random);
            int m2 = n.residual.countItems();
            n = n.solveLp(getParameter("step", 0.05), m2 <= tail ? 10 : 100, random, budget.createSlice((long)
                    (budget.getRemaining() * Math.min(1, (m - m2) / (double) (m - tail * 0.85)))));
        }
        double est = n.estimateHostCount() - others.size();
        return new Result(n.fixedHosts.subList(others.size(), n.fixedHosts.size()), lp, est);
    }

    public static double completeRemainder(
            PackingNode root, List<Pattern> fixed, Incumbent incumbent, SeededRandom random, WorkBudget budget) {
        DiveNode n = DiveNode.createRoot(root, WarmStart.createCold(root)).fixHosts(fixed);
        n = n.withSolution(
                lp(n.residual, n.solution, random, budget.createSlice((long) (0.3 * budget.getRemaining()))));
        n.completeByRounding(
                n.computeTarget(incumbent), incumbent, random, budget.createSlice(budget.getRemaining() / 10));
        n.completeByRounding(
                n.computeTarget(incumbent) + 1, incumbent, random, budget.createSlice(budget.getRemaining() / 10));
        if (incumbent.getHostCount() > n.computeTarget(incumbent))
            BacktrackingDive.searchPlacement(n, incumbent, random, budget);
        return n.estimateHostCount();
    }
}
