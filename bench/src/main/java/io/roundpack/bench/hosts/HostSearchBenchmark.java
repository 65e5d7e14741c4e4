package io.roundpack.bench.hosts;

import com.google.common.base.Splitter;
import io.roundpack.engine.RoundReport;
import io.roundpack.engine.RunLimits;
import io.roundpack.engine.RunOptions;
import io.roundpack.engine.plan.PlanningOptions;
import io.roundpack.engine.testing.InProcessBackend;
import io.roundpack.migration.MigrationRecords;
import io.roundpack.migration.MoveLimits;
import io.roundpack.model.InputOptions;
import io.roundpack.model.ReadOptions;
import io.roundpack.model.input.WorkloadReader;
import io.roundpack.packing.ParameterParser;
import io.roundpack.records.packing.ProblemRecord;
import io.roundpack.runtime.TaskCode;
import io.roundpack.search.WorkBudget;
import io.roundpack.store.InMemoryRunStore;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.ToDoubleFunction;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVRecord;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The command line of the host search benchmark. */
@Command(
        name = "bench/host-search",
        mixinStandardHelpOptions = true,
        showDefaultValues = true,
        description = {
            "Runs the search for the fewest hosts, without the moves, with the real driver in virtual time.",
            "Prints each night's seconds of work units, of its critical path and of CPU time. Only the last depend on the machine."
        })
public final class HostSearchBenchmark implements Callable<Integer> {
    /** Added to each value of a geometric mean, so that the shortest nights do not dominate it. */
    private static final double MEAN_SHIFT_SECONDS = 0.1;

    @Parameters(arity = "1..*", paramLabel = "PATH", description = "A .vbp file, or a directory with an index.csv.")
    private List<Path> inputs = new ArrayList<>();

    @Option(names = "--name", description = "A regular expression that selects nights by their file name.")
    private Pattern namePattern = Pattern.compile("");

    @Option(names = "--slots", description = "The slots of each run.")
    private int slotCount = 8;

    @Option(names = "--worker-seconds", description = "A run stops after this much work.")
    private int maxWorkerSeconds = 100;

    @Option(names = "--seed")
    private long seed = 1;

    @Option(names = "--jobs", description = "The nights that are solved at once, on one thread each.")
    private int jobCount = 1;

    @Option(names = "--solver-parameter", paramLabel = "NAME=VALUE")
    private final List<String> solverParameters = new ArrayList<>();

    @Option(names = "--verbose", description = "Print every round.")
    private boolean verbose;

    private record Night(Path file, InputOptions options) {}

    private record Measurement(List<RoundReport> rounds, double cpuSeconds) {
        RoundReport getLastRound() {
            return rounds.get(rounds.size() - 1);
        }

        double getWorkSeconds() {
            return toSeconds(rounds.stream().mapToLong(RoundReport::workUnits).sum());
        }

        double getPathSeconds() {
            return toSeconds(getLastRound().totalWallTime().toNanos());
        }
    }

    public static void main(String[] arguments) {
        System.exit(new CommandLine(new HostSearchBenchmark()).execute(arguments));
    }

    @Override
    public Integer call() throws Exception {
        ExecutorService executor = Executors.newFixedThreadPool(jobCount);
        List<Future<Measurement>> futures = new ArrayList<>();
        for (Path input : inputs) {
            for (Night night : listNights(input)) {
                if (namePattern.matcher(night.file().getFileName().toString()).find()) {
                    futures.add(executor.submit(() -> measureNight(night)));
                }
            }
        }
        List<Measurement> measurements = new ArrayList<>();
        for (Future<Measurement> future : futures) {
            measurements.add(future.get());
        }
        printSummary(measurements);
        return 0;
    }

    private static List<Night> listNights(Path input) throws IOException {
        if (!Files.isDirectory(input)) {
            return List.of(new Night(input, InputOptions.NONE));
        }
        List<Night> nights = new ArrayList<>();
        try (CSVParser rows = CSVParser.parse(
                input.resolve("index.csv"),
                StandardCharsets.UTF_8,
                CSVFormat.DEFAULT.builder().setHeader().get())) {
            for (CSVRecord row : rows) {
                ReadOptions.Builder reading = ReadOptions.DEFAULT.toBuilder();
                if (row.isSet("hosts_file")) {
                    reading.setHostsFile(input.resolve(row.get("hosts_file")).toString());
                }
                Map<String, String> host =
                        Splitter.on(',').withKeyValueSeparator('=').split(row.get("host"));
                nights.add(new Night(
                        input.resolve(row.get("file")),
                        InputOptions.forHost(host).withReading(reading.build())));
            }
        }
        return nights;
    }

    private Measurement measureNight(Night night) throws IOException, InterruptedException {
        ProblemRecord problem = MigrationRecords.createProblemRecord(
                        WorkloadReader.readWorkload(night.file(), night.options()), MoveLimits.DEFAULT)
                .toBuilder()
                .clearMigration()
                .setParameters(ParameterParser.parseAssignments(solverParameters))
                .build();
        List<RoundReport> rounds = new ArrayList<>();
        long startNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
        new InProcessBackend(TaskCode.createTaskFunction(), slotCount, InProcessBackend.Faults.NONE)
                .createDriver(new InMemoryRunStore())
                .startRun(
                        new RunOptions(problem.toByteString(), seed, slotCount, PlanningOptions.DEFAULT),
                        RunLimits.NONE.withMaxWorkerSeconds(maxWorkerSeconds),
                        rounds::add);
        Measurement measurement = new Measurement(
                rounds, toSeconds(ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startNanos));
        printNight(night, measurement);
        return measurement;
    }

    private synchronized void printNight(Night night, Measurement measurement) {
        RoundReport last = measurement.getLastRound();
        System.out.printf(
                Locale.ROOT,
                "%-46s hosts %5d gap %2d lp %9.4f rounds %3d work %8.3f path %7.3f cpu %8.3f%n",
                night.file().getFileName(),
                last.incumbentObjective(),
                last.incumbentObjective() - last.lowerBound(),
                last.estimates().relaxationValue().orElse(0),
                last.round(),
                measurement.getWorkSeconds(),
                measurement.getPathSeconds(),
                measurement.cpuSeconds());
        if (verbose) {
            measurement.rounds().forEach(HostSearchBenchmark::printRound);
        }
    }

    private static void printRound(RoundReport round) {
        System.out.printf(
                Locale.ROOT,
                "  round %2d at %6.2f: %d/%d lp %.4f %s%n",
                round.round(),
                toSeconds(round.totalWallTime().toNanos()),
                round.incumbentObjective(),
                round.lowerBound(),
                round.estimates().relaxationValue().orElse(0),
                round.taskKinds().stream()
                        .map(kind -> String.format(
                                Locale.ROOT,
                                "%s %dx %.2f",
                                kind.getKind(),
                                kind.getTaskCount(),
                                toSeconds(kind.getWorkUnits())))
                        .collect(Collectors.joining(", ")));
    }

    private static void printSummary(List<Measurement> measurements) {
        System.out.printf(
                "%d nights, %d proven, %d hosts, bounds of %d%n",
                measurements.size(),
                measurements.stream()
                        .filter(night -> night.getLastRound().isOptimal())
                        .count(),
                measurements.stream()
                        .mapToLong(night -> night.getLastRound().incumbentObjective())
                        .sum(),
                measurements.stream()
                        .mapToLong(night -> night.getLastRound().lowerBound())
                        .sum());
        printDistribution("work", measurements, Measurement::getWorkSeconds);
        printDistribution("path", measurements, Measurement::getPathSeconds);
        printDistribution("cpu", measurements, Measurement::cpuSeconds);
        Map<String, Long> workByKind = new TreeMap<>();
        measurements.stream()
                .flatMap(night -> night.rounds().stream())
                .flatMap(round -> round.taskKinds().stream())
                .forEach(kind -> workByKind.merge(kind.getKind(), kind.getWorkUnits(), Long::sum));
        workByKind.forEach((kind, work) -> System.out.printf(Locale.ROOT, "  %s %.1f%n", kind, toSeconds(work)));
    }

    private static void printDistribution(
            String name, List<Measurement> measurements, ToDoubleFunction<Measurement> seconds) {
        double[] sorted = measurements.stream().mapToDouble(seconds).sorted().toArray();
        double sum = 0;
        double logSum = 0;
        for (double value : sorted) {
            sum += value;
            logSum += Math.log(value + MEAN_SHIFT_SECONDS);
        }
        System.out.printf(
                Locale.ROOT,
                "%-4s total %.1f, geometric mean %.3f, p50 %.3f, p90 %.3f, p99 %.3f%n",
                name,
                sum,
                Math.exp(logSum / sorted.length) - MEAN_SHIFT_SECONDS,
                sorted[sorted.length / 2],
                sorted[sorted.length * 9 / 10],
                sorted[sorted.length * 99 / 100]);
    }

    private static double toSeconds(long workUnits) {
        return (double) workUnits / WorkBudget.UNITS_PER_SECOND;
    }
}
