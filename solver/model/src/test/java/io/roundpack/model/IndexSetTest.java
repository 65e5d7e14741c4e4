package io.roundpack.model;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.util.BitSet;
import java.util.Random;
import org.junit.jupiter.api.Test;

class IndexSetTest {
    private static final int[] INDEX_LIMITS = {3, 70, 600, 1500, 30_000};

    /** Half of the sets extend {@code base}, so that subsets and equal sets of both representations occur. */
    private static BitSet drawBits(BitSet base, Random random) {
        BitSet bits = random.nextBoolean() ? (BitSet) base.clone() : new BitSet();
        random.ints(random.nextInt(1 << random.nextInt(10)), 0, INDEX_LIMITS[random.nextInt(INDEX_LIMITS.length)])
                .forEach(bits::set);
        return bits;
    }

    private static void checkMembers(IndexSet set, BitSet expected) {
        int[] members = expected.stream().toArray();
        assertThat(set.toArray()).isEqualTo(members);
        assertThat(set.stream().toArray()).isEqualTo(members);
        assertThat(set.size()).isEqualTo(members.length);
        assertThat(set).isEqualTo(IndexSet.of(members)).hasSameHashCodeAs(IndexSet.copyOf(expected));
    }

    @Test
    void everyOperationAgreesWithBitSet() {
        Random random = new Random(1);
        for (int trial = 0; trial < 3000; trial++) {
            BitSet firstBits = drawBits(new BitSet(), random);
            BitSet secondBits = drawBits(firstBits, random);
            IndexSet first = IndexSet.copyOf(firstBits);
            IndexSet second = IndexSet.copyOf(secondBits.stream());
            BitSet common = (BitSet) firstBits.clone();
            common.and(secondBits);
            BitSet union = (BitSet) firstBits.clone();
            second.addTo(union);

            checkMembers(first, firstBits);
            checkMembers(first.intersect(second), common);
            checkMembers(second.intersect(first), common);
            checkMembers(first.unite(second), union);
            checkMembers(first.filter(secondBits::get), common);
            assertThat(first.intersects(second)).isEqualTo(!common.isEmpty());
            assertThat(second.containsAll(first)).isEqualTo(common.equals(firstBits));
            assertThat(first.containsAll(second)).isEqualTo(common.equals(secondBits));
            assertThat(first.equals(second)).isEqualTo(firstBits.equals(secondBits));
            assertThat(union.cardinality()).isEqualTo(first.size() + second.size() - common.cardinality());
            assertThat(first.contains(-1)).isFalse();
            assertThat(union.stream()
                            .allMatch(index -> first.contains(index) == firstBits.get(index)
                                    && first.findNext(index) == firstBits.nextSetBit(index)))
                    .isTrue();
            int index = random.nextInt(2000);
            firstBits.set(index);
            checkMembers(first.withIndex(index), firstBits);
        }
    }

    @Test
    void indexesMayBeUnorderedAndRepeatedButNotNegative() {
        assertThat(IndexSet.of(9000, 2, 9000).toArray()).containsExactly(2, 9000);
        assertThat(IndexSet.createRange(1, 4).toArray()).containsExactly(1, 2, 3);
        assertThat(IndexSet.createRange(1, 1)).isEqualTo(IndexSet.EMPTY);
        assertThatIllegalArgumentException().isThrownBy(() -> IndexSet.of(1, -1));
    }
}
