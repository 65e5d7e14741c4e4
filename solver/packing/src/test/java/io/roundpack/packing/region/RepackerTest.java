package io.roundpack.packing.region;

import static org.assertj.core.api.Assertions.assertThat;

import io.roundpack.model.Instance;
import io.roundpack.model.PackingRecords;
import io.roundpack.model.Placement;
import io.roundpack.packing.node.SeededRandom;
import io.roundpack.records.packing.ProblemRecord;
import io.roundpack.search.WorkBudget;
import java.util.Arrays;
import java.util.Collections;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RepackerTest {
    private static final int DIMENSION_COUNT = 3;
    private static final long CAPACITY = 10_000;

    /** Four items of about a fifth of a host run on each host. Some are new or conflict, and some hosts are overloaded. */
    private static ProblemRecord.Builder createProblem(int hostCount, SeededRandom random) {
        ProblemRecord.Builder problem =
                ProblemRecord.newBuilder().addAllCapacities(Collections.nCopies(DIMENSION_COUNT, CAPACITY));
        for (int item = 0; item < 4 * hostCount; item++) {
            var record = problem.addCurrentHosts(item % 50 == 1 ? -1 : item / 4).addItemsBuilder();
            IntStream.range(0, DIMENSION_COUNT).forEach(dimension -> record.addDemands(500L + random.nextInt(3000)));
            if (item % 5 == 0) {
                record.addConflictGroups(item / 15);
            }
        }
        return problem;
    }

    private static Placement repack(ProblemRecord problem, int objective, double hostPrice, long work) {
        return new Repacker(problem, PackingRecords.toInstance(problem), new SeededRandom(1))
                .findPlacement(objective, hostPrice, new WorkBudget(work));
    }

    /** Returns the items that can stay if each current host gets the pattern that has the most of them. */
    private static int countStayingItems(ProblemRecord problem, Placement placement) {
        int[][] overlaps = new int[problem.getItemsCount()][placement.getHostCount()];
        for (int item = 0; item < problem.getItemsCount(); item++) {
            if (problem.getCurrentHosts(item) >= 0) {
                overlaps[problem.getCurrentHosts(item)][placement.getHostOfItem(item)]++;
            }
        }
        int[] counts = new int[placement.getHostCount()];
        for (int[] row : overlaps) {
            int best = IntStream.range(0, row.length)
                    .reduce(0, (first, second) -> row[second] > row[first] ? second : first);
            counts[best] = Math.max(counts[best], row[best]);
        }
        return Arrays.stream(counts).sum();
    }

    @Test
    void lowerHostPriceKeepsMoreItemsAndAHigherOneSavesMoreHosts() {
        ProblemRecord problem = createProblem(150, new SeededRandom(1)).build();

        Placement cheap = repack(problem, Integer.MAX_VALUE, 10, 500_000_000);
        Placement tight = repack(problem, Integer.MAX_VALUE, 300, 500_000_000);

        int volumeBound = (int) (problem.getItemsList().stream()
                        .mapToLong(item -> item.getDemands(0))
                        .sum()
                / CAPACITY);
        assertThat(tight.getHostCount()).isLessThan(cheap.getHostCount()).isLessThanOrEqualTo(volumeBound + 4);
        assertThat(countStayingItems(problem, tight))
                .as("the staying items, of which a placement without the bonus has about one on each host")
                .isGreaterThan(2 * tight.getHostCount())
                .isLessThan(countStayingItems(problem, cheap));
    }

    @Test
    void priceRisesUntilTheObjectiveIsReached() {
        ProblemRecord problem = createProblem(150, new SeededRandom(2)).build();
        int firstCount = repack(problem, Integer.MAX_VALUE, 10, 1_000_000_000).getHostCount();

        assertThat(repack(problem, firstCount - 1, 10, 1_000_000_000).getHostCount())
                .isLessThan(firstCount);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 1_000_000, 60_000_000})
    void placementOnHostTypesWithRestrictionsAndCostsIsFeasibleWithAnyBudget(long work) {
        for (int seed = 0; seed < 5; seed++) {
            SeededRandom random = new SeededRandom(seed);
            int hostCount = 30;
            ProblemRecord.Builder problem = createProblem(hostCount, random);
            for (int type = 0; type < 2; type++) {
                problem.addHostTypesBuilder()
                        .addAllCapacities(Collections.nCopies(DIMENSION_COUNT, CAPACITY - 1500L * type))
                        .setMaxCount(hostCount / 2)
                        .setMinCount(random.nextInt(hostCount / 2))
                        .setExtraCost(seed % 2 * (3 - type));
            }
            // The last host accepts no item.
            IntStream.range(0, hostCount)
                    .forEach(host -> problem.addCurrentHostTypes(host == hostCount - 1 ? -1 : 1 + host % 2));
            problem.addRestrictionsBuilder().addHostTypes(1);
            problem.getItemsBuilderList().forEach(item -> item.setRestriction(random.nextInt(10) == 0 ? 1 : 0));
            Instance instance = PackingRecords.toInstance(problem.build());

            assertThat(repack(problem.build(), 1, 100, work).findViolation(instance))
                    .as("the violation of seed %d", seed)
                    .isEmpty();
        }
    }
}
