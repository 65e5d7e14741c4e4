package io.roundpack.formats.vsphere;

import static io.roundpack.model.BadInputException.quoteText;
import static java.util.stream.Collectors.toCollection;
import static java.util.stream.Collectors.toSet;

import io.roundpack.formats.binding.Binding;
import io.roundpack.formats.binding.VmFields;
import io.roundpack.formats.table.Flags;
import io.roundpack.formats.table.InputErrors;
import io.roundpack.formats.table.Row;
import io.roundpack.formats.table.RowException;
import io.roundpack.formats.vms.RowFilter;
import io.roundpack.model.BadInputException;
import io.roundpack.model.Host;
import io.roundpack.model.InputSource;
import io.roundpack.model.ReadOptions;
import io.roundpack.model.Vm;
import java.math.BigDecimal;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * The rules that a source format derives for the rows of the VM table, by their numbers.
 *
 * @param errors those of the VM table
 */
public record SourceRules(
        Binding binding,
        VSphereVms vms,
        VSphereHosts hosts,
        ClusterRules clusterRules,
        ReadOptions options,
        InputErrors errors) {
    /** Such a VM has 128 MiB, or 160 MiB since vSphere 8.0 Update 3. */
    private static final BigDecimal MAX_VCLS_MEBIBYTES = BigDecimal.valueOf(256);

    public record Rules(List<String> affinityGroups, List<String> antiAffinityGroups, boolean pinned) {}

    /** Returns the groups and the pin of a row, and reports its invalid rules. So call it only for the rows that matter. */
    public Rules getRules(int row) {
        vms.findNeeds(row).ifPresent(needs -> checkRow(needs.row));
        ClusterRules.Groups groups = clusterRules.getGroups(row, errors);
        return new Rules(
                groups.affinity(),
                groups.antiAffinity(),
                vms.findNeeds(row)
                        .filter(needs -> needs.isPinned && !needs.host.isEmpty())
                        .isPresent());
    }

    /** Returns only the groups of a row, and reports nothing. */
    public Rules getGroups(int row) {
        ClusterRules.Groups groups = clusterRules.getGroups(row, new InputErrors());
        return new Rules(groups.affinity(), groups.antiAffinity(), /* pinned= */ false);
    }

    private void checkRow(Row row) {
        VSphereFields.VM_FIELDS.stream()
                .flatMap(field -> binding.listColumns(field).stream())
                .map(column -> row.getCell(column.index(), column.header()))
                .filter(cell -> cell.isUnreadable() || RowFilter.isFormulaError(cell.text()))
                .forEach(cell -> errors.addError(cell.createError("is the error of a formula.")));
        if (!DetailSheet.getText(binding, row, VSphereFields.POWER_STATE).equalsIgnoreCase("poweredOn")) {
            return;
        }
        if (Flags.isTrue(DetailSheet.getText(binding, row, VSphereFields.TEMPLATE))) {
            errors.addError(
                    new RowException(row.number(), "running template", "the row is a template, but is powered on."));
        }
        if (binding.findColumn(VmFields.CURRENT_HOST).isPresent()
                && DetailSheet.getText(binding, row, VmFields.CURRENT_HOST).isEmpty()
                && !options.emptyValues().contains("")) {
            errors.addError(new RowException(
                    row.number(),
                    "running without host",
                    "the VM is powered on, but has no host, which a plan could then power off. Fill in the host, or pass"
                            + " --empty-value= if the VM is new."));
        }
    }

    /** vSphere keeps the VMs that it runs on each host in and below the resource pool ESX Agents. */
    public boolean isAgent(int row) {
        return vms.findNeeds(row)
                .filter(needs -> (DetailSheet.getText(binding, needs.row, VSphereFields.RESOURCE_POOL) + "/")
                        .contains("ESX Agents/"))
                .isPresent();
    }

    /** Returns whether the VM has more CPUs or memory than vSphere gives a vCLS VM. */
    public boolean exceedsVclsSize(int row) {
        return vms.findNeeds(row)
                .filter(needs -> needs.vcpuCount.compareTo(BigDecimal.ONE) > 0
                        || needs.mebibytes.compareTo(MAX_VCLS_MEBIBYTES) > 0)
                .isPresent();
    }

    /** Returns whether {@code name} continues after a hyphen with the name of the row's host, as that of a Zerto appliance does. */
    public boolean isNamedAfterHost(int row, String name) {
        return vms.findNeeds(row)
                .map(needs -> needs.host.replaceFirst("\\.\\p{Alpha}.*", ""))
                .filter(host -> !host.isEmpty()
                        && Pattern.compile("-" + Pattern.quote(host) + "\\b", Pattern.CASE_INSENSITIVE)
                                .matcher(name)
                                .find())
                .isPresent();
    }

    /** Throws a {@link BadInputException} if vSphere cannot migrate one of {@code clusterVms} that has to leave its host. */
    public void checkEvacuations(List<Vm> clusterVms, List<Host> clusterHosts) {
        Set<String> openHosts =
                clusterHosts.stream().filter(Host::acceptsVms).map(Host::name).collect(toSet());
        if (options.isObservation() || openHosts.isEmpty()) {
            return;
        }
        List<String> names = clusterHosts.stream().map(Host::name).toList();
        BadInputException.checkNoProblems(clusterVms.stream()
                .filter(vm -> vm.currentHost() != null && !openHosts.contains(vm.currentHost()))
                .flatMap(vm -> vms.findNeeds(vm.row()).stream()
                        .filter(needs -> Collections.disjoint(hosts.listCompatibleHosts(needs, names), openHosts))
                        .map(needs -> "VM " + vm.formatReference() + " must leave host " + quoteText(needs.host)
                                + ", but vSphere cannot migrate it to any host that accepts VMs, because of "
                                + hosts.describeObstacles(needs, names, openHosts) + "."))
                .toList());
    }

    /**
     * Throws a {@link BadInputException} if a plan of {@code clusterVms} could give up the capacity that HA reserves.
     *
     * @param plainName that of the cluster, without its datacenter and vCenter; empty if the input names none
     */
    public void checkFailoverCapacity(List<Vm> clusterVms, String plainName, InputSource source) {
        boolean namesClusters = binding.findColumn(VmFields.CLUSTER).isPresent();
        vms.admissionControl.checkCluster(
                clusterVms.stream()
                        .flatMap(vm -> vms.findNeeds(vm.row()).stream())
                        .map(needs -> new AdmissionControl.ClusterName(
                                namesClusters ? DetailSheet.getText(binding, needs.row, VmFields.CLUSTER) : plainName,
                                DetailSheet.getText(binding, needs.row, VmFields.VCENTER)))
                        // The VMs of a standalone host have no cluster.
                        .filter(cluster -> !(namesClusters && cluster.name().isEmpty()))
                        .collect(toCollection(LinkedHashSet::new)),
                source);
    }

    /**
     * Returns the allowed hosts of a row, which are empty if all of {@code clusterHosts} are.
     *
     * @param allowedHosts those that the row states, in the same form
     * @throws BadInputException if no host is left
     */
    public Set<String> restrictHosts(int row, Set<String> allowedHosts, Collection<String> clusterHosts) {
        List<String> compatibleHosts = vms.findNeeds(row)
                .filter(needs -> clusterHosts.contains(needs.host))
                .map(needs -> hosts.listCompatibleHosts(needs, clusterHosts))
                .orElse(null);
        if (compatibleHosts == null || compatibleHosts.size() == clusterHosts.size()) {
            return allowedHosts;
        }
        Set<String> remainingHosts = compatibleHosts.stream()
                .filter(host -> allowedHosts.isEmpty() || allowedHosts.contains(host))
                .collect(toSet());
        if (remainingHosts.isEmpty()) {
            throw BadInputException.forRow(row, "vSphere cannot migrate the VM to any of its allowed_hosts.");
        }
        return remainingHosts;
    }
}
