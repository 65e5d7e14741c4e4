package io.roundpack.packing.count;
import java.util.*; import java.util.function.*;
import io.roundpack.search.WorkBudget; import io.roundpack.packing.node.*; import io.roundpack.packing.lp.*; import io.roundpack.packing.pricing.*;
public final class CountSample {
    static final class N { NodeLp lp; double weight; }
    public final List<FractionalPattern> columns = new ArrayList<>();
    public final List<Double> weights = new ArrayList<>();
    public double work, nodes; public int expansions;
    final CountSearch search; final SeededRandom random; final long threshold;
    final TreeMap<Integer, List<N>> strata = new TreeMap<>();
    final ArrayDeque<NodeLp> free = new ArrayDeque<>();
    final int P; final double ga = Double.parseDouble(System.getProperty("ga", "0.5")), res = Double.parseDouble(System.getProperty("res", "2"));
    CountSample(CountSearch search, long threshold, int P, SeededRandom random, WorkBudget budget, Consumer<Pattern> violated) {
        this.search = search; this.random = random; this.threshold = threshold; this.P = P;
        search.moveToRoot(threshold);
        NodeLp root = search.createLp(); root.copyFrom(search.getFrame(0).lp);
        if (!search.boundNode(root)) add(root, 1, Integer.MAX_VALUE);
        while (!strata.isEmpty() && expansions < 600 * P) {
            var e = strata.pollLastEntry();
            for (N n : thin(e.getValue(), P)) {
                expansions++; search.chargeWork(budget); long before = budget.getUsed();
                NodeLp lp = n.lp;
                if (!search.boundNode(lp)) {
                    LpSolution s = search.solution; var c = new FractionalPattern(new int[s.size], Arrays.copyOf(s.values, s.size));
                    for (int i = 0; i < s.size; i++) c.types()[i] = search.model.knapsack.types[s.positions[i]];
                    var choice = search.selector.selectBranching(lp, s, search.cutoff);
                    if (choice == null || !choice.branching().narrowsBothChildren(search.model, lp)) { if (search.findCounterexample()) violated.accept(search.counterexample); }
                    else for (int child = 0; child < 2; child++) {
                        NodeLp l = free.isEmpty() ? search.createLp() : free.pop(); l.copyFrom(lp);
                        if (!choice.branching().applyChild(search.model, l, child) || (child == 0 && search.propagator.closeOrTighten(l)) || search.boundNode(l)) free.push(l); else add(l, n.weight, e.getKey());
                    }
                    search.chargeWork(budget); double w = n.weight * (budget.getUsed() - before); work += w; nodes += 2 * n.weight;
                    if (c.types().length > 0) { columns.add(c); weights.add(w); }
                }
                free.push(lp);
            }
        }
    }
    void add(NodeLp lp, double weight, int maxKey) {
        int alive = 0; for (int c = 0; c < lp.columns.size(); c++) alive += lp.upperBounds[c] > lp.lowerBounds[c] ? 1 : 0;
        double gap = Math.max(1e-6, lp.objective - search.cutoff);
        int key = Math.min(maxKey, (int) Math.floor(res * (Math.log(1 + alive) + ga * Math.log(gap)) / Math.log(2)));
        N n = new N(); n.lp = lp; n.weight = weight; List<N> l = strata.computeIfAbsent(key, k -> new ArrayList<>()); l.add(n);
        if (l.size() > 3 * P) strata.put(key, thin(l, 2 * P));
    }
    List<N> thin(List<N> l, int count) {
        if (l.size() <= count) return l;
        double interval = 0; for (N n : l) interval += n.weight / count;
        double d = random.nextDouble() * interval; List<N> out = new ArrayList<>();
        for (N n : l) { d -= Math.min(n.weight, interval); if (d < 0) { d += interval; n.weight = Math.max(n.weight, interval); out.add(n); } else free.push(n.lp); }
        return out;
    }
}
