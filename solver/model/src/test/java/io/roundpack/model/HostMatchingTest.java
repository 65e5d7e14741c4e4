package io.roundpack.model;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.BitSet;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class HostMatchingTest {
    private static boolean isDeficient(BitSet members, List<BitSet> candidates) {
        BitSet hosts = new BitSet();
        members.stream().mapToObj(candidates::get).forEach(hosts::or);
        return hosts.cardinality() < members.cardinality();
    }

    @Test
    void deficientSetIsFoundExactlyIfOneExists() {
        Random random = new Random(1);
        int deficientCount = 0;
        for (int trial = 0; trial < 2000; trial++) {
            List<BitSet> candidates = IntStream.range(0, 6)
                    .mapToObj(member -> BitSet.valueOf(
                            new long[] {random.ints(2, 0, 128).reduce(-1, (first, second) -> first & second)}))
                    .toList();
            boolean exists =
                    IntStream.range(1, 64).anyMatch(mask -> isDeficient(BitSet.valueOf(new long[] {mask}), candidates));
            deficientCount += exists ? 1 : 0;

            BitSet members = HostMatching.findDeficientSet(candidates);

            assertThat(members.isEmpty()).as("%s", candidates).isEqualTo(!exists);
            assertThat(isDeficient(members, candidates)).isEqualTo(exists);
        }
        assertThat(deficientCount).isBetween(200, 1800);
    }
}
