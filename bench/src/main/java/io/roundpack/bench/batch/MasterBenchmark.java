package io.roundpack.bench.batch;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.base.Stopwatch;
import com.google.common.io.MoreFiles;
import com.google.common.math.Quantiles;
import com.google.common.net.HostAndPort;
import io.grpc.Server;
import io.roundpack.batch.cluster.master.BatchMaster;
import io.roundpack.batch.cluster.scheduler.SchedulerOptions;
import io.roundpack.batch.cluster.worker.Worker;
import io.roundpack.batch.cluster.worker.WorkerOptions;
import io.roundpack.rpc.Credentials;
import io.roundpack.rpc.Rpc;
import io.roundpack.runtime.JavaCommand;
import io.roundpack.runtime.Logging;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/**
 * Measures the CPU time that a real batch master spends on tasks that compute nothing. The workers are real too, and
 * connect over TLS on loopback from a second process.
 */
@Command(name = "bench/java batch.MasterBenchmark", mixinStandardHelpOptions = true, showDefaultValues = true)
public final class MasterBenchmark implements Callable<Integer> {
    private static final HostAndPort ANY_PORT = HostAndPort.fromParts("127.0.0.1", 0);
    private static final Duration TIME_LIMIT = Duration.ofMinutes(5);

    @Option(names = "--workers", defaultValue = "1000")
    private int workerCount;

    @Option(names = "--slots-per-worker", defaultValue = "2")
    private int slotsPerWorker;

    @Option(names = "--tasks-per-job", defaultValue = "20000")
    private int taskCount;

    @Option(names = "--owners", defaultValue = "1", description = "Each submits its jobs concurrently with the others.")
    private int ownerCount;

    @Option(names = "--jobs", defaultValue = "10", description = "Per owner, after as many to warm up.")
    private int jobCount;

    @Option(names = "--input-bytes", defaultValue = "1000", description = "The size of each job's new shared input.")
    private int inputByteCount;

    private final AtomicInteger nextRound = new AtomicInteger();

    /** The second process. Its arguments are the master, the credentials, the workers and the slots of each. */
    public static final class Workers {
        private Workers() {}

        public static void main(String[] arguments) throws IOException {
            Logging.redirectLog(OutputStream.nullOutputStream());
            Credentials credentials = Credentials.readFiles(Path.of(arguments[1]));
            for (int index = 0; index < Integer.parseInt(arguments[2]); index++) {
                WorkerOptions options = new WorkerOptions(
                        "worker-" + index,
                        List.of(HostAndPort.fromString(arguments[0])),
                        Integer.parseInt(arguments[3]),
                        Optional.empty());
                Worker.start(options, credentials, new SyntheticWorkload(0, 0, List.of(), 0, 0), () -> {});
            }
            System.in.transferTo(OutputStream.nullOutputStream());
        }
    }

    public static void main(String[] arguments) {
        Logging.redirectLog(OutputStream.nullOutputStream());
        System.exit(new CommandLine(new MasterBenchmark()).execute(arguments));
    }

    @Override
    public Integer call() throws Exception {
        Path directory = Files.createTempDirectory("master-benchmark");
        try (BatchMaster master = new BatchMaster(SchedulerOptions.DEFAULT)) {
            Server server = Rpc.startServer(ANY_PORT, Credentials.generateFiles(directory), master.getServices());
            List<String> command = new ArrayList<>(JavaCommand.createCommand(Workers.class, List.of()));
            command.addAll(List.of(
                    "127.0.0.1:" + server.getPort(), directory.toString(), "" + workerCount, "" + slotsPerWorker));
            Process workers = new ProcessBuilder(command).start();
            while (master.getWorkerCount() < workerCount * slotsPerWorker) {
                checkState(!workers.waitFor(100, TimeUnit.MILLISECONDS), "The worker process has exited.");
            }
            runJobs(master);
            measureJobs(master);
            workers.destroy();
        } finally {
            MoreFiles.deleteRecursively(directory);
        }
        return 0;
    }

    private void measureJobs(BatchMaster master) throws Exception {
        long schedulerStartNanos = sumCpuNanos("batch-scheduler");
        long allStartNanos = sumCpuNanos("");
        Stopwatch wallTime = Stopwatch.createStarted();
        List<Long> jobMillis = runJobs(master);
        double totalTaskCount = (double) ownerCount * jobCount * taskCount;
        System.out.printf(
                Locale.ROOT,
                "per task: scheduler thread %.1f us, all threads %.1f us; %.0f tasks/s; median job %.0f ms%n",
                (sumCpuNanos("batch-scheduler") - schedulerStartNanos) / 1e3 / totalTaskCount,
                (sumCpuNanos("") - allStartNanos) / 1e3 / totalTaskCount,
                totalTaskCount / (wallTime.elapsed().toNanos() / 1e9),
                Quantiles.median().compute(jobMillis));
    }

    /** Returns the duration of each job in milliseconds. */
    private List<Long> runJobs(BatchMaster master) throws Exception {
        SyntheticWorkload workload =
                new SyntheticWorkload(taskCount, 0.01, SyntheticWorkload.ONE_TASK_PER_SLOT, inputByteCount, 0);
        List<Long> jobMillis = Collections.synchronizedList(new ArrayList<>());
        List<Callable<Boolean>> owners = new ArrayList<>();
        for (int index = 0; index < ownerCount; index++) {
            String owner = "owner-" + index;
            owners.add(() -> {
                for (int job = 0; job < jobCount; job++) {
                    jobMillis.add(master.runJob(workload.createJob(owner, nextRound.getAndIncrement(), TIME_LIMIT))
                            .elapsed()
                            .toMillis());
                }
                return true;
            });
        }
        ExecutorService executor = Executors.newCachedThreadPool();
        for (Future<Boolean> owner : executor.invokeAll(owners)) {
            owner.get();
        }
        return jobMillis;
    }

    /** Excludes the compiler and the collector, which are not Java threads. */
    private static long sumCpuNanos(String threadNamePrefix) {
        ThreadMXBean threads = ManagementFactory.getThreadMXBean();
        return Thread.getAllStackTraces().keySet().stream()
                .filter(thread -> thread.getName().startsWith(threadNamePrefix))
                .mapToLong(thread -> Math.max(0, threads.getThreadCpuTime(thread.getId())))
                .sum();
    }
}
