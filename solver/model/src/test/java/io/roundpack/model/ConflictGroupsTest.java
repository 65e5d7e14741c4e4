package io.roundpack.model;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Ints;
import java.lang.management.ManagementFactory;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ConflictGroupsTest {
    private static final int ITEM_COUNT = 600;

    /** Small groups, groups on both sides of the size at which they become bitsets, and few types. */
    @ParameterizedTest
    @CsvSource({"2000, 1", "12, 1000003", "5, 7"})
    void conflictsEqualThoseOfAPairwiseComparison(int groupCount, int idStride) {
        Random random = new Random(groupCount);
        int[][] idsByItem = Stream.generate(() -> random.ints(random.nextInt(7), 0, groupCount)
                        .map(group -> group * idStride)
                        .toArray())
                .limit(ITEM_COUNT)
                .toArray(int[][]::new);
        Instance instance = createInstance(idsByItem);
        Map<List<Integer>, Integer> typeByIds = new HashMap<>();
        int[] typeByItem = IntStream.range(0, ITEM_COUNT)
                .map(item -> typeByIds.computeIfAbsent(
                        Ints.asList(instance.copyConflictGroups(item)), ids -> typeByIds.size()))
                .toArray();

        BitSet[] conflicts = instance.getConflictGroups().computeTypeConflicts(typeByItem, typeByIds.size());

        for (int first = 0; first < ITEM_COUNT; first++) {
            BitSet expected = new BitSet();
            for (int second = 0; second < ITEM_COUNT; second++) {
                if (!Collections.disjoint(Ints.asList(idsByItem[first]), Ints.asList(idsByItem[second]))) {
                    expected.set(typeByItem[second]);
                }
            }
            assertThat(conflicts[typeByItem[first]]).isEqualTo(expected);

            int other = (first + 1 + random.nextInt(ITEM_COUNT - 1)) % ITEM_COUNT;
            int[] hosts = IntStream.range(0, ITEM_COUNT).toArray();
            hosts[first] = other;
            assertThat(new Placement(hosts).findViolation(instance).isPresent())
                    .isEqualTo(expected.get(typeByItem[other]));
        }
    }

    @Test
    void manySmallGroupsAllocateInProportionToTheirMemberships() {
        int itemCount = 20_000;
        int groupsPerItem = 50;
        // Each group pairs an item of the first half with one of the second.
        int[][] idsByItem = new int[itemCount][groupsPerItem];
        for (int item = 0; item < itemCount; item++) {
            for (int index = 0; index < groupsPerItem; index++) {
                idsByItem[item][index] =
                        (item + 2 * item / itemCount * index) % (itemCount / 2) * groupsPerItem + index;
            }
        }
        var threads = (com.sun.management.ThreadMXBean) ManagementFactory.getThreadMXBean();
        long startBytes = threads.getCurrentThreadAllocatedBytes();

        BitSet[] conflicts = createInstance(idsByItem)
                .getConflictGroups()
                .computeTypeConflicts(IntStream.range(0, itemCount).toArray(), itemCount);

        long matrixBytes = (long) itemCount * itemCount / Byte.SIZE;
        assertThat(threads.getCurrentThreadAllocatedBytes() - startBytes)
                .isLessThan(matrixBytes + 200L * itemCount * groupsPerItem);
        assertThat(Arrays.stream(conflicts).mapToInt(BitSet::cardinality).distinct())
                .containsExactly(groupsPerItem + 1);
    }

    private static Instance createInstance(int[][] idsByItem) {
        return new Instance(new long[] {1}, new long[idsByItem.length][1], idsByItem);
    }
}
