package io.roundpack.model;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toList;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.Multiset;
import io.roundpack.formats.hosts.NextHostsCsv;
import io.roundpack.formats.output.PlanCsv;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * verify derives the host failures and next-hosts.csv with the code that wrote them. This test derives them from
 * docs/planning.md, the rows that it generated and the other files of the plan.
 */
class HostsAfterPlanTest {
    private static final int HOST_COUNT = 6;
    private static final int VM_COUNT = 9;
    private static final int CPU_OVERCOMMIT = 2;
    private static final int MAX_DISK = 110;
    private static final List<String> STATES = List.of("on", "on", "on", "off", "off", "maintenance", "disconnected");

    private record HostRow(String name, String state, int cpu, int disk) {}

    /** A cell without a value is empty. */
    private record VmRow(
            String name,
            int cpu,
            int disk,
            String affinity,
            String antiAffinity,
            boolean pinned,
            String state,
            String host) {
        boolean isAgent() {
            return name.startsWith("vCLS");
        }

        boolean isPlaced() {
            return state.equals("running") && !isAgent();
        }
    }

    private final Random random = new Random(1);
    private final Multiset<String> caseCounts = HashMultiset.create();

    @TempDir
    private Path directory;

    @Test
    void failuresAndNextHostsFollowFromTheInputAndThePlan() throws IOException {
        for (int trial = 0; trial < 250; trial++) {
            List<HostRow> hosts =
                    IntStream.range(0, HOST_COUNT).mapToObj(this::generateHost).toList();
            List<VmRow> vms = generateVms();
            Optional<Plan> plan = generatePlan(hosts, vms);
            if (plan.isPresent()) {
                ExecutedPlan executed = new ExecutedPlan(hosts, vms, plan.get());
                executed.checkFailures(plan.get().getHostFailures(), plan.get().getHostCount());
                executed.checkNextHosts(parseRows(NextHostsCsv.formatHosts(List.of(plan.get()))));
            }
        }

        assertThat(List.of(
                        "absorbed",
                        "unabsorbed",
                        "add",
                        "spare",
                        "power_on",
                        "power_off",
                        "power_off_after_relocation",
                        "off",
                        "maintenance",
                        "unchanged"))
                .allSatisfy(name -> assertThat(caseCounts.count(name)).as(name).isGreaterThan(10));
    }

    /** The first three hosts are on, and run the VMs. */
    private HostRow generateHost(int index) {
        return new HostRow(
                "h" + index,
                STATES.get(index < 3 ? 0 : random.nextInt(STATES.size())),
                10 + random.nextInt(3),
                100 + 10 * random.nextInt(3));
    }

    /** No two pins name one host or one affinity group, so the reader refuses no input. */
    private List<VmRow> generateVms() {
        List<VmRow> vms = new ArrayList<>();
        for (int index = 0; index < VM_COUNT; index++) {
            vms.add(new VmRow(
                    "vm" + index,
                    2 + random.nextInt(7),
                    5 + random.nextInt(35),
                    index < 2 && random.nextBoolean() ? "together" : "",
                    index >= 2 && random.nextInt(3) == 0 ? "apart" + index % 2 : "",
                    index >= 1 && index <= 3 && random.nextInt(4) == 0,
                    "running",
                    "h" + index % 3));
        }
        for (int index = random.nextInt(3); index > 0; index--) {
            vms.add(new VmRow(
                    "template" + index, 4, 10 + random.nextInt(30), "", "", false, "stopped", "h" + random.nextInt(3)));
        }
        if (random.nextInt(3) == 0) {
            vms.add(new VmRow("vCLS-1", 1, 2, "", "", false, "running", "h0"));
        }
        return vms;
    }

    /** Returns a random feasible plan, if the input has one that a few draws find. */
    private Optional<Plan> generatePlan(List<HostRow> hosts, List<VmRow> vms) throws IOException {
        Path hostsFile = Files.writeString(
                directory.resolve("hosts.csv"),
                hosts.stream()
                        .map(host -> "%s,%s,%d,%d\n".formatted(host.name, host.state, host.cpu, host.disk))
                        .collect(joining("", "name,state,cpu,disk\n", "")));
        Workload workload = WorkloadFixture.readCsv(
                vms.stream()
                        .map(vm -> "%s,%d,%d,%s,%s,%s,%s,%s\n"
                                .formatted(
                                        vm.name,
                                        vm.cpu,
                                        vm.disk,
                                        vm.affinity,
                                        vm.antiAffinity,
                                        vm.pinned,
                                        vm.state,
                                        vm.host))
                        .collect(joining(
                                "",
                                "name,cpu,disk,affinity_group,anti_affinity_group,pinned,state,current_host\n",
                                "")),
                WorkloadFixture.createOptions("disk=" + MAX_DISK, reading -> reading.setHostsFile(hostsFile.toString()))
                        .withOvercommit(Map.of("cpu", String.valueOf(CPU_OVERCOMMIT)))
                        .withHeadroom(Map.of("cpu", "10%"))
                        .withSpareHosts(random.nextInt(5) / 3));
        for (int attempt = 0; attempt < 100; attempt++) {
            int[] targets = random.ints(4, 0, HOST_COUNT + 1).toArray();
            try {
                return Optional.of(Plan.fromItemHosts(
                        workload,
                        Arrays.stream(workload.computePinnedItemHosts())
                                .map(host -> host == Workload.NO_HOST ? targets[random.nextInt(targets.length)] : host)
                                .toArray()));
            } catch (BadInputException e) {
                // The placement is infeasible, and the next draw differs.
            }
        }
        return Optional.empty();
    }

    private static List<Map<String, String>> parseRows(byte[] content) {
        List<List<String>> lines = new String(content, UTF_8)
                .lines()
                .map(Splitter.on(',')::splitToList)
                .toList();
        return lines.stream()
                .skip(1)
                .map(cells -> Maps.toMap(
                        lines.get(0), header -> cells.get(lines.get(0).indexOf(header))))
                .collect(toList());
    }

    /** The hosts and VMs after an operator has followed placement.csv, hosts.csv and unplanned.csv. */
    private final class ExecutedPlan {
        private final List<HostRow> hosts;
        private final List<VmRow> vms;
        private final Map<String, String> hostByVm = new HashMap<>();
        private final Map<String, String> actionByHost = new HashMap<>();

        ExecutedPlan(List<HostRow> hosts, List<VmRow> vms, Plan plan) {
            this.hosts = hosts;
            this.vms = vms;
            parseRows(PlanCsv.formatPlacement(plan)).forEach(row -> hostByVm.put(row.get("name"), row.get("host")));
            parseRows(PlanCsv.formatHosts(plan)).forEach(row -> actionByHost.put(row.get("host"), row.get("action")));
            parseRows(PlanCsv.formatUnplannedVms(plan))
                    .forEach(row -> hostByVm.put(
                            row.get("name"), row.get("relocate".equals(row.get("action")) ? "to_host" : "host")));
            caseCounts.addAll(actionByHost.values());
        }

        void checkFailures(HostFailures failures, int hostCount) {
            List<String> usedHosts = vms.stream()
                    .filter(VmRow::isPlaced)
                    .map(this::getHost)
                    .distinct()
                    .toList();
            List<String> expectedHosts =
                    usedHosts.stream().filter(host -> !isAbsorbed(host)).toList();
            long pinnedHostCount = vms.stream()
                    .filter(VmRow::pinned)
                    .map(VmRow::host)
                    .distinct()
                    .count();

            assertThat(failures)
                    .as("%s on %s with %s and %s", vms, hosts, hostByVm, actionByHost)
                    .isEqualTo(new HostFailures(
                            hostCount - expectedHosts.size(), expectedHosts, List.of(), (int) pinnedHostCount));
            caseCounts.add("absorbed", failures.absorbedCount());
            caseCounts.add("unabsorbed", expectedHosts.size());
        }

        void checkNextHosts(List<Map<String, String>> rows) {
            List<Map<String, String>> expectedRows = new ArrayList<>();
            actionByHost.forEach((name, action) -> {
                HostRow host = findHost(name);
                String state = isOn(name) ? "on" : action.startsWith("power_off") ? "off" : host.state;
                boolean isListed = hosts.contains(host);
                expectedRows.add(Map.of(
                        "name", name,
                        "state", state,
                        "cpu", String.valueOf(host.cpu),
                        "disk", isListed || host.disk < MAX_DISK ? String.valueOf(host.disk) : "",
                        "plan_action", action));
            });

            assertThat(actionByHost.keySet()).containsAll(Lists.transform(hosts, HostRow::name));
            assertThat(Lists.transform(rows, this::removeEmptyCells))
                    .containsExactlyInAnyOrderElementsOf(Lists.transform(expectedRows, this::removeEmptyCells));
        }

        /** The file has no column in which every cell would be empty. */
        private Map<String, String> removeEmptyCells(Map<String, String> row) {
            return Maps.filterValues(row, cell -> !cell.isEmpty());
        }

        private boolean isOn(String host) {
            return List.of("keep", "spare", "add", "power_on").contains(actionByHost.get(host));
        }

        /** An added host has, in each resource, the size of the host with the greatest usable capacity. */
        private HostRow findHost(String name) {
            return hosts.stream()
                    .filter(host -> host.name.equals(name))
                    .findAny()
                    .orElseGet(() -> new HostRow(
                            name, "on", findLargestCpuHost().cpu, Math.min(MAX_DISK, findLargestDiskHost().disk)));
        }

        private HostRow findLargestCpuHost() {
            return findLargestHost(host -> 9 * CPU_OVERCOMMIT * host.cpu - 10 * sumAgents(host, VmRow::cpu));
        }

        private HostRow findLargestDiskHost() {
            return findLargestHost(host -> Math.min(MAX_DISK, host.disk) - sumAgents(host, VmRow::disk));
        }

        private HostRow findLargestHost(ToIntFunction<HostRow> usableCapacity) {
            return hosts.stream()
                    .filter(host -> List.of("on", "off").contains(host.state))
                    .max(Comparator.comparingInt(usableCapacity))
                    .orElseThrow();
        }

        /** A host that is off reserves the demand of the agent too. */
        private int sumAgents(HostRow host, ToIntFunction<VmRow> demand) {
            return vms.stream()
                    .filter(vm -> vm.isAgent() && (vm.host.equals(host.name) || host.state.equals("off")))
                    .mapToInt(demand)
                    .sum();
        }

        private String getHost(VmRow vm) {
            return requireNonNull(hostByVm.get(vm.name));
        }

        private boolean isAbsorbed(String failedHost) {
            List<VmRow> restarted = vms.stream()
                    .filter(vm -> vm.isPlaced() && getHost(vm).equals(failedHost))
                    .filter(vm -> vms.stream()
                            .noneMatch(other -> other.pinned && (other.equals(vm) || sharesHost(vm, other))))
                    .toList();
            List<String> targets = actionByHost.keySet().stream()
                    .filter(host -> isOn(host) && !host.equals(failedHost))
                    .toList();
            return Lists.cartesianProduct(Collections.nCopies(restarted.size(), targets)).stream()
                    .anyMatch(choice -> {
                        Map<String, List<VmRow>> vmsByHost = vms.stream()
                                .collect(groupingBy(vm ->
                                        restarted.contains(vm) ? choice.get(restarted.indexOf(vm)) : getHost(vm)));
                        return choice.stream()
                                .allMatch(host -> fitsHost(findHost(host), requireNonNull(vmsByHost.get(host))));
                    });
        }

        private boolean sharesHost(VmRow vm, VmRow other) {
            return !vm.affinity.isEmpty() && vm.affinity.equals(other.affinity);
        }

        private boolean fitsHost(HostRow host, List<VmRow> residents) {
            List<VmRow> members = residents.stream().filter(vm -> !vm.isAgent()).toList();
            boolean exists = hosts.contains(host);
            List<String> groups = members.stream()
                    .map(VmRow::antiAffinity)
                    .filter(group -> !group.isEmpty())
                    .toList();
            return members.stream()
                                    .filter(vm -> vm.state.equals("running"))
                                    .mapToInt(VmRow::cpu)
                                    .sum()
                            <= CPU_OVERCOMMIT * host.cpu - sumAgents(exists ? host : findLargestCpuHost(), VmRow::cpu)
                    && members.stream().mapToInt(VmRow::disk).sum()
                            <= Math.min(MAX_DISK, host.disk)
                                    - sumAgents(exists ? host : findLargestDiskHost(), VmRow::disk)
                    && Set.copyOf(groups).size() == groups.size()
                    && members.stream()
                            .allMatch(vm ->
                                    vms.stream().allMatch(other -> !sharesHost(vm, other) || members.contains(other)));
        }
    }
}
