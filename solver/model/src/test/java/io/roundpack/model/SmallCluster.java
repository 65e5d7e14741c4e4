package io.roundpack.model;

import com.google.common.collect.Lists;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** A random cluster that is small enough to enumerate, and its rules as docs/planning.md states them. */
record SmallCluster(List<Host> hosts, List<Vm> vms, List<UnplannedVm> agents, int overcommit, int minHostCount) {
    static SmallCluster generateCluster(Random random) {
        List<Host> hosts = new ArrayList<>();
        List<UnplannedVm> agents = new ArrayList<>();
        boolean hasEqualSizes = random.nextInt(4) == 0;
        for (int index = 0; index < 3; index++) {
            Host.State state = index > 0 && random.nextInt(5) == 0
                    ? (random.nextBoolean() ? Host.State.OFF : Host.State.MAINTENANCE)
                    : Host.State.ON;
            List<BigDecimal> capacities = hasEqualSizes
                    ? toQuantities(8, 12)
                    : toQuantities(4 << random.nextInt(3), 8 + 4 * random.nextInt(3));
            hosts.add(new Host(
                    "h" + index,
                    state,
                    capacities,
                    random.nextBoolean() ? Set.of("disk=nvme") : Set.of(),
                    random.nextInt(6) == 0));
            if (state == Host.State.ON && random.nextInt(6) == 0) {
                agents.add(
                        new UnplannedVm("agent" + index, 90, UnplannedVm.Kind.AGENT, "h" + index, toQuantities(1, 2)));
            }
        }
        List<Vm> vms = new ArrayList<>();
        for (int index = 0; index < 4; index++) {
            Host host = hosts.get(random.nextInt(hosts.size()));
            boolean isRunning = host.state() != Host.State.OFF && random.nextInt(5) > 0;
            vms.add(new Vm(
                            "vm" + index,
                            index + 2,
                            List.of(1L + random.nextInt(6), 1L + random.nextInt(6)),
                            random.nextInt(6) == 0 ? "together" : null,
                            random.nextInt(4) == 0 ? List.of("apart") : List.of(),
                            isRunning ? host.name() : null,
                            isRunning && host.acceptsVms() && random.nextInt(8) == 0)
                    .withHostRules(
                            random.nextInt(8) == 0 ? Set.of("disk=nvme") : Set.of(),
                            random.nextInt(8) == 0
                                    ? random.ints(2, 0, hosts.size())
                                            .mapToObj(other -> "h" + other)
                                            .collect(Collectors.toSet())
                                    : Set.of()));
        }
        return new SmallCluster(hosts, vms, agents, 1 + random.nextInt(2), random.nextInt(4) == 0 ? 2 : 0);
    }

    private static List<BigDecimal> toQuantities(int cpu, int memory) {
        return List.of(BigDecimal.valueOf(cpu), BigDecimal.valueOf(memory));
    }

    Workload createWorkload() {
        return createWorkload(InputOptions.NONE);
    }

    Workload createWorkload(InputOptions options) {
        BigDecimal capacity = BigDecimal.valueOf(16);
        return new Workload(
                new InputSource("", options.withMinHosts(minHostCount), List.of()),
                List.of(
                        new Resource(
                                "cpu", "", BigInteger.ONE, capacity, BigDecimal.valueOf(overcommit), BigDecimal.ZERO),
                        new Resource("memory", "", BigInteger.ONE, capacity, BigDecimal.ONE, BigDecimal.ZERO)),
                vms,
                hosts,
                agents);
    }

    /** Lists every assignment of the VMs to the hosts. */
    List<List<Host>> listAssignments() {
        return Lists.cartesianProduct(Collections.nCopies(vms.size(), hosts));
    }

    boolean isValid(List<Host> hostByVm) {
        return minHostCount <= hosts.stream().filter(Host::acceptsVms).count()
                && IntStream.range(0, vms.size()).allMatch(vm -> meetsRules(vm, hostByVm))
                && Set.copyOf(hostByVm).stream()
                        .allMatch(host -> hasRoom(host, 0, hostByVm) && hasRoom(host, 1, hostByVm));
    }

    int countHosts(List<Host> hostByVm) {
        Set<Host> countedHosts = new HashSet<>(hostByVm);
        hosts.stream().filter(host -> host.keepOn() && host.acceptsVms()).forEach(countedHosts::add);
        return Math.max(minHostCount, countedHosts.size());
    }

    private boolean meetsRules(int vmIndex, List<Host> hostByVm) {
        Vm vm = vms.get(vmIndex);
        Host host = hostByVm.get(vmIndex);
        long cores = host.capacities().get(0).longValue();
        boolean isWideEnough = vm.demands().get(0) <= cores
                || hosts.stream()
                        .anyMatch(current -> current.name().equals(vm.currentHost())
                                && current.capacities().get(0).longValue() <= cores);
        for (int other = 0; other < vmIndex; other++) {
            boolean sharesHost = hostByVm.get(other).equals(host);
            if (sharesHost
                    ? !Collections.disjoint(
                            vm.antiAffinityGroups(), vms.get(other).antiAffinityGroups())
                    : vm.affinityGroup() != null
                            && Objects.equals(vm.affinityGroup(), vms.get(other).affinityGroup())) {
                return false;
            }
        }
        return host.acceptsVms()
                && isWideEnough
                && host.labels().containsAll(vm.requiredLabels())
                && (vm.allowedHosts().isEmpty() || vm.allowedHosts().contains(host.name()))
                && (!vm.pinned() || host.name().equals(vm.currentHost()));
    }

    private boolean hasRoom(Host host, int dimension, List<Host> hostByVm) {
        long agentDemand = agents.stream()
                .filter(agent -> host.state() == Host.State.OFF || agent.host().equals(host.name()))
                .mapToLong(agent -> agent.demands().get(dimension).longValue())
                .reduce(0, Math::max);
        long load = IntStream.range(0, vms.size())
                .filter(vm -> hostByVm.get(vm).equals(host))
                .mapToLong(vm -> vms.get(vm).demands().get(dimension))
                .sum();
        return load + agentDemand <= host.capacities().get(dimension).longValue() * (dimension == 0 ? overcommit : 1);
    }
}
