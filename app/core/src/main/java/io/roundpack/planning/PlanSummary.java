package io.roundpack.planning;

import com.google.common.base.Strings;
import io.roundpack.formats.output.PlanCsv;
import io.roundpack.migration.MoveSummary;
import io.roundpack.model.BadInputException;
import io.roundpack.model.HostAction;
import io.roundpack.model.Plan;
import io.roundpack.model.Vm;
import io.roundpack.model.Workload;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** The lines of a command's summary that describe the plan. */
public final class PlanSummary {
    private PlanSummary() {}

    /** Returns why the host count includes the hosts of {@link Plan#listKeptEmptyHosts}. */
    public static String labelEmptyHosts(Plan plan) {
        if (plan.listActiveHosts().size() == plan.getHostCount()) {
            return "Empty hosts that restarts need, included in the count";
        }
        return HostAction.countsAllHosts(plan.getWorkload(), plan.listActiveHosts())
                ? "Empty hosts that are counted because the plan adds a host"
                : "Empty hosts that a rule keeps on, included in the count";
    }

    /** Returns the spare hosts, the migrations and the hosts to power off; no lines if the run has none of them. */
    public static List<String> describePlan(Plan plan, Optional<MoveSummary> moves, boolean isBoundProved) {
        Workload workload = plan.getWorkload();
        List<String> lines = new ArrayList<>();
        List<String> keptEmptyHosts = plan.listKeptEmptyHosts();
        if (!keptEmptyHosts.isEmpty()) {
            lines.add(labelEmptyHosts(plan) + ": " + describeNames(keptEmptyHosts));
        }
        int spareCount = workload.getSpareHostCount();
        if (spareCount > 0) {
            lines.add("Spare hosts: " + spareCount + ", in addition to the " + plan.getHostCount()
                    + (keptEmptyHosts.isEmpty() ? " that run VMs (" : " of the plan (")
                    + ((long) spareCount + plan.getHostCount()) + " in all)");
        }
        if (workload.toleratesFailure()) {
            lines.add("Any one host may fail: " + PlanCsv.RESTARTS_FILE_NAME + " lists where its VMs restart.");
        }
        if (!workload.hasCurrentHosts()) {
            return lines;
        }
        if (spareCount > 0) {
            lines.add("Hosts to keep on as spares: " + describeNames(plan.listSpareHosts()));
        }
        List<String> poweredOnHosts = plan.listHosts(HostAction.Kind.POWER_ON);
        if (!poweredOnHosts.isEmpty()) {
            lines.add("Hosts to power on: " + describeNames(poweredOnHosts));
        }
        List<String> maintenanceHosts = plan.listHosts(HostAction.Kind.MAINTENANCE);
        if (!maintenanceHosts.isEmpty()) {
            lines.add("Hosts in maintenance, to evacuate: " + describeNames(maintenanceHosts));
        }
        if (!plan.listNewHosts().isEmpty()) {
            lines.add("Hosts to add: " + describeNames(plan.listNewHosts()));
        }
        lines.add("Hosts to power off: " + describeNames(plan.listHostsToPowerOff()) + "; " + PlanCsv.HOSTS_FILE_NAME
                + " lists every host");
        lines.add(PlanRisks.describeFailures(List.of(plan)));
        moves.ifPresent(summary -> lines.addAll(MoveText.describeMoves(plan, summary, isBoundProved)));
        return lines;
    }

    /** Returns what the user must know even from a quiet command. */
    public static List<String> listWarnings(Plan plan, Optional<MoveSummary> moves) {
        List<String> warnings = new ArrayList<>();
        warnings.addAll(InputSummary.listWarnings(plan));
        if (plan.getWorkload().hasCurrentHosts() && !plan.listNewHosts().isEmpty()) {
            warnings.add("The plan needs hosts that do not exist: " + describeNames(plan.listNewHosts()) + ". "
                    + PlanCsv.HOSTS_FILE_NAME + " lists them with the action add."
                    + (plan.getWorkload().hasIdenticalHosts()
                            ? ""
                            : " Each is assumed to have the largest usable capacities and to accept every VM, and the host count includes all existing hosts. List the real ones in --hosts, and solve again.")
                    + (plan.getWorkload()
                                    .getInstance()
                                    .getFailureRules()
                                    .filter(rules -> !rules.getSpreadGroups().isEmpty())
                                    .isPresent()
                            ? " For spread groups, each is assumed to be in a failure domain of its own."
                            : ""));
        }
        List<String> exemptVms = plan.listExemptVms().stream().map(Vm::name).toList();
        if (!exemptVms.isEmpty()) {
            warnings.add("VMs that a pin exempts from --tolerate-failures, and that stay down if their host fails: "
                    + describeNames(exemptVms) + ". " + PlanCsv.RESTARTS_FILE_NAME
                    + " lists them without a restart_host.");
        }
        List<String> temporaryHosts = plan.listHosts(HostAction.Kind.TEMPORARY);
        if (!temporaryHosts.isEmpty()) {
            warnings.add("While VMs move, the plan needs hosts that are off or do not exist: "
                    + describeNames(temporaryHosts) + ". " + PlanCsv.HOSTS_FILE_NAME
                    + " lists them with the action temporary.");
        }
        moves.map(MoveSummary::headroomMoveCount)
                .filter(count -> count > 0)
                .ifPresent(count -> warnings.add("Moves that use their target's headroom for a time: " + count
                        + ". None exceeds capacity x overcommit."));
        return warnings;
    }

    private static String describeNames(List<String> names) {
        return names.isEmpty() ? "none" : names.size() + " (" + BadInputException.joinEntries(quoteNames(names)) + ")";
    }

    private static List<String> quoteNames(List<String> names) {
        return names.stream().map(BadInputException::quoteText).toList();
    }

    public static List<String> alignColumns(List<List<String>> rows) {
        int[] widths = IntStream.range(0, rows.get(0).size())
                .map(column -> rows.stream()
                        .mapToInt(row -> row.get(column).length())
                        .max()
                        .orElseThrow())
                .toArray();
        return rows.stream()
                .map(row -> IntStream.range(0, widths.length)
                        .mapToObj(column -> Strings.padEnd(row.get(column), widths[column], ' '))
                        .collect(Collectors.joining("  "))
                        .stripTrailing())
                .toList();
    }
}
