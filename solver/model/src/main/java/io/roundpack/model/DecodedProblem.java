package io.roundpack.model;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.MapMaker;
import com.google.common.primitives.ImmutableIntArray;
import com.google.protobuf.ByteString;
import io.roundpack.records.packing.ItemRecord;
import io.roundpack.records.packing.ProblemRecord;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;

/**
 * A problem whose items are only in {@code instance}, since an {@link ItemRecord} takes four times the memory.
 *
 * @param record all other fields
 */
public record DecodedProblem(ProblemRecord record, Instance instance) {
    /**
     * The two phases of a run and its checker are built from the same bytes, so they share the result. Keys are compared by
     * identity, and an entry lives only as long as its value is in use.
     */
    private static final Map<ByteString, DecodedProblem> SHARED_PROBLEMS =
            new MapMaker().weakKeys().weakValues().makeMap();

    /** Collects the items of an instance without their records. */
    static final class ItemRows {
        final List<long[]> demands = new ArrayList<>();
        final List<int[]> conflictGroups = new ArrayList<>();
        final ImmutableIntArray.Builder restrictions = ImmutableIntArray.builder();

        void addItem(ItemRecord item) {
            long[] itemDemands = new long[item.getDemandsCount()];
            Arrays.setAll(itemDemands, item::getDemands);
            int[] itemGroups = new int[item.getConflictGroupsCount()];
            Arrays.setAll(itemGroups, item::getConflictGroups);
            demands.add(itemDemands);
            conflictGroups.add(itemGroups);
            restrictions.add(item.getRestriction());
        }
    }

    public DecodedProblem {
        checkArgument(record.getItemsCount() == 0, "record must have no items, but has %s.", record.getItemsCount());
    }

    public static DecodedProblem fromRecord(ProblemRecord record) {
        return new DecodedProblem(record.toBuilder().clearItems().build(), PackingRecords.toInstance(record));
    }

    /** Decodes a serialized {@link ProblemRecord}, or returns the problem that is in use for this object. */
    public static DecodedProblem parseSharedProblem(ByteString definition) {
        DecodedProblem problem = SHARED_PROBLEMS.get(definition);
        if (problem == null) {
            ProblemRecord.Builder builder = ProblemRecord.newBuilder();
            ItemRows items = new ItemRows();
            PackingRecords.parseElements(
                    definition, builder, ProblemRecord.ITEMS_FIELD_NUMBER, ItemRecord.parser(), items::addItem);
            ProblemRecord record = builder.build();
            problem = new DecodedProblem(record, PackingRecords.toInstance(record, items));
            SHARED_PROBLEMS.put(definition, problem);
        }
        return problem;
    }

    public DecodedProblem withoutFailureRules() {
        return new DecodedProblem(record.toBuilder().clearFailureRules().build(), instance.withoutFailureRules());
    }
}
