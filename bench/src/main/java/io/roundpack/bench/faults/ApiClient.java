package io.roundpack.bench.faults;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.jr.ob.JSON;
import com.google.common.base.Splitter;
import com.google.common.collect.Lists;
import com.google.common.net.HostAndPort;
import io.roundpack.api.Backend;
import io.roundpack.api.Run;
import io.roundpack.api.SolveOptions;
import io.roundpack.engine.RoundReport;
import io.roundpack.model.InputOptions;
import io.roundpack.model.ReadOptions;
import io.roundpack.model.input.WorkloadReader;
import io.roundpack.model.schema.InputSchema;
import io.roundpack.output.Stop;
import io.roundpack.service.client.ClusterClient;
import io.roundpack.service.proto.RunStatus;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;

/** Executes each JSON request of stdin on its own thread through the Java API, and prints one JSON reply for it. */
public final class ApiClient {
    private final Backend.Cluster cluster;
    private final InputOptions inputOptions;
    private final Map<String, Object> request;
    private final Map<String, Object> reply = new ConcurrentHashMap<>();

    private ApiClient(Backend.Cluster cluster, InputOptions inputOptions, Map<String, Object> request) {
        this.cluster = cluster;
        this.inputOptions = inputOptions;
        this.request = request;
    }

    /** Takes the values of {@code --cluster}, {@code --credentials} and {@code --host} */
    public static void main(String[] arguments) throws IOException {
        Backend.Cluster cluster = new Backend.Cluster(
                Lists.transform(Splitter.on(',').splitToList(arguments[0]), HostAndPort::fromString),
                Path.of(arguments[1]));
        InputOptions inputOptions =
                InputOptions.forHost(Splitter.on(',').withKeyValueSeparator('=').split(arguments[2]));
        BufferedReader reader = new BufferedReader(new InputStreamReader(System.in, UTF_8));
        for (String line = reader.readLine(); line != null; line = reader.readLine()) {
            new Thread(new ApiClient(cluster, inputOptions, JSON.std.mapFrom(line))::answerRequest).start();
        }
        System.exit(0);
    }

    private void answerRequest() {
        reply.put("id", requireNonNull(request.get("id")));
        try {
            reply.put("exit", executeRequest(getText("operation")));
        } catch (Exception | Error e) {
            reply.put("exit", 1);
            reply.put("stderr", (e instanceof IOException ? "error: " : "internal error: ") + e);
        }
        try {
            System.out.println("REPLY " + JSON.std.asString(reply));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Returns the exit status that the command would have. */
    private int executeRequest(String operation) throws IOException, InterruptedException {
        return switch (operation) {
            case "solve", "detach", "resume" -> executeRun(operation);
            case "fetch" ->
                Run.fetch(cluster, getRunId(), Path.of(getText("directory")))
                        .getOutcome()
                        .getExitStatus();
            default -> {
                callCluster(operation);
                yield 0;
            }
        };
    }

    private int executeRun(String operation) throws IOException, InterruptedException {
        Path directory = Path.of(getText("directory"));
        SolveOptions options = createOptions().setClusterRequired(operation.equals("detach"));
        var workload = operation.equals("resume")
                ? null
                : WorkloadReader.readWorkload(Path.of(getText("input")), createInputOptions());
        // The deadline counts from here, which is later than the request if this process was paused.
        reply.put("start", System.currentTimeMillis() / 1000.0);
        try (Run run = workload == null ? Run.open(directory, options) : Run.create(workload, directory, options)) {
            if (operation.equals("detach")) {
                run.submit();
                return 0;
            }
            if (request.get("signal_delay") instanceof Number seconds) {
                CompletableFuture.delayedExecutor((long) (1000 * seconds.doubleValue()), TimeUnit.MILLISECONDS)
                        .execute(getText("signal").equals("SIGINT") ? run::cancel : run::detach);
            }
            List<Object> rounds = new CopyOnWriteArrayList<>();
            reply.put("announced", rounds);
            return run.solve(
                            round -> rounds.add(List.of(round.round(), round.incumbentObjective(), round.lowerBound())))
                    .getOutcome()
                    .getExitStatus();
        }
    }

    private InputOptions createInputOptions() {
        if (!(request.get("hosts") instanceof String hostsFile)) {
            return inputOptions;
        }
        InputSchema.Builder schema = new InputSchema.Builder();
        if (request.get("time_series") instanceof String pair) {
            Splitter.on(',').withKeyValueSeparator('=').split(pair).forEach(schema::setTimeSeries);
        }
        return InputOptions.NONE
                .withReading(new ReadOptions.Builder()
                        .setHostsFile(hostsFile)
                        .setSchema(schema.build())
                        .build())
                .withToleratedFailures(request.get("tolerate_failures") instanceof Integer count ? count : 0);
    }

    private SolveOptions createOptions() {
        SolveOptions options =
                new SolveOptions().setBackend(cluster).setHeuristicsDisabled(request.containsKey("no_heuristics"));
        if (request.get("deadline") instanceof Integer seconds) {
            options.setDeadline(Duration.ofSeconds(seconds));
        }
        if (request.get("max_rounds") instanceof Integer roundCount) {
            options.setMaxRounds(roundCount);
        }
        if (request.get("workers") instanceof Integer workerCount) {
            options.setWorkerCount(workerCount);
        }
        return options;
    }

    private void callCluster(String operation) throws IOException {
        try (ClusterClient client = cluster.openClient()) {
            switch (operation) {
                case "list" -> putStatuses(client.listRuns());
                case "status" -> putStatuses(List.of(client.getRunStatus(getRunId())));
                case "cancel" -> putStatuses(List.of(client.cancelRun(getRunId())));
                case "delete" ->
                    client.deleteRun(client.getRunStatus(getRunId()).getRunId());
                default -> throw new IllegalArgumentException("Unknown operation " + operation);
            }
        }
    }

    private void putStatuses(List<RunStatus> statuses) {
        reply.put("statuses", statuses.stream().map(ApiClient::describeStatus).toList());
    }

    /** Returns the fields of {@code status --json} that the checks read. */
    private static Map<String, Object> describeStatus(RunStatus status) {
        Map<String, Object> fields =
                new HashMap<>(Map.of("run_id", status.getRunId(), "state", status.hasStop() ? "stopped" : "running"));
        if (status.hasStop()) {
            fields.put("stop_reason", Stop.fromStatus(status).formatReason());
        }
        if (!status.getCause().isEmpty()) {
            fields.put("cause", status.getCause());
        }
        if (status.hasLastManifest()) {
            RoundReport round = RoundReport.fromManifest(status.getLastManifest());
            fields.putAll(Map.of(
                    "rounds", round.round(), "hosts", round.incumbentObjective(), "lower_bound", round.lowerBound()));
        }
        return fields;
    }

    private String getRunId() {
        return request.get("run_ids") instanceof List<?> runIds ? (String) runIds.get(0) : getText("run_id");
    }

    private String getText(String field) {
        return (String) requireNonNull(request.get(field), field);
    }
}
