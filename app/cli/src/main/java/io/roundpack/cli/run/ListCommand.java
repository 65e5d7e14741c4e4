package io.roundpack.cli.run;

import com.google.common.base.Joiner;
import com.google.common.collect.Multimaps;
import io.roundpack.cli.ClusterOptions;
import io.roundpack.cli.Console;
import io.roundpack.model.BadInputException;
import io.roundpack.output.Json;
import io.roundpack.service.client.ClusterClient;
import io.roundpack.service.proto.RunStatus;
import io.roundpack.service.proto.RunTags;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "list",
        description = "List the runs of a cluster, oldest first. Those of one input's clusters stand together.",
        footer = "  roundpack list --cluster m1:7400,m2:7400,m3:7400")
public final class ListCommand implements Callable<Integer> {
    private static final List<String> COLUMNS =
            List.of("run_id", "state", "stop_reason", "hosts", "lower_bound", "gap", "rounds");
    /** The table has each of these only if some run does. */
    private static final List<String> TAG_COLUMNS = List.of("submission", "cluster", "labels");

    @Mixin
    private ClusterOptions clusterOptions;

    @Option(
            names = "--team",
            paramLabel = "NAME",
            description = "List only this team's runs. Only an admin sees those of other teams.")
    private @Nullable String team;

    @Option(
            names = "--label",
            paramLabel = "KEY=VALUE",
            description = "List only the runs with this label. If repeated, with all.")
    private List<String> labels = new ArrayList<>();

    @Option(names = "--json", description = "Print a JSON array.")
    private boolean json;

    @Override
    public Integer call() throws IOException {
        Map<String, String> requiredLabels = LabelOption.parseLabels(labels);
        try (ClusterClient client = clusterOptions.getCluster().openClient()) {
            List<RunStatus> statuses = groupSubmissions(client.listRuns().stream()
                    .filter(status -> team == null || team.equals(status.getTeam()))
                    .filter(status -> status.getTags().getLabelsMap().entrySet().containsAll(requiredLabels.entrySet()))
                    .toList());
            ClusterSummaries summaries = new ClusterSummaries(client);
            List<Map<String, Object>> runs = statuses.stream()
                    .map(status -> addTags(summaries.summarizeRun(status).toFields(), status))
                    .toList();
            if (json) {
                Console.printText(Json.formatDocument(runs));
            } else {
                List<String> columns = new ArrayList<>(RunSummary.listColumns(COLUMNS, runs));
                columns.add("team");
                TAG_COLUMNS.stream()
                        .filter(column -> runs.stream().anyMatch(run -> run.containsKey(column)))
                        .forEach(columns::add);
                Console.printTable(columns, runs);
                List<String> caveatRunIds = runs.stream()
                        .filter(run -> run.containsKey(RunSummary.CAVEAT_FIELD))
                        .map(run -> String.valueOf(run.get("run_id")))
                        .toList();
                if (!caveatRunIds.isEmpty()) {
                    Console.printWarning(
                            "Runs " + BadInputException.joinEntries(caveatRunIds) + ": " + RunSummary.CAVEAT);
                }
                statuses.stream()
                        .filter(RunStatus::getDiskFull)
                        .findFirst()
                        .ifPresent(status -> Console.printWarning(status.getCause()));
            }
        }
        return ExitCode.OK;
    }

    /** Moves the runs of each submission up to its first one, in the order of their clusters' names. */
    private static List<RunStatus> groupSubmissions(List<RunStatus> statuses) {
        return Multimaps.index(
                        statuses,
                        status -> status.getTags().getSubmissionId().isEmpty()
                                ? status.getRunId()
                                : status.getTeam() + "/" + status.getTags().getSubmissionId())
                .asMap()
                .values()
                .stream()
                .flatMap(group -> group.stream()
                        .sorted(Comparator.comparing(status -> status.getTags().getClusterName())))
                .toList();
    }

    private Map<String, Object> addTags(Map<String, Object> fields, RunStatus status) {
        RunTags tags = status.getTags();
        fields.put("team", status.getTeam());
        if (!tags.getSubmissionId().isEmpty()) {
            fields.put("submission", tags.getSubmissionId());
            fields.put("cluster", tags.getClusterName());
        }
        if (tags.getLabelsCount() > 0) {
            Map<String, String> sortedLabels = new TreeMap<>(tags.getLabelsMap());
            fields.put(
                    "labels",
                    json
                            ? sortedLabels
                            : Joiner.on(',').withKeyValueSeparator('=').join(sortedLabels));
        }
        return fields;
    }
}
