package io.roundpack.packing.local;

import static org.assertj.core.api.Assertions.assertThat;

import io.roundpack.packing.node.SeededRandom;
import java.util.List;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;

class DominanceIndexTest {
    private static final int ENTRY_COUNT = 700;
    private static final int QUERY_COUNT = 30;
    private static final int MAX_MAGNITUDE = 1 << 14;

    @Property(tries = 60, seed = "1")
    void reportsEveryDominatingEntryAndNoRemovedOne(
            @ForAll long seed, @ForAll @IntRange(min = 1, max = 9) int columnCount) {
        SeededRandom random = new SeededRandom(seed);
        int[] entries = drawValues(random, ENTRY_COUNT * columnCount);
        int[] queries = drawValues(random, QUERY_COUNT * columnCount);
        DominanceIndex index = new DominanceIndex(columnCount, ENTRY_COUNT, MAX_MAGNITUDE);
        int[] identity = IntStream.range(0, ENTRY_COUNT).toArray();
        index.calibrateLevels(entries, identity);
        index.setEntries(drawValues(random, entries.length), identity, 0, ENTRY_COUNT);
        int split = random.nextInt(ENTRY_COUNT);
        index.setEntries(entries, identity, 0, split);
        index.setEntries(entries, identity, split, ENTRY_COUNT);
        int from = random.nextInt(ENTRY_COUNT / 2);
        int to = from + random.nextInt(ENTRY_COUNT - from + 1);
        IntStream.range(0, ENTRY_COUNT).filter(entry -> entry % 7 == 0).forEach(index::removeEntry);

        for (int query : IntStream.range(0, QUERY_COUNT).toArray()) {
            index.setQuery(queries, query * columnCount);
            List<Integer> expected = IntStream.range(from, to)
                    .filter(entry -> entry % 7 != 0)
                    .filter(entry -> IntStream.range(0, columnCount)
                            .allMatch(column ->
                                    entries[entry * columnCount + column] >= queries[query * columnCount + column]))
                    .boxed()
                    .toList();
            assertThat(findCandidates(index, from, to))
                    .containsAll(expected)
                    .allMatch(entry -> entry >= from && entry < to && entry % 7 != 0)
                    .hasSizeLessThan(expected.size() + ENTRY_COUNT / 4);
        }
    }

    /** Returns values of which a few are beyond the index's range. */
    private static int[] drawValues(SeededRandom random, int count) {
        int magnitude = MAX_MAGNITUDE + 200;
        return IntStream.generate(() -> random.nextInt(2 * magnitude) - magnitude)
                .limit(count)
                .toArray();
    }

    private static List<Integer> findCandidates(DominanceIndex index, int from, int to) {
        return IntStream.iterate(
                        index.findNextCandidate(from, to),
                        position -> position < to,
                        position -> index.findNextCandidate(position + 1, to))
                .boxed()
                .toList();
    }
}
