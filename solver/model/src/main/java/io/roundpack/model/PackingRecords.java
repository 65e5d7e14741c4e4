package io.roundpack.model;

import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import io.roundpack.records.packing.ItemRecord;
import io.roundpack.records.packing.PlacementRecord;
import io.roundpack.records.packing.ProblemRecord;
import java.util.Arrays;

/** Converts instances and placements to and from their stored form. */
public final class PackingRecords {
    private PackingRecords() {}

    public static ProblemRecord toRecord(Instance instance) {
        ProblemRecord.Builder record = ProblemRecord.newBuilder();
        Arrays.stream(instance.copyCapacities()).forEach(record::addCapacities);
        for (int item = 0; item < instance.getItemCount(); item++) {
            ItemRecord.Builder itemRecord = record.addItemsBuilder();
            Arrays.stream(instance.copyDemands(item)).forEach(itemRecord::addDemands);
            Arrays.stream(instance.copyConflictGroups(item)).forEach(itemRecord::addConflictGroups);
        }
        return record.build();
    }

    public static Instance toInstance(ProblemRecord record) {
        return new Instance(
                Longs.toArray(record.getCapacitiesList()),
                record.getItemsList().stream()
                        .map(item -> Longs.toArray(item.getDemandsList()))
                        .toArray(long[][]::new),
                record.getItemsList().stream()
                        .map(item -> Ints.toArray(item.getConflictGroupsList()))
                        .toArray(int[][]::new));
    }

    /** Returns the host of each item in a serialized {@link PlacementRecord}. */
    public static int[] toHosts(ByteString placement) {
        return Ints.toArray(parseMessage(PlacementRecord.parser(), placement).getHostsList());
    }

    public static <T> T parseMessage(Parser<T> parser, ByteString bytes) {
        try {
            return parser.parseFrom(bytes);
        } catch (InvalidProtocolBufferException e) {
            throw new IllegalArgumentException("A packing payload of " + bytes.size() + " bytes is malformed.", e);
        }
    }
}
