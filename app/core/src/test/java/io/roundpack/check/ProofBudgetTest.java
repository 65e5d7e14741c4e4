package io.roundpack.check;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ProofBudgetTest {
    @ParameterizedTest
    @CsvSource(textBlock = """
            # wall, worker, launch and check milliseconds; fits a job; fits two cores
            900,   100,    0,     100,   false, true
            900,   100,    0,     400,   true,  true
            900,   100,    0,     600,   false, false
            30000, 240000, 0,     60000, true,  false
            30000, 240000, 0,     81000, false, false
            30000, 240000, 30000, 2000,  false, true
            """)
    void aCheckMayCostHalfASecondOrAThirdOfTheRun(
            long wallMillis,
            long workerMillis,
            long launchMillis,
            long checkMillis,
            boolean fitsJob,
            boolean fitsProcess) {
        ProofBudget budget = ProofBudget.forRun(
                Duration.ofMillis(wallMillis), Duration.ofMillis(workerMillis), 8, Duration.ofMillis(launchMillis));

        assertThat(budget.fitsBatchJob(Duration.ofMillis(checkMillis))).isEqualTo(fitsJob);
        assertThat(budget.fitsCheck(Duration.ofMillis(checkMillis), 2, Duration.ZERO))
                .isEqualTo(fitsProcess);
    }
}
