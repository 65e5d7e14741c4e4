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
import java.util.function.IntUnaryOperator;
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

    /** One half of the hosts is larger in one resource, and the other half in a second. So only the sum of the cuts proves the bound. */
    @Test
    void workIsLimitedIfAllTypesDiffer() {
        int typeCount = 30_000;
        PackingNode node = createNode(typeCount);
        SeededRandom random = new SeededRandom(1);
        List<HostCut> cuts = IntStream.range(0, 2)
                .mapToObj(parity -> createCut(
                        parity,
                        1_000_000L * typeCount / 4,
                        typeCount,
                        hostType -> hostType % 2 == parity ? 900_000 + random.nextInt(100_000) : 0))
                .toList();
        WorkBudget budget = new WorkBudget(Long.MAX_VALUE);

        int bound = new HostCountSearch(node, cuts, budget)
                .findHighestBound(0, typeCount)
                .orElseThrow()
                .getBound();

        assertThat(bound).as("the bound, whose optimum is about 15,395").isBetween(15_380, 15_410);
        assertThat(budget.getUsed()).isLessThan(WorkBudget.UNITS_PER_SECOND);
    }

    private static PackingNode createNode(int typeCount) {
        HostSupply supply = new HostSupply(
                Collections.nCopies(typeCount, new HostType(ImmutableLongArray.of(1), 0, 1, 1)),
                List.of(),
                ImmutableIntArray.of(),
                0);
        return new RootTypes(new Instance(new long[] {1}, new long[][] {{0}}, new int[1][0], supply)).getNode();
    }

    private static HostCut createCut(int group, long total, int typeCount, IntUnaryOperator threshold) {
        return new HostCut(
                HostTypeCut.newBuilder()
                        .setConflictGroup(ConflictGroupCut.newBuilder().setGroup(group))
                        .build(),
                BigInteger.valueOf(total),
                IntStream.rangeClosed(0, typeCount)
                        .mapToObj(hostType -> BigInteger.valueOf(threshold.applyAsInt(hostType)))
                        .toList());
    }

    /** Each cut needs a quarter of the hosts, among the even or the odd types. So only their sum proves the bound. */
    private static long countWorkForEqualTypes(int typeCount) {
        PackingNode node = createNode(typeCount);
        List<HostCut> cuts = IntStream.range(0, 2)
                .mapToObj(parity ->
                        createCut(parity, typeCount / 4, typeCount, hostType -> hostType % 2 == parity ? 1 : 0))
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
