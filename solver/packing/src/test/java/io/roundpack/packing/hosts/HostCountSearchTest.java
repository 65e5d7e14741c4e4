package io.roundpack.packing.hosts;

import static io.roundpack.model.HostSupply.UNLIMITED_TYPE;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.ImmutableIntArray;
import com.google.common.primitives.ImmutableLongArray;
import io.roundpack.model.HostSupply;
import io.roundpack.model.HostType;
import io.roundpack.model.Instance;
import io.roundpack.packing.node.HostCut;
import io.roundpack.packing.node.PackingNode;
import io.roundpack.packing.node.RootTypes;
import io.roundpack.packing.node.SeededRandom;
import io.roundpack.records.packing.BoundCertificate;
import io.roundpack.records.packing.ConflictGroupCut;
import io.roundpack.records.packing.HostTypeCut;
import io.roundpack.search.WorkBudget;
import java.math.BigInteger;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class HostCountSearchTest {
    private static final int SEED_COUNT = 500;
    private static final int MAX_OBJECTIVE = 400;

    /** The cuts are arbitrary inequalities. With so few types, the search must find exactly the least counts that satisfy them. */
    @Test
    void boundIsTheLowestObjectiveOfAnyCountsThatSatisfyTheCuts() {
        int splitCount = 0;
        for (int seed = 0; seed < SEED_COUNT; seed++) {
            SeededRandom random = new SeededRandom(seed);
            int maxCost = List.of(1, 3, 9).get(seed % 3);
            List<HostType> types = Stream.generate(() -> new HostType(
                            ImmutableLongArray.of(1),
                            random.nextInt(2),
                            1 + random.nextInt(8),
                            1 + random.nextInt(maxCost)))
                    .limit(2 + random.nextInt(3))
                    .toList();
            HostSupply supply = new HostSupply(types, List.of(), ImmutableIntArray.of(), random.nextInt(4));
            PackingNode node =
                    new RootTypes(new Instance(new long[] {1}, new long[][] {{0}}, new int[1][0], supply)).getNode();
            List<HostCut> cuts = IntStream.range(0, 2 + random.nextInt(3))
                    .mapToObj(index -> drawCut(index, supply.getTypeCount(), random))
                    .toList();

            BoundCertificate certificate = new HostCountSearch(node, cuts, new WorkBudget(Long.MAX_VALUE))
                    .findHighestBound(0, MAX_OBJECTIVE)
                    .orElseThrow();

            assertThat(certificate.getBound())
                    .as("seed %d", seed)
                    .isEqualTo(enumerateCounts(supply, cuts, new int[supply.getTypeCount()], 0));
            splitCount += certificate.getHostTypes().getStepsCount() > 1 ? 1 : 0;
        }
        assertThat(splitCount).isPositive();
    }

    /** Lists of allowed hosts make each host a type, although the cuts cannot tell most of them apart. */
    @Test
    void workGrowsLinearlyWithTheNumberOfEqualTypes() {
        assertThat(countWorkForEqualTypes(8000)).isLessThan(6 * countWorkForEqualTypes(2000));
    }

    /** Each cut needs a quarter of the hosts, among the even or the odd types. So only their sum proves the bound. */
    private static long countWorkForEqualTypes(int typeCount) {
        HostSupply supply = new HostSupply(
                Collections.nCopies(typeCount, new HostType(ImmutableLongArray.of(1), 0, 1, 1)),
                List.of(),
                ImmutableIntArray.of(),
                0);
        PackingNode node =
                new RootTypes(new Instance(new long[] {1}, new long[][] {{0}}, new int[1][0], supply)).getNode();
        List<HostCut> cuts = IntStream.range(0, 2)
                .mapToObj(parity -> new HostCut(
                        HostTypeCut.newBuilder()
                                .setConflictGroup(ConflictGroupCut.newBuilder().setGroup(parity))
                                .build(),
                        BigInteger.valueOf(typeCount / 4),
                        IntStream.rangeClosed(0, typeCount)
                                .mapToObj(hostType -> BigInteger.valueOf(hostType % 2 == parity ? 1 : 0))
                                .toList()))
                .toList();
        WorkBudget budget = new WorkBudget(Long.MAX_VALUE);

        assertThat(new HostCountSearch(node, cuts, budget)
                        .findHighestBound(0, typeCount)
                        .orElseThrow()
                        .getBound())
                .isEqualTo(typeCount / 2);
        return budget.getUsed();
    }

    private static HostCut drawCut(int index, int typeCount, SeededRandom random) {
        return new HostCut(
                HostTypeCut.newBuilder()
                        .setConflictGroup(ConflictGroupCut.newBuilder().setGroup(index))
                        .build(),
                BigInteger.valueOf(1 + random.nextInt(60)),
                IntStream.range(0, typeCount)
                        .mapToObj(hostType -> BigInteger.valueOf(hostType == UNLIMITED_TYPE ? 12 : random.nextInt(13)))
                        .toList());
    }

    private static int enumerateCounts(HostSupply supply, List<HostCut> cuts, int[] counts, int hostType) {
        if (hostType == counts.length) {
            boolean satisfiesCuts = cuts.stream()
                    .allMatch(cut -> cut.total().intValue()
                            <= IntStream.range(0, counts.length)
                                    .map(type -> counts[type]
                                            * cut.thresholds().get(type).intValue())
                                    .sum());
            return satisfiesCuts ? supply.computeObjective(counts) : MAX_OBJECTIVE;
        }
        int lowest = MAX_OBJECTIVE;
        int maxCount = hostType == UNLIMITED_TYPE
                ? 5
                : supply.getExistingType(hostType).maxCount();
        for (counts[hostType] = 0; counts[hostType] <= maxCount; counts[hostType]++) {
            lowest = Math.min(lowest, enumerateCounts(supply, cuts, counts, hostType + 1));
        }
        return lowest;
    }
}
