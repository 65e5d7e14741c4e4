package io.roundpack.system.commands;

import static java.util.stream.Collectors.joining;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalInt;
import java.util.Random;
import java.util.Set;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;

/** A small random cluster with hosts of several sizes, and its rules as docs/planning.md states them. */
record MixedCluster(String name, List<HostRow> hosts, List<VmRow> vms) {
    static final String HOSTS_HEADER = "name,cluster,state,cpu,memory,labels,keep_on\n";
    static final String VMS_HEADER =
            "name,cluster,cpu,memory,current_host,pinned,anti_affinity_group,required_labels,allowed_hosts\n";
    static final int CPU_OVERCOMMIT = 2;
    static final int MIN_HOST_COUNT = 2;

    private static final int HOST_COUNT = 5;
    private static final int VM_COUNT = 7;
    private static final String LABEL = "licence=oracle";

    record HostRow(String name, String state, int cpu, int memory, boolean hasLabel, boolean keepOn) {}

    record VmRow(
            String name,
            int cpu,
            int memory,
            HostRow host,
            boolean pinned,
            boolean inGroup,
            boolean needsLabel,
            List<HostRow> allowedHosts) {}

    /** The VMs run on the first three hosts, whatever their rules and sizes. */
    static MixedCluster generateCluster(String name, Random random) {
        List<String> states = List.of("on", "on", "off", "maintenance");
        List<HostRow> hosts = IntStream.range(0, HOST_COUNT)
                .mapToObj(index -> new HostRow(
                        name + "-host" + index,
                        index < 3 ? "on" : states.get(random.nextInt(states.size())),
                        8 << random.nextInt(3),
                        32 * (1 + random.nextInt(3)),
                        random.nextBoolean(),
                        random.nextInt(8) == 0))
                .toList();
        List<VmRow> vms = new ArrayList<>();
        for (int index = 0; index < VM_COUNT; index++) {
            vms.add(new VmRow(
                    name + "-vm" + index,
                    1 + random.nextInt(13),
                    4 + random.nextInt(34),
                    hosts.get(random.nextInt(3)),
                    random.nextInt(14) == 0,
                    random.nextInt(4) == 0,
                    random.nextInt(6) == 0,
                    random.nextInt(8) == 0
                            ? random.ints(3, 0, HOST_COUNT)
                                    .distinct()
                                    .mapToObj(hosts::get)
                                    .toList()
                            : List.of()));
        }
        return new MixedCluster(name, hosts, vms);
    }

    String formatHosts() {
        return hosts.stream()
                .map(host -> "%s,%s,%s,%d,%d,%s,%s\n"
                        .formatted(
                                host.name,
                                name,
                                host.state,
                                host.cpu,
                                host.memory,
                                host.hasLabel ? LABEL : "",
                                host.keepOn))
                .collect(joining());
    }

    String formatVms() {
        return vms.stream()
                .map(vm -> "%s,%s,%d,%d,%s,%s,%s,%s,%s\n"
                        .formatted(
                                vm.name,
                                name,
                                vm.cpu,
                                vm.memory,
                                vm.host.name,
                                vm.pinned,
                                vm.inGroup ? name + "-replicas" : "",
                                vm.needsLabel ? LABEL : "",
                                vm.allowedHosts.stream().map(HostRow::name).collect(joining(";"))))
                .collect(joining());
    }

    /** Returns whether the reader takes the labels: a VM requires the one in which the hosts may differ. */
    boolean usesLabel() {
        return vms.stream().anyMatch(VmRow::needsLabel);
    }

    /** Returns the fewest hosts of a valid placement, by enumeration. */
    OptionalInt findOptimum() {
        return Lists.cartesianProduct(vms.stream()
                        .map(vm -> hosts.stream()
                                .filter(host -> acceptsVm(host, vm))
                                .toList())
                        .toList())
                .stream()
                .filter(this::isValid)
                .mapToInt(this::countHosts)
                .min();
    }

    /** Returns the fewest hosts of a valid placement that single moves between the existing hosts can reach. */
    OptionalInt findReachableOptimum() {
        List<List<HostRow>> placements =
                new ArrayList<>(List.of(vms.stream().map(VmRow::host).toList()));
        Set<List<HostRow>> reached = new HashSet<>(placements);
        for (int next = 0; next < placements.size(); next++) {
            for (int vmIndex = 0; vmIndex < vms.size(); vmIndex++) {
                for (HostRow target : hosts) {
                    List<HostRow> moved = new ArrayList<>(placements.get(next));
                    moved.set(vmIndex, target);
                    if (acceptsVm(target, vms.get(vmIndex))
                            && hasRoom(target, moved)
                            && (!vms.get(vmIndex).inGroup || separatesGroup(target, moved))
                            && reached.add(moved)) {
                        placements.add(moved);
                    }
                }
            }
        }
        return placements.stream()
                .filter(this::isValid)
                .mapToInt(this::countHosts)
                .min();
    }

    static boolean acceptsVm(HostRow host, VmRow vm) {
        return !host.state.equals("maintenance")
                && (!vm.pinned || host.equals(vm.host))
                && (!vm.needsLabel || host.hasLabel)
                && (vm.allowedHosts.isEmpty() || vm.allowedHosts.contains(host))
                && host.cpu >= Math.min(vm.cpu, vm.host.cpu);
    }

    boolean isValid(List<HostRow> hostByVm) {
        return IntStream.range(0, vms.size()).allMatch(index -> acceptsVm(hostByVm.get(index), vms.get(index)))
                && hosts.stream().allMatch(host -> hasRoom(host, hostByVm) && separatesGroup(host, hostByVm));
    }

    private boolean hasRoom(HostRow host, List<HostRow> hostByVm) {
        return sumResidents(host, hostByVm, VmRow::cpu) <= CPU_OVERCOMMIT * host.cpu
                && sumResidents(host, hostByVm, VmRow::memory) <= host.memory;
    }

    private boolean separatesGroup(HostRow host, List<HostRow> hostByVm) {
        return sumResidents(host, hostByVm, vm -> vm.inGroup ? 1 : 0) <= 1;
    }

    private int sumResidents(HostRow host, List<HostRow> hostByVm, ToIntFunction<VmRow> quantity) {
        int sum = 0;
        for (int index = 0; index < vms.size(); index++) {
            sum += hostByVm.get(index).equals(host) ? quantity.applyAsInt(vms.get(index)) : 0;
        }
        return sum;
    }

    int countHosts(List<HostRow> hostByVm) {
        Set<HostRow> countedHosts = new HashSet<>(hostByVm);
        countedHosts.addAll(listKeptHosts());
        return Math.max(MIN_HOST_COUNT, countedHosts.size());
    }

    List<HostRow> listKeptHosts() {
        return hosts.stream()
                .filter(host -> host.keepOn && !host.state.equals("maintenance"))
                .toList();
    }
}
