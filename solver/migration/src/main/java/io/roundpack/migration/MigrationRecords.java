package io.roundpack.migration;

import com.google.common.primitives.Ints;
import io.roundpack.migration.proto.HostState;
import io.roundpack.migration.proto.MigrationRecord;
import io.roundpack.migration.proto.VmRecord;
import io.roundpack.model.Host;
import io.roundpack.model.PackingRecords;
import io.roundpack.model.Resource;
import io.roundpack.model.Vm;
import io.roundpack.model.Workload;
import io.roundpack.records.packing.ProblemRecord;
import java.math.BigInteger;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Removes the names from a workload. */
public final class MigrationRecords {
    private MigrationRecords() {}

    /** Returns the definition of both phases. A workload without current hosts has no migration phase. */
    public static ProblemRecord createProblemRecord(Workload workload, MoveLimits limits) {
        ProblemRecord.Builder record = PackingRecords.toRecord(workload.getInstance()).toBuilder();
        if (workload.hasCurrentHosts()) {
            record.addAllCurrentHosts(Ints.asList(workload.computeCurrentItemHosts()))
                    .setMigration(createMigrationRecord(workload, limits).toByteString());
        }
        return record.build();
    }

    private static MigrationRecord createMigrationRecord(Workload workload, MoveLimits limits) {
        MigrationRecord.Builder record = MigrationRecord.newBuilder().setMaxParallelMoves(limits.maxParallelMoves());
        limits.maxMoves().ifPresent(record::setMaxMoves);
        Map<String, Integer> hostIndexes = new HashMap<>();
        for (Host host : workload.getHosts()) {
            if (!host.capacities().isEmpty()) {
                List<Resource> resources = workload.getHostResources(host.name());
                record.addLargerHostsBuilder()
                        .setHost(hostIndexes.size())
                        .addAllUsableCapacities(resources.stream()
                                .map(Resource::computeUsableCapacity)
                                .toList())
                        .addAllLoadLimits(listLoadLimits(resources));
            }
            hostIndexes.put(host.name(), hostIndexes.size());
            record.addHosts(host.acceptsVms() ? HostState.valueOf(host.state().name()) : HostState.MAINTENANCE);
        }
        record.addAllLoadLimits(listLoadLimits(workload.getResources()));
        int[] pinnedHosts = workload.computePinnedItemHosts();
        for (int item = 0; item < pinnedHosts.length; item++) {
            if (pinnedHosts[item] != Workload.NO_HOST) {
                record.addPinnedItems(item);
            }
        }
        Map<Object, Integer> unitIds = new HashMap<>();
        Map<String, Integer> groupIds = new HashMap<>();
        List<Vm> vms = workload.getVms();
        for (int vmIndex = 0; vmIndex < vms.size(); vmIndex++) {
            Vm vm = vms.get(vmIndex);
            if (vm.currentHost() != null) {
                VmRecord.Builder vmRecord = record.addVmsBuilder()
                        .setItem(workload.getItemOfVm(vmIndex))
                        .setUnit(assignId(unitIds, vm.affinityGroup() == null ? vmIndex : vm.affinityGroup()))
                        .setHost(assignId(hostIndexes, vm.currentHost()))
                        .addAllDemands(vm.demands());
                vm.antiAffinityGroups().stream()
                        .mapToInt(group -> assignId(groupIds, group))
                        .sorted()
                        .distinct()
                        .forEach(vmRecord::addGroups);
            }
        }
        return record.build();
    }

    private static List<Long> listLoadLimits(List<Resource> resources) {
        return resources.stream()
                .map(resource -> resource.computeLoadLimit()
                        .min(BigInteger.valueOf(Long.MAX_VALUE))
                        .longValue())
                .toList();
    }

    private static <K> int assignId(Map<K, Integer> ids, K key) {
        return ids.computeIfAbsent(key, unused -> ids.size());
    }
}
