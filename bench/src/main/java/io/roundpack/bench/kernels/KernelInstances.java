package io.roundpack.bench.kernels;

import io.roundpack.model.Instance;
import io.roundpack.packing.node.PackingNode;
import io.roundpack.packing.node.RootTypes;
import java.util.Arrays;
import java.util.Random;

/** The input of the kernel benchmarks. */
public final class KernelInstances {
    private KernelInstances() {}

    /** Returns 1,000 log-normal VMs with five resources, at about five per host. */
    public static PackingNode createLogNormalNode() {
        Random random = new Random(1);
        long[] capacities = new long[5];
        Arrays.fill(capacities, 100_000);
        long[][] demands = new long[1000][capacities.length];
        for (long[] row : demands) {
            double size = 15_000 * StrictMath.exp(0.44 * random.nextGaussian());
            Arrays.setAll(row, dimension ->
                    (long) Math.min(90_000, size * StrictMath.exp(0.67 * random.nextGaussian())));
        }
        return new RootTypes(new Instance(capacities, demands)).getNode();
    }
}
