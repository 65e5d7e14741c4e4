package io.roundpack.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.roundpack.model.input.WorkloadReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.FutureTask;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FleetThreadTest extends SingleMasterTestBase {
    private static final int CLUSTER_COUNT = 40;
    private static final int MAX_ACTIVE_COUNT = 8;

    FleetThreadTest(@TempDir Path parent) throws IOException {
        super(parent);
    }

    @Test
    void aRunThatWaitsForWorkersNeedsNoThread() throws Exception {
        Path input = Files.writeString(
                harness.resolvePath("vms.csv"),
                IntStream.range(0, CLUSTER_COUNT)
                        .mapToObj(index -> "a#,6,c#\nb#,6,c#\nc#,7,c#\nd#,7,c#\n".replace("#", String.valueOf(index)))
                        .collect(Collectors.joining("", "name,cpu,cluster\n", "")));
        SolveOptions options = new SolveOptions().setBackend(proxy.getBackend()).setClusterRequired(true);
        long threadCount;
        try (FleetRun fleet = FleetRun.create(WorkloadReader.readFleet(input, HOST), directory, options)) {
            FutureTask<FleetResult> result = new FutureTask<>(
                    () -> fleet.solve(name -> round -> {}, fleet.createOutputDelay(), MAX_ACTIVE_COUNT));
            new Thread(result).start();
            await().atMost(Duration.ofMinutes(2)).until(() -> client.listRuns().size() == CLUSTER_COUNT);
            threadCount = Thread.getAllStackTraces().values().stream()
                    .filter(frames -> Arrays.stream(frames)
                            .anyMatch(frame -> frame.getClassName().equals(Run.class.getName())))
                    .count();
            fleet.cancel();
            result.get();
        }

        assertThat(threadCount).as("the threads that wait for a run").isLessThanOrEqualTo(2L * MAX_ACTIVE_COUNT);
    }
}
