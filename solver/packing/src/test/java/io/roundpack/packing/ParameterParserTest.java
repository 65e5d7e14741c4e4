package io.roundpack.packing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.roundpack.records.packing.SolverParameters;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ParameterParserTest {
    @Test
    void changesTheNamedParametersAndKeepsTheOtherDefaults() {
        SolverParameters parameters = ParameterParser.parseAssignments(
                List.of("widening_factor=3", "min_budget=0.25", "disabled_kinds=repair", "disabled_kinds=root_lp"));

        assertThat(parameters.getWideningFactor()).isEqualTo(3);
        assertThat(parameters.getMinBudget()).isEqualTo(0.25);
        assertThat(parameters.getDisabledKindsList()).containsExactly("repair", "root_lp");
        assertThat(parameters.getMaxBudget())
                .isEqualTo(SolverParameters.getDefaultInstance().getMaxBudget());
    }

    @ParameterizedTest
    @CsvSource({
        "width=3, width",
        "min_budget=-1, min_budget (-1.0) must be finite",
        "min_budget=1e999, min_budget (Infinity) must be finite",
        "min_budget=fast, min_budget=fast",
        "disabled_kinds=dive, backtracking_dive"
    })
    void refusesAnInvalidAssignment(String assignment, String expectedMessage) {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> ParameterParser.parseAssignments(List.of(assignment)))
                .withMessageContaining(expectedMessage);
    }
}
