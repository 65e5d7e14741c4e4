package io.roundpack.batch.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import io.roundpack.batch.Job;
import io.roundpack.batch.TaskOutput;
import io.roundpack.batch.cluster.local.LocalCluster;
import io.roundpack.batch.cluster.local.LocalClusterOptions;
import io.roundpack.batch.cluster.local.LocalWorkerProcess;
import io.roundpack.batch.cluster.local.WorkerJvm;
import io.roundpack.batch.cluster.scheduler.SchedulerOptions;
import io.roundpack.store.BlobReader;
import java.io.IOException;
import java.lang.ref.Reference;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(180)
class LocalClusterTest {
    private static final Duration TIMEOUT = Duration.ofMinutes(2);
    private static final long HEAP_BYTES_PER_SLOT = 64 << 20;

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
    void theOnlyWorkerProcessIsReplacedIfItHangs() throws Exception {
        Job job = WordCount.createJob(1, 8, TIMEOUT);
        try (LocalCluster cluster = startCluster(directory, 2)) {
            WordCount.assertComplete(job, cluster.runJob(job));
            ProcessHandle worker =
                    Iterables.getOnlyElement(ProcessHandle.current().children().toList());
            assertThat(new ProcessBuilder("bash", "-c", "kill -STOP " + worker.pid())
                            .start()
                            .waitFor())
                    .isZero();

            WordCount.assertComplete(job, cluster.runJob(job));

            assertThat(worker.isAlive()).isFalse();
        }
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

    @Test
    void aWorkerThatCannotStartFailsTheJobWithItsOutput() throws Exception {
        try (LocalCluster cluster = startCluster(directory, 2, 1L << 40, WordCount.class, "-XX:+NoSuchOption")) {
            assertThatThrownBy(() -> cluster.runJob(WordCount.createJob(1, 2, Duration.ofHours(1))))
                    .isInstanceOf(IOException.class)
                    .hasMessageContainingAll("cannot start", "Unrecognized VM option 'NoSuchOption'");
        }
    }

    @Test
    void aWorkerThatRunsOutOfMetaspaceFailsTheJobWithThatCause() throws Exception {
        try (LocalCluster cluster = startCluster(directory, 1, 1L << 40, WordCount.class, "-XX:MaxMetaspaceSize=2m")) {
            assertThatThrownBy(() -> cluster.runJob(WordCount.createJob(1, 1, Duration.ofHours(1))))
                    .hasMessageContaining("ran out of Metaspace");
        }
    }

    @Test
    void workersThatRunOutOfHeapRestartWithMore() throws Exception {
        Job job = WordCount.createJob(1, 1, TIMEOUT);
        try (LocalCluster cluster = startCluster(directory, 1, 1L << 40, LargeWordCount.class)) {
            WordCount.assertComplete(job, cluster.runJob(job));
        }
        assertThat(directory.resolve("workers.log")).content().contains("OutOfMemoryError");
    }

    @Test
    void workersKeepTheirLogIfItsDirectoryIsMoved() throws Exception {
        Path logDirectory = Files.createDirectory(directory.resolve("logs"));
        Path moved = directory.resolve("moved");
        try (LocalCluster cluster = LocalCluster.create(
                createOptions(logDirectory, 1, 1L << 40, WordCount.class, "-XX:+NoSuchOption"),
                SchedulerOptions.DEFAULT,
                CompletableFuture.completedFuture(Optional.empty()))) {
            Files.move(logDirectory, moved);
            Files.createFile(Files.createDirectory(logDirectory).resolve("workers.log"));

            assertThatThrownBy(() -> cluster.runJob(WordCount.createJob(1, 1, Duration.ofHours(1))))
                    .hasMessageContaining("cannot start");
        }
        assertThat(logDirectory.resolve("workers.log")).isEmptyFile();
        assertThat(moved.resolve("workers.log")).content().contains("NoSuchOption");
    }

    @Test
    void aTaskThatExceedsTheMachinesMemoryFailsTheJob() throws Exception {
        try (LocalCluster cluster = startCluster(directory, 1, HEAP_BYTES_PER_SLOT, LargeWordCount.class)) {
            assertThatThrownBy(() -> cluster.runJob(WordCount.createJob(1, 1, Duration.ofHours(1))))
                    .hasMessageContaining("ran out of heap with 64 MiB");
        }
    }

    @Test
    void aStandbyJvmBecomesTheFirstWorker() throws Exception {
        WorkerJvm standby = startJvm(HEAP_BYTES_PER_SLOT);
        assertThat(runJobWithStandby(standby))
                .containsExactly("local-" + standby.process().pid());
        assertThat(standby.process().isAlive()).isFalse();
    }

    @ParameterizedTest
    @ValueSource(longs = {HEAP_BYTES_PER_SLOT / 2, 2 * HEAP_BYTES_PER_SLOT})
    void aStandbyJvmWithAnotherHeapSizeIsReplaced(long heapBytes) throws Exception {
        WorkerJvm standby = startJvm(heapBytes);
        assertThat(runJobWithStandby(standby))
                .hasSize(1)
                .doesNotContain("local-" + standby.process().pid());
        assertThat(standby.process().isAlive()).isFalse();
    }

    private static WorkerJvm startJvm(long heapBytes) throws IOException {
        return WorkerJvm.start(createCommand(WordCount.class, List.of("-Xmx" + heapBytes)), heapBytes);
    }

    /** Returns the names of the workers. */
    private List<String> runJobWithStandby(WorkerJvm standby) throws Exception {
        Job job = WordCount.createJob(1, 1, TIMEOUT);
        try (LocalCluster cluster = LocalCluster.create(
                createOptions(directory, 1, 2 * HEAP_BYTES_PER_SLOT, WordCount.class),
                SchedulerOptions.DEFAULT,
                CompletableFuture.completedFuture(Optional.of(standby)))) {
            WordCount.assertComplete(job, cluster.runJob(job));
            return cluster.getStatus().workers().stream()
                    .map(worker -> worker.name())
                    .toList();
        }
    }

    @Test
    void memoryBoundsThePool() throws Exception {
        try (LocalCluster cluster = startCluster(directory, 8, 2 * HEAP_BYTES_PER_SLOT - 1, WordCount.class)) {
            assertThat(cluster.getWorkerCount()).isEqualTo(1);
        }
    }

    /** Each task needs more heap than a slot initially has. */
    static final class LargeWordCount extends WordCount {
        public static void main(String[] arguments) throws IOException {
            LocalWorkerProcess.runWorker(LargeWordCount::new);
        }

        @Override
        public TaskOutput runTask(ByteString input, BlobReader sharedInputs) throws IOException, InterruptedException {
            Reference.reachabilityFence(new byte[(int) HEAP_BYTES_PER_SLOT]);
            return super.runTask(input, sharedInputs);
        }
    }

    private static LocalCluster startCluster(Path logDirectory, int maxWorkerCount) throws IOException {
        return startCluster(logDirectory, maxWorkerCount, 1L << 40, WordCount.class);
    }

    private static LocalCluster startCluster(
            Path logDirectory, int maxWorkerCount, long totalHeapBytes, Class<?> mainClass, String... jvmOptions)
            throws IOException {
        return LocalCluster.start(
                createOptions(logDirectory, maxWorkerCount, totalHeapBytes, mainClass, jvmOptions),
                SchedulerOptions.DEFAULT);
    }

    private static LocalClusterOptions createOptions(
            Path logDirectory, int maxWorkerCount, long totalHeapBytes, Class<?> mainClass, String... jvmOptions) {
        return new LocalClusterOptions(
                heapBytes -> createCommand(
                        mainClass, Lists.asList("-Xmx" + heapBytes, "-XX:+ExitOnOutOfMemoryError", jvmOptions)),
                maxWorkerCount,
                HEAP_BYTES_PER_SLOT,
                totalHeapBytes,
                logDirectory.resolve("workers.log"));
    }

    private static List<String> createCommand(Class<?> mainClass, List<String> jvmOptions) {
        return ImmutableList.<String>builder()
                .add(ProcessHandle.current().info().command().orElseThrow())
                .addAll(jvmOptions)
                .add("-cp", System.getProperty("java.class.path"), mainClass.getName())
                .build();
    }
}
