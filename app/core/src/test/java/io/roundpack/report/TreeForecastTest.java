package io.roundpack.report;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.roundpack.engine.RoundReport;
import io.roundpack.records.ledger.Manifest;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TreeForecastTest {
    @Test
    void remainingWorkIsConvertedAtTheSpeedOfTheRound() {
        Map<String, Object> fields = new HashMap<>();

        createForecast(100).orElseThrow().putFields(fields);

        assertThat(fields)
                .isEqualTo(Map.of(
                        "tree_done_estimate",
                        0.25,
                        "tree_worker_seconds_estimate",
                        6000.0,
                        "tree_seconds_estimate",
                        750.0));
    }

    @Test
    void provenRunHasNoForecast() {
        assertThat(createForecast(101)).isEmpty();
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = ';',
            value = {
                "0.999; 0.2; 99% done, 1 worker-seconds (1 s) left",
                "0.25; 5432; 25% done, 5,400 worker-seconds (12 min) left",
                "0; 1e35; 0% done, over 1,000,000,000 worker-seconds (over 1,000,000,000 h) left"
            })
    void progressLineIsMarkedAsAnEstimate(double doneShare, double workerSeconds, String expectedText) {
        assertThat(new TreeForecast(doneShare, workerSeconds, 8).formatBriefly())
                .isEqualTo("tree estimate: " + expectedText);
    }

    /** Returns the forecast after a round on 101 hosts whose workers ran at half the reference speed. */
    private static Optional<TreeForecast> createForecast(int lowerBound) {
        Manifest.Builder manifest = Manifest.newBuilder()
                .setIncumbentObjective(101)
                .setLowerBound(lowerBound)
                .setStateDigest(ByteString.copyFrom(new byte[32]));
        manifest.getEstimatesBuilder().setUsedTreeWork(1e12).setRemainingTreeWork(3e12);
        manifest.getTimingsBuilder()
                .setWorkerCount(8)
                .setWorkUnits(500_000_000_000L)
                .setTaskNanos(1_000_000_000_000L);
        return TreeForecast.fromRound(RoundReport.fromManifest(manifest.build()));
    }
}
