package io.roundpack.model;

import static java.util.stream.Collectors.toSet;

import com.google.common.collect.Sets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** What a plan does with one host: a row of hosts.csv. */
public record HostAction(String hostName, Kind kind) {
    public enum Kind {
        /** The host is on, and runs VMs or is kept on by a rule. */
        KEEP,
        /** The host does not exist, and is needed for VMs, by a rule or as a spare. */
        ADD,
        /** The host is off, and is needed for VMs, by a rule or as a spare. */
        POWER_ON,
        /** The host stays on without VMs. */
        SPARE,
        POWER_OFF,
        /** As {@link #POWER_OFF}, but stopped VMs are left on it, so a script that knows only that action leaves it on. */
        POWER_OFF_AFTER_RELOCATION,
        /** The host is off or does not exist, and is needed only while VMs move. */
        TEMPORARY,
        /** The host stays off. */
        OFF,
        /** The host is evacuated. */
        MAINTENANCE,
        /** The host is unavailable, or in a cluster without a plan. It gets no VM and keeps its power state. */
        UNCHANGED;

        /** Returns whether the host is on before the plan, and off after it. */
        public boolean powersOff() {
            return this == POWER_OFF || this == POWER_OFF_AFTER_RELOCATION;
        }
    }

    /**
     * Returns the number of hosts that are on apart from the spares. Where hosts differ, a plan that adds one counts all
     * existing hosts, as {@link HostSupply#computeObjective} does.
     */
    static int countHosts(Workload workload, List<String> usedHosts) {
        Set<String> names = new HashSet<>(usedHosts);
        boolean countsAllHosts = countsAllHosts(workload, usedHosts);
        workload.getHosts().stream()
                .filter(host -> countsAllHosts ? host.acceptsVms() : host.mustBeOn())
                .forEach(host -> names.add(host.name()));
        return Math.max(names.size(), workload.getMinHostCount());
    }

    /** Returns whether the hosts differ or have failure rules, and one of {@code usedHosts} does not exist. */
    public static boolean countsAllHosts(Workload workload, List<String> usedHosts) {
        return (!workload.hasIdenticalHosts() || workload.hasFailureRules())
                && usedHosts.stream().anyMatch(name -> workload.findHostIndex(name) == Workload.NO_HOST);
    }

    /**
     * Returns the sum of each host's shares of an added host's capacities; none if hosts are identical. A large spare absorbs more.
     * With costs, only the capacities count that it needs to replace any one of {@code usedHosts}.
     */
    private static Map<String, Double> computeSizes(Workload workload, List<String> usedHosts) {
        Instance instance = workload.getInstance();
        long[] maxCapacities = new long[instance.getDimensionCount()];
        (instance.getHostSupply().hasCosts()
                        ? usedHosts.stream().mapToInt(name -> workload.getTypeOfHost(workload.findHostIndex(name)))
                        : IntStream.of(HostSupply.UNLIMITED_TYPE))
                .distinct()
                .mapToObj(instance::copyCapacities)
                .forEach(capacities -> Arrays.setAll(
                        maxCapacities, dimension -> Math.max(maxCapacities[dimension], capacities[dimension])));
        Map<String, Double> sizeByName = new HashMap<>();
        for (int type = 1; type < instance.getHostSupply().getTypeCount(); type++) {
            long[] capacities = instance.copyCapacities(type);
            double size = IntStream.range(0, capacities.length)
                    .mapToDouble(dimension -> (double) Math.min(capacities[dimension], maxCapacities[dimension])
                            / instance.getCapacity(dimension))
                    .sum();
            workload.getHostsOfType(type)
                    .forEach(
                            host -> sizeByName.put(workload.getHosts().get(host).name(), size));
        }
        return sizeByName;
    }

    private static int getCost(Workload workload, Host host) {
        HostSupply supply = workload.getInstance().getHostSupply();
        return supply.hasCosts() && host.acceptsVms()
                ? supply.getCost(workload.getTypeOfHost(workload.findHostIndex(host.name())))
                : 0;
    }

    /** Moves the {@code keptCount} hosts that the objective counts to the front: those that must be on, and then the cheapest. */
    private static List<Host> preferCheapHosts(Workload workload, List<Host> emptyHosts, int keptCount) {
        if (!workload.getInstance().getHostSupply().hasCosts()) {
            return emptyHosts;
        }
        Stream<Host> keptHosts = emptyHosts.stream()
                .filter(Host::acceptsVms)
                .sorted(Comparator.comparingInt(host -> host.mustBeOn() ? 0 : getCost(workload, host)))
                .limit(keptCount);
        return Stream.concat(keptHosts, emptyHosts.stream()).distinct().toList();
    }

    /** Lists {@code usedHosts}, then the other existing hosts, then the spares and temporary hosts that do not exist. A host among {@code targetHosts} is the first choice for a spare that is not on. */
    static List<HostAction> listActions(Workload workload, List<String> usedHosts, List<String> targetHosts) {
        Map<String, Host.State> states = new HashMap<>();
        workload.getHosts().forEach(host -> states.put(host.name(), host.state()));
        List<HostAction> actions = new ArrayList<>();
        for (String name : usedHosts) {
            Host.State state = states.get(name);
            actions.add(new HostAction(
                    name, state == null ? Kind.ADD : state == Host.State.OFF ? Kind.POWER_ON : Kind.KEEP));
        }
        Set<String> usedNames = Set.copyOf(usedHosts);
        Set<String> temporaryNames = new LinkedHashSet<>(targetHosts);
        temporaryNames.removeAll(usedNames);
        Map<String, Double> sizeByName = computeSizes(workload, usedHosts);
        List<Host> emptyHosts = workload.getHosts().stream()
                .filter(host -> !usedNames.contains(host.name()))
                .sorted(Comparator.comparing((Host host) -> !host.mustBeOn())
                        .thenComparing(Host::state)
                        .thenComparing(host -> host.state() == Host.State.OFF && !temporaryNames.contains(host.name()))
                        .thenComparingDouble(host -> -sizeByName.getOrDefault(host.name(), 0.0))
                        .thenComparingInt(host -> getCost(workload, host)))
                .toList();
        int keptCount = countHosts(workload, usedHosts) - usedHosts.size();
        emptyHosts = preferCheapHosts(workload, emptyHosts, keptCount);
        Set<String> stoppedVmHosts = workload.getUnplannedVms().stream()
                .filter(vm -> vm.kind() == UnplannedVm.Kind.STOPPED)
                .map(UnplannedVm::host)
                .collect(toSet());
        // The empty hosts that rules keep on come before the spares.
        int missingCount = keptCount + workload.getSpareHostCount();
        for (Host host : emptyHosts) {
            boolean isNeeded = missingCount > 0 && host.acceptsVms();
            Kind stayOn = missingCount > workload.getSpareHostCount() ? Kind.KEEP : Kind.SPARE;
            missingCount -= isNeeded ? 1 : 0;
            Kind powerOff = stoppedVmHosts.contains(host.name()) ? Kind.POWER_OFF_AFTER_RELOCATION : Kind.POWER_OFF;
            Kind kind = switch (host.state()) {
                case ON -> isNeeded ? stayOn : powerOff;
                case OFF -> isNeeded ? Kind.POWER_ON : temporaryNames.contains(host.name()) ? Kind.TEMPORARY : Kind.OFF;
                case MAINTENANCE -> Kind.MAINTENANCE;
                case UNAVAILABLE -> Kind.UNCHANGED;
            };
            actions.add(new HostAction(host.name(), kind));
        }
        temporaryNames.removeAll(states.keySet());
        for (String name : temporaryNames) {
            actions.add(new HostAction(name, missingCount-- > 0 ? Kind.ADD : Kind.TEMPORARY));
        }
        Iterator<String> newNames = HostLabels.generateNewNames(workload, Sets.union(usedNames, temporaryNames));
        for (; missingCount > 0; missingCount--) {
            actions.add(new HostAction(newNames.next(), Kind.ADD));
        }
        // A fleet lists them in its own hosts.csv.
        if (workload.getSource().clusterCount() == 1) {
            for (SkippedCluster cluster : workload.getSource().skippedClusters()) {
                cluster.hosts().forEach(name -> actions.add(new HostAction(name, Kind.UNCHANGED)));
            }
        }
        return actions;
    }
}
