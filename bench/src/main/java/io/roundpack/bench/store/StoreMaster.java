package io.roundpack.bench.store;

import com.google.common.math.Quantiles;
import com.google.common.net.HostAndPort;
import com.google.common.util.concurrent.RateLimiter;
import io.roundpack.rpc.Credentials;
import io.roundpack.rpc.Rpc;
import io.roundpack.runtime.Logging;
import io.roundpack.store.replicated.LeadershipListener;
import io.roundpack.store.replicated.Replica;
import io.roundpack.store.replicated.ReplicaOptions;
import io.roundpack.store.replicated.ReplicaOptions.StartMode;
import io.roundpack.store.replicated.catalog.RunInfo;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import picocli.CommandLine;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** One process of {@link StoreBenchmark}. The first leader reports its throughput, and the next one its recovery. */
public final class StoreMaster implements Callable<Integer> {
    static final int MASTER_COUNT = 3;
    static final int RECOVERY_REPORT_COUNT = 3;

    /** The options that {@link StoreBenchmark} passes on. */
    static final class Load {
        @Option(names = "--callers", defaultValue = "256", description = "Threads that each run one night at a time.")
        private int callerCount;

        @Option(names = "--rate", defaultValue = "1000000", description = "The most nights per second.")
        private double nightsPerSecond;

        @Option(names = "--seconds", defaultValue = "15", description = "Measured, after twice as many to warm up.")
        private int seconds;

        @Option(names = "--definition-bytes", defaultValue = "169000")
        private int definitionBytes;

        @Option(names = "--open-runs", defaultValue = "0", description = "Runs that stay open beside the load.")
        private int openRunCount;

        @Option(names = "--port", defaultValue = "7490", description = "The first of three ports.")
        private int firstPort;
    }

    @FunctionalInterface
    private interface StoreCalls {
        void makeCalls() throws IOException;
    }

    @Parameters(index = "0")
    private Path directory;

    @Parameters(index = "1")
    private int masterIndex;

    @Mixin
    private Load load;

    private final Queue<Long> nightMillis = new ConcurrentLinkedQueue<>();
    private final AtomicInteger errorCount = new AtomicInteger();

    public static void main(String[] arguments) {
        Logging.redirectLog(OutputStream.nullOutputStream());
        System.exit(new CommandLine(new StoreMaster())
                .setUnmatchedArgumentsAllowed(true)
                .execute(arguments));
    }

    @Override
    public Integer call() throws IOException, InterruptedException {
        List<HostAndPort> addresses = IntStream.range(0, MASTER_COUNT)
                .mapToObj(index -> HostAndPort.fromParts("127.0.0.1", load.firstPort + index))
                .toList();
        Credentials credentials = Credentials.readFiles(directory);
        Replica replica = Replica.open(
                new ReplicaOptions(
                        directory.resolve("master-" + masterIndex), addresses, masterIndex, StartMode.CREATE),
                credentials);
        Rpc.startServer(addresses.get(masterIndex), credentials, List.of(replica.getService()));
        CountDownLatch elected = new CountDownLatch(1);
        replica.start(new LeadershipListener() {
            @Override
            public void onLeadershipGained(long term) {
                elected.countDown();
            }

            @Override
            public void onLeadershipLost() {
                System.err.println("Master " + masterIndex + " has lost its leadership.");
            }
        });
        elected.await();

        NightCalls night = new NightCalls(replica.getCatalog(), load.definitionBytes);
        ExecutorService callers = Executors.newFixedThreadPool(load.callerCount);
        List<RunInfo> openRuns = night.catalog().listOpenRuns();
        if (openRuns.isEmpty()) {
            measureThroughput(replica, night, callers);
        } else {
            resumeRuns(openRuns, night, callers);
        }
        System.in.transferTo(OutputStream.nullOutputStream());
        return 0;
    }

    private void measureThroughput(Replica replica, NightCalls night, ExecutorService callers)
            throws InterruptedException {
        for (int count = 0; count < load.openRunCount; count++) {
            callers.execute(() -> countErrors(() -> night.driveRun(night.createRun(), 1)));
        }
        RateLimiter limiter = RateLimiter.create(load.nightsPerSecond);
        for (int count = 0; count < load.callerCount; count++) {
            callers.execute(() -> runNights(night, limiter));
        }
        TimeUnit.SECONDS.sleep(2L * load.seconds);
        nightMillis.clear();
        long startIndex = replica.getStatus().appliedIndex();
        long startCpuNanos = readCpuNanos();
        TimeUnit.SECONDS.sleep(load.seconds);
        List<Long> millis = new ArrayList<>(nightMillis);
        double nightCount = millis.size();
        Map<Integer, Double> percentiles = millis.isEmpty()
                ? Map.of()
                : Quantiles.percentiles().indexes(50, 99).compute(millis);
        System.out.printf(
                Locale.ROOT,
                "%.0f nights/s; per night: %.2f ms of leader CPU, %.2f log entries, p50 %.0f ms, p99 %.0f ms; %d errors%n",
                nightCount / load.seconds,
                (readCpuNanos() - startCpuNanos) / 1e6 / nightCount,
                (replica.getStatus().appliedIndex() - startIndex) / nightCount,
                percentiles.getOrDefault(50, Double.NaN),
                percentiles.getOrDefault(99, Double.NaN),
                errorCount.get());
    }

    private void runNights(NightCalls night, RateLimiter limiter) {
        while (true) {
            limiter.acquire();
            long startNanos = System.nanoTime();
            countErrors(() -> {
                night.runNight();
                nightMillis.add(TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos));
            });
        }
    }

    private void resumeRuns(List<RunInfo> runs, NightCalls night, ExecutorService callers) throws InterruptedException {
        System.out.println("new leader");
        AtomicBoolean committed = new AtomicBoolean();
        for (RunInfo run : runs) {
            callers.execute(() -> countErrors(() -> {
                night.driveRun(run, 1);
                if (!committed.getAndSet(true)) {
                    System.out.println("first commit");
                }
            }));
        }
        callers.shutdown();
        callers.awaitTermination(1, TimeUnit.HOURS);
        System.out.println("a commit in each of " + runs.size() + " open runs, with " + errorCount + " errors,");
    }

    private void countErrors(StoreCalls calls) {
        try {
            calls.makeCalls();
        } catch (IOException e) {
            if (errorCount.getAndIncrement() == 0) {
                System.err.println("The first error: " + e);
            }
        }
    }

    /** Includes the compiler, the collector and the kernel. */
    private static long readCpuNanos() {
        return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos();
    }
}
