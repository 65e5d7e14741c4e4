package io.roundpack.report;

import static org.assertj.core.api.Assertions.assertThat;

import io.roundpack.model.ObjectiveUnit;
import io.roundpack.search.Estimates;
import java.util.OptionalDouble;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class GapDiagnosisTest {
    @ParameterizedTest
    @CsvSource({"691.5, does not show whether", "693.2, can rise to 694.", "699.0, can rise to 696."})
    void theEstimateNeverNamesAnOptimum(double lpValue, String expectedText) {
        assertThat(GapDiagnosis.explainGap(696, 692, new Estimates(OptionalDouble.of(lpValue)), ObjectiveUnit.HOSTS)
                        .orElseThrow())
                .contains("no bound", expectedText)
                .doesNotContain("optim");
    }
}
