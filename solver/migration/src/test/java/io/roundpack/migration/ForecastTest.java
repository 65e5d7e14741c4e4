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
        state.getRelaxationBuilder().setEstimate(estimate).addPrices(1);
        IntStream.range(0, values.length / 2)
                .forEach(index -> state.addOutcomes(
                        RoundOutcome.newBuilder().setCost(values[2 * index]).setBound(values[2 * index + 1])));
        return new Forecast(state.build(), round, values[values.length - 2], values[values.length - 1]);
    }

    @Test
    void openingNearItsEstimateGetsNoSearchAndAProofOnlyIfMuchIsUnproven() {
        Forecast settled = createForecast(2, 45, 50, 38);
        Forecast unproven = createForecast(2, 45, 50, 10);

        assertThat(settled.computeSearchWork()).isZero();
        assertThat(settled.needsProof(false)).isFalse();
        assertThat(settled.needsProof(true)).as("a proof beside other tasks").isTrue();
        assertThat(unproven.computeSearchWork()).isZero();
        assertThat(unproven.needsProof(false)).isTrue();
    }

    @Test
    void firstRoundIsWorthLittleUnlessThePlanIsPoor() {
        assertThat(createForecast(2, 170, 182, 160).computeSearchWork()).isZero();
        assertThat(createForecast(2, 170, 210, 160).computeSearchWork())
                .isGreaterThan(2 * createForecast(2, 170, 205, 160).computeSearchWork())
                .isPositive();
    }

    @Test
    void limitedPricesLowerTheTargetOfTheProofButNotThatOfTheSearch() {
        MigrationState.Builder state = MigrationState.newBuilder();
        state.addOutcomesBuilder().setCost(205).setBound(145);
        state.getRelaxationBuilder().addPrices(1).setEstimate(150).setUnlimitedEstimate(200);
        Forecast forecast = new Forecast(state.build(), 2, 205, 145);

        assertThat(forecast.computeSearchWork()).isZero();
        assertThat(forecast.needsProof(true)).isFalse();
    }

    @Test
    void lateRoundGetsWorkInProportionToTheLastGainWhateverTheGap() {
        long work = createForecast(4, 200, 900, 100, 700, 100, 695, 100).computeSearchWork();

        assertThat(work).isPositive();
        assertThat(createForecast(4, 200, 900, 100, 700, 100, 650, 100).computeSearchWork())
                .isEqualTo(10 * work);
        assertThat(createForecast(4, 200, 900, 100, 700, 100, 700, 100).computeSearchWork())
                .isZero();
    }

    @Test
    void poorPlanGetsNoFurtherRoundAfterARepackOrASmallGain() {
        MigrationState.Builder state = MigrationState.newBuilder();
        state.getRelaxationBuilder().setEstimate(250).addPrices(1);
        state.addOutcomesBuilder().setCost(900).setBound(130);
        state.addOutcomesBuilder().setCost(700).setBound(130).setIsRepacked(true);
        Forecast repacked = new Forecast(state.build(), 3, 700, 130);

        assertThat(repacked.computeSearchWork()).isZero();
        assertThat(repacked.needsProof(false)).isFalse();
        assertThat(createForecast(3, 250, 900, 130, 890, 130).computeSearchWork())
                .isZero();
        assertThat(createForecast(3, 250, 900, 130, 700, 130).computeSearchWork())
                .isPositive();
    }

    @Test
    void onlyAPlanFarAboveItsEstimateNeedsARepack() {
        assertThat(createForecast(2, 250, 900, 130).needsRepack()).isTrue();
        assertThat(createForecast(2, 250, 350, 130).needsRepack()).isFalse();
        assertThat(createForecast(2, 0, 900, 130).needsRepack()).isFalse();
    }

    @Test
    void instanceWithoutPricesStopsAfterOneRoundWithoutAGain() {
        assertThat(createForecast(2, 0, 200, 50).computeSearchWork()).isPositive();
        assertThat(createForecast(3, 0, 200, 50, 200, 50).computeSearchWork()).isZero();
    }

    @Test
    void proofEndsNearItsEstimateOrAfterThreeRounds() {
        assertThat(createForecast(3, 300, 500, 50, 320, 50).needsProof(false)).isTrue();
        assertThat(createForecast(3, 300, 500, 50, 320, 270).needsProof(true)).isFalse();
        assertThat(createForecast(4, 300, 500, 50, 320, 50, 320, 55).needsProof(false))
                .isTrue();
        assertThat(createForecast(5, 300, 500, 50, 320, 50, 320, 55, 320, 60).needsProof(true))
                .isFalse();
    }

    @Test
    void repeatedRoundIsNotEndedByItsShortenedAttempt() {
        assertThat(createForecast(3, 200, 900, 100, 700, 100, 700, 100).computeSearchWork())
                .isPositive();
    }
}
