package io.roundpack.model;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.primitives.ImmutableIntArray;
import com.google.common.primitives.ImmutableLongArray;
import com.google.protobuf.ByteString;
import io.roundpack.records.packing.ProblemRecord;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LargeRestrictionsTest {
    private static final int TYPE_COUNT = 8000;
    /** The limit of a cluster on one blob. */
    private static final int MAX_BLOB_BYTES = 56 << 20;

    @Test
    void theRestrictionsOfManyLabelsFitOneBlobAndDecodeUnchanged() {
        Instance instance = createInstance(8000);

        ByteString definition = PackingRecords.toRecord(instance).toByteString();

        assertThat(definition.size()).isLessThan(MAX_BLOB_BYTES / 4);
        assertThat(DecodedProblem.parseSharedProblem(definition)
                        .instance()
                        .getHostSupply()
                        .getRestrictions())
                .isEqualTo(instance.getHostSupply().getRestrictions());
    }

    @Test
    void aSmallProblemKeepsItsLists() {
        assertThat(PackingRecords.toRecord(createInstance(10)).getRestrictionsList())
                .allMatch(restriction -> restriction.getHostTypeBits().isEmpty());
    }

    @Test
    void aBitOfNoExistingTypeIsRejected() {
        for (int type : new int[] {0, TYPE_COUNT + 1}) {
            BitSet bits = new BitSet();
            bits.set(type);
            ProblemRecord.Builder record = PackingRecords.toRecord(createInstance(1)).toBuilder();
            record.getRestrictionsBuilder(0).setHostTypeBits(ByteString.copyFrom(bits.toByteArray()));

            assertThatThrownBy(() -> PackingRecords.toInstance(record.build()))
                    .isInstanceOf(IllegalArgumentException.class);
        }
    }

    /** Each of the dense restrictions has half of the types. The last restriction has one type. */
    private static Instance createInstance(int denseCount) {
        Random random = new Random(1);
        List<IndexSet> restrictions = new ArrayList<>();
        for (int index = 0; index < denseCount; index++) {
            BitSet types = BitSet.valueOf(random.longs(TYPE_COUNT / Long.SIZE).toArray());
            types.clear(0);
            restrictions.add(IndexSet.copyOf(types));
        }
        restrictions.add(IndexSet.of(TYPE_COUNT));
        List<HostType> types = IntStream.rangeClosed(1, TYPE_COUNT)
                .mapToObj(capacity -> new HostType(ImmutableLongArray.of(capacity), 0, 1, 1))
                .toList();
        return new Instance(
                new long[] {TYPE_COUNT},
                new long[][] {{1}},
                new int[1][0],
                new HostSupply(types, restrictions, ImmutableIntArray.of(1), 0));
    }
}
