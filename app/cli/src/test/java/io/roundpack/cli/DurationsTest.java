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
    @CsvSource({"0, 0", "0s, 0", "90s, 90", "6m, 360", "1H30M, 5400", "12h, 43200", "30D, 2592000"})
    void parsesAnAgeWithOneReading(String text, long expectedSeconds) {
        assertThat(new Durations.AgeConverter().convert(text)).hasSeconds(expectedSeconds);
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "90", "1.5", "6M", "1y", "86,400s", "1h-59m", "1M15d"})
    void everyOptionThatDeletesRunsRefusesAnAmbiguousAge(String text) {
        assertThatThrownBy(() -> Main.createCommandLine().parseArgs("delete", "--older-than", text))
                .hasMessageContaining("'" + text + "'");
        assertThatThrownBy(() -> Main.createCommandLine().parseArgs("master", "--retention", text))
                .hasMessageContaining("'" + text + "'");
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "soon", "-5s", "30min", "1e3", "99999999h"})
    void namesAnInvalidValue(String text) {
        assertThatThrownBy(() -> Durations.parseDuration(text)).hasMessageContaining("'" + text + "'");
    }
}
