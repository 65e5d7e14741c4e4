package io.roundpack.verifier.output;

import static io.roundpack.model.BadInputException.quoteText;
import static io.roundpack.verifier.VerificationException.checkCondition;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import io.roundpack.model.HostAction;
import io.roundpack.model.Plan;
import io.roundpack.model.UnplannedVm;
import io.roundpack.model.Vm;
import io.roundpack.model.Workload;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/**
 * Derives the rows of unplanned.csv for a workload that places its stopped VMs. The audits of the placement and of the moves cover
 * those VMs like any other, so this checks that each has the demands and the rules of its row.
 */
final class StoppedVmAudit {
    private final Plan plan;
    private final Workload workload;
    private final HostRules rules;
    private final Set<String> emptiedHosts = new HashSet<>();
    private final Map<UnplannedVm, Integer> vmIndexByRow = new IdentityHashMap<>();
    private final SetMultimap<String, String> targetsByVm = HashMultimap.create();
    /** Each entry is the kind of a group, its name and a host or domain in which a move violates it for a member that stays. */
    private final Set<List<?>> violations = new HashSet<>();

    /** The last two cells of a row. */
    record Action(String name, String target) {}

    StoppedVmAudit(Plan plan) {
        this.plan = plan;
        workload = plan.getWorkload();
        rules = new HostRules(workload);
        emptiedHosts.addAll(plan.listHostsToPowerOff());
        emptiedHosts.addAll(plan.listHosts(HostAction.Kind.MAINTENANCE));
        plan.listMigrations().forEach(move -> targetsByVm.put(move.vmName(), move.toHost()));
        for (int vmIndex = 0; vmIndex < workload.getVms().size(); vmIndex++) {
            Vm vm = workload.getVms().get(vmIndex);
            if (vm.stoppedRow() != null) {
                checkRow(vm, vm.stoppedRow(), plan.getHostOfVm(vmIndex));
                vmIndexByRow.put(vm.stoppedRow(), vmIndex);
            }
            addViolations(vm, plan.getHostOfVm(vmIndex));
        }
    }

    private void checkRow(Vm vm, UnplannedVm row, String finalHost) {
        boolean isEqual = row.host().equals(vm.currentHost()) && (vm.pinned() || !row.pinned());
        for (int dimension = 0; dimension < row.demands().size(); dimension++) {
            BigDecimal demand = row.demands().get(dimension);
            BigDecimal scale =
                    new BigDecimal(workload.getResources().get(dimension).scale());
            isEqual &= rules.getExactDemand(vm, dimension).compareTo(demand) == 0
                    && demand.multiply(scale).setScale(0, RoundingMode.CEILING).longValue()
                            == vm.demands().get(dimension);
        }
        checkCondition(
                isEqual
                        && (vm.pinned()
                                || (Objects.equals(vm.affinityGroup(), row.affinityGroup())
                                        && vm.antiAffinityGroups().equals(row.antiAffinityGroups())
                                        && (vm.spreadGroups().equals(row.spreadGroups())
                                                || rules.getDomain(finalHost).equals(rules.getDomain(row.host()))))),
                "the stopped VM %s is placed with another host, demand or group than its row has",
                quoteText(row.name()));
        for (String target : targetsByVm.get(vm.name())) {
            checkCondition(
                    target.equals(row.host())
                            || rules.findViolatedRule(HostRules.getNeeds(row), target)
                                    .isEmpty(),
                    "the stopped VM %s cannot start on %s",
                    quoteText(row.name()),
                    quoteText(target));
        }
    }

    private void addViolations(Vm vm, String host) {
        String oldHost = vm.currentHost();
        if (host.equals(oldHost)) {
            return;
        }
        if (oldHost != null && vm.affinityGroup() != null) {
            violations.add(List.of("affinity", vm.affinityGroup(), oldHost));
        }
        vm.antiAffinityGroups().forEach(group -> violations.add(List.of("anti_affinity", group, host)));
        if (oldHost == null || !rules.getDomain(oldHost).equals(rules.getDomain(host))) {
            vm.spreadGroups().forEach(group -> violations.add(List.of("spread", group, rules.getDomain(host))));
        }
    }

    Action deriveAction(UnplannedVm row) {
        Integer vmIndex = vmIndexByRow.get(row);
        if (vmIndex != null && !plan.getHostOfVm(vmIndex).equals(row.host())) {
            return new Action("relocate", plan.getHostOfVm(vmIndex));
        }
        boolean isEmptied = emptiedHosts.contains(row.host());
        return new Action(
                switch (row.kind()) {
                    case AGENT, FINISHED -> isEmptied ? "stop" : "stay";
                    case IMMOVABLE -> isEmptied ? "relocate" : "stay";
                    case STOPPED ->
                        vmIndex == null && !row.pinned() && (isEmptied || isDisplaced(row)) ? "relocate" : "stay";
                },
                "");
    }

    private boolean isDisplaced(UnplannedVm row) {
        return (row.affinityGroup() != null
                        && violations.contains(List.of("affinity", row.affinityGroup(), row.host())))
                || row.antiAffinityGroups().stream()
                        .anyMatch(group -> violations.contains(List.of("anti_affinity", group, row.host())))
                || row.spreadGroups().stream()
                        .anyMatch(group -> violations.contains(List.of("spread", group, rules.getDomain(row.host()))));
    }
}
