package io.roundpack.packing.region;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.ImmutableIntArray;
import com.google.common.primitives.ImmutableLongArray;
import io.roundpack.model.HostSupply;
import io.roundpack.model.HostType;
import io.roundpack.model.IndexSet;
import io.roundpack.model.Instance;
import io.roundpack.model.PackingRecords;
import io.roundpack.model.Placement;
import io.roundpack.packing.PackingProblem;
import io.roundpack.records.packing.ProblemRecord;
import io.roundpack.search.Solution;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class HostEvacuationTest {
    private static final int HOST_COUNT = 400;
    private static final int ITEMS_PER_HOST = 8;
    private static final int ITEM_COUNT = HOST_COUNT * ITEMS_PER_HOST;

    /**
     * Each host is a type of its own, and is about half full. Most items accept their own host and four others. The members of a group
     * are on consecutive hosts.
     */
    private static Instance generateInstance(Random random) {
        List<HostType> types = IntStream.range(0, HOST_COUNT)
                .mapToObj(host -> new HostType(
                        ImmutableLongArray.copyOf(random.longs(2, 96, 121)), random.nextInt(20) == 0 ? 1 : 0, 1, 1))
                .toList();
        List<IndexSet> restrictions = IntStream.range(0, ITEM_COUNT)
                .mapToObj(item ->
                        IndexSet.copyOf(random.ints(4, 1, HOST_COUNT + 1)).withIndex(1 + item % HOST_COUNT))
                .toList();
        return new Instance(
                new long[] {120, 120},
                IntStream.range(0, ITEM_COUNT)
                        .mapToObj(item -> random.longs(2, 1, 13).toArray())
                        .toArray(long[][]::new),
                IntStream.range(0, ITEM_COUNT)
                        .mapToObj(item -> new int[] {item / 20})
                        .toArray(int[][]::new),
                new HostSupply(
                        types,
                        restrictions,
                        ImmutableIntArray.copyOf(
                                IntStream.range(0, ITEM_COUNT).map(item -> random.nextInt(10) == 0 ? 0 : item + 1)),
                        0));
    }

    private static int[] listCurrentHosts() {
        return IntStream.range(0, ITEM_COUNT).map(item -> item % HOST_COUNT).toArray();
    }

    @Test
    void evacuationFreesAQuarterOfTheHostsWithinAllRules() {
        for (int seed = 0; seed < 10; seed++) {
            Instance instance = generateInstance(new Random(seed));
            Placement current = new Placement(listCurrentHosts(), host -> host + 1);

            Solution solution = HostEvacuation.improveSolution(
                    instance,
                    new Solution(HOST_COUNT, PackingRecords.toRecord(current).toByteString()));

            PackingRecords.toPlacement(solution.content()).checkObjective(instance, solution.objective());
            assertThat(solution.objective()).as("seed %d", seed).isLessThan(HOST_COUNT * 3 / 4);
        }
    }

    @Test
    void roundZeroOfANightWithShortListsFreesHosts() {
        ProblemRecord.Builder record = PackingRecords.toRecord(generateInstance(new Random(1))).toBuilder();
        IntStream.of(listCurrentHosts()).forEach(record::addCurrentHosts);
        IntStream.rangeClosed(1, HOST_COUNT).forEach(record::addCurrentHostTypes);

        assertThat(PackingProblem.parse(record.build().toByteString())
                        .createInitialState()
                        .state()
                        .incumbent()
                        .objective())
                .isLessThan(HOST_COUNT * 3 / 4);
    }
}
