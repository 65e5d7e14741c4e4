package io.roundpack.apply;

import static org.assertj.core.api.Assertions.assertThat;

import io.roundpack.api.SolveOptions;
import io.roundpack.formats.output.ApplyResult;
import io.roundpack.model.MoveDurations;
import io.roundpack.model.MoveSchedule;
import io.roundpack.model.Outcome;
import io.roundpack.model.ScheduleLimits;
import io.roundpack.result.VerifiedResult;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.Random;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(300)
class WindowFitTest {
    private static final long LINK_SPEED = 125_000_000;

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 14})
    void atTheEstimatedSpeedsAPlanFitsEachWindowThatHoldsItsEstimate(int seed, @TempDir Path directory)
            throws IOException, InterruptedException {
        Random random = new Random(new Random(seed).nextLong());
        SimulatedPlatform platform = new SimulatedPlatform();
        for (int host = 0; host < 12; host++) {
            platform.addHost("host" + host).memory = 160;
            for (int count = 2 + random.nextInt(4); count > 0; count--) {
                platform.addVm("vm" + platform.vms.size(), "host" + host, 1 << random.nextInt(6));
            }
        }
        ScheduleLimits limits = new ScheduleLimits(
                Optional.of(Duration.ofSeconds(900 + random.nextInt(900))),
                seed % 2 == 0 ? OptionalInt.empty() : OptionalInt.of(3),
                OptionalLong.of(LINK_SPEED));
        assertThat(Nights.solveNight(platform, directory, Nights.INPUT, new SolveOptions().setScheduleLimits(limits)))
                .isEqualTo(Outcome.EXECUTABLE);
        BoundResults results = BoundResults.readResults(Nights.getRunDirectory(directory));
        VerifiedResult result = results.executableResults().get(0);
        Duration estimate =
                MoveSchedule.fromPlan(result.result().plan(), limits).getDuration();

        for (int slackSeconds : new int[] {0, 100, 1000, 2500}) {
            Duration window = estimate.plusSeconds(slackSeconds);
            TimedExecution execution = new TimedExecution();
            ApplyResult.Cluster cluster = execution.executePlan(
                    result,
                    new ApplyOptions().setWindow(window),
                    new DriverPlatform(
                            platform.connect(),
                            results.inventoryOptions(),
                            directory,
                            new FailureFiles(directory.resolve("failures")),
                            Duration.ZERO),
                    move -> new MoveDurations.Copy<>(
                            1024 * platform.getVm(move.vmId()).memory,
                            move.fromHost(),
                            LINK_SPEED,
                            move.toHost(),
                            LINK_SPEED));

            assertThat(cluster.problems())
                    .as("problems with the window %s", window)
                    .isEmpty();
            assertThat(cluster.poweredOffHosts()).isNotEmpty();
            assertThat(execution.getElapsedTime()).isLessThanOrEqualTo(window);
        }
    }
}
