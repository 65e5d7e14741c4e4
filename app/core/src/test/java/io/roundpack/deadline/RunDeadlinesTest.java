package io.roundpack.deadline;

import static java.time.Duration.ofSeconds;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.Deadline;
import io.roundpack.model.InputOptions;
import io.roundpack.model.Workload;
import io.roundpack.model.input.WorkloadReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RunDeadlinesTest {
    private static final Deadline.Ticker FIXED_TICKER = new Deadline.Ticker() {
        @Override
        public long nanoTime() {
            return 0;
        }
    };

    @TempDir
    private Path directory;

    @ParameterizedTest
    @ValueSource(ints = {1, 60})
    void aLateRunHasNoTimeForItsFallback(int elapsedSeconds) {
        assertThat(createDeadlines(-elapsedSeconds, 0).getFallbackTime()).isZero();
    }

    @Test
    void aResultThatIsCollectedAfterTheDeadlineHasAnAllowance() {
        Deadline deadline = Deadline.after(-60, SECONDS);
        RunDeadlines deadlines = new RunDeadlines(deadline, deadline, deadline, Duration.ofDays(1));

        assertThat(RunDeadlines.LATE_SPARE_TIME).isEqualTo(ofSeconds(20));
        assertThat(deadlines.extendTo(Duration.ofHours(3)).getFallbackTime())
                .isBetween(Duration.ofMinutes(50), Duration.ofHours(1));
    }

    @Test
    void theFallbackLeavesTheTimeOfTheOutput() {
        assertThat(createDeadlines(30, 5).getFallbackTime()).isEqualTo(ofSeconds(10));
        assertThat(createDeadlines(30, 26).getFallbackTime()).isEqualTo(ofSeconds(4));
        assertThat(createDeadlines(30, 31).getFallbackTime()).isZero();
    }

    @Test
    void writesThatFitTheReserveDoNotShortenTheSearch() {
        RunDeadlines deadlines = createDeadlines(30, 1);

        assertThat(deadlines.reserveTime(ofSeconds(1)).search()).isEqualTo(deadlines.search());
    }

    @ParameterizedTest
    @ValueSource(ints = {5, 25, 100})
    void theReserveCoversSlowWritesWhateverShareOfTheDeadlineTheyTake(int writeSeconds) {
        RunDeadlines deadlines = createDeadlines(30, 1).reserveTime(ofSeconds(writeSeconds));

        assertThat(deadlines.cutoff().timeRemaining(SECONDS)).isLessThanOrEqualTo(30 - 1 - writeSeconds);
        assertThat(deadlines.search()).isEqualTo(deadlines.cutoff().offset(-1, SECONDS));
        assertThat(deadlines.result().timeRemaining(SECONDS)).isEqualTo(30);
    }

    @Test
    void theReserveOfALargeInputGrowsWithItsStartUp() throws IOException {
        Workload workload = readWorkload(2000, 400);
        long deadlineMillis = System.currentTimeMillis() + 60_000;

        RunDeadlines deadlines =
                RunDeadlines.create(deadlineMillis, workload, ofSeconds(20)).reserveTime(Duration.ZERO);

        assertThat(deadlines.cutoff()).isLessThan(deadlines.result().offset(-30, SECONDS));
    }

    @Test
    void aLongStartUpDoesNotEnlargeTheEstimateOfASmallInput() throws IOException {
        assertThat(RunDeadlines.create(System.currentTimeMillis(), readWorkload(100, 2), ofSeconds(20))
                        .outputTime())
                .isLessThan(Duration.ofMillis(100));
    }

    private Workload readWorkload(int vmCount, int groupCount) throws IOException {
        List<String> lines = new ArrayList<>(List.of("name,cpu,current_host,anti_affinity_group"));
        for (int index = 0; index < vmCount; index++) {
            int firstGroup = index % 7;
            String groups = IntStream.range(firstGroup, firstGroup + groupCount)
                    .mapToObj(group -> "g" + group)
                    .collect(Collectors.joining(";"));
            lines.add("vm%d,1,h%d,%s".formatted(index, index / 2, groups));
        }
        return WorkloadReader.readWorkload(
                Files.write(directory.resolve("vms.csv"), lines), InputOptions.forHost(Map.of("cpu", "10")));
    }

    /** The cutoff is 3 s before the result, and the search ends 1 s earlier. */
    private static RunDeadlines createDeadlines(int remainingSeconds, int outputSeconds) {
        Deadline result = Deadline.after(remainingSeconds, SECONDS, FIXED_TICKER);
        return new RunDeadlines(
                result.offset(-4, SECONDS), result.offset(-3, SECONDS), result, ofSeconds(outputSeconds));
    }
}
