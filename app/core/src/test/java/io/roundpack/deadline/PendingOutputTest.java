package io.roundpack.deadline;

import static java.util.concurrent.TimeUnit.DAYS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.Deadline;
import io.roundpack.api.Run;
import io.roundpack.api.SolveOptions;
import io.roundpack.engine.StopReason;
import io.roundpack.model.InputOptions;
import io.roundpack.model.Workload;
import io.roundpack.model.input.WorkloadReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PendingOutputTest {
    /** No run of another test is due then. */
    private final Deadline deadline = Deadline.after(777, DAYS);

    @Test
    void onlyOpenOutputsWithANearbyDeadlineShareTheCores() {
        registerOutput(0).close();
        try (PendingOutput own = registerOutput(0);
                PendingOutput earlier = registerOutput(-5);
                PendingOutput later = registerOutput(5);
                PendingOutput distant = registerOutput(60)) {
            assertThat(own.estimateDelay(4)).isEqualTo(Duration.ofSeconds(3));
            assertThat(earlier.estimateDelay(1)).isEqualTo(later.estimateDelay(1));
            assertThat(distant.estimateDelay(1)).isZero();
        }
    }

    @ParameterizedTest
    @CsvSource({"0, OPTIMAL", "555, DEADLINE_WITHOUT_SEARCH"})
    void runReservesTheTimeOfOtherOutputs(int daysPerCore, StopReason expectedReason, @TempDir Path parent)
            throws Exception {
        // Round 0 proves no bound of 4 hosts.
        Workload workload = WorkloadReader.readFleet(
                        Files.writeString(parent.resolve("vms.csv"), "name,cpu\na,6\nb,6\nc,7\nd,7\n"),
                        InputOptions.forHost(Map.of("cpu", "10")))
                .get(0);
        SolveOptions options = new SolveOptions().setWorkerCount(1).setDeadline(Duration.ofDays(555));
        PendingOutput other = PendingOutput.registerOutput(
                Deadline.after(555, DAYS),
                Duration.ofDays(daysPerCore).multipliedBy(Runtime.getRuntime().availableProcessors()));
        try (other;
                Run run = Run.create(workload, parent.resolve("run"), options)) {
            assertThat(run.solve(round -> {}).stop().reason()).isEqualTo(expectedReason);
        }
    }

    private PendingOutput registerOutput(int offsetSeconds) {
        return PendingOutput.registerOutput(deadline.offset(offsetSeconds, SECONDS), Duration.ofSeconds(6));
    }
}
