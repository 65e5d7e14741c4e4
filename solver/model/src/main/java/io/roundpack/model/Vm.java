package io.roundpack.model;

import com.google.common.collect.ImmutableSortedSet;
import com.google.common.primitives.ImmutableLongArray;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One VM of the input.
 *
 * @param row the row of the input file, from 1
 * @param demands scaled integers, one for each resource
 * @param affinityGroup VMs with the same value must share a host
 * @param antiAffinityGroups VMs with a value in common must not share a host
 * @param currentHost null for a VM that is not running yet
 * @param pinned whether the VM must stay on {@code currentHost}
 * @param exactDemands the input's quantities, in each resource's unit, if any of {@code demands} is rounded; else empty
 * @param requiredLabels the entries of {@link Host#labels} that its host must have
 * @param allowedHosts the names of the hosts on which it may be; empty for all
 * @param spreadGroups VMs with a value in common must end in different failure domains
 * @param id the platform's identifier; empty if the input has none
 * @param placementHosts the hosts to which members of its groups outside the placement confine its final host; empty for all. Like
 *     those groups, it binds neither a restart nor an intermediate move. It requires that a failure must be tolerated
 * @param restartHosts the allowed hosts of a restart, if such members have narrowed {@code allowedHosts} instead; else null
 * @param stoppedRow the row from which {@link Workload} has derived a stopped VM; null for a VM of the input
 */
public record Vm(
        String name,
        int row,
        List<Long> demands,
        @Nullable String affinityGroup,
        List<String> antiAffinityGroups,
        @Nullable String currentHost,
        boolean pinned,
        List<BigDecimal> exactDemands,
        Set<String> requiredLabels,
        Set<String> allowedHosts,
        Set<String> spreadGroups,
        String id,
        Set<String> placementHosts,
        @Nullable Set<String> restartHosts,
        @Nullable UnplannedVm stoppedRow) {
    public Vm {
        spreadGroups = ImmutableSortedSet.copyOf(spreadGroups);
        requiredLabels = ImmutableSortedSet.copyOf(requiredLabels);
        allowedHosts = HostNames.copySet(allowedHosts);
        placementHosts = HostNames.copySet(placementHosts);
        restartHosts = restartHosts == null ? null : HostNames.copySet(restartHosts);
        exactDemands = exactDemands.isEmpty()
                ? List.of()
                : exactDemands.stream().map(Resource::normalizeQuantity).toList();
        demands = ImmutableLongArray.copyOf(demands).asList();
        antiAffinityGroups = List.copyOf(antiAffinityGroups);
        for (long demand : demands) {
            if (demand < 0) {
                throw BadInputException.forRow(row, "demands (" + demands + ") must not be negative.");
            }
        }
        if (pinned && currentHost == null) {
            throw BadInputException.forRow(row, "a pinned VM must have a current_host.");
        }
    }

    /** Creates a VM that may restart on its allowed hosts. */
    public Vm(
            String name,
            int row,
            List<Long> demands,
            @Nullable String affinityGroup,
            List<String> antiAffinityGroups,
            @Nullable String currentHost,
            boolean pinned,
            List<BigDecimal> exactDemands,
            Set<String> requiredLabels,
            Set<String> allowedHosts,
            Set<String> spreadGroups,
            String id,
            Set<String> placementHosts,
            @Nullable UnplannedVm stoppedRow) {
        this(
                name,
                row,
                demands,
                affinityGroup,
                antiAffinityGroups,
                currentHost,
                pinned,
                exactDemands,
                requiredLabels,
                allowedHosts,
                spreadGroups,
                id,
                placementHosts,
                /* restartHosts= */ null,
                stoppedRow);
    }

    /** Creates a VM of the input. */
    public Vm(
            String name,
            int row,
            List<Long> demands,
            @Nullable String affinityGroup,
            List<String> antiAffinityGroups,
            @Nullable String currentHost,
            boolean pinned,
            List<BigDecimal> exactDemands,
            Set<String> requiredLabels,
            Set<String> allowedHosts,
            Set<String> spreadGroups,
            String id) {
        this(
                name,
                row,
                demands,
                affinityGroup,
                antiAffinityGroups,
                currentHost,
                pinned,
                exactDemands,
                requiredLabels,
                allowedHosts,
                spreadGroups,
                id,
                Set.of(),
                null);
    }

    /** Creates a VM whose {@code demands} are exact. */
    public Vm(
            String name,
            int row,
            List<Long> demands,
            @Nullable String affinityGroup,
            List<String> antiAffinityGroups,
            @Nullable String currentHost,
            boolean pinned) {
        this(
                name,
                row,
                demands,
                affinityGroup,
                antiAffinityGroups,
                currentHost,
                pinned,
                List.of(),
                Set.of(),
                Set.of(),
                Set.of(),
                "");
    }

    /** Creates a VM that is not pinned. */
    public Vm(
            String name,
            int row,
            List<Long> demands,
            @Nullable String affinityGroup,
            List<String> antiAffinityGroups,
            @Nullable String currentHost) {
        this(name, row, demands, affinityGroup, antiAffinityGroups, currentHost, false);
    }

    public boolean isStopped() {
        return stoppedRow != null;
    }

    /** Returns the name in the input. That of a stopped VM need not be unique, so {@link #name} may extend it. */
    public String getInputName() {
        return stoppedRow == null ? name : stoppedRow.name();
    }

    /** Returns the quoted name and the row, for messages. */
    public String formatReference() {
        return BadInputException.quoteText(name) + " (row " + row + ")";
    }

    public Vm withDemand(int dimension, long demand) {
        List<Long> newDemands = new ArrayList<>(demands);
        newDemands.set(dimension, demand);
        return new Vm(
                name,
                row,
                newDemands,
                affinityGroup,
                antiAffinityGroups,
                currentHost,
                pinned,
                exactDemands,
                requiredLabels,
                allowedHosts,
                spreadGroups,
                id,
                placementHosts,
                restartHosts,
                stoppedRow);
    }

    public Vm withHostRules(Set<String> newRequiredLabels, Set<String> newAllowedHosts) {
        if (newRequiredLabels.equals(requiredLabels) && newAllowedHosts.equals(allowedHosts)) {
            return this;
        }
        return new Vm(
                name,
                row,
                demands,
                affinityGroup,
                antiAffinityGroups,
                currentHost,
                pinned,
                exactDemands,
                newRequiredLabels,
                newAllowedHosts,
                spreadGroups,
                id,
                placementHosts,
                restartHosts,
                stoppedRow);
    }

    public Vm withPlacementHosts(Set<String> hosts) {
        return hosts.equals(placementHosts)
                ? this
                : new Vm(
                        name,
                        row,
                        demands,
                        affinityGroup,
                        antiAffinityGroups,
                        currentHost,
                        pinned,
                        exactDemands,
                        requiredLabels,
                        allowedHosts,
                        spreadGroups,
                        id,
                        hosts,
                        restartHosts,
                        stoppedRow);
    }

    /** Returns whether {@link #placementHosts} admit an existing host. */
    public boolean mayEndOn(String host) {
        return placementHosts.isEmpty() || placementHosts.contains(host);
    }

    /** Confines the final host to {@code hosts}, which are among the allowed ones. Unless a failure must be tolerated, {@link #allowedHosts} express that. */
    public Vm confineTo(Set<String> hosts, boolean toleratesFailure) {
        if (placementHosts.isEmpty() && hosts.equals(allowedHosts)) {
            return this;
        }
        return toleratesFailure
                ? withPlacementHosts(hosts)
                : withRestartHosts(getRestartHosts()).withHostRules(requiredLabels, hosts);
    }

    /** Returns the names of the hosts on which it may restart; empty for all. */
    public Set<String> getRestartHosts() {
        return restartHosts == null ? allowedHosts : restartHosts;
    }

    public Vm withRestartHosts(Set<String> hosts) {
        return new Vm(
                name,
                row,
                demands,
                affinityGroup,
                antiAffinityGroups,
                currentHost,
                pinned,
                exactDemands,
                requiredLabels,
                allowedHosts,
                spreadGroups,
                id,
                placementHosts,
                hosts,
                stoppedRow);
    }

    public Vm withSpreadGroups(Set<String> groups) {
        return new Vm(
                name,
                row,
                demands,
                affinityGroup,
                antiAffinityGroups,
                currentHost,
                pinned,
                exactDemands,
                requiredLabels,
                allowedHosts,
                groups,
                id,
                placementHosts,
                restartHosts,
                stoppedRow);
    }

    public Vm withPin() {
        return new Vm(
                name,
                row,
                demands,
                affinityGroup,
                antiAffinityGroups,
                currentHost,
                true,
                exactDemands,
                requiredLabels,
                allowedHosts,
                spreadGroups,
                id,
                placementHosts,
                restartHosts,
                stoppedRow);
    }

    public Vm withExactDemands(List<BigDecimal> quantities) {
        return new Vm(
                name,
                row,
                demands,
                affinityGroup,
                antiAffinityGroups,
                currentHost,
                pinned,
                quantities,
                requiredLabels,
                allowedHosts,
                spreadGroups,
                id,
                placementHosts,
                restartHosts,
                stoppedRow);
    }

    public Vm withId(String newId) {
        return new Vm(
                name,
                row,
                demands,
                affinityGroup,
                antiAffinityGroups,
                currentHost,
                pinned,
                exactDemands,
                requiredLabels,
                allowedHosts,
                spreadGroups,
                newId,
                placementHosts,
                restartHosts,
                stoppedRow);
    }
}
