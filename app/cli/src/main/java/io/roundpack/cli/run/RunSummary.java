package io.roundpack.cli.run;

import com.google.common.base.Ascii;
import io.roundpack.check.CheckedBound;
import io.roundpack.engine.RoundReport;
import io.roundpack.engine.StopReason;
import io.roundpack.model.ObjectiveUnit;
import io.roundpack.output.DirectoryStatus;
import io.roundpack.output.Stop;
import io.roundpack.report.TreeForecast;
import io.roundpack.result.ClaimLimits;
import io.roundpack.result.StoredProof;
import io.roundpack.service.proto.RunStatus;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * What status and list show about a run, whether an output directory or a cluster supplied it.
 *
 * @param active whether a command or a cluster is working on the run
 * @param hostCount the objective of the plan, in {@code unit}
 * @param stop empty if the run is active or its command died
 */
record RunSummary(
        String runId,
        boolean active,
        Optional<Stop> stop,
        String cause,
        Optional<RoundReport> lastRound,
        Optional<Integer> hostCount,
        Optional<CheckedBound> bound,
        boolean hostsDiffer,
        ObjectiveUnit unit,
        long remainingMillis) {
    /** Only a run of a release up to 0.7.0 has this field. */
    static final String CAVEAT_FIELD = "bound_caveat";

    static final String CAVEAT =
            "The hosts differ, and the release that started this run planned them as the smallest. The bound and the optimum hold for the smallest size only. Solve the input again for the real sizes.";

    static RunSummary fromDirectory(DirectoryStatus status, Path directory) throws IOException {
        Optional<String> defect = StoredProof.findDefect(directory, status);
        Optional<Stop> stop = defect.map(text -> new Stop(StopReason.FAILED, text))
                .or(() -> status.stop().map(stored -> limitClaim(stored, status)));
        return new RunSummary(
                status.runFile().getDefinition().getRunId(),
                status.locked(),
                stop,
                stop.map(StopText::explainStop)
                        .orElse(status.locked() ? "" : "The command ended before it wrote a result."),
                defect.isPresent() ? Optional.empty() : status.lastRound(),
                status.hostCount(),
                status.bound(),
                ClaimLimits.completeDefinition(status.runFile().getDefinition()).getHostsDiffer(),
                ObjectiveUnit.parseCostUnit(status.runFile().getDefinition().getCostUnit()),
                status.runFile().getDeadlineUnixMillis() - System.currentTimeMillis());
    }

    /** Describes a directory that cannot be read. Its run id is empty. */
    static RunSummary fromReadFailure(String cause) {
        return new RunSummary(
                "",
                false,
                Optional.of(new Stop(StopReason.FAILED, cause)),
                cause,
                Optional.empty(),
                Optional.empty(),
                Optional.empty(),
                false,
                ObjectiveUnit.HOSTS,
                0);
    }

    boolean isUnreadable() {
        return runId.isEmpty();
    }

    /** A result of release 0.2.0 can have the stop reason of the rounded demands. */
    private static Stop limitClaim(Stop stop, DirectoryStatus status) {
        CheckedBound bound = status.bound().orElseThrow();
        RoundReport round = status.lastRound().orElseThrow();
        return bound.status() == CheckedBound.Status.OWED
                ? stop.limitClaim(round, round.incumbentObjective(), bound.hostCount(), /* movesLimited= */ false)
                : stop;
    }

    static RunSummary fromCluster(RunStatus status) {
        Optional<Stop> stop = status.hasStop() ? Optional.of(Stop.fromStatus(status)) : Optional.empty();
        Optional<RoundReport> lastRound = status.hasLastManifest()
                ? Optional.of(RoundReport.fromManifest(status.getLastManifest()))
                : Optional.empty();
        Optional<Integer> hostCount = lastRound.flatMap(
                round -> ClaimLimits.findHostCount(round, status.getMovesLimited(), status.getSharesLimits()));
        Optional<CheckedBound> bound = lastRound.map(round -> CheckedBound.createUnchecked(
                status.hasBoundLimit() ? Math.min(round.lowerBound(), status.getBoundLimit()) : round.lowerBound()));
        if (lastRound.isPresent()) {
            stop = stop.map(value -> value.limitClaim(
                    lastRound.get(),
                    hostCount.orElse(lastRound.get().incumbentObjective()),
                    bound.orElseThrow().hostCount(),
                    status.getMovesLimited()));
        }
        return new RunSummary(
                status.getRunId(),
                !status.hasStop(),
                stop,
                stop.map(StopText::explainStop).orElse(status.getCause()),
                lastRound,
                hostCount,
                bound,
                status.getHostsDiffer(),
                ObjectiveUnit.parseCostUnit(status.getCostUnit()),
                status.getRemainingMillis());
    }

    RunSummary withCause(String newCause) {
        return new RunSummary(
                runId, active, stop, newCause, lastRound, hostCount, bound, hostsDiffer, unit, remainingMillis);
    }

    /** Takes the hosts and the bound from {@code local} if that has a result of the same round. */
    RunSummary withResult(RunSummary local) {
        if (local.stop.isEmpty() || local.lastRound.isEmpty() || !local.lastRound.equals(lastRound)) {
            return this;
        }
        StopReason localReason = local.stop.get().reason();
        boolean isUnproven = localReason == StopReason.UNCHECKED_BOUND || localReason == StopReason.REFUTED_BOUND;
        Optional<Stop> limited = stop.map(value -> isUnproven && !value.isRemoteCancellation()
                ? local.stop.orElseThrow()
                : value.limitClaim(
                        lastRound.orElseThrow(),
                        local.hostCount.orElseThrow(),
                        local.bound.orElseThrow().hostCount(),
                        localReason != StopReason.EXISTING_HOSTS));
        return new RunSummary(
                runId,
                active,
                limited,
                limited.equals(stop) ? cause : StopText.explainStop(limited.orElseThrow()),
                lastRound,
                local.hostCount,
                local.bound,
                local.hostsDiffer,
                unit,
                remainingMillis);
    }

    /** Takes round 0 from {@code local}, if a client has computed it for a run that has no round on its cluster. */
    RunSummary withInitialRound(RunSummary local) {
        return local.lastRound.filter(round -> round.round() == 0).isPresent()
                ? new RunSummary(
                        runId,
                        active,
                        stop,
                        cause,
                        local.lastRound,
                        local.hostCount,
                        local.bound,
                        local.hostsDiffer,
                        unit,
                        remainingMillis)
                : this;
    }

    RunSummary withoutPlan() {
        return new RunSummary(
                runId, active, stop, cause, lastRound, Optional.empty(), bound, hostsDiffer, unit, remainingMillis);
    }

    private static boolean describesPlan(Stop stop) {
        return stop.reason() == StopReason.OPTIMAL
                || stop.reason() == StopReason.TARGET_DECIDED
                || stop.reason() == StopReason.STALLED
                || stop.reason() == StopReason.MAX_MOVES
                || stop.reason() == StopReason.EXISTING_HOSTS;
    }

    /** A cluster reports why its search has ended, and does not learn the verdict of the proof check. */
    private boolean isUncheckedOptimum() {
        return stop.filter(value -> value.reason() == StopReason.OPTIMAL).isPresent()
                && bound.filter(CheckedBound::hasPassed).isEmpty();
    }

    String getState() {
        if (stop.isEmpty()) {
            return active ? "running" : "interrupted";
        }
        return switch (stop.get().reason()) {
            case OPTIMAL,
                    DEADLINE,
                    MAX_ROUNDS,
                    MAX_WORKER_SECONDS,
                    TARGET_DECIDED,
                    STALLED,
                    MAX_MOVES,
                    EXISTING_HOSTS,
                    ROUNDED_DEMANDS,
                    UNCHECKED_BOUND,
                    REFUTED_BOUND -> "finished";
            case CANCELLED -> "cancelled";
            case DEADLINE_WITHOUT_SEARCH, TASKS_FAILED, FAILED -> "failed";
            case CLUSTER_UNREACHABLE, DETACHED -> "interrupted";
        };
    }

    /** Returns {@code columns} for a table of {@code runs}, with those of the cost before the gap if a run has them. */
    static List<String> listColumns(List<String> columns, List<Map<String, Object>> runs) {
        List<String> allColumns = new ArrayList<>(columns);
        if (runs.stream().anyMatch(run -> run.containsKey("cost_lower_bound"))) {
            allColumns.addAll(columns.indexOf("gap"), List.of("cost", "cost_lower_bound"));
        }
        return allColumns;
    }

    /** Returns the JSON fields. Those of the last round are absent until round 0 is committed. */
    Map<String, Object> toFields() {
        Map<String, Object> fields = new LinkedHashMap<>();
        fields.put("run_id", runId);
        fields.put("state", getState());
        if (hostCount.isEmpty() && stop.filter(RunSummary::describesPlan).isPresent()) {
            fields.put("cause", "The search has ended. The plan is selected when the result is written.");
        } else {
            stop.ifPresent(value -> fields.put("stop_reason", value.formatReason()));
            fields.put(
                    "cause", isUncheckedOptimum() ? StopText.explainStop(new Stop(StopReason.UNCHECKED_BOUND)) : cause);
        }
        lastRound.ifPresent(round -> {
            int lowerBound = bound.orElseThrow().hostCount();
            hostCount.ifPresent(count -> {
                fields.put("status", count == lowerBound && bound.orElseThrow().hasPassed() ? "optimal" : "feasible");
                fields.put(unit.objective().formatName(), unit.toNumber(count));
            });
            fields.put(unit.getBoundField(), unit.toNumber(lowerBound));
            hostCount.ifPresent(count -> fields.put("gap", unit.toScaledInteger(count - lowerBound)));
            fields.put(
                    "proof_check",
                    Ascii.toLowerCase(bound.orElseThrow().status().name()));
            if (hostsDiffer) {
                fields.put(CAVEAT_FIELD, CAVEAT);
            }
            fields.put("rounds", round.round());
            TreeForecast.fromRound(round).ifPresent(forecast -> forecast.putFields(fields));
        });
        fields.put("remaining_seconds", Math.max(0, remainingMillis / 1000));
        return fields;
    }
}
