package io.roundpack.system.commands;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import io.roundpack.api.Run;
import io.roundpack.api.SolveOptions;
import io.roundpack.model.InputOptions;
import io.roundpack.model.input.WorkloadReader;
import io.roundpack.runtime.JavaCommand;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ForkJoinPool;
import org.junit.jupiter.api.Test;

class OccupiedCommonPoolTest extends CommandTestBase {
    /** Below 2, CompletableFuture does not use the common pool. */
    private static final int POOL_SIZE = 2;

    /** Solves two rounds while its own tasks block every thread of the common pool. */
    static final class Application {
        private Application() {}

        public static void main(String[] arguments) throws IOException, InterruptedException {
            CountDownLatch started = new CountDownLatch(POOL_SIZE);
            for (int index = 0; index < POOL_SIZE; index++) {
                ForkJoinPool.commonPool().execute(() -> {
                    started.countDown();
                    Uninterruptibles.awaitUninterruptibly(new CountDownLatch(1));
                });
            }
            started.await();
            SolveOptions options = new SolveOptions()
                    .setWorkerCount(2)
                    .setMaxRounds(2)
                    .setDeadline(Duration.ofMinutes(1))
                    .setPlanningOverride(planning -> planning.withBudgetRange(1, 1_000_000));
            try (Run run = Run.create(
                    WorkloadReader.readWorkload(Path.of(arguments[0]), InputOptions.NONE),
                    Path.of(arguments[1]),
                    options)) {
                System.out.println("round " + run.solve(round -> {}).lastRound().round());
            }
            System.out.println("workers " + ProcessHandle.current().children().count());
            System.out.println("submissions " + ForkJoinPool.commonPool().getQueuedSubmissionCount());
        }
    }

    @Test
    void aRunSearchesAndReleasesItsWorkersWithoutTheCommonPool() {
        List<String> command = JavaCommand.createCommand(
                Application.class,
                List.of(
                        "-XX:TieredStopAtLevel=1",
                        "-Djava.util.concurrent.ForkJoinPool.common.parallelism=" + POOL_SIZE));

        String text = harness.startProcess(command, harness.resolvePath("hard.vbp"), output)
                .expectExit(0)
                .readStdout();

        assertThat(text.lines()).contains("round 2", "workers 0", "submissions 0");
    }
}
