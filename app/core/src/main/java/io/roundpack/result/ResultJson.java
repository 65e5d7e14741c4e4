package io.roundpack.result;

import com.google.common.base.Ascii;
import com.google.common.hash.Hashing;
import io.roundpack.check.CheckedBound;
import io.roundpack.engine.RoundReport;
import io.roundpack.formats.output.SiteFiles;
import io.roundpack.migration.MovePolicy;
import io.roundpack.migration.MoveSummary;
import io.roundpack.model.HostAction;
import io.roundpack.model.HostFailures;
import io.roundpack.model.MemoryResource;
import io.roundpack.model.MoveSchedule;
import io.roundpack.model.ObjectiveUnit;
import io.roundpack.model.Plan;
import io.roundpack.model.ScheduleLimits;
import io.roundpack.model.Workload;
import io.roundpack.output.Json;
import io.roundpack.output.OutputDirectory;
import io.roundpack.output.RoundLog;
import io.roundpack.output.RunResult;
import io.roundpack.result.legacy.LegacyOutcomes;
import io.roundpack.service.proto.RunDefinition;
import io.roundpack.store.BlobId;
import io.roundpack.store.RunReader;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.LinkedHashMap;
import java.util.Map;

/** The fields of result.json. */
final class ResultJson {
    private ResultJson() {}

    static Map<String, Object> describeResult(
            DeliveredResult delivered, RunDefinition definition, RunReader store, byte[] placement) throws IOException {
        CheckedBound bound = delivered.result().bound();
        RunResult result = delivered.record().getLimitsClaimsToProof()
                ? delivered.result()
                : LegacyOutcomes.assumePassedCheck(delivered.result());
        RoundReport round = result.lastRound();
        Workload workload = result.plan().getWorkload();
        Map<String, Object> fields = new LinkedHashMap<>();
        fields.put("format_version", OutputDirectory.FORMAT_VERSION);
        fields.put("run_id", definition.getRunId());
        fields.put(SiteFiles.RESULT_ID_FIELD, DeliveredResult.computeId(delivered.record()));
        fields.put("outcome", result.getOutcome().formatName());
        fields.put("status", result.isOptimal() ? "optimal" : "feasible");
        fields.put("hosts", result.getHostCount());
        fields.put("lower_bound", result.getLowerBound());
        result.getCost().ifPresent(cost -> fields.put("cost", cost));
        result.getCostLowerBound().ifPresent(cost -> fields.put("cost_lower_bound", cost));
        fields.put("gap", result.getGap());
        if (delivered.record().getStatesBoundWithinMaxMoves()) {
            result.getLowerBoundWithinMaxMoves().ifPresent(count -> fields.put("lower_bound_within_max_moves", count));
            result.getCostLowerBoundWithinMaxMoves()
                    .ifPresent(cost -> fields.put("cost_lower_bound_within_max_moves", cost));
        }
        result.maxGap().ifPresent(maxGap -> fields.put("max_gap", maxGap));
        fields.put("proof_check", Ascii.toLowerCase(bound.status().name()));
        if (!result.bound().hasPassed()) {
            fields.put(SiteFiles.PROVEN_BOUND_FIELD, result.getProvenLowerBound());
        }
        workload.describeHostSizes().ifPresent(text -> {
            fields.put("bound_caveat", text);
            fields.put(SiteFiles.ANY_SIZE_BOUND_FIELD, result.getAnySizeLowerBound());
        });
        RoundLog.putEstimates(round.estimates(), workload.getObjectiveUnit(), fields);
        result.maxHosts().ifPresent(hostCount -> fields.put("max_hosts", hostCount));
        result.getAnswer().ifPresent(answer -> fields.put("max_hosts_answer", Ascii.toLowerCase(answer.name())));
        fields.put("spare_hosts", workload.getSpareHostCount());
        if (workload.toleratesFailure()) {
            fields.put("tolerated_failures", workload.getSource().getToleratedFailureCount());
            fields.put("exempt_vms", result.plan().listExemptVms().size());
        }
        result.moves().ifPresent(moves -> putMoves(result.plan(), moves, fields));
        if (result.moves().isPresent()) {
            fields.put(
                    "migrations_proof_check",
                    Ascii.toLowerCase(bound.getMoveStatus().name()));
        }
        result.migrationPhase().ifPresent(phase -> fields.put("migration_phase", Ascii.toLowerCase(phase.name())));
        if (!result.inputDefect().isEmpty()) {
            fields.put("input_defect", result.inputDefect());
        }
        fields.put("stop_reason", result.stop().formatReason());
        fields.put("cause", result.stop().cause());
        fields.put("rounds", round.round());
        fields.put("nodes", round.getNodeCount());
        fields.put("complete_tasks", round.totalCompleteTaskCount());
        fields.put("wall_seconds", Json.toSeconds(result.wallTime()));
        fields.put("worker_seconds", Json.toSeconds(round.totalWorkerTime()));
        fields.put("proof_check_seconds", Json.toSeconds(result.bound().checkTime()));
        fields.put("workers", definition.getSpec().getSlotCount());
        fields.put("seed", definition.getSpec().getSeed());
        fields.put("code_version", definition.getSpec().getCodeVersion());
        fields.put("input_sha256", workload.getSource().sha256());
        fields.put(
                "instance_sha256",
                BlobId.hashContent(definition.getAttachment()).toString());
        fields.put("placement_sha256", Hashing.sha256().hashBytes(placement).toString());
        fields.put(
                "manifest_sha256", store.readCommit(round.round()).manifestId().toString());
        fields.put("state_digest", round.stateDigest());
        return fields;
    }

    private static void putMoves(Plan plan, MoveSummary moves, Map<String, Object> fields) {
        fields.put("migrations", plan.listMigrations().size());
        fields.put("moved_vms", plan.countMovedVms());
        MemoryResource.findResource(plan.getWorkload()).ifPresent(memory -> {
            fields.put("memory_moved", memory.sumMovedQuantity(plan));
            fields.put("memory_unit", memory.resource().unit());
        });
        fields.put("migrations_lower_bound", moves.lowerBound());
        fields.put("migration_steps", plan.countSteps());
        fields.put("headroom_moves", moves.headroomMoveCount());
        fields.put("temporary_hosts", plan.listHosts(HostAction.Kind.TEMPORARY).size());
        fields.put("hosts_to_add", plan.listNewHosts().size());
        if (!plan.getWorkload().getUnplannedVms().isEmpty()) {
            fields.put("vms_to_relocate", plan.listVmsToRelocate().size());
        }
        HostFailures failures = plan.getHostFailures();
        fields.put("absorbed_failures", failures.absorbedCount());
        fields.put("undecided_failures", failures.undecidedHosts().size());
        fields.put("hosts_with_pins", failures.pinnedHostCount());
        fields.put("missing_spare_hosts", failures.countMissingSpares());
        moves.limits().maxMoves().ifPresent(moveCount -> fields.put("max_moves", moveCount));
        MovePolicy policy = moves.limits().policy();
        policy.powerOffPrice().ifPresent(price -> fields.put("power_off_price", price));
        if (policy.fewestMoves()) {
            fields.put("fewest_moves", true);
        }
        if (policy.costPerGibibyte() > 0) {
            fields.put("move_cost_per_gib", BigDecimal.valueOf(policy.costPerGibibyte()));
        }
        fields.put("max_parallel_moves", moves.limits().maxParallelMoves());
        ScheduleLimits limits = moves.limits().schedule();
        limits.maxTotalParallelMoves().ifPresent(moveCount -> fields.put("max_total_parallel_moves", moveCount));
        limits.window().ifPresent(window -> fields.put("window_seconds", window.toSeconds()));
        limits.linkSpeed().ifPresent(speed -> fields.put("link_speed", speed));
        MoveSchedule schedule = moves.getSchedule(plan);
        if (schedule.hasEstimate()) {
            fields.put("estimated_seconds", schedule.getDuration().toSeconds());
        }
        fields.put(
                "trade_offs",
                moves.tradeOffs().stream()
                        .map(row -> describeTradeOff(row, plan.getWorkload().getObjectiveUnit()))
                        .toList());
    }

    private static Map<String, Object> describeTradeOff(MoveSummary.TradeOff row, ObjectiveUnit unit) {
        Map<String, Object> fields = new LinkedHashMap<>();
        fields.put("hosts", row.hostCount());
        fields.put(unit.objective().formatName(), unit.toNumber(row.objective()));
        fields.put("migrations", row.moveCount());
        fields.put("migrations_lower_bound", row.lowerBound());
        fields.put("temporary_hosts", row.temporaryHostCount());
        return fields;
    }
}
