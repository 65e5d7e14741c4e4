package io.roundpack.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class DurationsTest {
    @ParameterizedTest
    @CsvSource({"500ms, 500", "1.5s, 1500", "90, 90000", "30m, 1800000", "1H30M, 5400000", "2d, 172800000"})
    void parsesEachUnit(String text, long expectedMillis) {
        assertThat(Durations.parseDuration(text)).hasMillis(expectedMillis);
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "soon", "-5s", "30min", "1e3", "99999999h"})
    void namesAnInvalidValue(String text) {
        assertThatThrownBy(() -> Durations.parseDuration(text)).hasMessageContaining("'" + text + "'");
    }
}
