package io.roundpack.bench.store;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.roundpack.rpc.Credentials;
import io.roundpack.runtime.JavaCommand;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Callable;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/**
 * Measures the replicated store alone: three master processes with TLS on loopback, whose leader makes the calls of
 * easy nights. It can then fail the leader under that load, and time the recovery of a follower that has never led.
 */
@Command(name = "bench/java store.StoreBenchmark", mixinStandardHelpOptions = true, showDefaultValues = true)
public final class StoreBenchmark implements Callable<Integer> {
    private static final long REPORT_TIMEOUT_MINUTES = 10;

    /** The signal that the leader gets after the measurement. */
    enum Fault {
        NONE,
        /** The leader's connections are reset. */
        KILL,
        /** The leader is silent. */
        STOP
    }

    private record Report(Process master, String line) {}

    @Mixin
    private StoreMaster.Load load;

    @Option(names = "--fault", defaultValue = "NONE", description = "One of ${COMPLETION-CANDIDATES}.")
    private Fault fault;

    private final List<String> arguments;
    private final BlockingQueue<Report> reports = new LinkedBlockingQueue<>();

    private StoreBenchmark(List<String> arguments) {
        this.arguments = arguments;
    }

    public static void main(String[] arguments) {
        System.exit(new CommandLine(new StoreBenchmark(List.of(arguments))).execute(arguments));
    }

    @Override
    public Integer call() throws IOException, InterruptedException {
        Path directory = Files.createTempDirectory("store-benchmark");
        Credentials.generateFiles(directory);
        List<Process> masters = new ArrayList<>();
        try {
            for (int index = 0; index < StoreMaster.MASTER_COUNT; index++) {
                masters.add(startMaster(directory, index));
            }
            Report throughput = takeReport();
            System.out.println(throughput.line());
            if (fault != Fault.NONE) {
                measureFailover(throughput.master());
            }
        } finally {
            for (Process master : masters) {
                master.destroyForcibly().waitFor();
            }
            MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
        }
        return 0;
    }

    private void measureFailover(Process leader) throws IOException, InterruptedException {
        long faultNanos = System.nanoTime();
        new ProcessBuilder("kill", "-" + fault, Long.toString(leader.pid()))
                .start()
                .waitFor();
        for (int count = 0; count < StoreMaster.RECOVERY_REPORT_COUNT; count++) {
            String event = takeReport().line();
            System.out.printf(Locale.ROOT, "%s after %.2f s%n", event, (System.nanoTime() - faultNanos) / 1e9);
        }
    }

    private Process startMaster(Path directory, int index) throws IOException {
        List<String> command = new ArrayList<>(JavaCommand.createCommand(StoreMaster.class, List.of("-Xmx2g")));
        command.addAll(List.of(directory.toString(), Integer.toString(index)));
        command.addAll(arguments);
        Process master = new ProcessBuilder(command)
                .redirectError(ProcessBuilder.Redirect.INHERIT)
                .start();
        Thread reader =
                new Thread(() -> master.inputReader().lines().forEach(line -> reports.add(new Report(master, line))));
        reader.setUncaughtExceptionHandler((thread, error) -> checkState(!master.isAlive(), error));
        reader.start();
        return master;
    }

    private Report takeReport() throws InterruptedException {
        Report report = reports.poll(REPORT_TIMEOUT_MINUTES, TimeUnit.MINUTES);
        checkState(report != null, "No master has reported for %s minutes.", REPORT_TIMEOUT_MINUTES);
        return report;
    }
}
