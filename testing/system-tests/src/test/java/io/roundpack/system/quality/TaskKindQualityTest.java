package io.roundpack.system.quality;

import static org.assertj.core.api.Assertions.assertThat;

import io.roundpack.engine.RoundReport;
import io.roundpack.engine.RunLimits;
import io.roundpack.engine.RunOptions;
import io.roundpack.engine.plan.PlanningOptions;
import io.roundpack.engine.testing.InProcessBackend;
import io.roundpack.model.Instance;
import io.roundpack.model.PackingRecords;
import io.roundpack.records.packing.ProblemRecord;
import io.roundpack.records.packing.SolverParameters;
import io.roundpack.runtime.TaskCode;
import io.roundpack.store.InMemoryRunStore;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Runs each kind of task on an instance that needs it, without the kinds that could stand in for it. A run is deterministic,
 * so a change of these values is a change of the solver's quality.
 */
class TaskKindQualityTest {
    private static final long CAPACITY = 100_000;
    private static final int DIMENSION_COUNT = 5;
    private static final int SLOT_COUNT = 2;
    private static final long MAX_BUDGET = 600_000_000;

    enum Shape {
        /** Four memory sizes with noise that cannot fill a host, and light measured I/O. */
        CATALOGUE,
        /** Five log-normal demands at about three VMs per host. */
        HEAVY_TAILED,
        /** The same at about 2.6 VMs per host. */
        SPARSE,
        /** The same at about 8 VMs per host. */
        MEDIUM,
        /** The same, and every fifteenth VM nearly fills one dimension. */
        OUTLIERS,
        /** Five log-normal demands at about 25 VMs per host. */
        DENSE,
        /** Two triples in which any two VMs, and no VMs of different triples, share a host. The LP value is 3. */
        ODD_CYCLES
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            # kind            | shape        | VMs | rounds | hosts | bound | other disabled kinds
            opening           | CATALOGUE    | 600 | 2      | 82 | 82 |
            opening           | MEDIUM       | 524 | 1      | 62 | 62 |
            count_prover      | CATALOGUE    | 600 | 3      | 82 | 82 | opening pricing_prover
            outlier_prover    | OUTLIERS     | 300 | 3      | 52 | 52 |
            root_lp           | HEAVY_TAILED | 300 | 2      | 87 | 81 | opening count_prover local_search
            pricing_prover    | HEAVY_TAILED | 300 | 8      | 86 | 86 | opening count_prover outlier_prover pool_tree packing_tree
            repair            | HEAVY_TAILED | 268 | 4      | 78 | 77 |
            root_tree         | HEAVY_TAILED | 300 | 6      | 87 | 86 | opening count_prover outlier_prover local_search backtracking_dive recombination
            pool_tree         | SPARSE       | 316 | 5      | 122 | 122 |
            packing_tree      | ODD_CYCLES   | 6   | 4      | 4 | 4 |
            local_search      | MEDIUM       | 600 | 2      | 75 | 75 | opening root_lp count_prover
            backtracking_dive | HEAVY_TAILED | 300 | 3      | 86 | 81 | pricing_prover outlier_prover local_search root_lp packing_tree
            staged_dive       | MEDIUM       | 524 | 6      | 62 | 62 | opening backtracking_dive local_search pricing_prover count_prover
            recombination     | HEAVY_TAILED | 300 | 5      | 86 | 81 | pricing_prover outlier_prover pool_tree local_search backtracking_dive root_lp packing_tree
            """)
    void theKindNarrowsTheGap(
            String kind,
            Shape shape,
            int vmCount,
            int roundCount,
            int expectedHostCount,
            int expectedBound,
            @Nullable String others)
            throws Exception {
        Instance instance = generateInstance(shape, vmCount);
        SolverParameters.Builder parameters = SolverParameters.newBuilder()
                .addAllDisabledKinds(others == null ? List.of() : List.of(others.split(" ", -1)));

        RoundReport with = solveInstance(instance, parameters, roundCount);
        RoundReport without = solveInstance(instance, parameters.addDisabledKinds(kind), roundCount);

        assertThat(List.of(with.incumbentObjective(), with.lowerBound()))
                .containsExactly(expectedHostCount, expectedBound);
        assertThat(without.incumbentObjective() - without.lowerBound())
                .isGreaterThan(expectedHostCount - expectedBound);
    }

    /** The rows above with this instance disable kinds, and so would miss one that takes the slots of the others. */
    @Test
    void allKindsTogetherProveTheHeavyTailedOptimum() throws Exception {
        RoundReport last = solveInstance(
                generateInstance(Shape.HEAVY_TAILED, 300), SolverParameters.newBuilder(), /* roundCount= */ 3);

        assertThat(List.of(last.incumbentObjective(), last.lowerBound())).containsExactly(86, 86);
    }

    @Test
    void theOpeningRoundSolvesALargeDenseInstance() throws Exception {
        Instance instance = generateInstance(Shape.DENSE, 10_000);
        SolverParameters.Builder parameters = SolverParameters.newBuilder();

        RoundReport with = solveInstance(instance, parameters, 1, PlanningOptions.DEFAULT);
        RoundReport without =
                solveInstance(instance, parameters.setOpeningExtensionBudget(0), 1, PlanningOptions.DEFAULT);

        assertThat(with.incumbentObjective()).isEqualTo(with.lowerBound());
        assertThat(without.incumbentObjective()).isGreaterThan(with.incumbentObjective());
    }

    private static RoundReport solveInstance(Instance instance, SolverParameters.Builder parameters, int roundCount)
            throws Exception {
        return solveInstance(
                instance, parameters, roundCount, PlanningOptions.DEFAULT.withBudgetRange(1_000_000, MAX_BUDGET));
    }

    private static RoundReport solveInstance(
            Instance instance, SolverParameters.Builder parameters, int roundCount, PlanningOptions planning)
            throws Exception {
        ProblemRecord problem = PackingRecords.toRecord(instance).toBuilder()
                .setParameters(parameters)
                .build();
        return new InProcessBackend(TaskCode.createTaskFunction(), SLOT_COUNT, InProcessBackend.Faults.NONE)
                .createDriver(new InMemoryRunStore())
                .startRun(
                        new RunOptions(problem.toByteString(), 1, SLOT_COUNT, planning),
                        RunLimits.NONE.withMaxRound(roundCount),
                        report -> {})
                .lastRound();
    }

    private static Instance generateInstance(Shape shape, int vmCount) {
        if (shape == Shape.ODD_CYCLES) {
            return new Instance(
                    new long[] {100, 100},
                    new long[][] {{40, 1}, {41, 1}, {42, 1}, {1, 40}, {1, 41}, {1, 42}},
                    new int[][] {{0, 1, 2}, {3, 4, 5}, {6, 7, 8}, {0, 3, 6}, {1, 4, 7}, {2, 5, 8}});
        }
        Random random = new Random(vmCount);
        long[] capacities = new long[DIMENSION_COUNT];
        Arrays.fill(capacities, CAPACITY);
        long[][] demands = new long[vmCount][DIMENSION_COUNT];
        int medianSize = switch (shape) {
            case CATALOGUE -> 6_000;
            case DENSE -> 3_400;
            case MEDIUM, OUTLIERS -> 10_000;
            case SPARSE -> 28_000;
            case HEAVY_TAILED, ODD_CYCLES -> 22_000;
        };
        for (long[] row : demands) {
            double size = medianSize * StrictMath.exp(0.3 * random.nextGaussian());
            Arrays.setAll(row, dimension ->
                    (long) Math.min(0.9 * CAPACITY, size * StrictMath.exp(0.5 * random.nextGaussian())));
            if (shape == Shape.CATALOGUE) {
                row[0] = (long) ((3_400L << random.nextInt(4)) * (1 + 0.002 * random.nextGaussian()));
            }
        }
        for (int vm = 0; shape == Shape.OUTLIERS && vm < vmCount; vm += 15) {
            demands[vm][vm % 2] = random.nextLong(90_000, CAPACITY);
        }
        return new Instance(capacities, demands);
    }
}
