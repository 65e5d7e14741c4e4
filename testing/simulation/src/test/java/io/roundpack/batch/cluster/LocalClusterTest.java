package io.roundpack.batch.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.roundpack.batch.Job;
import io.roundpack.batch.cluster.local.LocalCluster;
import io.roundpack.batch.cluster.local.LocalClusterOptions;
import io.roundpack.batch.cluster.scheduler.SchedulerOptions;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(180)
class LocalClusterTest {
    private static final Duration TIMEOUT = Duration.ofMinutes(2);

    @TempDir
    private Path directory;

    /** Runs a job on a local cluster, prints its status and waits to be killed. */
    static final class ParentProcess {
        public static void main(String[] arguments) throws IOException, InterruptedException {
            System.out.println(startCluster(Path.of(arguments[0]), 2)
                    .runJob(WordCount.createJob(1, 2, TIMEOUT))
                    .status());
            System.in.read();
        }
    }

    @Test
    void killedWorkerProcessesAreReplacedAndCloseEndsThemAll() throws Exception {
        Job job = WordCount.createJob(1, 8, TIMEOUT);
        try (LocalCluster cluster = startCluster(directory, 2)) {
            WordCount.assertComplete(job, cluster.runJob(job));
            List<ProcessHandle> workers = ProcessHandle.current().children().toList();
            assertThat(workers).isNotEmpty();

            workers.forEach(ProcessHandle::destroyForcibly);

            WordCount.assertComplete(job, cluster.runJob(job));
        }
        assertThat(ProcessHandle.current().children()).isEmpty();
    }

    @Test
    void aSmallJobStartsFewProcessesAndTheCoresBoundThePool() throws Exception {
        Job job = WordCount.createJob(1, 1, TIMEOUT);
        try (LocalCluster cluster = startCluster(directory, 100_000)) {
            WordCount.assertComplete(job, cluster.runJob(job));

            assertThat(ProcessHandle.current().children()).hasSizeBetween(1, 2);
            assertThat(cluster.getWorkerCount())
                    .isBetween(1, Runtime.getRuntime().availableProcessors());
        }
    }

    @Test
    void workersExitWhenTheirParentIsKilled() throws Exception {
        Process parent = new ProcessBuilder(
                        ProcessHandle.current().info().command().orElseThrow(),
                        "-cp",
                        System.getProperty("java.class.path"),
                        ParentProcess.class.getName(),
                        directory.toString())
                .redirectError(ProcessBuilder.Redirect.DISCARD)
                .start();
        List<ProcessHandle> workers;
        try {
            assertThat(parent.inputReader().readLine()).isEqualTo("COMPLETE");
            workers = parent.children().toList();
        } finally {
            parent.toHandle().destroyForcibly();
        }

        assertThat(workers).isNotEmpty();
        // An orphan that init has not reaped counts as alive, but has no command.
        await().atMost(TIMEOUT)
                .until(() -> workers.stream()
                        .allMatch(worker -> worker.info().command().isEmpty()));
    }

    private static LocalCluster startCluster(Path logDirectory, int maxWorkerCount) throws IOException {
        return LocalCluster.start(
                new LocalClusterOptions(
                        WordCount.class, List.of(), maxWorkerCount, 64 << 20, logDirectory.resolve("workers.log")),
                SchedulerOptions.DEFAULT);
    }
}
