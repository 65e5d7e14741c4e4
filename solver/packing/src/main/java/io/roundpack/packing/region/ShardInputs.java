package io.roundpack.packing.region;

import io.roundpack.model.HostSupply;
import io.roundpack.model.Instance;
import io.roundpack.packing.hints.ShardInput;
import io.roundpack.records.packing.ItemRecord;
import io.roundpack.records.packing.ProblemRecord;
import io.roundpack.records.packing.RestrictionRecord;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;

/** Extracts a shard as a problem of its own, whose groups, restrictions and host types are renumbered. */
final class ShardInputs {
    private ShardInputs() {}

    /**
     * @param instance that of {@code record}
     * @param hostPrice that of {@link ShardInput}. If it is positive, {@code record} must have current hosts
     */
    static ShardInput.Builder createInput(
            ProblemRecord record,
            Instance instance,
            List<PricedHost> hosts,
            SortedMap<Integer, HostQuotas.Quota> quotas,
            double hostPrice) {
        ShardInput.Builder input = ShardInput.newBuilder()
                .setPlacement(PricedHost.toRecord(hosts))
                .addHostTypes(HostSupply.UNLIMITED_TYPE)
                .addAllHostTypes(quotas.keySet());
        ProblemRecord.Builder problem = ProblemRecord.newBuilder().addAllCapacities(record.getCapacitiesList());
        quotas.forEach((type, quota) -> problem.addHostTypes(record.getHostTypes(type - 1).toBuilder()
                .setMinCount(quota.minCount())
                .setMaxCount(quota.maxCount())));
        List<Integer> items = input.getPlacement().getItemsList();
        Map<Integer, Integer> sizeByGroup = new HashMap<>();
        for (int item : items) {
            for (int group : instance.getSharedConflictGroups(item)) {
                sizeByGroup.merge(group, 1, Integer::sum);
            }
        }
        Map<Integer, Integer> newIdByGroup = new HashMap<>();
        Map<Integer, Integer> newIdByRestriction =
                new HashMap<>(Map.of(HostSupply.UNRESTRICTED, HostSupply.UNRESTRICTED));
        for (int item : items) {
            ItemRecord.Builder copy = ItemRecord.newBuilder();
            for (long demand : instance.getSharedDemands(item)) {
                copy.addDemands(demand);
            }
            for (int group : instance.getSharedConflictGroups(item)) {
                // A group with one member in the shard would only keep equal items from being one type.
                if (sizeByGroup.getOrDefault(group, 0) > 1) {
                    copy.addConflictGroups(newIdByGroup.computeIfAbsent(group, unused -> newIdByGroup.size()));
                }
            }
            problem.addItems(copy.setRestriction(newIdByRestriction.computeIfAbsent(
                    instance.getHostSupply().getRestriction(item), restriction -> {
                        problem.addRestrictions(selectHostTypes(instance.getHostSupply(), restriction, input));
                        return problem.getRestrictionsCount();
                    })));
        }
        if (hostPrice > 0) {
            addCurrentHosts(record, input, problem);
        }
        return input.setProblem(problem).setHostPrice(hostPrice);
    }

    /** A current host whose type the shard lacks gets the type -1, so that no item stays on it. */
    private static void addCurrentHosts(ProblemRecord record, ShardInput.Builder input, ProblemRecord.Builder problem) {
        Map<Integer, Integer> newIdByHost = new HashMap<>(Map.of(-1, -1));
        for (int item : input.getPlacement().getItemsList()) {
            problem.addCurrentHosts(newIdByHost.computeIfAbsent(record.getCurrentHosts(item), host -> {
                if (record.getHostTypesCount() > 0) {
                    problem.addCurrentHostTypes(Math.max(
                            -1, Collections.binarySearch(input.getHostTypesList(), record.getCurrentHostTypes(host))));
                }
                return newIdByHost.size() - 1;
            }));
        }
    }

    private static RestrictionRecord selectHostTypes(HostSupply supply, int restriction, ShardInput.Builder input) {
        RestrictionRecord.Builder selected = RestrictionRecord.newBuilder();
        for (int type = 1; type < input.getHostTypesCount(); type++) {
            if (supply.isTypeAllowed(restriction, input.getHostTypes(type))) {
                selected.addHostTypes(type);
            }
        }
        return selected.build();
    }
}
