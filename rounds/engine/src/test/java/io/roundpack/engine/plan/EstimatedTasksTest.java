package io.roundpack.engine.plan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.roundpack.engine.tree.NodeRange;
import io.roundpack.engine.tree.OpenRange;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class EstimatedTasksTest {
    private static final int SLOT_COUNT = 32;
    private static final long SLOT_BUDGET = 100_000;
    private static final long START_WORK = 1000;

    @Test
    void largeFrontierFillsTheRoundAndEndsWithShortTasks() {
        double[] estimates = new Random(1)
                .doubles(2000, 8, 16)
                .map(exponent -> Math.pow(2, exponent))
                .toArray();

        Map<RoundSchedule.Input, Long> budgets = createTasks(estimates).planBudgets();

        assertThat(budgets.values().stream().mapToLong(Long::longValue).sum())
                .isBetween(SLOT_COUNT * SLOT_BUDGET / 2, (SLOT_COUNT + 1) * SLOT_BUDGET);
        assertThat(budgets.values()).allMatch(budget -> budget >= START_WORK && budget < SLOT_BUDGET / 3);
        assertThat(budgets.values())
                .filteredOn(budget -> budget <= 2 * START_WORK)
                .hasSizeGreaterThan(SLOT_COUNT);
        assertThat(budgets.keySet())
                .extracting(RoundSchedule.Input::frontierIndex)
                .containsExactlyElementsOf(
                        IntStream.range(0, budgets.size()).boxed().toList());
    }

    @Test
    void subtreeThatDominatesTheTreeIsSplitFromAnyPosition() {
        double[] estimates = new double[2000];
        Arrays.fill(estimates, 4096);
        estimates[1999] = 1 << 22;

        EstimatedTasks tasks = createTasks(estimates);

        assertThat(tasks.getMaxSubtreeWork()).isBetween(4096.0, estimates[1999] / SLOT_COUNT);
        assertThat(tasks.planBudgets().keySet())
                .extracting(RoundSchedule.Input::frontierIndex)
                .contains(0, 1999)
                .doesNotContain(1998);
    }

    @Test
    void subtreeWithoutAnEstimateGetsAWholeSlotIfSlotsAreFree() {
        assertThat(createTasks(0, 1024).planBudgets().values()).containsExactly(SLOT_BUDGET, START_WORK + 2560);
    }

    @Test
    void sizeClassKeepsAnEstimateOfAnyMagnitude() {
        for (double estimate : new double[] {1, 3e9, 1e40}) {
            assertThat(createRange(estimate).getEstimatedWork()).isCloseTo(estimate, withinPercentage(10));
        }
    }

    private static EstimatedTasks createTasks(double... estimates) {
        List<RoundSchedule.Input> subtrees = IntStream.range(0, estimates.length)
                .mapToObj(index -> new RoundSchedule.Input(index, createRange(estimates[index])))
                .toList();
        return new EstimatedTasks(subtrees, SLOT_COUNT, SLOT_BUDGET, START_WORK);
    }

    private static OpenRange createRange(double estimate) {
        return new OpenRange(OpenRange.MAIN_TREE_ID, NodeRange.ROOT, 0, OpenRange.encodeEstimate(estimate));
    }
}
