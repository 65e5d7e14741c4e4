package io.roundpack.packing.local;

import static org.assertj.core.api.Assertions.assertThat;

import io.roundpack.packing.node.SeededRandom;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;

class DominanceIndexTest {
    private static final int ENTRY_COUNT = 700;
    private static final int QUERY_COUNT = 30;
    private static final int MAXIMUM_MAGNITUDE = 1 << 14;

    @Property(tries = 60)
    void reportsEveryDominatingEntryAndNoRemovedOne(
            @ForAll long seed, @ForAll @IntRange(min = 1, max = 9) int columnCount) {
        SeededRandom random = new SeededRandom(seed);
        int[] entries = drawValues(random, ENTRY_COUNT * columnCount);
        int[] queries = drawValues(random, QUERY_COUNT * columnCount);
        DominanceIndex index = new DominanceIndex(columnCount, ENTRY_COUNT, QUERY_COUNT, MAXIMUM_MAGNITUDE);
        index.calibrateLevels(entries, ENTRY_COUNT);
        index.setEntries(drawValues(random, entries.length), 0, ENTRY_COUNT, ENTRY_COUNT);
        int split = random.nextInt(ENTRY_COUNT);
        int firstRemoved = random.nextInt(split + 1);
        index.setEntries(entries, split, ENTRY_COUNT - split, ENTRY_COUNT - split);
        index.setEntries(entries, 0, firstRemoved, split);

        for (int query : IntStream.range(0, QUERY_COUNT).toArray()) {
            index.setQuery(query, queries);
            List<Integer> expected = IntStream.range(0, ENTRY_COUNT)
                    .filter(entry -> entry < firstRemoved || entry >= split)
                    .filter(entry -> IntStream.range(0, columnCount)
                            .allMatch(column ->
                                    entries[entry * columnCount + column] >= queries[query * columnCount + column]))
                    .boxed()
                    .toList();
            assertThat(findCandidates(index, query))
                    .containsAll(expected)
                    .noneMatch(entry -> entry >= firstRemoved && entry < split)
                    .hasSizeLessThan(expected.size() + ENTRY_COUNT / 4);
        }
    }

    /** Returns values of which a few are beyond the index's range. */
    private static int[] drawValues(SeededRandom random, int count) {
        int magnitude = MAXIMUM_MAGNITUDE + 200;
        return IntStream.generate(() -> random.nextInt(2 * magnitude) - magnitude)
                .limit(count)
                .toArray();
    }

    private static List<Integer> findCandidates(DominanceIndex index, int query) {
        List<Integer> found = new ArrayList<>();
        int[] candidates = new int[DominanceIndex.ENTRIES_PER_TILE];
        for (int tile = 0; tile < DominanceIndex.countTiles(ENTRY_COUNT); tile++) {
            if (index.findNextQuery(tile, query, query + 1) == query) {
                Arrays.stream(candidates, 0, index.collectCandidates(tile, query, candidates))
                        .forEach(found::add);
            }
        }
        return found;
    }
}
