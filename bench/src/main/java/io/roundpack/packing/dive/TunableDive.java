package io.roundpack.packing.dive;

import static io.roundpack.packing.local.PrototypeSupport.getParameter;

import io.roundpack.packing.local.*;
import io.roundpack.packing.lp.*;
import io.roundpack.packing.node.*;
import io.roundpack.search.*;
import java.util.*;

/** The backtracking dive with every constant as a parameter, and an optional exact completeRemainder. */
public class TunableDive {
    public static String run(
            PackingNode root, WarmStart w, Incumbent incumbent, SeededRandom random, WorkBudget budget) {
        DiveNode start = DiveNode.createRoot(root, w);
        int target = incumbent.getLowerBound();
        Deque<DiveNode> path = new ArrayDeque<>(List.of(start));
        int v = 3;
        double fix = getParameter("fix", 0.1),
                fe = getParameter("fe", 0),
                ls = getParameter("ls", 0.5),
                le = getParameter("le", 0),
                step = getParameter("step", 0.05),
                bm = getParameter("bm", 1),
                be = getParameter("be", 0.7),
                e1 = getParameter("e1", 0.0002),
                e0 = getParameter("e0", 0.01),
                ie = getParameter("ie", 0);
        int it = (int) getParameter("it", 3);
        while (!budget.isExhausted() && incumbent.getHostCount() > target) {
            long s0 = budget.getUsed();
            budget.charge(20000);
            int c = path.getFirst().residual.countItems();
            DiveNode node = path.getFirst()
                    .fixBestColumns(Math.min(0.3, fix * Math.pow(c / 300.0, fe)), random)
                    .solveLp(
                            step,
                            (int) Math.max(1, Math.round(it * Math.pow(Math.max(100, c) / 300.0, -ie))),
                            random,
                            budget);
            int n = node.residual.countItems();
            int targetHostCount = Math.max(target, (int) Math.ceil(node.estimateHostCount() - e0 - e1 * n));
            if (targetHostCount < incumbent.getHostCount()) {
                int free = targetHostCount - node.fixedHosts.size();
                int ex = (int) getParameter("ex", 0);
                if (n <= ex && c > ex && n > 0 && free > 0 && targetHostCount == target) {
                    WorkBudget sl = budget.createSlice((long) getParameter("exw", 1e7));
                    var res = new ExactCover(node.residual, node.solution.copyPrices(), sl).solve(free);
                    if (res != null) incumbent.offer(node.appendHosts(res));
                    else if (!sl.isExhausted()) targetHostCount = Integer.MAX_VALUE;
                }
                if (targetHostCount >= incumbent.getHostCount())
                    ;
                else if (n == 0) incumbent.offer(node.fixedHosts);
                else if (free > 0) {
                    long work = (long) (ls * Math.pow(3.0 / v, le) * (budget.getUsed() - s0));
                    budget.charge(1000L * node.residual.getTypeCount());
                    List<Pattern> out = new ArrayList<>();
                    v = PrototypeSupport.repairOverload(
                            node.residual,
                            node.solution.copyPrices(),
                            new ColumnRounding(node.residual, node.solution, random).selectPartialColumns(free),
                            free,
                            random,
                            budget.createSlice(work),
                            out);
                    if (v == 0) {
                        incumbent.offer(node.appendHosts(out));
                        v = 3;
                    }
                }
            }
            if (targetHostCount < incumbent.getHostCount() && n > 0) {
                path.push(node);
                continue;
            }
            double rest = (bm * n + 20) / Math.pow(1 - random.nextDouble(), be);
            while (path.size() > 1
                    && (path.getFirst().residual.countItems() < rest
                            || path.getFirst().estimateHostCount() > incumbent.getHostCount() - 1)) path.pop();
            path.push(path.pop().solveLp(step, 2, random, budget));
        }
        return "";
    }
}
