package io.roundpack.packing.lp;

import io.roundpack.packing.node.PackingNode;
import java.util.*;
import java.util.stream.*;


final class CoarseRows {
    final int levelCount = Integer.getInteger("L", 1);
    final int linearCount;
    final int width;
    final int[] indexes;
    final double[] weights;
    int rowCount;
    double[] steps, center, shifts;
    final PackingNode node;
    final int[] dims;
    final float[][] features;
    final int[] order;
    final int n;

    CoarseRows(PackingNode node) {
        this.node = node;
        n = node.getTypeCount();
        double[] vol = node.computeVolumes();
        dims = IntStream.range(0, vol.length).boxed().sorted(Comparator.comparingDouble(d -> -vol[d])).limit(5).mapToInt(d -> d).toArray();
        linearCount = Double.parseDouble(System.getProperty("gl", "0")) > 0 ? dims.length : 0;
        width = levelCount + linearCount;
        indexes = new int[n * width];
        weights = new double[n * width];
        features = new float[dims.length][n];
        for (int k = 0; k < dims.length; k++) {
            double w = Math.pow(vol[dims[k]] / vol[dims[0]], Double.parseDouble(System.getProperty("ex", "12")));
            for (int t = 0; t < n; t++) features[k][t] = (float) (w * Math.pow(node.getRelativeDemand(t, dims[k]), Double.parseDouble(System.getProperty("pw", "1"))));
        }
        rowCount = linearCount;
        for (int t = 0; t < n; t++) for (int k = 0; k < linearCount; k++) indexes[t * width + levelCount + k] = k;
        order = IntStream.range(0, n).toArray();
        split(0, n, levelCount - 1);
        steps = new double[rowCount]; center = new double[rowCount]; shifts = new double[rowCount];
    }

    void split(int start, int end, int level) {
        while (level >= 0 && end - start <= Double.parseDouble(System.getProperty("S", "32")) * Math.pow(Double.parseDouble(System.getProperty("R", "8")), level)) {
            for (int i = start; i < end; i++) indexes[order[i] * width + level] = rowCount;
            rowCount++; level--;
        }
        if (level < 0) return;
        int best = 0; double bestVar = -1; int m = end - start;
        for (int k = 0; k < features.length; k++) {
            double s = 0, q = 0;
            for (int i = start; i < end; i++) { double v = features[k][order[i]]; s += v; q += v * v; }
            if (q - s * s / m > bestVar) { bestVar = q - s * s / m; best = k; }
        }
        float[] f = features[best];
        long[] keys = new long[m]; double total = 0;
        for (int i = 0; i < m; i++) { keys[i] = (long) Float.floatToIntBits(f[order[start + i]]) << 32 | order[start + i]; total += f[order[start + i]]; }
        Arrays.sort(keys);
        for (int i = 0; i < m; i++) order[start + i] = (int) keys[i];
        int size = m / 2; double bestGain = 0, sum = 0;
        for (int i = 1; i < m; i++) {
            sum += f[order[start + i - 1]];
            double d = sum / i - (total - sum) / (m - i), gain = d * d * i * (m - i);
            if (gain > bestGain && f[order[start + i - 1]] < f[order[start + i]]) { bestGain = gain; size = i; }
        }
        split(start, start + size, level); split(start + size, end, level);
    }

    void initialize(double stepSize, double[] prices, int[] counts, double[] fineSteps, MasterColumns columns) {
        double total = 0; int items = 0;
        for (int t = 0; t < n; t++) { total += prices[t] * counts[t]; items += counts[t]; }
        double[] vol = node.computeVolumes();
        double[] num = new double[rowCount], den = new double[rowCount];
        for (int t = 0; t < n; t++) {
            for (int l = 0; l < levelCount; l++) {
                weights[t * width + l] = prices[t];
                num[indexes[t * width + l]] += fineSteps[t] * counts[t];
                den[indexes[t * width + l]] += prices[t] * prices[t] * counts[t];
            }
            for (int k = 0; k < linearCount; k++)
                weights[t * width + levelCount + k] = prices[t] < 0.01 * total / items ? 0 : node.getRelativeDemand(t, dims[k]) - vol[dims[k]] / total * prices[t];
        }
        double g = Double.parseDouble(System.getProperty("g", "1")), gl = Double.parseDouble(System.getProperty("gl", "0"));
        double[] cover = new double[n];
        double fine = 0, hosts = 0; double[] c = new double[linearCount];
        for (int col = 0; col < columns.size(); col++) {
            double v = columns.values[col];
            if (v > 0) {
                Arrays.fill(c, 0);
                for (int e = columns.offsets[col]; e < columns.offsets[col + 1]; e++) {
                    int t = columns.entries[e]; cover[t] += v; fine += v * fineSteps[t];
                    for (int k = 0; k < linearCount; k++) c[k] += weights[t * width + levelCount + k];
                }
                for (int k = 0; k < linearCount; k++) den[k] += v * c[k] * c[k];
                hosts += v;
            }
        }
        for (int r = 0; r < rowCount; r++) {
            steps[r] = r < linearCount ? gl * fine / (den[r] + 1e-5 * hosts + 1e-9) : den[r] > 1e-9 ? g * num[r] / den[r] : 0;
            center[r] = 0; shifts[r] = 0;
        }
        for (int t = 0; t < n; t++) for (int k = 0; k < width; k++) shifts[indexes[t * width + k]] += steps[indexes[t * width + k]] * weights[t * width + k] * (counts[t] - cover[t]);
    }

    void moveCenter() {
        for (int r = 0; r < rowCount; r++) { double s = shifts[r]; shifts[r] += s - center[r]; center[r] = s; }
    }

    double[] combine(double[] fine, double[] coarse, double[] out) {
        for (int t = 0; t < n; t++) {
            double p = Math.max(0, fine[t]);
            for (int k = 0; k < width; k++) p += weights[t * width + k] * coarse[indexes[t * width + k]];
            out[t] = Math.max(0, p);
        }
        return out;
    }
}
