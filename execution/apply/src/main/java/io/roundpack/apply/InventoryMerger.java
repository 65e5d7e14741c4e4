package io.roundpack.apply;

import static io.roundpack.model.BadInputException.quoteText;
import static java.util.stream.Collectors.toSet;

import com.google.common.base.Strings;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import com.google.common.collect.Streams;
import com.google.common.math.DoubleMath;
import io.roundpack.formats.hosts.HostLabelKeys;
import io.roundpack.model.BadInputException;
import io.roundpack.model.Host;
import io.roundpack.model.HostAction;
import io.roundpack.model.Plan;
import io.roundpack.model.Resource;
import io.roundpack.model.SkippedCluster;
import io.roundpack.model.UnplannedVm;
import io.roundpack.model.Vm;
import io.roundpack.model.Workload;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Finds the cluster of a run in an inventory, and adds the run's own rules, which the platform need not know. Where both state
 * a rule, the stricter one holds. A host that the run's plan does not name is left out with its VMs.
 */
final class InventoryMerger {
    /** The further decimal places of a capacity that is converted to another overcommit. */
    private static final int CAPACITY_DECIMAL_COUNT = 4;

    /** The error of a capacity with four decimal places times its overcommit, in the resource's unit. */
    private static final double LIMIT_TOLERANCE = 0.01;

    private final Workload stored;
    private final boolean usesIds;
    private final Set<String> hostNames = new HashSet<>();
    private final ListMultimap<String, VmRow> storedRows;
    /** The label keys that any inventory has shown on a host or a VM. */
    private final Set<String> platformLabelKeys = new HashSet<>();

    InventoryMerger(Plan plan, boolean usesIds) {
        stored = plan.getWorkload();
        this.usesIds = usesIds;
        hostNames.addAll(stored.getCurrentHostNames());
        plan.listHostActions().stream()
                .filter(action -> action.kind() != HostAction.Kind.UNCHANGED)
                .forEach(action -> hostNames.add(action.hostName()));
        storedRows = Multimaps.index(VmRow.listRows(stored, usesIds), row -> row.id);
    }

    ListMultimap<String, VmRow> getStoredRows() {
        return storedRows;
    }

    /**
     * Returns the cluster with the rules of both.
     *
     * @param inheritsLabels whether a VM's required labels stem from the host to which apply has moved it. Only the run's then hold.
     * @throws BadInputException if the inventory lacks the cluster, or contradicts the run
     */
    Workload mergeInventory(Platform.Inventory inventory, Predicate<VmRow> inheritsLabels) {
        List<Workload> workloads = inventory.workloads();
        Workload fresh = selectWorkload(workloads);
        if (stored.hasVmIds() && !fresh.hasVmIds()) {
            throw new BadInputException("The run identifies its VMs by the column id, which the inventory lacks.");
        }
        List<Integer> storedDimensions = matchDimensions(stored, fresh);
        workloads.forEach(this::recordLabelKeys);
        List<Host> hosts = fresh.getHosts().stream()
                .filter(this::isInScope)
                .map(host -> mergeHost(host, fresh, storedDimensions, inventory))
                .toList();
        Set<String> names = hosts.stream().map(Host::name).collect(toSet());
        List<VmRow> rows = VmRow.listRows(fresh, usesIds);
        // The workload cannot show the members that it leaves out, so no member may move.
        Set<String> externalGroups = new HashSet<>();
        rows.stream()
                .filter(row -> row.host != null && !names.contains(row.host) && row.isRunning())
                .forEach(row -> externalGroups.addAll(listSpanningGroups(row)));
        List<VmRow> ownRows = rows.stream()
                .filter(row -> row.host == null ? storedRows.containsKey(row.id) : names.contains(row.host))
                .toList();
        VmIdentities identities =
                new VmIdentities(storedRows, ownRows, inventory.observation().listedVms(), usesIds);
        identities.listDepartedRows().forEach(row -> externalGroups.addAll(listSpanningGroups(row)));
        List<Vm> vms = new ArrayList<>();
        List<UnplannedVm> unplannedVms = new ArrayList<>();
        for (VmRow row : ownRows) {
            VmBuilder builder = new VmBuilder(row);
            if (inheritsLabels.test(row) && storedRows.containsKey(row.id)) {
                builder.removeRequiredLabels();
            }
            storedRows.get(row.id).forEach(builder::addRules);
            identities
                    .listRenamedRows(row)
                    .forEach(other -> builder.addRules(other).addPin(true));
            builder.retainAllowedHosts(names)
                    .addPin(identities.isAmbiguous(row))
                    .addPin(!externalGroups.isEmpty()
                            && Stream.concat(Stream.of(row), storedRows.get(row.id).stream())
                                    .anyMatch(
                                            other -> !Collections.disjoint(externalGroups, listSpanningGroups(other))))
                    .appendTo(vms, unplannedVms);
        }
        return vms.equals(fresh.getVms())
                        && unplannedVms.equals(fresh.getUnplannedVms())
                        && hosts.equals(fresh.getHosts())
                ? fresh
                : new Workload(fresh.getSource(), fresh.getResources(), vms, hosts, unplannedVms);
    }

    private void recordLabelKeys(Workload workload) {
        Streams.concat(
                        workload.getHosts().stream().map(Host::labels),
                        workload.getVms().stream().map(Vm::requiredLabels),
                        workload.getUnplannedVms().stream().map(UnplannedVm::requiredLabels))
                .filter(labels -> !labels.isEmpty())
                .distinct()
                .flatMap(Set::stream)
                .forEach(label -> platformLabelKeys.add(HostLabelKeys.getKey(label)));
    }

    private static List<String> listSpanningGroups(VmRow row) {
        List<String> groups = new ArrayList<>(row.spreadGroups);
        if (row.affinityGroup != null) {
            groups.add(row.affinityGroup);
        }
        return groups;
    }

    /** Selects by hosts, because a run need not name its cluster as the platform does. */
    private Workload selectWorkload(List<Workload> workloads) {
        Workload best = Collections.max(
                workloads, Comparator.comparingLong(workload -> countOwnHosts(workload.getCurrentHostNames())));
        long hostCount = countOwnHosts(best.getCurrentHostNames());
        for (SkippedCluster cluster : best.getSource().skippedClusters()) {
            if (countOwnHosts(cluster.hosts()) > hostCount) {
                throw new BadInputException(
                        cluster.isRefused() ? String.valueOf(cluster.error()) : "The cluster has no running VM.");
            }
        }
        if (hostCount == 0) {
            throw new BadInputException("The inventory has no host of the plan, such as "
                    + quoteText(stored.getCurrentHostNames().get(0)) + ".");
        }
        return best;
    }

    private long countOwnHosts(List<String> names) {
        return names.stream().filter(hostNames::contains).count();
    }

    /** The run has not counted the VMs of a host that was unavailable. */
    private boolean isInScope(Host host) {
        int index = stored.findHostIndex(host.name());
        return hostNames.contains(host.name())
                && (index == Workload.NO_HOST
                        || stored.getHosts().get(index).state() != Host.State.UNAVAILABLE
                        || host.state() == Host.State.UNAVAILABLE);
    }

    /** Returns for each dimension of {@code fresh} that of {@code stored}, or -1. */
    static List<Integer> matchDimensions(Workload stored, Workload fresh) {
        List<List<String>> storedKeys = listResourceKeys(stored);
        List<List<String>> freshKeys = listResourceKeys(fresh);
        for (int dimension = 0; dimension < storedKeys.size(); dimension++) {
            if (!freshKeys.contains(storedKeys.get(dimension))) {
                Resource resource = stored.getResources().get(dimension);
                throw new BadInputException("The inventory lacks the resource " + resource.formatName() + " of the run"
                        + (resource.unit().isEmpty() ? ", in plain numbers." : ", in " + resource.unit() + "."));
            }
        }
        return freshKeys.stream().map(storedKeys::indexOf).toList();
    }

    private static List<List<String>> listResourceKeys(Workload workload) {
        return workload.getResources().stream()
                .map(resource -> List.of(resource.name(), resource.sample(), resource.unit()))
                .toList();
    }

    /** Compares the capacities times their overcommit, which the platform may have lowered, and returns one for that of {@code fresh}. */
    private static BigDecimal selectLowerCapacity(Resource fresh, Resource own, Map<String, Double> maxFactors) {
        // A platform that has raised its overcommit states the unchanged limit of a host as a smaller capacity.
        double maxFactor = maxFactors.getOrDefault(fresh.name(), 0.0);
        if (fresh.overcommit().compareTo(own.overcommit()) == 0
                && maxFactor > own.overcommit().doubleValue()
                && DoubleMath.fuzzyEquals(
                        fresh.hostCapacity().doubleValue() * maxFactor,
                        own.hostCapacity().multiply(own.overcommit()).doubleValue(),
                        LIMIT_TOLERANCE)) {
            return own.hostCapacity();
        }
        // The reserved quantity counts with the overcommit too.
        BigDecimal lostReserve = own.reserved().multiply(own.overcommit().subtract(fresh.overcommit()));
        return fresh.hostCapacity()
                .min(own.hostCapacity()
                        .multiply(own.overcommit())
                        .subtract(lostReserve.max(BigDecimal.ZERO))
                        .max(BigDecimal.ZERO)
                        .divide(
                                fresh.overcommit(),
                                Math.max(0, own.hostCapacity().scale()) + CAPACITY_DECIMAL_COUNT,
                                RoundingMode.FLOOR));
    }

    /** Returns whether a host has a label of {@code key} only if the inventory shows it. Derived labels are listed only where needed. */
    private boolean isPlatformKey(String key, Platform.Inventory inventory) {
        return platformLabelKeys.contains(key)
                || (!inventory.derivesLabelsFromHost()
                        && inventory.observation().hasLabelColumn().test(key));
    }

    private Host mergeHost(Host host, Workload fresh, List<Integer> storedDimensions, Platform.Inventory inventory) {
        int index = stored.findHostIndex(host.name());
        if (index == Workload.NO_HOST) {
            return host;
        }
        Host own = stored.getHosts().get(index);
        Set<String> labels = new HashSet<>(host.labels());
        own.labels().stream()
                .filter(label -> !isPlatformKey(HostLabelKeys.getKey(label), inventory))
                .forEach(labels::add);
        Host merged = host.withKeepOn(host.keepOn() || own.keepOn())
                .withLabels(labels)
                .withCost(host.cost() == null ? own.cost() : host.cost())
                .withLinkSpeed(host.linkSpeed() == 0 ? own.linkSpeed() : host.linkSpeed())
                .withFailureDomain(host.failureDomain().isEmpty() ? own.failureDomain() : host.failureDomain());
        if (!own.acceptsVms()) {
            return host.state() == Host.State.ON
                    ? merged.withState(own.state())
                    : host.state() == Host.State.OFF ? merged.withState(Host.State.UNAVAILABLE) : merged;
        }
        List<Resource> resources = fresh.getHostResources(host.name());
        Map<String, Double> maxFactors = inventory
                .maxOvercommit()
                .getOrDefault(Strings.nullToEmpty(fresh.getSource().cluster()), Map.of());
        List<BigDecimal> capacities =
                resources.stream().map(Resource::hostCapacity).toList();
        List<BigDecimal> lowerCapacities = IntStream.range(0, capacities.size())
                .mapToObj(dimension -> storedDimensions.get(dimension) < 0
                        ? capacities.get(dimension)
                        : selectLowerCapacity(
                                resources.get(dimension),
                                stored.getHostResources(index).get(storedDimensions.get(dimension)),
                                maxFactors))
                .toList();
        return lowerCapacities.equals(capacities) ? merged : merged.withCapacities(lowerCapacities);
    }
}
