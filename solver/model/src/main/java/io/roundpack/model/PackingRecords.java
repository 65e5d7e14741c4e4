package io.roundpack.model;

import com.google.common.primitives.ImmutableIntArray;
import com.google.common.primitives.ImmutableLongArray;
import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.ExtensionRegistryLite;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import com.google.protobuf.WireFormat;
import io.roundpack.records.packing.FailureRulesRecord;
import io.roundpack.records.packing.FinalHostsRecord;
import io.roundpack.records.packing.ItemRecord;
import io.roundpack.records.packing.PlacementRecord;
import io.roundpack.records.packing.ProblemRecord;
import io.roundpack.records.packing.RestrictionRecord;
import java.io.IOException;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Converts instances and placements to and from their stored form. */
public final class PackingRecords {
    /**
     * Labels can give each of thousands of restrictions thousands of host types, and a problem must fit one message. Above this
     * total, a dense restriction is a bitmap.
     */
    private static final int MAX_LISTED_TYPE_COUNT = 1 << 22;

    private PackingRecords() {}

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
        boolean usesBitmaps =
                supply.getRestrictions().stream().mapToLong(IndexSet::size).sum() > MAX_LISTED_TYPE_COUNT;
        for (IndexSet types : supply.getRestrictions()) {
            record.addRestrictions(toRecord(types, usesBitmaps && types.size() > supply.getTypeCount() / Byte.SIZE));
        }
        for (int item = 0; item < instance.getItemCount(); item++) {
            ItemRecord.Builder itemRecord = record.addItemsBuilder().setRestriction(supply.getRestriction(item));
            Arrays.stream(instance.copyDemands(item)).forEach(itemRecord::addDemands);
            Arrays.stream(instance.copyConflictGroups(item)).forEach(itemRecord::addConflictGroups);
        }
        instance.getFailureRules().ifPresent(rules -> record.setFailureRules(toRecord(rules, instance.getItemCount())));
        return record.build();
    }

    private static RestrictionRecord toRecord(IndexSet types, boolean isBitmap) {
        RestrictionRecord.Builder record = RestrictionRecord.newBuilder();
        if (isBitmap) {
            BitSet bits = new BitSet();
            types.addTo(bits);
            return record.setHostTypeBits(ByteString.copyFrom(bits.toByteArray()))
                    .build();
        }
        for (int type : types.toArray()) {
            record.addHostTypes(type);
        }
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
        DecodedProblem.ItemRows items = new DecodedProblem.ItemRows();
        record.getItemsList().forEach(items::addItem);
        return toInstance(record, items);
    }

    /** Ignores the items of {@code record}. */
    static Instance toInstance(ProblemRecord record, DecodedProblem.ItemRows items) {
        Instance instance = new Instance(
                Longs.toArray(record.getCapacitiesList()),
                items.demands.toArray(long[][]::new),
                items.conflictGroups.toArray(int[][]::new),
                toHostSupply(record, items.restrictions.build()));
        return record.hasFailureRules()
                ? instance.withFailureRules(toFailureRules(record.getFailureRules()))
                : instance;
    }

    private static HostSupply toHostSupply(ProblemRecord record, ImmutableIntArray restrictions) {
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
                restrictions,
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
        // HostSupply checks the range of the bits.
        return restriction.getHostTypeBits().isEmpty()
                ? IndexSet.of(types)
                : IndexSet.copyOf(BitSet.valueOf(restriction.getHostTypeBits().toByteArray()))
                        .unite(IndexSet.of(types));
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
        CodedInputStream input = createAliasingInput(bytes);
        try {
            T message = parser.parseFrom(input);
            input.checkLastTagWas(0);
            return message;
        } catch (InvalidProtocolBufferException e) {
            throw createMalformedException(bytes, e);
        }
    }

    /**
     * As {@link #parseMessage}, but passes each element of the repeated message field {@code fieldNumber} to {@code consumer}, so
     * that they are never all in memory. {@code builder} receives the other fields.
     */
    public static <T extends MessageLite> void parseElements(
            ByteString bytes, MessageLite.Builder builder, int fieldNumber, Parser<T> parser, Consumer<T> consumer) {
        CodedInputStream input = bytes.newCodedInput();
        int unmergedOffset = 0;
        try {
            for (int offset = 0; offset < bytes.size(); offset = input.getTotalBytesRead()) {
                int tag = input.readTag();
                if (WireFormat.getTagFieldNumber(tag) == fieldNumber
                        && WireFormat.getTagWireType(tag) == WireFormat.WIRETYPE_LENGTH_DELIMITED) {
                    if (unmergedOffset < offset) {
                        builder.mergeFrom(createAliasingInput(bytes.substring(unmergedOffset, offset)));
                    }
                    consumer.accept(input.readMessage(parser, ExtensionRegistryLite.getEmptyRegistry()));
                    unmergedOffset = input.getTotalBytesRead();
                } else if (!input.skipField(tag)) {
                    input.checkLastTagWas(0);
                }
            }
            builder.mergeFrom(createAliasingInput(bytes.substring(unmergedOffset)));
        } catch (IOException e) {
            throw createMalformedException(bytes, e);
        }
    }

    private static CodedInputStream createAliasingInput(ByteString bytes) {
        CodedInputStream input = bytes.newCodedInput();
        input.enableAliasing(true);
        return input;
    }

    private static IllegalArgumentException createMalformedException(ByteString bytes, IOException cause) {
        return new IllegalArgumentException("A packing payload of " + bytes.size() + " bytes is malformed.", cause);
    }
}
