package io.roundpack.packing.dive;

import io.roundpack.packing.node.*;
import io.roundpack.search.*;
import java.util.*;

/** ExactCover cover of at most 128 items by the patterns whose reduced costs fit into the LP slack. */
final class ExactCover {
    final PackingNode node;
    final WorkBudget budget;
    final int n, dimensionCount;
    final int[] type;
    final double[] price;
    final long[][] demands;
    long[] lo = new long[1 << 14], hi = new long[1 << 14];
    double[] reducedCosts = new double[1 << 14];
    int patternCount;
    int[] stack = new int[1 << 17];
    int[] chosen = new int[130];
    int depth;
    double slack;
    int[] current = new int[130];
    int targetHostCount;

    ExactCover(PackingNode node, double[] p, WorkBudget budget) {
        this.node = node;
        this.budget = budget;
        List<Integer> l = new ArrayList<>();
        for (int t = 0; t < p.length; t++) for (int c = 0; c < node.getCount(t); c++) l.add(t);
        l.sort(Comparator.comparingDouble(t -> -p[t]));
        n = l.size();
        dimensionCount = node.getDimensionCount();
        type = new int[n];
        price = new double[n];
        demands = new long[n][dimensionCount];
        for (int i = 0; i < n; i++) {
            type[i] = l.get(i);
            price[i] = p[type[i]];
            for (int d = 0; d < dimensionCount; d++) demands[i][d] = node.getDemand(type[i], d);
        }
    }

    void enumerate(int[] candidates, int cn, int size, long a, long c, double v, long[] res) {
        for (int q = 0; q < cn && patternCount < lo.length && !budget.isExhausted(); q++) {
            int i = candidates[q];
            long[] random = new long[dimensionCount];
            for (int d = 0; d < dimensionCount; d++) random[d] = res[d] - demands[i][d];
            long a2 = i < 64 ? a | 1L << i : a, c2 = i >= 64 ? c | 1L << i : c;
            double v2 = v + price[i];
            if (1 - v2 <= slack) {
                lo[patternCount] = a2;
                hi[patternCount] = c2;
                reducedCosts[patternCount++] = 1 - v2;
            }
            int[] nx = new int[cn - q];
            int k = 0;
            double sum = 0;
            for (int z = q + 1; z < cn; z++) {
                int j = candidates[z];
                long s = 0;
                for (int d = 0; d < dimensionCount; d++) s |= random[d] - demands[j][d];
                if (s >= 0 && !node.hasConflict(type[i], type[j])) {
                    nx[k++] = j;
                    sum += price[j];
                }
            }
            budget.charge(40 + 5L * (cn - q));
            if (k > 0 && 1 - v2 - sum <= slack) enumerate(nx, k, size + 1, a2, c2, v2, random);
        }
    }

    boolean searchCover(int from, int to, long a, long c, double left) {
        if (a == 0 && c == 0) return depth <= targetHostCount;
        if (budget.isExhausted() || 2 * to - from > stack.length) return false;
        int[] count = new int[128];
        double[] min = new double[128];
        Arrays.fill(min, 9);
        for (int q = from; q < to; q++) {
            int j = stack[q];
            double s = reducedCosts[j] / (Long.bitCount(lo[j]) + Long.bitCount(hi[j]));
            for (long x = lo[j]; x != 0; x &= x - 1) {
                int i = Long.numberOfTrailingZeros(x);
                if (count[i]++ == 0 || s < min[i]) min[i] = s;
            }
            for (long x = hi[j]; x != 0; x &= x - 1) {
                int i = 64 + Long.numberOfTrailingZeros(x);
                if (count[i]++ == 0 || s < min[i]) min[i] = s;
            }
        }
        budget.charge(300 + 12L * (to - from));
        int best = -1;
        double lb = 0;
        for (int i = 0; i < n; i++)
            if (((i < 64 ? a : c) >>> i & 1) != 0) {
                if (count[i] == 0) return false;
                lb += min[i];
                if (best < 0 || count[i] < count[best]) best = i;
            }
        if (lb > left + 1e-9) return false;
        for (int q = from; q < to; q++) {
            int j = stack[q];
            if (((best < 64 ? lo[j] : hi[j]) >>> best & 1) == 0) continue;
            int e = to;
            double l2 = left - reducedCosts[j];
            for (int z = from; z < to; z++) {
                int k = stack[z];
                if (reducedCosts[k] > l2 + 0.003) break;
                stack[e] = k;
                e += ((lo[k] & lo[j]) | (hi[k] & hi[j])) == 0 ? 1 : 0;
            }
            budget.charge(2L * (to - from));
            chosen[depth++] = j;
            if (searchCover(to, e, a & ~lo[j], c & ~hi[j], l2)) return true;
            depth--;
            if (budget.isExhausted()) return false;
        }
        return false;
    }

    List<Pattern> solve(int targetHostCount) {
        this.targetHostCount = targetHostCount;
        slack = targetHostCount - Arrays.stream(price).sum();
        long[] cap = new long[dimensionCount];
        Arrays.setAll(cap, node::getCapacity);
        int[] all = new int[n];
        Arrays.setAll(all, i -> i);
        enumerate(all, n, 0, 0, 0, 0, cap);
        Integer[] order = new Integer[patternCount];
        Arrays.setAll(order, i -> i);
        Arrays.sort(order, Comparator.comparingDouble(i -> reducedCosts[i]));
        for (int i = 0; i < patternCount; i++) stack[i] = order[i];
        budget.charge(100L * patternCount);
        if (!searchCover(
                0, patternCount, n >= 64 ? -1 : (1L << n) - 1, n <= 64 ? 0 : n == 128 ? -1 : (1L << n - 64) - 1, slack))
            return null;
        List<Pattern> out = new ArrayList<>();
        for (int q = 0; q < depth; q++) {
            int j = chosen[q];
            out.add(Pattern.of(java.util.stream.IntStream.range(0, n)
                    .filter(i -> ((i < 64 ? lo[j] : hi[j]) >>> i & 1) != 0)
                    .map(i -> type[i])
                    .toArray()));
        }
        return out;
    }
}
