package io.roundpack.check;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ProofBudgetTest {
    @ParameterizedTest
    @CsvSource(textBlock = """
            # remaining, launch and check milliseconds; fits a job of eight slots; fits two cores
            1800000, 0,     100,    false, true
            1800000, 0,     600,    true,  true
            1800000, 30000, 900000, true,  true
            10000,   0,     60000,  true,  false
            10000,   0,     81000,  false, false
            10000,   30000, 2000,   false, true
            """)
    void aCheckMayTakeAllTheTimeToTheDeadline(
            long remainingMillis, long launchMillis, long checkMillis, boolean fitsJob, boolean fitsProcess) {
        ProofBudget budget =
                ProofBudget.forDeadline(Duration.ofMillis(remainingMillis), 8, Duration.ofMillis(launchMillis));

        assertThat(budget.fitsBatchJob(Duration.ofMillis(checkMillis))).isEqualTo(fitsJob);
        assertThat(budget.fitsCheck(Duration.ofMillis(checkMillis), 2, Duration.ZERO))
                .isEqualTo(fitsProcess);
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
