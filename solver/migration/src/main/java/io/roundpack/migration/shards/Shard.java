package io.roundpack.migration.shards;

import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import io.roundpack.migration.columns.Draft;
import io.roundpack.migration.instance.HostTable;
import io.roundpack.migration.instance.MigrationInstance;
import io.roundpack.migration.instance.RunningVm;
import io.roundpack.migration.proto.HostState;
import io.roundpack.migration.proto.MigrationRecord;
import io.roundpack.migration.proto.ShardTask;
import io.roundpack.model.HostSupply;
import io.roundpack.model.Instance;
import io.roundpack.records.packing.ProblemRecord;
import io.roundpack.records.packing.RestrictionRecord;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Some hosts of an instance, and the items that one task may place on them. Callers must not modify its arrays. */
final class Shard {
    /** Ascending, like {@link #items}. */
    final int[] hosts;

    final int[] items;

    Shard(int[] hosts, int[] items) {
        this.hosts = hosts;
        this.items = items;
    }

    /**
     * Returns the shard as an instance of its own, whose hosts all exist and are on. A VM whose current host is outside it is new.
     *
     * @param vmsByItem the indexes of the running VMs
     */
    ShardTask.Builder createTask(MigrationInstance migrationInstance, int[][] vmsByItem, Draft draft) {
        ProblemRecord.Builder problem = ProblemRecord.newBuilder()
                .addAllCapacities(Longs.asList(migrationInstance.getInstance().copyCapacities()));
        MigrationRecord.Builder migration = MigrationRecord.newBuilder();
        addItems(migrationInstance, addHosts(migrationInstance, problem, migration), problem);
        ShardTask.Builder task =
                ShardTask.newBuilder().addAllInstanceHosts(Ints.asList(hosts)).addAllInstanceItems(Ints.asList(items));
        for (int index = 0; index < items.length; index++) {
            task.addHosts(findIndex(draft.hostByItem[items[index]]));
            problem.addCurrentHosts(findIndex(migrationInstance.getOrigin(items[index])));
            if (migrationInstance.isPinned(items[index])) {
                migration.addPinnedItems(index);
            }
            for (int vmIndex : vmsByItem[items[index]]) {
                RunningVm vm = migrationInstance.getVms().get(vmIndex);
                if (findIndex(vm.host) != MigrationInstance.NO_HOST) {
                    migration
                            .addVmsBuilder()
                            .setItem(index)
                            .setUnit(vm.unit)
                            .setHost(findIndex(vm.host))
                            .addAllDemands(Longs.asList(vm.demands))
                            .addAllGroups(Ints.asList(vm.groups));
                }
            }
        }
        for (int index = 0; index < hosts.length; index++) {
            if (Arrays.binarySearch(draft.activeHosts, hosts[index]) >= 0) {
                task.addActiveHosts(index);
            }
        }
        return task.setProblem(
                problem.setMigration(migration.build().toByteString()).build().toByteString());
    }

    boolean hasHost(int host) {
        return findIndex(host) != MigrationInstance.NO_HOST;
    }

    private int findIndex(int host) {
        return Math.max(MigrationInstance.NO_HOST, Arrays.binarySearch(hosts, host));
    }

    /** Returns the instance's type for each of the shard's types from 1. */
    private List<Integer> addHosts(
            MigrationInstance migrationInstance, ProblemRecord.Builder problem, MigrationRecord.Builder migration) {
        HostTable table = migrationInstance.getHosts();
        Map<Integer, Integer> typeIndexes = new LinkedHashMap<>();
        for (int index = 0; index < hosts.length; index++) {
            int type = table.getType(hosts[index]);
            if (typeIndexes.putIfAbsent(type, typeIndexes.size()) == null) {
                problem.addHostTypesBuilder()
                        .addAllCapacities(Longs.asList(table.getCapacities(hosts[index])))
                        .setExtraCost(
                                migrationInstance.getInstance().getHostSupply().getCost(type) - 1);
            }
            int typeIndex = Objects.requireNonNull(typeIndexes.get(type));
            problem.getHostTypesBuilder(typeIndex)
                    .setMaxCount(problem.getHostTypesBuilder(typeIndex).getMaxCount() + 1);
            problem.addCurrentHostTypes(typeIndex + 1);
            migration.addHosts(HostState.ON);
            if (table.isKeptOn(hosts[index])) {
                migration.addKeepOnHosts(index);
            }
        }
        return List.copyOf(typeIndexes.keySet());
    }

    private void addItems(MigrationInstance migrationInstance, List<Integer> types, ProblemRecord.Builder problem) {
        Instance instance = migrationInstance.getInstance();
        HostSupply supply = instance.getHostSupply();
        Map<Integer, Integer> restrictionIndexes = new HashMap<>(Map.of(HostSupply.UNRESTRICTED, 0));
        for (int item : items) {
            int restrictionIndex = restrictionIndexes.computeIfAbsent(supply.getRestriction(item), restriction -> {
                RestrictionRecord.Builder record = problem.addRestrictionsBuilder();
                for (int index = 0; index < types.size(); index++) {
                    if (supply.isTypeAllowed(restriction, types.get(index))) {
                        record.addHostTypes(index + 1);
                    }
                }
                return problem.getRestrictionsCount();
            });
            problem.addItemsBuilder()
                    .addAllDemands(Longs.asList(instance.copyDemands(item)))
                    .addAllConflictGroups(Ints.asList(instance.copyConflictGroups(item)))
                    .setRestriction(restrictionIndex);
        }
    }
}
