package io.roundpack.model;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.BitSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class HostNamesTest {
    private static List<String> listNames(int hostCount) {
        return IntStream.range(0, hostCount).mapToObj(index -> "h" + index).toList();
    }

    @Test
    void bitmapBehavesLikeASortedSet() {
        Random random = new Random(1);
        for (int trial = 0; trial < 200; trial++) {
            HostNames names = HostNames.numberNames(listNames(1 + random.nextInt(300)));
            double share = random.nextDouble();
            Set<String> expected = new TreeSet<>(names.getNames().stream()
                    .filter(name -> random.nextDouble() < share)
                    .toList());
            Set<String> hosts = names.createSet(names.findIndexes(expected));
            HostNames otherNames = HostNames.numberNames(listNames(400));
            Set<String> equalHosts = otherNames.createSet(otherNames.findIndexes(hosts));
            Set<String> fewerHosts = HostNames.filterSet(hosts, name -> !name.endsWith("77"));

            assertThat(hosts).containsExactlyElementsOf(expected).hasSameHashCodeAs(expected);
            assertThat(hosts.equals(expected) && expected.equals(hosts) && hosts.equals(equalHosts))
                    .isTrue();
            assertThat(otherNames.getNames().stream().filter(hosts::contains)).containsExactlyElementsOf(expected);
            assertThat(hosts.containsAll(fewerHosts)).isTrue();
            assertThat(fewerHosts.containsAll(hosts))
                    .isEqualTo(expected.stream().noneMatch(name -> name.endsWith("77")));
        }
    }

    @Test
    void equalBitmapsAreOneObject() {
        BitSet indexes = new BitSet();
        indexes.set(1, 100);
        Set<String> hosts = HostNames.numberNames(listNames(100)).createSet(indexes);

        assertThat(HostNames.numberNames(listNames(100)).createSet(indexes)).isSameAs(hosts);
    }
}
