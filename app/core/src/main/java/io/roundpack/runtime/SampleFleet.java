package io.roundpack.runtime;

import io.roundpack.model.InputOptions;
import io.roundpack.model.InputSource;
import io.roundpack.model.Resource;
import io.roundpack.model.Vm;
import io.roundpack.model.Workload;
import io.roundpack.packing.node.SeededRandom;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;

/**
 * The throwaway input of the warm-ups. Compiled code is discarded when it takes a branch that it has never seen, so the
 * input has what fleets have: sizes from a catalogue, measured demands, equal VMs and conflicts.
 */
final class SampleFleet {
    private static final int RESOURCE_COUNT = 5;
    private static final long CAPACITY = 100_000;

    private SampleFleet() {}

    /** The largest VMs are eight times the smallest, of which a host holds {@code maxVmsPerHost}. */
    static Workload createWorkload(int vmCount, int maxVmsPerHost) {
        List<Resource> resources = new ArrayList<>();
        for (int index = 0; index < RESOURCE_COUNT; index++) {
            resources.add(new Resource(
                    "r" + index, "", BigInteger.ONE, BigDecimal.valueOf(CAPACITY), BigDecimal.ONE, BigDecimal.ZERO));
        }
        SeededRandom random = new SeededRandom(0);
        List<Vm> vms = new ArrayList<>();
        for (int index = 0; index < vmCount; index++) {
            List<Long> demands = index % 10 == 9 ? vms.get(index - 1).demands() : createDemands(maxVmsPerHost, random);
            vms.add(new Vm(
                    "vm" + index,
                    index,
                    demands,
                    null,
                    index % 10 < 4 ? List.of("g" + index / 100 + "-" + index % 10) : List.of(),
                    null));
        }
        return new Workload(new InputSource("", InputOptions.NONE, List.of()), resources, vms);
    }

    private static List<Long> createDemands(int maxVmsPerHost, SeededRandom random) {
        long size = CAPACITY / maxVmsPerHost << random.nextInt(4);
        List<Long> demands = new ArrayList<>(List.of(size));
        for (int resource = 1; resource < RESOURCE_COUNT; resource++) {
            double spread = resource == 1 ? 0.01 : 1;
            demands.add((long) (size * (1 + spread * (1.8 * random.nextDouble() - 1))));
        }
        return demands;
    }
}
