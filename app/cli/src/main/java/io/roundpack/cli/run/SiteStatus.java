package io.roundpack.cli.run;

import com.google.common.base.Ascii;
import com.google.common.collect.Iterables;
import io.roundpack.formats.output.InstanceJson;
import io.roundpack.formats.output.SiteFiles;
import io.roundpack.formats.output.SiteIndex;
import io.roundpack.model.InputSource;
import io.roundpack.output.Json;
import io.roundpack.output.OutputDirectory;
import io.roundpack.result.ClaimLimits;
import io.roundpack.verifier.VerificationException;
import io.roundpack.verifier.output.SiteAudit;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/** Combines the states of the runs of an input with several clusters. */
final class SiteStatus {
    /** The fleet has the first of these states that any of its runs has. */
    private static final List<String> STATES = List.of("running", "failed", "interrupted", "cancelled", "finished");

    /** The fleet's next command is the first of these that any of its runs needs. */
    private static final List<String> COMMANDS = List.of("status", "fetch", "resume", "verify");

    private SiteStatus() {}

    /** Until the totals describe them, the runs' results need not be the selection for the limits on them. */
    static List<RunState> limitClaims(Path directory, SiteIndex index, List<RunState> runs) throws IOException {
        if (SiteFiles.matchesClusters(directory, index)) {
            return runs;
        }
        List<RunState> limited = new ArrayList<>();
        for (Path runDirectory : index.listRunDirectories(directory)) {
            RunState run = runs.get(limited.size());
            boolean sharesLimits = !run.summary().isUnreadable()
                    && ClaimLimits.completeDefinition(
                                    OutputDirectory.readRunFile(runDirectory).getDefinition())
                            .getSharesLimits();
            limited.add(new RunState(
                    sharesLimits ? run.summary().withoutPlan() : run.summary(),
                    // The command that solved the clusters may have ended before it wrote the totals.
                    run.nextCommand().get(0).equals("verify") ? List.of("resume") : run.nextCommand()));
        }
        return limited;
    }

    /** Returns why the runs cannot join the same totals, if all are readable and none is active. */
    static Optional<String> findMismatch(Path directory, SiteIndex index, List<RunState> runs) throws IOException {
        if (runs.stream().map(RunState::summary).anyMatch(run -> run.isUnreadable() || run.active())
                || SiteFiles.matchesClusters(directory, index)) {
            return Optional.empty();
        }
        List<InputSource> sources = new ArrayList<>();
        for (Path runDirectory : index.listRunDirectories(directory)) {
            sources.add(InstanceJson.parseWorkload(OutputDirectory.readRunFile(runDirectory)
                            .getDefinition()
                            .getAttachment()
                            .toByteArray())
                    .getSource());
        }
        try {
            SiteAudit.checkSources(index, sources);
            for (Path runDirectory : index.listRunDirectories(directory)) {
                var unused = Json.readObject(runDirectory.resolve(SiteFiles.RESULT_FILE_NAME));
            }
            SiteAudit.checkMoveOptions(directory, index);
            return Optional.empty();
        } catch (VerificationException e) {
            return Optional.of(
                    directory.resolve(SiteIndex.RUNS_DIRECTORY_NAME) + " holds a run of another cluster or input ("
                            + e.getMessage() + "). Restore the original run, or solve the input again.");
        } catch (IOException e) {
            // A missing or damaged result.json states no options.
            return Optional.empty();
        }
    }

    /** Returns the fields of a single run's status, without those that identify a run or a round. */
    static Map<String, Object> combineStates(Path directory, SiteIndex index, List<RunState> runs) {
        List<Map<String, Object>> runFields =
                runs.stream().map(run -> run.summary().toFields()).toList();
        Map<String, Object> fields = new LinkedHashMap<>(runFields.stream()
                .min(Comparator.<Map<String, Object>>comparingInt(run -> STATES.indexOf(run.get("state")))
                        .thenComparing(run -> String.valueOf(run.get("stop_reason")), SiteFiles.STOP_REASON_ORDER))
                .orElseThrow());
        fields.keySet().retainAll(List.of("state", "stop_reason", "cause", "remaining_seconds"));
        boolean hasPlans = runFields.stream().allMatch(run -> run.containsKey("gap"));
        if (hasPlans) {
            fields.put(
                    "status",
                    runFields.stream().allMatch(run -> "optimal".equals(run.get("status"))) ? "optimal" : "feasible");
        }
        Stream.of("hosts", "lower_bound", "cost", "cost_lower_bound", "gap")
                .filter(name -> runFields.stream().allMatch(run -> run.containsKey(name)))
                .forEach(name -> fields.put(name, sumField(runFields, name)));
        if (!fields.containsKey("cost") && runFields.stream().anyMatch(run -> run.containsKey("cost"))) {
            fields.remove("gap");
        }
        if (hasPlans) {
            fields.put(
                    "proof_check",
                    Ascii.toLowerCase(Collections.max(runs.stream()
                                    .map(run ->
                                            run.summary().bound().orElseThrow().status())
                                    .toList())
                            .name()));
        }

        if (runFields.stream().anyMatch(run -> run.containsKey(RunSummary.CAVEAT_FIELD))) {
            fields.put(RunSummary.CAVEAT_FIELD, RunSummary.CAVEAT);
        }
        fields.put(
                "log_path",
                OutputDirectory.getLogFile(directory).toAbsolutePath().toString());
        fields.put("next_command", formatNextCommand(directory, index, runs));
        return fields;
    }

    private static String formatNextCommand(Path directory, SiteIndex index, List<RunState> runs) {
        List<String> command = runs.stream()
                .map(RunState::nextCommand)
                .min(Comparator.comparingInt(words -> COMMANDS.indexOf(words.get(0))))
                .orElseThrow();
        // A fetch of the fleet fails until each run that its cluster has deleted has another backend.
        int deletedIndex = Iterables.indexOf(runs, RunState::needsLocalBackend);
        return command.get(0).equals("fetch") && deletedIndex >= 0
                ? StopText.formatCommand(
                        runs.get(deletedIndex).nextCommand(), directory.resolve(index.getRunPath(deletedIndex)))
                : StopText.formatCommand(command, directory);
    }

    private static BigDecimal sumField(List<Map<String, Object>> runFields, String name) {
        return runFields.stream()
                .map(run -> new BigDecimal(run.getOrDefault(name, 0).toString()))
                .reduce(BigDecimal.ZERO, BigDecimal::add);
    }
}
