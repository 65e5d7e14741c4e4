package io.roundpack.bench.sites;

import com.google.common.base.Splitter;
import com.google.common.collect.Lists;
import com.google.common.io.MoreFiles;
import com.google.common.math.Quantiles;
import com.google.common.net.HostAndPort;
import io.roundpack.api.Backend;
import io.roundpack.api.Run;
import io.roundpack.api.SolveOptions;
import io.roundpack.model.InputOptions;
import io.roundpack.model.Workload;
import io.roundpack.model.input.WorkloadReader;
import io.roundpack.output.RunResult;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVRecord;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Uses only the documented Java API, and is one source file, so that bench/many-sites can run it against any release. */
@Command(
        name = "bench/many-sites",
        mixinStandardHelpOptions = true,
        showDefaultValues = true,
        description =
                "Solves many nights at once on one cluster, and prints the time from each submission to its result on disk.")
public final class ManySitesBenchmark implements Callable<Integer> {
    @Parameters(
            arity = "1..*",
            paramLabel = "GROUP=PATH",
            description = "A .vbp file, a directory with an index.csv of files and hosts, or one of those files.")
    private List<String> inputs = new ArrayList<>();

    @Option(names = "--cluster", required = true, split = ",")
    private List<String> masters = new ArrayList<>();

    @Option(names = "--credentials", required = true)
    private Path credentialsDirectory;

    @Option(names = "--output", required = true)
    private Path outputDirectory;

    @Option(names = "--submit-seconds", defaultValue = "10", description = "The submissions are spread over this time.")
    private int submitSeconds;

    @Option(names = "--deadline-seconds", defaultValue = "120")
    private int deadlineSeconds;

    @Option(names = "--workers", description = "What each run is planned for. Default: the cluster's workers.")
    private int workerCount;

    @Option(
            names = "--max-budget-millis",
            description = "Shortens the rounds, so that few workers can load the leader.")
    private long maxBudgetMillis;

    private record Night(String group, String name, Workload workload) {}

    /** {@code endSeconds} counts from the first submission, and {@code seconds} from the night's own. */
    private record Outcome(Night night, RunResult result, double seconds, double endSeconds) {}

    public static void main(String[] arguments) {
        System.exit(new CommandLine(new ManySitesBenchmark()).execute(arguments));
    }

    @Override
    public Integer call() throws Exception {
        List<Night> nights = new ArrayList<>();
        for (String input : inputs) {
            List<String> parts = Splitter.on('=').limit(2).splitToList(input);
            nights.addAll(readNights(parts.get(0), Path.of(parts.get(1))));
        }
        Collections.shuffle(nights, new Random(0));
        ScheduledExecutorService executor = Executors.newScheduledThreadPool(nights.size());
        List<Future<Outcome>> futures = new ArrayList<>();
        System.out.println("Submitting " + nights.size() + " nights at Unix time "
                + Instant.now().getEpochSecond());
        long startNanos = System.nanoTime();
        for (Night night : nights) {
            futures.add(executor.schedule(
                    () -> solveNight(night, startNanos),
                    1000L * submitSeconds * futures.size() / nights.size(),
                    TimeUnit.MILLISECONDS));
        }
        Map<String, List<Outcome>> outcomesByGroup = new TreeMap<>();
        int errorCount = 0;
        for (int index = 0; index < nights.size(); index++) {
            try {
                Outcome outcome = futures.get(index).get();
                outcomesByGroup
                        .computeIfAbsent(outcome.night().group(), group -> new ArrayList<>())
                        .add(outcome);
                errorCount += outcome.seconds() > deadlineSeconds ? 1 : 0;
            } catch (ExecutionException e) {
                System.out.println(nights.get(index).name() + " failed: " + e.getCause());
                errorCount++;
            }
        }
        outcomesByGroup.forEach(ManySitesBenchmark::printGroup);
        System.out.println(errorCount + " nights failed or missed their deadline");
        return errorCount == 0 ? 0 : 1;
    }

    private static List<Night> readNights(String group, Path path) throws IOException {
        if (path.toString().endsWith(".vbp")) {
            return List.of(readNight(group, path, InputOptions.NONE));
        }
        Path index = Files.isDirectory(path) ? path.resolve("index.csv") : path.resolveSibling("index.csv");
        List<Night> nights = new ArrayList<>();
        try (CSVParser rows = CSVParser.parse(
                index,
                StandardCharsets.UTF_8,
                CSVFormat.DEFAULT.builder().setHeader().get())) {
            for (CSVRecord row : rows) {
                Path file = index.resolveSibling(row.get("file"));
                if (Files.isDirectory(path) || file.equals(path)) {
                    nights.add(readNight(
                            group,
                            file,
                            InputOptions.forHost(
                                    Splitter.on(',').withKeyValueSeparator('=').split(row.get("host")))));
                }
            }
        }
        return nights;
    }

    private static Night readNight(String group, Path file, InputOptions options) throws IOException {
        Path absolute = file.toAbsolutePath();
        String name = absolute.getName(absolute.getNameCount() - 2) + "-" + MoreFiles.getNameWithoutExtension(file);
        return new Night(group, name, WorkloadReader.readWorkload(file, options));
    }

    private Outcome solveNight(Night night, long startNanos) throws IOException, InterruptedException {
        long submitNanos = System.nanoTime();
        SolveOptions options = new SolveOptions()
                .setDeadline(Duration.ofSeconds(deadlineSeconds))
                .setBackend(
                        new Backend.Cluster(Lists.transform(masters, HostAndPort::fromString), credentialsDirectory));
        if (workerCount > 0) {
            options.setWorkerCount(workerCount);
        }
        if (maxBudgetMillis > 0) {
            long budget = TimeUnit.MILLISECONDS.toNanos(maxBudgetMillis);
            options.setPlanningOverride(planning -> planning.withBudgetRange(budget, budget));
        }
        try (Run run = Run.create(night.workload(), outputDirectory.resolve(night.name()), options)) {
            RunResult result = run.solve(round -> {});
            long endNanos = System.nanoTime();
            return new Outcome(night, result, (endNanos - submitNanos) / 1e9, (endNanos - startNanos) / 1e9);
        }
    }

    private static void printGroup(String group, List<Outcome> outcomes) {
        List<Outcome> proven = outcomes.stream()
                .filter(outcome -> outcome.result().isOptimal())
                .toList();
        System.out.printf(
                Locale.ROOT,
                "%s: %d of %d proven, %d worker-seconds%n",
                group,
                proven.size(),
                outcomes.size(),
                outcomes.stream()
                        .map(outcome -> outcome.result().lastRound().totalWorkerTime())
                        .reduce(Duration.ZERO, Duration::plus)
                        .toSeconds());
        if (!proven.isEmpty()) {
            List<Double> seconds = Lists.transform(proven, Outcome::seconds);
            System.out.printf(
                    Locale.ROOT,
                    "  proven: p50 %.1f s, p99 %.1f s, %.0f nights per hour%n",
                    Quantiles.median().compute(seconds),
                    Quantiles.percentiles().index(99).compute(seconds),
                    3600 * proven.size() / Collections.max(Lists.transform(proven, Outcome::endSeconds)));
        }
        outcomes.stream()
                .filter(outcome -> !outcome.result().isOptimal())
                .forEach(outcome -> System.out.printf(
                        Locale.ROOT,
                        "  open: %s, %d hosts, bound %d%n",
                        outcome.night().name(),
                        outcome.result().getHostCount(),
                        outcome.result().getLowerBound()));
    }
}
