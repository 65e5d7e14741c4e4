package io.roundpack.bench.sites;

import com.fasterxml.jackson.jr.ob.JSON;
import com.google.common.base.Splitter;
import com.google.common.collect.Lists;
import com.google.common.io.MoreFiles;
import com.google.common.net.HostAndPort;
import io.roundpack.api.Backend;
import io.roundpack.api.Run;
import io.roundpack.api.SolveOptions;
import io.roundpack.engine.RoundReport;
import io.roundpack.model.InputOptions;
import io.roundpack.model.ReadOptions;
import io.roundpack.model.Workload;
import io.roundpack.model.input.WorkloadReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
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
                "Solves many nights at once on one cluster. Writes results.jsonl with the time from each submission to its result on disk, for bench/summarize-sites.")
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

    @Option(names = "--repeat", defaultValue = "1", description = "Submits each night this many times.")
    private int repeatCount;

    @Option(names = "--start", description = "The Unix time of the first submission, for several clients.")
    private long startUnixSeconds;

    @Option(names = "--discard", description = "Deletes each output directory once its line is in results.jsonl.")
    private boolean discardsOutput;

    private record Night(String group, String name, Workload workload) {}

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
        Files.createDirectories(outputDirectory);
        Thread.sleep(Math.max(0, 1000 * startUnixSeconds - System.currentTimeMillis()));
        ExecutorService executor = Executors.newCachedThreadPool();
        int submissionCount = nights.size() * repeatCount;
        long startMillis = System.currentTimeMillis();
        try (Writer results = Files.newBufferedWriter(outputDirectory.resolve("results.jsonl"))) {
            for (int index = 0; index < submissionCount; index++) {
                Night night = nights.get(index % nights.size());
                Path directory = outputDirectory.resolve(night.name() + "-" + index / nights.size());
                // A client that falls behind counts its delay.
                long submitMillis = startMillis + 1000L * submitSeconds * index / submissionCount;
                Thread.sleep(Math.max(0, submitMillis - System.currentTimeMillis()));
                executor.execute(() -> writeLine(results, measureNight(night, directory, submitMillis)));
            }
            executor.shutdown();
            return executor.awaitTermination(2L * deadlineSeconds + 60, TimeUnit.SECONDS) ? 0 : 1;
        }
    }

    private static synchronized void writeLine(Writer writer, Map<String, Object> line) {
        try {
            writer.append(JSON.std.asString(line) + "\n").flush();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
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
                    nights.add(readNight(group, file, createInputOptions(index, row)));
                }
            }
        }
        return nights;
    }

    private static InputOptions createInputOptions(Path index, CSVRecord row) {
        if (row.isMapped("hosts_file")) {
            Path hostsFile = index.resolveSibling(row.get("hosts_file"));
            return InputOptions.NONE.withReading(
                    new ReadOptions.Builder().setHostsFile(hostsFile.toString()).build());
        }
        return InputOptions.forHost(Splitter.on(',').withKeyValueSeparator('=').split(row.get("host")));
    }

    private static Night readNight(String group, Path file, InputOptions options) throws IOException {
        Path absolute = file.toAbsolutePath();
        String name = absolute.getName(absolute.getNameCount() - 2) + "-" + MoreFiles.getNameWithoutExtension(file);
        return new Night(group, name, WorkloadReader.readWorkload(file, options));
    }

    /** Returns the fields of result.json with the times and the rounds' digests, or the error. */
    private Map<String, Object> measureNight(Night night, Path directory, long submitMillis) {
        List<Map<String, Object>> rounds = new CopyOnWriteArrayList<>();
        Map<String, Object> line = new LinkedHashMap<>();
        line.put("group", night.group());
        line.put("name", night.name());
        line.put("vms", night.workload().getVms().size());
        line.put("directory", directory.toString());
        line.put("submit_unix_seconds", submitMillis / 1e3);
        line.put("deadline_seconds", deadlineSeconds);
        line.put("committed_rounds", rounds);
        line.put("started_unix_seconds", System.currentTimeMillis() / 1e3);
        try (Run run = Run.create(night.workload(), directory, createOptions(submitMillis))) {
            line.put("created_seconds", (System.currentTimeMillis() - submitMillis) / 1e3);
            var unused = run.solve(round -> rounds.add(describeRound(round)));
            line.put("seconds", (System.currentTimeMillis() - submitMillis) / 1e3);
            line.put("result", JSON.std.mapFrom(directory.resolve("result.json").toFile()));
            if (discardsOutput) {
                MoreFiles.deleteRecursively(directory);
            }
        } catch (IOException | InterruptedException | RuntimeException e) {
            line.put("error", e.toString());
        }
        return line;
    }

    private static Map<String, Object> describeRound(RoundReport round) {
        return Map.of(
                "unix_seconds",
                System.currentTimeMillis() / 1e3,
                "state_digest",
                round.stateDigest(),
                "hosts",
                round.incumbentObjective(),
                "lower_bound",
                round.lowerBound(),
                "moves",
                round.findRefinementObjective().orElse(-1));
    }

    private SolveOptions createOptions(long submitMillis) {
        SolveOptions options = new SolveOptions()
                .setDeadline(Duration.ofSeconds(deadlineSeconds).minusMillis(System.currentTimeMillis() - submitMillis))
                .setBackend(
                        new Backend.Cluster(Lists.transform(masters, HostAndPort::fromString), credentialsDirectory));
        if (workerCount > 0) {
            options.setWorkerCount(workerCount);
        }
        if (maxBudgetMillis > 0) {
            long budget = TimeUnit.MILLISECONDS.toNanos(maxBudgetMillis);
            options.setPlanningOverride(planning -> planning.withBudgetRange(budget, budget));
        }
        return options;
    }
}
