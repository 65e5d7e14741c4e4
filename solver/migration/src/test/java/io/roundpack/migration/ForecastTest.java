package io.roundpack.migration;

import static org.assertj.core.api.Assertions.assertThat;

import io.roundpack.migration.proto.MigrationState;
import io.roundpack.migration.proto.RoundOutcome;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ForecastTest {
    /** {@code values} has the cost and the bound after each round. */
    private static Forecast createForecast(int round, float estimate, int... values) {
        MigrationState.Builder state = MigrationState.newBuilder();
        state.getRelaxationBuilder().setEstimate(estimate);
        IntStream.range(0, values.length / 2)
                .forEach(index -> state.addOutcomes(
                        RoundOutcome.newBuilder().setCost(values[2 * index]).setBound(values[2 * index + 1])));
        return new Forecast(state.build(), round, values[values.length - 2], values[values.length - 1]);
    }

    @Test
    void openingNearItsEstimateIsFinalUnlessMuchIsUnproven() {
        Forecast settled = createForecast(2, 45, 50, 30);
        Forecast unproven = createForecast(2, 45, 50, 10);

        assertThat(settled.computeSearchWork()).isZero();
        assertThat(settled.needsProof()).isFalse();
        assertThat(unproven.computeSearchWork()).isPositive();
        assertThat(unproven.needsProof()).isTrue();
    }

    @Test
    void lateRoundGetsWorkInProportionToTheLastGainWhateverTheGap() {
        long workPerMove = createForecast(4, 200, 900, 100, 700, 100, 699, 100).computeSearchWork();

        assertThat(workPerMove).isPositive();
        assertThat(createForecast(4, 200, 900, 100, 700, 100, 690, 100).computeSearchWork())
                .isEqualTo(10 * workPerMove);
        assertThat(createForecast(4, 200, 900, 100, 700, 100, 700, 100).computeSearchWork())
                .isZero();
    }

    @Test
    void fleetWithoutPricesStopsAfterOneRoundWithoutAGain() {
        assertThat(createForecast(2, 0, 200, 50).computeSearchWork()).isPositive();
        assertThat(createForecast(3, 0, 200, 50, 200, 50).computeSearchWork()).isZero();
    }

    @Test
    void proofIsRepeatedOnceAndThenOnlyWhileTheBoundRises() {
        assertThat(createForecast(3, 300, 500, 50, 320, 50).needsProof()).isTrue();
        assertThat(createForecast(3, 300, 500, 50, 320, 290).needsProof()).isFalse();
        assertThat(createForecast(4, 300, 500, 50, 320, 50, 320, 55).needsProof())
                .isFalse();
        assertThat(createForecast(4, 300, 500, 50, 320, 50, 320, 150).needsProof())
                .isTrue();
        assertThat(createForecast(4, 300, 500, 50, 320, 50, 320, 200).needsProof())
                .as("a further proof for a bound that is near its estimate")
                .isFalse();
    }

    @Test
    void repeatedRoundIsNotEndedByItsShortenedAttempt() {
        assertThat(createForecast(3, 200, 900, 100, 700, 100, 700, 100).computeSearchWork())
                .isPositive();
    }
}
