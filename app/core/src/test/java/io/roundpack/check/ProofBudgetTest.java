package io.roundpack.check;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ProofBudgetTest {
    @ParameterizedTest
    @CsvSource(textBlock = """
            # remaining, launch, permitted worker and expected milliseconds
            10000, 0,    1000000, 10000
            10000, 2000, 1000000, 10000
            10000, 2000, 8000,    3000
            """)
    void aJobEndsAtTheDeadlineOrWithItsWorkerTime(
            long remainingMillis, long launchMillis, long maxMillis, long expectedMillis) {
        ProofBudget budget = ProofBudget.forDeadline(
                        Duration.ofMillis(remainingMillis), 8, Duration.ofMillis(launchMillis))
                .limitWorkerTime(Duration.ZERO, Duration.ofMillis(maxMillis));

        assertThat(budget.computeJobTimeLimit()).hasMillis(expectedMillis);
    }

    @ParameterizedTest
    @CsvSource(textBlock = """
            # used, permitted and expected milliseconds
            1000,  60000, 59000
            60000, 60000, 20000
            1200,  1000,  500
            """)
    void aCheckMayTakeTheRemainingWorkerTimeOrElseAThirdOfTheRun(long usedMillis, long maxMillis, long expectedMillis) {
        ProofBudget budget = ProofBudget.forDeadline(Duration.ofMinutes(30), 8, Duration.ZERO)
                .limitWorkerTime(Duration.ofMillis(usedMillis), Duration.ofMillis(maxMillis));

        assertThat(budget.workTime()).hasMillis(expectedMillis);
        assertThat(budget.wallTime()).hasMinutes(30);
    }
}
