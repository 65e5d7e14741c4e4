package io.roundpack.model;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.ImmutableIntArray;
import com.google.common.primitives.ImmutableLongArray;
import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

class ItemTypesTest {
    @Test
    void typesEqualThoseOfAMapWithAKeyForEachItem() {
        record Key(List<Long> demands, List<Integer> groups, int restriction, int label) {}
        Random random = new Random(1);
        for (int itemCount = 1; itemCount <= 300; itemCount++) {
            long[][] demands = new long[itemCount][];
            Arrays.setAll(demands, item -> random.longs(2, 0, 3).toArray());
            int[][] groups = new int[itemCount][];
            Arrays.setAll(groups, item -> random.ints(random.nextInt(3), 0, 2).toArray());
            int[] restrictions = random.ints(itemCount, 0, 2).toArray();
            int[] labels = random.ints(itemCount, -1, 1).toArray();
            HostSupply supply = new HostSupply(
                    List.of(new HostType(ImmutableLongArray.of(9, 9), 0, 1, 1)),
                    List.of(IndexSet.of(new int[] {1})),
                    ImmutableIntArray.copyOf(restrictions),
                    0);
            Instance instance = new Instance(new long[] {9, 9}, demands, groups, supply);
            Map<Key, Integer> typeByKey = new HashMap<>();
            int[] expected = new int[itemCount];
            for (int item = 0; item < itemCount; item++) {
                Key key = new Key(
                        Longs.asList(demands[item]),
                        Ints.asList(instance.copyConflictGroups(item)),
                        restrictions[item],
                        labels[item]);
                expected[item] = typeByKey.computeIfAbsent(key, unused -> typeByKey.size());
            }

            assertThat(ItemTypes.assignTypes(instance, item -> labels[item])).isEqualTo(expected);
        }
    }
}
