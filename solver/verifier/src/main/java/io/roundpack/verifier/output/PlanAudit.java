package io.roundpack.verifier.output;

import static io.roundpack.verifier.VerificationException.checkCondition;
import static io.roundpack.verifier.output.AuditedOutput.checkContent;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import io.roundpack.formats.output.PlanCsv;
import io.roundpack.formats.output.ScheduleCsv;
import io.roundpack.model.BadInputException;
import io.roundpack.model.HostAction;
import io.roundpack.model.Plan;
import io.roundpack.model.UnplannedVm;
import io.roundpack.verifier.VerificationException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** Checks migrations.csv, hosts.csv, unplanned.csv and the fields of result.json that describe them. */
final class PlanAudit {
    private static final List<String> FIELD_NAMES = List.of(
            "migrations",
            "moved_vms",
            "migrations_lower_bound",
            "migrations_proof_check",
            "migration_steps",
            "headroom_moves",
            "temporary_hosts",
            "hosts_to_add",
            "vms_to_relocate",
            "max_moves",
            "max_parallel_moves",
            "estimated_seconds",
            "trade_offs");

    private PlanAudit() {}

    /**
     * Returns {@code placement} with the migrations of the directory.
     *
     * @param requiresOrder false for a run of version 0.1.0, which did not order its migrations
     */
    static Plan auditFiles(
            Path directory, JsonRecord result, Plan placement, boolean requiresOrder, MoveBoundCheck bounds)
            throws IOException {
        if (!placement.getWorkload().hasCurrentHosts()) {
            checkNoPlan(directory, result);
            return placement;
        }
        Plan plan = requiresOrder || result.hasField("migration_steps")
                ? auditOrder(directory, result, placement, bounds)
                : placement;
        // Releases before 0.3.0 wrote neither that field nor the sizes.
        checkContent(
                directory,
                PlanCsv.MIGRATIONS_FILE_NAME,
                PlanCsv.formatMigrations(
                        plan,
                        result.hasField("absorbed_failures")
                                ? plan.getWorkload().getResources()
                                : List.of()));
        result.checkField("migrations", plan.listMigrations().size());
        List<HostAction> actions = new ArrayList<>(plan.listHostActions());
        if (plan.isOrdered() || result.hasField("hosts_to_add")) {
            result.checkField("hosts_to_add", plan.listNewHosts().size());
        } else {
            // Version 0.1.0 wrote neither that field nor a row for a spare that does not exist.
            actions.subList(plan.getHostCount(), actions.size())
                    .removeIf(action -> action.kind() == HostAction.Kind.ADD);
        }
        checkContent(directory, PlanCsv.HOSTS_FILE_NAME, PlanCsv.formatHosts(actions));
        String outcomeName = String.valueOf(result.fields().getOrDefault("outcome", ""));
        ListMultimap<String, UnplannedVm> storedVms = ArrayListMultimap.create();
        int moveCount = plan.listMigrations().size();
        if (plan.getWorkload().getUnplannedVms().isEmpty()) {
            checkCondition(
                    Files.notExists(directory.resolve(PlanCsv.UNPLANNED_FILE_NAME), LinkOption.NOFOLLOW_LINKS)
                            && !result.hasField("vms_to_relocate"),
                    "the input has no unplanned VMs, but there is %s or vms_to_relocate",
                    PlanCsv.UNPLANNED_FILE_NAME);
        } else {
            byte[] content = AuditedOutput.readFile(directory, PlanCsv.UNPLANNED_FILE_NAME);
            result.checkField("vms_to_relocate", UnplannedAudit.auditFile(plan, content, outcomeName));
            if (!plan.getWorkload().placesStoppedVms() && UnplannedAudit.allowsExecution(outcomeName)) {
                Map<UnplannedVm, String> targets = UnplannedAudit.parseTargets(plan.getWorkload(), content);
                storedVms = UnplannedAudit.listStoredVms(plan, targets, outcomeName);
                moveCount += targets.size();
            }
        }
        checkCondition(
                !UnplannedAudit.allowsExecution(outcomeName)
                        || !result.hasField("max_moves")
                        || moveCount <= result.getCount("max_moves"),
                "the outcome is %s, but the moves and relocations (%d) exceed max_moves",
                outcomeName,
                moveCount);
        ScheduleAudit.auditFile(directory, result, plan, storedVms);
        return plan;
    }

    private static void checkNoPlan(Path directory, JsonRecord result) {
        for (String name : List.of(
                PlanCsv.MIGRATIONS_FILE_NAME,
                ScheduleCsv.FILE_NAME,
                PlanCsv.HOSTS_FILE_NAME,
                PlanCsv.UNPLANNED_FILE_NAME)) {
            checkCondition(
                    Files.notExists(directory.resolve(name), LinkOption.NOFOLLOW_LINKS),
                    "%s exists, but the input has no current hosts",
                    name);
        }
        for (String name : FIELD_NAMES) {
            checkCondition(
                    !result.hasField(name), "%s has %s, but the input has no current hosts", result.location(), name);
        }
    }

    private static Plan auditOrder(Path directory, JsonRecord result, Plan placement, MoveBoundCheck bounds)
            throws IOException {
        Plan plan;
        try {
            plan = placement.withMigrations(
                    PlanCsv.parseMigrations(AuditedOutput.readFile(directory, PlanCsv.MIGRATIONS_FILE_NAME)));
        } catch (BadInputException e) {
            throw new VerificationException(e, "invalid file");
        }
        result.checkField(
                "headroom_moves", MigrationReplay.replayMigrations(plan, result.getCount("max_parallel_moves")));
        result.checkField("moved_vms", plan.countMovedVms());
        result.checkField("migration_steps", plan.countSteps());
        result.checkField(
                "temporary_hosts", plan.listHosts(HostAction.Kind.TEMPORARY).size());
        int bound = bounds.computeBound(plan.getObjective());
        checkCondition(
                bound <= plan.countMovedVms(),
                "a move certificate claims %d moves, but the placement moves %d VMs",
                bound,
                plan.countMovedVms());
        result.checkField("migrations_lower_bound", bound);
        return plan;
    }
}
