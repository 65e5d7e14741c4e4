package io.roundpack.verifier.output;

import static io.roundpack.model.BadInputException.quoteText;
import static io.roundpack.verifier.VerificationException.checkCondition;
import static io.roundpack.verifier.VerificationException.checkValue;

import io.roundpack.model.ConflictGroups;
import io.roundpack.model.ExactDemands;
import io.roundpack.model.FailureRules;
import io.roundpack.model.Host;
import io.roundpack.model.Instance;
import io.roundpack.model.Resource;
import io.roundpack.model.Vm;
import io.roundpack.model.Workload;
import io.roundpack.verifier.VerificationException;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;

/** Checks that the failure rules of an instance are no stricter than those of the input, as {@link HostSupplyAudit} does for types. */
final class FailureRulesAudit {
    private FailureRulesAudit() {}

    /** Requires that {@code instance} has the items of {@code workload}, and throws if it excludes a valid placement. */
    static void checkRules(Workload workload, Instance instance) {
        if (instance.getFailureRules().isEmpty()) {
            return;
        }
        FailureRules rules = instance.getFailureRules().get();
        try {
            checkCondition(!rules.toleratesFailure() || workload.toleratesFailure(), "no failure must be tolerated");
            checkHosts(workload, rules);
            checkPins(workload, rules);
            checkGroups(workload, instance.getConflictGroups(), rules);
            if (rules.toleratesFailure()) {
                // A bound for rounded demands is proved again for the relaxed instance.
                checkRestartCapacities(
                        workload,
                        ExactDemands.isRounded(workload)
                                ? ExactDemands.relaxInstance(workload)
                                        .getFailureRules()
                                        .orElseThrow()
                                : rules);
            }
        } catch (VerificationException e) {
            throw new VerificationException(e, "the ledger's failure rules are stricter than the input's");
        }
    }

    private static void checkHosts(Workload workload, FailureRules rules) {
        checkValue("the host count", rules.getListedCount(), workload.getHosts().size());
        Map<Integer, Host> firstHostByDomain = new HashMap<>();
        for (int index = 0; index < rules.getListedCount(); index++) {
            Host host = workload.getHosts().get(index);
            Host firstHost = firstHostByDomain.putIfAbsent(rules.getDomain(index), host);
            checkCondition(
                    rules.acceptsItems(index) == host.acceptsVms()
                            && rules.getType(index) == workload.getTypeOfHost(index)
                            && (!rules.isKeptOn(index) || host.keepOn())
                            && (firstHost == null
                                    || (!host.failureDomain().isEmpty()
                                            && host.failureDomain().equals(firstHost.failureDomain()))),
                    "host %s has another state, type, keep_on or failure_domain",
                    quoteText(host.name()));
        }
    }

    private static void checkPins(Workload workload, FailureRules rules) {
        for (int item = 0; item < workload.getInstance().getItemCount(); item++) {
            int pinnedHost = workload.getVmsOfItem(item).stream()
                    .filter(Vm::pinned)
                    .mapToInt(vm -> workload.findHostIndex(vm.currentHost()))
                    .findFirst()
                    .orElse(Workload.NO_HOST);
            if (rules.getPinnedHost(item) != pinnedHost) {
                throw new VerificationException("%s has another pin", workload.describeItem(item));
            }
            if (!rules.isStopped(item)
                    && workload.getVmsOfItem(item).stream().allMatch(vm -> vm.isStopped() && !vm.pinned())) {
                throw new VerificationException("%s is stopped, but needs a restart", workload.describeItem(item));
            }
        }
    }

    /** A spread group is stricter than other groups in a placement, and those are stricter in a restart. */
    private static void checkGroups(Workload workload, ConflictGroups groups, FailureRules rules) {
        for (int index = 0; index < groups.getGroupCount(); index++) {
            int group = index;
            int[] items = IntStream.range(0, groups.getSize(group))
                    .map(member -> groups.getItem(group, member))
                    .toArray();
            checkCondition(
                    items.length == 1
                            || (rules.isSpreadGroup(groups.getId(group))
                                    ? shareGroup(workload, items, Vm::spreadGroups)
                                    : shareGroup(workload, items, Vm::antiAffinityGroups)
                                            || IntStream.of(items)
                                                    .allMatch(item -> rules.getPinnedHost(item) != Workload.NO_HOST)),
                    "the VMs of conflict group %d share no group of its kind",
                    groups.getId(group));
        }
    }

    private static boolean shareGroup(Workload workload, int[] items, Function<Vm, Collection<String>> groupsOfVm) {
        Set<String> commonGroups = new HashSet<>();
        for (int item : items) {
            Set<String> groups = new HashSet<>();
            workload.getVmsOfItem(item).forEach(vm -> groups.addAll(groupsOfVm.apply(vm)));
            if (item == items[0]) {
                commonGroups.addAll(groups);
            }
            commonGroups.retainAll(groups);
        }
        return !commonGroups.isEmpty();
    }

    private static void checkRestartCapacities(Workload workload, FailureRules rules) {
        HostRules hostRules = new HostRules(workload);
        checkSize("an added host", workload.getResources(), rules.copyRestartCapacities(rules.getListedCount()));
        for (int host = 0; host < rules.getListedCount(); host++) {
            String name = workload.getHosts().get(host).name();
            if (rules.acceptsItems(host)) {
                checkSize("host " + quoteText(name), hostRules.getResources(name), rules.copyRestartCapacities(host));
            }
        }
    }

    private static void checkSize(String description, List<Resource> resources, long[] capacities) {
        for (int dimension = 0; dimension < capacities.length; dimension++) {
            checkCondition(
                    resources.get(dimension).computeLongLoadLimit() <= capacities[dimension],
                    "%s has more %s for restarts",
                    description,
                    resources.get(dimension).formatName());
        }
    }
}
