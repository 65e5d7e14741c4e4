package io.roundpack.model;

import static io.roundpack.model.WorkloadFixture.unplaceStoppedVms;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HostFailuresTest {
    private static final String HEADER = "name,cpu,memory,anti_affinity_group,affinity_group,pinned,current_host\n";

    private static Plan keepPlacement(String rows, int spareCount) {
        Workload workload = WorkloadFixture.readCsv(
                HEADER + rows,
                InputOptions.forHost(Map.of("cpu", "100", "memory", "100")).withSpareHosts(spareCount));
        return Plan.fromItemHosts(workload, workload.computeCurrentItemHosts());
    }

    /** Tries every other host for each unpinned item of {@code failedHost}, from {@code item} on. */
    private static boolean canRestart(Plan plan, int[] hostByItem, int failedHost, int item) {
        if (item == hostByItem.length) {
            return new Placement(hostByItem)
                    .findViolation(plan.getWorkload().getInstance())
                    .isEmpty();
        }
        if (hostByItem[item] != failedHost || plan.getWorkload().computePinnedItemHosts()[item] != Workload.NO_HOST) {
            return canRestart(plan, hostByItem, failedHost, item + 1);
        }
        return IntStream.range(0, plan.getHostCount())
                .filter(host -> host != failedHost)
                .anyMatch(host -> {
                    int[] changed = hostByItem.clone();
                    changed[item] = host;
                    return canRestart(plan, changed, failedHost, item + 1);
                });
    }

    @Test
    void smallPlansAgreeWithBruteForce() {
        Random random = new Random(1);
        int absorbedCount = 0;
        int unabsorbedCount = 0;
        for (int trial = 0; trial < 300; trial++) {
            StringBuilder rows = new StringBuilder();
            for (int vm = 0; vm < 16; vm++) {
                // The VMs of one host differ in vm % 4, and so in their groups.
                rows.append("v" + vm + "," + (10 + random.nextInt(16)) + "," + (5 + random.nextInt(21)) + ","
                        + (random.nextInt(3) == 0 ? "g" + vm % 4 : "") + ",," + (random.nextInt(12) == 0) + ",h"
                        + vm / 4 + "\n");
            }
            Plan plan = keepPlacement(rows.toString(), 0);
            List<String> expectedHosts = new ArrayList<>();
            for (int host = 0; host < plan.getHostCount(); host++) {
                if (!canRestart(plan, plan.getWorkload().computeCurrentItemHosts(), host, 0)) {
                    expectedHosts.add("h" + host);
                }
            }

            HostFailures failures = plan.getHostFailures();

            assertThat(failures.unabsorbedHosts()).as(rows.toString()).isEqualTo(expectedHosts);
            assertThat(failures.undecidedHosts()).isEmpty();
            absorbedCount += failures.absorbedCount();
            unabsorbedCount += expectedHosts.size();
        }
        assertThat(List.of(absorbedCount, unabsorbedCount)).allMatch(count -> count > 100);
    }

    @Test
    void theHostsOfALargeGroupAreExcludedWithoutAVisitToEach() {
        int hostCount = 3000;
        Plan plan = keepPlacement(
                IntStream.range(0, hostCount)
                        .mapToObj(vm -> "v" + vm + "," + (1 + vm % 9) + ",1,all,,,h" + vm + "\n")
                        .collect(Collectors.joining()),
                0);
        ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
        long startBytes = threads.getCurrentThreadAllocatedBytes();

        HostFailures failures = plan.getHostFailures();

        assertThat(threads.getCurrentThreadAllocatedBytes() - startBytes).isLessThan(4L * hostCount * hostCount);
        assertThat(failures.unabsorbedHosts()).hasSize(hostCount);
    }

    @Test
    void anAffinityGroupRestartsAsOneUnlessASpareTakesIt() {
        String rows = "a,30,1,,pair,,h1\nb,30,1,,pair,,h1\nc,70,1,,,true,h2\nd,70,1,,,true,h3\n";

        assertThat(keepPlacement(rows, 0).getHostFailures())
                .isEqualTo(new HostFailures(2, List.of("h1"), List.of(), 2));
        assertThat(keepPlacement(rows, 1).getHostFailures()).isEqualTo(new HostFailures(3, List.of(), List.of(), 2));
    }

    @Test
    void aRestartMayUseTheHeadroom() {
        Workload workload = WorkloadFixture.readCsv(
                "name,cpu,current_host\na,80,h1\nb,20,h2\nc,20,h2\nd,80,h3\n",
                InputOptions.forHost(Map.of("cpu", "100")).withHeadroom(Map.of("cpu", "20%")));

        assertThat(Plan.fromItemHosts(workload, workload.computeCurrentItemHosts())
                        .getHostFailures())
                .isEqualTo(new HostFailures(1, List.of("h1", "h3"), List.of(), 0));
    }

    private static HostFailures analyzeStorage(String rows, int spareCount, String... hostByVm) {
        Workload workload = WorkloadFixture.readCsv(
                "name,cpu,disk,state,current_host\n" + rows.replace('/', '\n'),
                InputOptions.forHost(Map.of("cpu", "100", "disk", "100")).withSpareHosts(spareCount));
        return new Plan(unplaceStoppedVms(workload), List.of(hostByVm)).getHostFailures();
    }

    @ParameterizedTest
    @CsvSource({"40,2", "40.5,1"})
    void aRestartCannotUseTheStorageOfAStoppedVm(String storage, int expectedCount) {
        String rows = "a,1,30,running,h1/b,1,30,running,h2/s,1," + storage + ",stopped,h2";

        assertThat(analyzeStorage(rows, 0, "h1", "h2").absorbedCount()).isEqualTo(expectedCount);
    }

    @Test
    void aRelocatedVmTakesStorageFromItsTarget() {
        String rows = "a,1,10,running,h1/b,1,40,running,h2/c,1,40,running,h3/s,1,70,stopped,h3";

        assertThat(analyzeStorage(rows, 0, "h1", "h2", "h2").unabsorbedHosts()).containsExactly("h2");
    }

    @ParameterizedTest
    @CsvSource({"1,0", "2,2"})
    void aSpareThatStoresAStoppedVmIsNotEmpty(int spareCount, int expectedCount) {
        String rows = "a,60,50,running,h1/b,60,50,running,h2/c,1,1,running,h3/s,1,90,stopped,h3";

        assertThat(analyzeStorage(rows, spareCount, "h1", "h2", "h2").absorbedCount())
                .isEqualTo(expectedCount);
    }

    @Test
    void aSearchThatReachesItsLimitDecidesNothing() {
        // Each of 14 hosts has room for one of 15 VMs, and for half of another.
        StringBuilder rows = new StringBuilder();
        IntStream.range(0, 15).forEach(vm -> rows.append("v" + vm + ",6,1,,,,full\n"));
        IntStream.range(0, 14).forEach(host -> rows.append("p" + host + ",91,1,,,true,h" + host + "\n"));

        HostFailures failures = keepPlacement(rows.toString(), 0).getHostFailures();

        assertThat(failures).isEqualTo(new HostFailures(14, List.of(), List.of("full"), 14));
        assertThat(failures.countMissingSpares()).isEqualTo(1);
        assertThat(keepPlacement(rows.toString(), 1).getHostFailures().absorbedCount())
                .isEqualTo(15);
    }
}
