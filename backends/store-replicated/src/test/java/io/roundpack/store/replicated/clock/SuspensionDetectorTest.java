package io.roundpack.store.replicated.clock;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.util.Optional;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class SuspensionDetectorTest {
    private long wallMillis;
    private long uptimeMillis;
    private long monotonicMillis;
    private int readCount;
    private Runnable readListener = () -> {};

    @ParameterizedTest
    @CsvSource({
        "9000, 9000, 1000, 8000",
        "9000, 5000, 0, 5000",
        "9000, 9000, 9000, 0",
        "9000, 0, 0, 0",
        "0, 9000, 0, 0",
        "-9000, 1000, 1000, 0"
    })
    void onlyTimeThatBothOtherClocksShowIsASuspension(
            long wallStep, long uptimeStep, long monotonicStep, long expectedMillis) {
        SuspensionDetector detector = createDetector();

        advanceClocks(wallStep, uptimeStep, monotonicStep);

        assertThat(detector.pollSuspendedMillis()).isEqualTo(expectedMillis);
        assertThat(detector.pollSuspendedMillis()).isZero();
    }

    @Test
    void separateStepsDoNotConfirmEachOther() {
        SuspensionDetector detector = createDetector();
        advanceClocks(1000, 9000, 1000);
        assertThat(detector.pollSuspendedMillis()).isZero();
        advanceClocks(9000, 1000, 1000);
        assertThat(detector.pollSuspendedMillis()).isZero();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void pauseAndSuspensionAreDistinguishedBetweenAnyTwoReadings(boolean isSuspension) {
        for (int index = 0; index < 8; index++) {
            SuspensionDetector detector = createDetector();
            int readIndex = readCount + index;
            readListener = () -> {
                if (readCount == readIndex) {
                    advanceClocks(9000, 9000, isSuspension ? 0 : 9000);
                }
            };

            long suspendedMillis = 0;
            for (int pollCount = 0; pollCount < 3; pollCount++) {
                advanceClocks(1000, 1000, 1000);
                suspendedMillis += detector.pollSuspendedMillis();
            }

            assertThat(suspendedMillis).as("reading %s", index).isEqualTo(isSuspension ? 9000 : 0);
        }
    }

    private void advanceClocks(long wallStep, long uptimeStep, long monotonicStep) {
        wallMillis += wallStep;
        uptimeMillis += uptimeStep;
        monotonicMillis += monotonicStep;
    }

    private SuspensionDetector createDetector() {
        return new SuspensionDetector(
                () -> Instant.ofEpochMilli(readClock(() -> wallMillis)),
                () -> Optional.of(new Uptime("boot", readClock(() -> uptimeMillis))),
                () -> readClock(() -> monotonicMillis));
    }

    private long readClock(LongSupplier clock) {
        readListener.run();
        readCount++;
        return clock.getAsLong();
    }
}
