package io.roundpack.model;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.BitSet;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class HostMatchingTest {
    private static boolean isDeficient(IndexSet members, List<IndexSet> candidates) {
        BitSet hosts = new BitSet();
        members.stream().mapToObj(candidates::get).forEach(memberHosts -> memberHosts.addTo(hosts));
        return hosts.cardinality() < members.size();
    }

    @Test
    void deficientSetIsFoundExactlyIfOneExists() {
        Random random = new Random(1);
        int deficientCount = 0;
        for (int trial = 0; trial < 2000; trial++) {
            List<IndexSet> candidates = IntStream.range(0, 6)
                    .mapToObj(member -> IndexSet.copyOf(BitSet.valueOf(
                            new long[] {random.ints(2, 0, 128).reduce(-1, (first, second) -> first & second)})))
                    .toList();
            boolean exists = IntStream.range(1, 64)
                    .anyMatch(mask -> isDeficient(IndexSet.copyOf(BitSet.valueOf(new long[] {mask})), candidates));
            deficientCount += exists ? 1 : 0;

            IndexSet members = HostMatching.findDeficientSet(candidates);

            assertThat(members.isEmpty()).as("%s", candidates).isEqualTo(!exists);
            assertThat(isDeficient(members, candidates)).isEqualTo(exists);
        }
        assertThat(deficientCount).isBetween(200, 1800);
    }
}
