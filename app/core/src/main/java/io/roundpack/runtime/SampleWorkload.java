package io.roundpack.runtime;

import io.roundpack.model.InputOptions;
import io.roundpack.model.InputSource;
import io.roundpack.model.Resource;
import io.roundpack.model.Vm;
import io.roundpack.model.Workload;
import io.roundpack.packing.local.FirstFitDecreasing;
import io.roundpack.packing.node.RootTypes;
import io.roundpack.packing.node.SeededRandom;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;

/**
 * The throwaway input of the warm-ups. Compiled code is discarded when it takes a branch that it has never seen, so the
 * input has what real ones have: sizes from a catalogue, measured demands, equal VMs and conflicts.
 */
final class SampleWorkload {
    private static final int RESOURCE_COUNT = 5;
    private static final long CAPACITY = 100_000;
    // The lengths are coprime, so that the combinations vary.
    private static final List<Integer> MAX_VMS_PER_HOST = List.of(26, 17, 60, 40, 12, 90, 32);
    private static final List<Integer> MEASURED_RESOURCE_COUNTS = List.of(3, 0, 1, 4, 2);
    private static final int GROUP_PERIOD = 11;

    /** Leaves room for the drift. */
    private static final long MAX_DEMAND = CAPACITY * 9 / 10;

    private static final double NEW_VM_SHARE = 0.02;
    /** One VM in this many grows after it was placed. */
    private static final int DRIFT_PERIOD = 7;

    private static final int DRIFT_DIVISOR = 20;

    private SampleWorkload() {}

    /** The largest VMs are eight times the smallest, of which a host holds {@code maxVmsPerHost}. */
    static Workload createWorkload(int vmCount, int maxVmsPerHost) {
        return createWorkload(
                createVms(vmCount, maxVmsPerHost, RESOURCE_COUNT - 2, /* hasGroups= */ true, new SeededRandom(0)));
    }

    /** Returns a night with current hosts, some of them overloaded, and new VMs. Consecutive seeds differ in shape. */
    static Workload createNight(int vmCount, int seed) {
        List<Vm> vms = createVms(
                vmCount,
                MAX_VMS_PER_HOST.get(seed % MAX_VMS_PER_HOST.size()),
                MEASURED_RESOURCE_COUNTS.get(seed % MEASURED_RESOURCE_COUNTS.size()),
                /* hasGroups= */ seed % GROUP_PERIOD % 2 == 0,
                new SeededRandom(seed));
        Workload workload = createWorkload(vms);
        RootTypes types = new RootTypes(workload.getInstance());
        int[] hostByItem = types.assignItems(FirstFitDecreasing.packItems(types.getNode()));
        SeededRandom random = new SeededRandom(seed);
        return createWorkload(vms.stream()
                .map(vm -> new Vm(
                        vm.name(),
                        vm.row(),
                        vm.demands().stream()
                                .map(demand -> demand + (vm.row() % DRIFT_PERIOD == 0 ? demand / DRIFT_DIVISOR : 0))
                                .toList(),
                        null,
                        vm.antiAffinityGroups(),
                        random.nextDouble() < NEW_VM_SHARE ? null : "h" + hostByItem[workload.getItemOfVm(vm.row())]))
                .toList());
    }

    /** Returns VMs without size classes, about four on a host, some of which nearly fill one resource. Only pricing trees prove their bound. */
    static Workload createMeasuredWorkload(int vmCount, int seed) {
        SeededRandom random = new SeededRandom(seed);
        List<Vm> vms = new ArrayList<>();
        for (int index = 0; index < vmCount; index++) {
            double size = CAPACITY * (0.1 + 0.6 * random.nextDouble() * random.nextDouble());
            List<Long> demands = new ArrayList<>();
            for (int resource = 0; resource < RESOURCE_COUNT; resource++) {
                double factor = 0.1 + 3.6 * random.nextDouble() * random.nextDouble();
                demands.add(Math.min(MAX_DEMAND, (long) (size * factor)));
            }
            List<String> groups = seed % 2 == 0 && index % 10 < 2 ? List.of("g" + index / 20) : List.of();
            vms.add(new Vm("vm" + index, index, demands, null, groups, null));
        }
        return createWorkload(vms);
    }

    private static Workload createWorkload(List<Vm> vms) {
        List<Resource> resources = new ArrayList<>();
        for (int index = 0; index < RESOURCE_COUNT; index++) {
            resources.add(new Resource(
                    "r" + index, "", BigInteger.ONE, BigDecimal.valueOf(CAPACITY), BigDecimal.ONE, BigDecimal.ZERO));
        }
        return new Workload(new InputSource("", InputOptions.NONE, List.of()), resources, vms);
    }

    private static List<Vm> createVms(
            int vmCount, int maxVmsPerHost, int measuredResourceCount, boolean hasGroups, SeededRandom random) {
        List<Vm> vms = new ArrayList<>();
        for (int index = 0; index < vmCount; index++) {
            List<Long> demands = index % 10 == 9
                    ? vms.get(index - 1).demands()
                    : createDemands(maxVmsPerHost, measuredResourceCount, random);
            vms.add(new Vm(
                    "vm" + index,
                    index,
                    demands,
                    null,
                    hasGroups && index % 10 < 4 ? List.of("g" + index / 100 + "-" + index % 10) : List.of(),
                    null));
        }
        return vms;
    }

    private static List<Long> createDemands(int maxVmsPerHost, int measuredResourceCount, SeededRandom random) {
        long size = (CAPACITY / maxVmsPerHost) << random.nextInt(4);
        // Some catalogues are exact, and others have noise.
        double catalogueSpread = maxVmsPerHost % 4 == 0 ? 0 : 0.01;
        List<Long> demands = new ArrayList<>(List.of(size));
        for (int resource = 1; resource < RESOURCE_COUNT; resource++) {
            double spread = resource < RESOURCE_COUNT - measuredResourceCount ? catalogueSpread : 1;
            demands.add(Math.min(MAX_DEMAND, (long) (size * (1 + spread * (1.8 * random.nextDouble() - 1)))));
        }
        return demands;
    }
}
