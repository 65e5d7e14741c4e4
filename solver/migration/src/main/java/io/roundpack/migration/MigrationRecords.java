package io.roundpack.migration;

import com.google.common.primitives.Ints;
import io.roundpack.migration.instance.HostTable;
import io.roundpack.migration.proto.GoalRecord;
import io.roundpack.migration.proto.HostSize;
import io.roundpack.migration.proto.HostState;
import io.roundpack.migration.proto.MigrationRecord;
import io.roundpack.migration.proto.ScheduleRecord;
import io.roundpack.migration.proto.VmRecord;
import io.roundpack.model.ExactDemands;
import io.roundpack.model.Host;
import io.roundpack.model.HostSizes;
import io.roundpack.model.MemoryResource;
import io.roundpack.model.PackingRecords;
import io.roundpack.model.Resource;
import io.roundpack.model.ScheduleLimits;
import io.roundpack.model.Vm;
import io.roundpack.model.Workload;
import io.roundpack.records.packing.ProblemRecord;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;

/** Removes the names from a workload. */
public final class MigrationRecords {
    private MigrationRecords() {}

    /** Returns the definition of both phases. A workload without current hosts has no migration phase. */
    public static ProblemRecord createProblemRecord(Workload workload, MoveLimits limits) {
        return createProblemRecord(workload, limits, OptionalInt.empty(), /* sharesLimits= */ false);
    }

    /**
     * As {@link #createProblemRecord(Workload, MoveLimits)}.
     *
     * @param maxHosts the limit on the hosts, spare ones included
     * @param sharesLimits whether that limit and the one on moves apply to the totals of several clusters
     */
    public static ProblemRecord createProblemRecord(
            Workload workload, MoveLimits limits, OptionalInt maxHosts, boolean sharesLimits) {
        ProblemRecord.Builder record = PackingRecords.toRecord(workload.getInstance()).toBuilder();
        if (workload.hasCurrentHosts()) {
            MigrationRecord.Builder migration = createMigrationRecord(workload, limits);
            int maxUsefulCount =
                    new HostTable(workload.getInstance(), migration.build(), List.of()).getMaxUsefulCount();
            if (!workload.hasIdenticalHosts()) {
                IntStream.range(0, workload.getHosts().size())
                        .map(workload::getTypeOfHost)
                        .forEach(record::addCurrentHostTypes);
            }
            record.addAllCurrentHosts(Ints.asList(workload.computeCurrentItemHosts()))
                    .setMigration(migration
                            .setGoal(createGoal(workload, limits.policy(), maxHosts, sharesLimits, maxUsefulCount))
                            .build()
                            .toByteString());
        }
        return record.build();
    }

    /** Returns the options that {@code record} was created with. */
    static MoveLimits getLimits(MigrationRecord record) {
        GoalRecord goal = record.getGoal();
        return new MoveLimits(
                record.hasMaxMoves() ? OptionalInt.of(record.getMaxMoves()) : OptionalInt.empty(),
                record.getMaxParallelMoves(),
                new MovePolicy(
                        goal.hasHostPrice() && !goal.getFewestMoves()
                                ? OptionalInt.of(goal.getHostPrice())
                                : OptionalInt.empty(),
                        goal.getFewestMoves(),
                        goal.getCostPerGibibyte()),
                getScheduleLimits(record.getSchedule()));
    }

    private static ScheduleLimits getScheduleLimits(ScheduleRecord record) {
        return new ScheduleLimits(
                record.hasWindowSeconds()
                        ? Optional.of(Duration.ofSeconds(record.getWindowSeconds()))
                        : Optional.empty(),
                record.hasMaxTotalParallelMoves()
                        ? OptionalInt.of(record.getMaxTotalParallelMoves())
                        : OptionalInt.empty(),
                record.hasLinkSpeed() ? OptionalLong.of(record.getLinkSpeed()) : OptionalLong.empty());
    }

    private static ScheduleRecord createSchedule(Workload workload, ScheduleLimits limits) {
        ScheduleRecord.Builder record = ScheduleRecord.newBuilder();
        limits.window().map(Duration::toSeconds).ifPresent(record::setWindowSeconds);
        limits.maxTotalParallelMoves().ifPresent(record::setMaxTotalParallelMoves);
        limits.linkSpeed().ifPresent(record::setLinkSpeed);
        if (workload.getHosts().stream().anyMatch(host -> host.linkSpeed() > 0)) {
            workload.getHosts().forEach(host -> record.addHostLinkSpeeds(limits.getLinkSpeed(workload, host.name())));
        }
        return record.build();
    }

    private static GoalRecord createGoal(
            Workload workload, MovePolicy policy, OptionalInt maxHosts, boolean sharesLimits, int maxUsefulCount) {
        GoalRecord.Builder goal = GoalRecord.newBuilder()
                .setCostPerGibibyte(policy.costPerGibibyte())
                .setFewestMoves(policy.fewestMoves())
                .setSharesLimits(sharesLimits);
        MemoryResource.findResource(workload)
                .ifPresent(memory -> goal.setMemoryDimension(memory.dimension())
                        .setMemoryCost(policy.costPerGibibyte()
                                * memory.gibibytesPerUnit()
                                        .orElse(BigDecimal.ZERO)
                                        .doubleValue()
                                / memory.resource().scale().doubleValue()));
        goal.setExtraWeight(workload.getObjectiveUnit().toScaledInteger(1) - 1);
        if (workload.getInstance().getHostSupply().hasCosts()) {
            return goal.setExistingHostLimit(maxUsefulCount)
                    .setHostLimit(maxUsefulCount)
                    .setSpareHostCount(workload.getSpareHostCount())
                    .build();
        }
        long hostCount = workload.getHosts().stream().filter(Host::acceptsVms).count();
        if (!workload.canAddHosts()) {
            goal.setExistingHostLimit((int) hostCount - workload.getSpareHostCount());
        }
        if (policy.fewestMoves() || policy.powerOffPrice().isPresent()) {
            goal.setHostPrice(policy.powerOffPrice().orElse(0));
            if (!policy.fewestMoves() || maxHosts.isEmpty()) {
                // A price keeps hosts on, but powers none on.
                hostCount = workload.getHosts().stream()
                        .filter(host -> host.state() == Host.State.ON || host.mustBeOn())
                        .count();
            } else if (workload.canAddHosts() && !sharesLimits) {
                // Without an inventory, only the limit says how many hosts exist.
                hostCount = maxHosts.getAsInt();
            }
            hostCount = Math.min(hostCount, maxHosts.orElse(Integer.MAX_VALUE));
        }
        return goal.setHostLimit(
                        Ints.constrainToRange((int) hostCount - workload.getSpareHostCount(), 0, maxUsefulCount))
                .build();
    }

    private static MigrationRecord.Builder createMigrationRecord(Workload workload, MoveLimits limits) {
        MigrationRecord.Builder record = MigrationRecord.newBuilder().setMaxParallelMoves(limits.maxParallelMoves());
        limits.maxMoves().ifPresent(record::setMaxMoves);
        record.setSchedule(createSchedule(workload, limits.schedule()));
        ToIntFunction<Vm> sizes = MemoryResource.findSizeFunction(workload).orElse(vm -> 0);
        Map<String, Integer> hostIndexes = new HashMap<>();
        for (Host host : workload.getHosts()) {
            if (host.mustBeOn()) {
                record.addKeepOnHosts(hostIndexes.size());
            }
            if (host.acceptsVms() && !workload.getHostResources(host.name()).equals(workload.getResources())) {
                record.addHostSizes(createSize(hostIndexes.size(), workload.getHostResources(host.name())));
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
        BitSet loweredItems = ExactDemands.findLoweredItems(workload);
        for (int vmIndex = 0; vmIndex < vms.size(); vmIndex++) {
            Vm vm = vms.get(vmIndex);
            if (vm.currentHost() != null) {
                VmRecord.Builder vmRecord = record.addVmsBuilder()
                        .setItem(workload.getItemOfVm(vmIndex))
                        .setUnit(assignId(unitIds, vm.affinityGroup() == null ? vmIndex : vm.affinityGroup()))
                        .setHost(assignId(hostIndexes, vm.currentHost()))
                        .addAllDemands(vm.demands())
                        .setMemoryMebibytes(sizes.applyAsInt(vm));
                if (loweredItems.get(vmRecord.getItem())) {
                    for (int dimension = 0; dimension < vm.demands().size(); dimension++) {
                        vmRecord.addDeficits(ExactDemands.computeDeficit(workload, List.of(vm), dimension));
                    }
                }
                vm.antiAffinityGroups().stream()
                        .mapToInt(group -> assignId(groupIds, group))
                        .sorted()
                        .distinct()
                        .forEach(vmRecord::addGroups);
            }
        }
        return record;
    }

    private static HostSize createSize(int host, List<Resource> resources) {
        return HostSize.newBuilder()
                .setHost(host)
                .addAllUsableCapacities(
                        resources.stream().map(HostSizes::computeUsableCapacity).toList())
                .addAllLoadLimits(listLoadLimits(resources))
                .build();
    }

    private static List<Long> listLoadLimits(List<Resource> resources) {
        return resources.stream()
                .map(resource -> Math.max(0, resource.computeLongLoadLimit()))
                .toList();
    }

    private static <K> int assignId(Map<K, Integer> ids, K key) {
        return ids.computeIfAbsent(key, unused -> ids.size());
    }
}
