package io.roundpack.migration;

import io.roundpack.migration.proto.HostState;
import io.roundpack.migration.proto.MigrationRecord;
import io.roundpack.packing.node.SeededRandom;
import io.roundpack.records.packing.ProblemRecord;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Seeded instances with random current hosts and random anti-affinity groups. */
enum GroupedInstance {
    SPARSE(400, 60, 3, 3000),
    /** Nearly every pair of VMs conflicts. */
    DENSE(400, 200, 70, 3000),
    /** Every VM is in a hundred pairs. */
    MANY_PAIRS(400, 20_000, 2, 3000),
    /** A host holds a hundred VMs, so a conflict test has that many members to try. */
    SMALL_VMS(800, 2400, 2, 200);

    private static final long CAPACITY = 10_000;

    private final int vmCount;
    private final int groupCount;
    private final int groupSize;
    private final int maxDemand;

    GroupedInstance(int vmCount, int groupCount, int groupSize, int maxDemand) {
        this.vmCount = vmCount;
        this.groupCount = groupCount;
        this.groupSize = groupSize;
        this.maxDemand = maxDemand;
    }

    ProblemRecord createRecord() {
        SeededRandom random = new SeededRandom(1);
        List<List<Integer>> groupsByVm =
                Stream.<List<Integer>>generate(ArrayList::new).limit(vmCount).toList();
        int[] vms = IntStream.range(0, vmCount).toArray();
        for (int group = 0; group < groupCount; group++) {
            random.shuffle(vms, vmCount);
            for (int index = 0; index < groupSize; index++) {
                groupsByVm.get(vms[index]).add(group);
            }
        }
        int hostCount = (int) ((long) vmCount * maxDemand / CAPACITY);
        ProblemRecord.Builder problem = ProblemRecord.newBuilder().addCapacities(CAPACITY);
        MigrationRecord.Builder migration = MigrationRecord.newBuilder()
                .addAllHosts(Collections.nCopies(hostCount, HostState.ON))
                .addLoadLimits(CAPACITY)
                .setMaxParallelMoves(2);
        for (int vm = 0; vm < vmCount; vm++) {
            long demand = 1L + random.nextInt(maxDemand);
            int host = random.nextInt(hostCount);
            problem.addCurrentHosts(host).addItemsBuilder().addDemands(demand).addAllConflictGroups(groupsByVm.get(vm));
            migration
                    .addVmsBuilder()
                    .setItem(vm)
                    .setUnit(vm)
                    .setHost(host)
                    .addDemands(demand)
                    .addAllGroups(groupsByVm.get(vm));
        }
        return problem.setMigration(migration.build().toByteString()).build();
    }
}
