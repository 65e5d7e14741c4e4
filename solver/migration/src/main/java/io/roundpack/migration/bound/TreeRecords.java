package io.roundpack.migration.bound;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.MultimapBuilder;
import com.google.protobuf.ByteString;
import io.roundpack.packing.count.CountKnapsacks;
import io.roundpack.records.moves.RecordedForests;
import io.roundpack.records.moves.RecordedTree;

/** The steps of the trees of one leaf, which save its check their search. See journal/move-proof-records.md. */
final class TreeRecords {
    private final long maxByteCount;
    private final ListMultimap<CountKnapsacks, RecordedTree> trees =
            MultimapBuilder.linkedHashKeys().arrayListValues().build();
    private long byteCount;

    TreeRecords(long maxByteCount) {
        this.maxByteCount = maxByteCount;
    }

    boolean isFull() {
        return byteCount >= maxByteCount;
    }

    /** Adds a closed tree of {@code knapsacks}, unless that would exceed the limit on bytes. */
    void addTree(CountKnapsacks knapsacks, RecordedTree tree) {
        byteCount += tree.getSerializedSize();
        if (byteCount <= maxByteCount) {
            trees.put(knapsacks, tree);
        }
    }

    void clear() {
        trees.clear();
        byteCount = 0;
    }

    /** Returns a serialized {@link RecordedForests}. The concatenation of several is one too. */
    ByteString serializeForests() {
        RecordedForests.Builder record = RecordedForests.newBuilder();
        trees.asMap()
                .forEach((knapsacks, ownTrees) ->
                        record.addForests(knapsacks.createForest().addAllTrees(ownTrees)));
        return record.build().toByteString();
    }
}
