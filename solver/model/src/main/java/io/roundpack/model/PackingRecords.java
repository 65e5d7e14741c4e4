package io.roundpack.model;

import com.google.common.collect.MapMaker;
import com.google.common.primitives.ImmutableIntArray;
import com.google.common.primitives.ImmutableLongArray;
import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import io.roundpack.records.packing.FailureRulesRecord;
import io.roundpack.records.packing.FinalHostsRecord;
import io.roundpack.records.packing.ItemRecord;
import io.roundpack.records.packing.PlacementRecord;
import io.roundpack.records.packing.ProblemRecord;
import io.roundpack.records.packing.RestrictionRecord;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;

/** Converts instances and placements to and from their stored form. */
public final class PackingRecords {
    /**
     * The two phases of a run are built from the same bytes, and each retains what it has decoded, so they share it. Keys are compared
     * by identity, and an entry lives only as long as its value is in use.
     */
    private static final Map<ByteString, ProblemRecord> RECORDS = createWeakMap();

    private static final Map<ProblemRecord, Instance> INSTANCES = createWeakMap();

    private PackingRecords() {}

    private static <K, V> Map<K, V> createWeakMap() {
        return new MapMaker().weakKeys().weakValues().makeMap();
    }

    /** Decodes a serialized {@link ProblemRecord}, or returns the record that is in use for this object. */
    public static ProblemRecord parseSharedProblem(ByteString definition) {
        return getOrCompute(RECORDS, definition, bytes -> parseMessage(ProblemRecord.parser(), bytes));
    }

    /** As {@link #toInstance}, or returns the instance that is in use for this object. */
    public static Instance toSharedInstance(ProblemRecord record) {
        return getOrCompute(INSTANCES, record, PackingRecords::toInstance);
    }

    private static <K, V> V getOrCompute(Map<K, V> values, K key, Function<K, V> function) {
        V value = values.get(key);
        if (value == null) {
            value = function.apply(key);
            values.put(key, value);
        }
        return value;
    }

    public static ProblemRecord toRecord(Instance instance) {
        ProblemRecord.Builder record = ProblemRecord.newBuilder();
        Arrays.stream(instance.copyCapacities()).forEach(record::addCapacities);
        HostSupply supply = instance.getHostSupply();
        record.setMinHostCount(supply.getMinHostCount());
        for (HostType type : supply.getExistingTypes()) {
            record.addHostTypesBuilder()
                    .addAllCapacities(type.capacities().asList())
                    .setMinCount(type.minCount())
                    .setMaxCount(type.maxCount())
                    .setExtraCost(type.cost() - 1);
        }
        for (int restriction = 1; restriction < supply.getRestrictionCount(); restriction++) {
            RestrictionRecord.Builder restrictionRecord = record.addRestrictionsBuilder();
            for (int type : supply.getAllowedTypes(restriction).toArray()) {
                restrictionRecord.addHostTypes(type);
            }
        }
        for (int item = 0; item < instance.getItemCount(); item++) {
            ItemRecord.Builder itemRecord = record.addItemsBuilder().setRestriction(supply.getRestriction(item));
            Arrays.stream(instance.copyDemands(item)).forEach(itemRecord::addDemands);
            Arrays.stream(instance.copyConflictGroups(item)).forEach(itemRecord::addConflictGroups);
        }
        instance.getFailureRules().ifPresent(rules -> record.setFailureRules(toRecord(rules, instance.getItemCount())));
        return record.build();
    }

    private static FailureRulesRecord toRecord(FailureRules rules, int itemCount) {
        FailureRulesRecord.Builder record = FailureRulesRecord.newBuilder()
                .addAllAddedRestartCapacities(Longs.asList(rules.copyRestartCapacities(rules.getListedCount())))
                .addAllSpreadGroups(rules.getSpreadGroups());
        for (FailureRules.ListedHost host : rules.getListedHosts()) {
            record.addHostsBuilder()
                    .setType(host.type())
                    .setDomain(host.domain())
                    .setIsKeptOn(host.isKeptOn())
                    .addAllRestartCapacities(host.restartCapacities().asList());
        }
        IntStream.range(0, itemCount).map(rules::getPinnedHost).forEach(record::addPinnedHosts);
        IntStream.range(0, itemCount).filter(rules::isStopped).forEach(record::addStoppedItems);
        Map<IndexSet, FinalHostsRecord.Builder> recordsByHosts = new HashMap<>();
        rules.getFinalHostsByItem()
                .forEach((item, hosts) -> recordsByHosts
                        .computeIfAbsent(
                                hosts, key -> record.addFinalHostsBuilder().addAllHosts(Ints.asList(key.toArray())))
                        .addItems(item));
        return record.build();
    }

    private static FailureRules toFailureRules(FailureRulesRecord record) {
        Map<Integer, IndexSet> finalHostsByItem = new HashMap<>();
        for (FinalHostsRecord finalHosts : record.getFinalHostsList()) {
            IndexSet hosts = IndexSet.of(Ints.toArray(finalHosts.getHostsList()));
            finalHosts.getItemsList().forEach(item -> finalHostsByItem.put(item, hosts));
        }
        return new FailureRules(
                record.getHostsList().stream()
                        .map(host -> new FailureRules.ListedHost(
                                host.getType(),
                                host.getDomain(),
                                host.getIsKeptOn(),
                                ImmutableLongArray.copyOf(host.getRestartCapacitiesList())))
                        .toList(),
                ImmutableLongArray.copyOf(record.getAddedRestartCapacitiesList()),
                Set.copyOf(record.getSpreadGroupsList()),
                ImmutableIntArray.copyOf(record.getPinnedHostsList()),
                ImmutableIntArray.copyOf(record.getStoppedItemsList()),
                finalHostsByItem);
    }

    public static Instance toInstance(ProblemRecord record) {
        Instance instance = new Instance(
                Longs.toArray(record.getCapacitiesList()),
                record.getItemsList().stream()
                        .map(item -> Longs.toArray(item.getDemandsList()))
                        .toArray(long[][]::new),
                record.getItemsList().stream()
                        .map(item -> Ints.toArray(item.getConflictGroupsList()))
                        .toArray(int[][]::new),
                toHostSupply(record));
        return record.hasFailureRules()
                ? instance.withFailureRules(toFailureRules(record.getFailureRules()))
                : instance;
    }

    private static HostSupply toHostSupply(ProblemRecord record) {
        return new HostSupply(
                record.getHostTypesList().stream()
                        .map(type -> new HostType(
                                ImmutableLongArray.copyOf(type.getCapacitiesList()),
                                type.getMinCount(),
                                type.getMaxCount(),
                                Math.addExact(1, type.getExtraCost())))
                        .toList(),
                record.getRestrictionsList().stream()
                        .map(restriction -> toTypeSet(restriction, record.getHostTypesCount()))
                        .toList(),
                ImmutableIntArray.copyOf(record.getItemsList().stream().mapToInt(ItemRecord::getRestriction)),
                record.getMinHostCount());
    }

    private static IndexSet toTypeSet(RestrictionRecord restriction, int existingTypeCount) {
        int[] types = new int[restriction.getHostTypesCount()];
        Arrays.setAll(types, restriction::getHostTypes);
        for (int type : types) {
            if (type < 1 || type > existingTypeCount) {
                throw new IllegalArgumentException(
                        "A restriction's host type (" + type + ") must be from 1 to " + existingTypeCount + ".");
            }
        }
        return IndexSet.of(types);
    }

    public static PlacementRecord toRecord(Placement placement) {
        PlacementRecord.Builder record = PlacementRecord.newBuilder();
        IntStream.range(0, placement.getItemCount())
                .map(placement::getHostOfItem)
                .forEach(record::addHosts);
        int[] types = IntStream.range(0, placement.getHostCount())
                .map(placement::getTypeOfHost)
                .toArray();
        if (Arrays.stream(types).anyMatch(type -> type != HostSupply.UNLIMITED_TYPE)) {
            record.addAllHostTypes(Ints.asList(types));
        }
        placement
                .getAssignment()
                .ifPresent(assignment -> record.addAllHostIndexes(Arrays.stream(assignment.copyHosts())
                                .distinct()
                                .boxed()
                                .toList())
                        .addAllRestartHosts(Ints.asList(assignment.copyRestartHosts())));
        return record.build();
    }

    /** Converts a serialized {@link PlacementRecord}, which need not be feasible. */
    public static Placement toPlacement(ByteString content) {
        PlacementRecord record = parseMessage(PlacementRecord.parser(), content);
        int[] hosts = Ints.toArray(record.getHostsList());
        if (record.getHostIndexesCount() > 0 || record.getRestartHostsCount() > 0) {
            return toAssignedPlacement(record, hosts);
        }
        if (record.getHostTypesCount() == 0) {
            return new Placement(hosts);
        }
        if (Arrays.stream(hosts).anyMatch(host -> host < 0 || host >= record.getHostTypesCount())) {
            throw new IllegalArgumentException("A placement with " + record.getHostTypesCount()
                    + " host_types must have only hosts from 0 to " + (record.getHostTypesCount() - 1) + ".");
        }
        return new Placement(hosts, record::getHostTypes);
    }

    private static Placement toAssignedPlacement(PlacementRecord record, int[] hosts) {
        int hostCount = record.getHostIndexesCount();
        Map<Integer, Integer> typeByIndex = new HashMap<>();
        for (int host = 0; host < hostCount; host++) {
            typeByIndex.put(
                    record.getHostIndexes(host),
                    host < record.getHostTypesCount() ? record.getHostTypes(host) : HostSupply.UNLIMITED_TYPE);
        }
        if (typeByIndex.size() != hostCount || Arrays.stream(hosts).anyMatch(host -> host < 0 || host >= hostCount)) {
            throw new IllegalArgumentException(
                    "A placement's host_indexes (" + hostCount + " entries) must be distinct, and cover its hosts.");
        }
        int[] indexes = Arrays.stream(hosts).map(record::getHostIndexes).toArray();
        return new Placement(
                indexes,
                index -> typeByIndex.getOrDefault(index, HostSupply.UNLIMITED_TYPE),
                new HostAssignment(indexes, Ints.toArray(record.getRestartHostsList())));
    }

    /** Returns the host of each item in a serialized {@link PlacementRecord}. */
    public static int[] toHosts(ByteString placement) {
        return Ints.toArray(parseMessage(PlacementRecord.parser(), placement).getHostsList());
    }

    /** The message's fields of the type {@code bytes} share the memory of {@code bytes}. */
    public static <T> T parseMessage(Parser<T> parser, ByteString bytes) {
        CodedInputStream input = bytes.newCodedInput();
        input.enableAliasing(true);
        try {
            T message = parser.parseFrom(input);
            input.checkLastTagWas(0);
            return message;
        } catch (InvalidProtocolBufferException e) {
            throw new IllegalArgumentException("A packing payload of " + bytes.size() + " bytes is malformed.", e);
        }
    }
}
