package io.roundpack.model;

import static io.roundpack.model.Host.State.MAINTENANCE;
import static io.roundpack.model.Host.State.OFF;
import static io.roundpack.model.Host.State.ON;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.roundpack.formats.output.InstanceJson;
import io.roundpack.formats.output.PlanCsv;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class PinsAndHostsTest {
    private static final int CAPACITY = 10;
    private static final int RANDOM_VM_COUNT = 5;

    private static Workload createWorkload(int spareCount, List<Host> inventory, List<Vm> vms) {
        Resource cpu =
                new Resource("cpu", "", BigInteger.ONE, BigDecimal.valueOf(CAPACITY), BigDecimal.ONE, BigDecimal.ZERO);
        return new Workload(
                new InputSource("", InputOptions.NONE.withSpareHosts(spareCount), List.of()),
                List.of(cpu),
                vms,
                inventory);
    }

    private static Vm createVm(int row, long demand, String host, boolean pinned) {
        return new Vm("vm" + row, row, List.of(demand), null, List.of(), host, pinned);
    }

    @Test
    void reductionHasTheOptimumOfThePinnedProblemAndEveryItemPlacementKeepsThePins() {
        Random random = new Random(1);
        int contradictionCount = 0;
        int trialCount = 300;
        for (int trial = 0; trial < trialCount; trial++) {
            List<Vm> vms = new ArrayList<>();
            for (int row = 0; row < RANDOM_VM_COUNT; row++) {
                vms.add(new Vm(
                        "vm" + row,
                        row,
                        List.of(1L + random.nextInt(6)),
                        random.nextInt(3) == 0 ? "g" + random.nextInt(2) : null,
                        random.nextInt(3) == 0 ? List.of("x") : List.of(),
                        Integer.toString(random.nextInt(3)),
                        random.nextBoolean()));
            }
            Optional<Long> expectedOptimum = enumerateAssignments(RANDOM_VM_COUNT)
                    .filter(hosts -> satisfiesRules(vms, hosts))
                    .map(hosts -> Arrays.stream(hosts).distinct().count())
                    .min(Long::compare);
            if (expectedOptimum.isEmpty()) {
                assertThatThrownBy(() -> createWorkload(0, List.of(), vms)).hasMessageContaining("(row ");
                contradictionCount++;
                continue;
            }
            Workload workload = createWorkload(0, List.of(), vms);
            // The constructor of Plan throws if a pin is broken.
            assertThat(enumerateAssignments(workload.getInstance().getItemCount())
                            .filter(hosts -> new Placement(hosts)
                                    .findViolation(workload.getInstance())
                                    .isEmpty())
                            .map(hosts -> (long) new Placement(hosts).getHostCount())
                            .min(Long::compare))
                    .isEqualTo(expectedOptimum);
        }
        assertThat(contradictionCount).isBetween(trialCount / 10, trialCount / 2);
    }

    private static Stream<int[]> enumerateAssignments(int length) {
        Stream<int[]> assignments = Stream.of(new int[0]);
        for (int index = 0; index < length; index++) {
            assignments = assignments.flatMap(prefix -> IntStream.range(0, RANDOM_VM_COUNT)
                    .mapToObj(host -> IntStream.concat(Arrays.stream(prefix), IntStream.of(host))
                            .toArray()));
        }
        return assignments;
    }

    private static boolean satisfiesRules(List<Vm> vms, int[] hosts) {
        long[] loads = new long[RANDOM_VM_COUNT];
        for (Vm vm : vms) {
            int host = hosts[vm.row()];
            loads[host] += vm.demands().get(0);
            if (loads[host] > CAPACITY || (vm.pinned() && host != Integer.parseInt(vm.currentHost()))) {
                return false;
            }
            for (Vm other : vms.subList(0, vm.row())) {
                boolean violatesGroup = hosts[other.row()] == host
                        ? vm.antiAffinityGroups().stream().anyMatch(other.antiAffinityGroups()::contains)
                        : vm.affinityGroup() != null && vm.affinityGroup().equals(other.affinityGroup());
                if (violatesGroup) {
                    return false;
                }
            }
        }
        return true;
    }

    @Test
    void planEvacuatesMaintenanceHostsAndUsesExistingHostsBeforeNewOnes() {
        Workload workload = createWorkload(
                2,
                List.of(
                        new Host("off1", OFF),
                        new Host("off2", OFF),
                        new Host("idle", ON),
                        new Host("h1", ON),
                        new Host("h2", MAINTENANCE)),
                List.of(createVm(2, 8, "h1", true), createVm(3, 8, "h2", false), createVm(4, 8, null, false)));

        Plan plan = new Plan(workload, List.of("h1", "idle", "off1"));

        assertThat(PlanCsv.formatHosts(plan))
                .asString()
                .isEqualTo(
                        "host,action\nh1,keep\nidle,keep\noff1,power_on\noff2,power_on\nh2,maintenance\nnew-1,add\n");
        assertThat(InstanceJson.parseWorkload(InstanceJson.formatWorkload(workload)))
                .isEqualTo(workload);
        assertThatThrownBy(() -> new Plan(workload, List.of("idle", "h1", "off1")))
                .hasMessageContaining("VM \"vm2\" is pinned");
        assertThatThrownBy(() -> new Plan(workload, List.of("h1", "h2", "off1")))
                .hasMessageContaining("host \"h2\" is in maintenance");
    }

    @Test
    void contradictionsWithTheInventoryAreReportedTogether() {
        List<Host> inventory = List.of(new Host("h1", OFF), new Host("h2", MAINTENANCE));
        List<Vm> vms = List.of(createVm(2, 1, "h1", false), createVm(3, 1, "h2", true), createVm(4, 1, "h3", false));

        assertThatThrownBy(() -> createWorkload(0, inventory, vms)).hasMessage("""
                host "h1" is off according to --hosts, but runs VMs "vm2" (row 2).
                host "h2" is in maintenance and must be evacuated, but has pinned VMs "vm3" (row 3).
                host "h3" is not listed in --hosts, but runs VMs "vm4" (row 4).""");
    }
}
