package io.roundpack.verifier.output;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.protobuf.TextFormat;
import com.sun.management.ThreadMXBean;
import io.roundpack.model.BadInputException;
import io.roundpack.model.Host;
import io.roundpack.model.HostAction;
import io.roundpack.model.InputOptions;
import io.roundpack.model.InputSource;
import io.roundpack.model.PackingRecords;
import io.roundpack.model.Plan;
import io.roundpack.model.Plan.Migration;
import io.roundpack.model.Resource;
import io.roundpack.model.UnplannedVm;
import io.roundpack.model.Vm;
import io.roundpack.model.Workload;
import io.roundpack.records.packing.ProblemRecord;
import io.roundpack.verifier.VerificationException;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The checks of placements, moves and host types that rest on {@link HostRules}. */
class HostRulesTest {
    private static final Resource CPU =
            new Resource("cpu", "", BigInteger.ONE, BigDecimal.valueOf(16), BigDecimal.valueOf(2), BigDecimal.ZERO);

    /** CPUs are overcommitted twice. The host types are large, small, licensed and tiny, in this order. */
    private static final Workload WORKLOAD = createWorkload(
            0,
            List.of(
                    createVm("wide", 12, "large"),
                    createVm("stuck", 10, "small"),
                    createVm("oracle", 2, "licensed").withHostRules(Set.of("licence=oracle"), Set.of()),
                    createVm("listed", 4, "small").withHostRules(Set.of(), Set.of("small", "large")),
                    createVm("plain", 3, "large")),
            List.of(
                    createHost("large", 16),
                    createHost("small", 8),
                    createHost("licensed", 8).withLabels(Set.of("licence=oracle")),
                    createHost("tiny", 4).withKeepOn(true)),
            List.of());

    private static Vm createVm(String name, long cpuCount, String host) {
        return new Vm(name, 1, List.of(cpuCount), null, List.of(), host);
    }

    private static Host createHost(String name, int cpuCount) {
        return new Host(name, Host.State.ON, List.of(BigDecimal.valueOf(cpuCount)));
    }

    private static Workload createWorkload(int minHostCount, List<Vm> vms, List<Host> hosts, List<UnplannedVm> agents) {
        return new Workload(
                new InputSource("", InputOptions.NONE.withMinHosts(minHostCount), List.of()),
                List.of(CPU),
                vms,
                hosts,
                agents);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            large small licensed small large    | 4
            large licensed licensed large large | 3
            large large licensed large tiny     | 3
            new-1 new-1 new-1 new-1 new-1       | 5
            """)
    void countsTheHostsThatRunAVmOrAreKeptOn(String hosts, int expectedCount) {
        assertThat(PlacementAudit.checkPlacement(WORKLOAD, List.of(hosts.split(" "))))
                .isEqualTo(expectedCount);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            licensed large licensed large large | "wide" must not be on host "licensed", because of the host's physical cpu
            large large small large large       | because of its required_labels
            large large licensed tiny large     | because of its allowed_hosts
            large small licensed small small    | host "small": its VMs exceed its usable cpu
            """)
    void rejectsAPlacementThatViolatesARule(String hosts, String expectedMessage) {
        assertThatThrownBy(() -> PlacementAudit.checkPlacement(WORKLOAD, List.of(hosts.split(" "))))
                .isInstanceOf(VerificationException.class)
                .hasMessageContaining(expectedMessage);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            wide   | large    | licensed | physical cpu
            oracle | licensed | large    | required_labels
            listed | small    | tiny     | allowed_hosts
            plain  | large    | small    | above capacity x overcommit
            """)
    void rejectsAnIntermediateHostThatViolatesARule(String vm, String host, String via, String expectedMessage) {
        Plan plan = new Plan(WORKLOAD, List.of("large", "small", "licensed", "small", "large"))
                .withMigrations(List.of(new Migration(vm, host, via, 1), new Migration(vm, via, host, 2)));

        assertThatThrownBy(() -> MigrationReplay.replayMigrations(plan, 1))
                .isInstanceOf(VerificationException.class)
                .hasMessageContaining(expectedMessage);
    }

    @Test
    void rejectsHostActionsThatPowerOffAKeptHostOrKeepTooFew() {
        List<String> hostByVm = List.of("large");
        HostAction keepLarge = new HostAction("large", HostAction.Kind.KEEP);

        assertThatThrownBy(() -> PlacementAudit.checkHostActions(
                        WORKLOAD, hostByVm, 1, List.of(keepLarge, new HostAction("tiny", HostAction.Kind.POWER_OFF))))
                .hasMessageContaining("host \"tiny\" runs or restarts a VM or is keep_on");
        assertThatThrownBy(() -> PlacementAudit.checkHostActions(
                        WORKLOAD, hostByVm, 3, List.of(keepLarge, new HostAction("tiny", HostAction.Kind.KEEP))))
                .hasMessageContaining("on after the plan is 2, expected 3");
    }

    /** Each row replaces a part of the text of the model's own problem. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            host_types { capacities: 32 max_count: 1 } | host_types { capacities: 31 max_count: 1 } | "large" has more usable cpu
            capacities: 32 max_count: 1      | capacities: 32 max_count: 2                | max_count of type 1 is 2
            capacities: 32 max_count: 1      | capacities: 32 min_count: 1 max_count: 1   | min_count of type 1 is 1
            restrictions { host_types: 3 }   | restrictions { }                           | VM "oracle" off host "licensed"
            items { demands: 3 }             | items { demands: 3 restriction: 1 }        | VM "plain" off host "small"
            items { demands: 3 }             | items { demands: 3 } min_host_count: 2     | min_host_count is 2
            """)
    void rejectsHostTypesThatAreStricterThanTheRules(String part, String forgedPart, String expectedMessage)
            throws IOException {
        String problem = TextFormat.printer()
                .emittingSingleLine(true)
                .printToString(PackingRecords.toRecord(WORKLOAD.getInstance()));
        ProblemRecord forged = TextFormat.parse(problem.replace(part, forgedPart), ProblemRecord.class);

        assertThatThrownBy(() -> HostSupplyAudit.checkSupply(WORKLOAD, PackingRecords.toInstance(forged)))
                .isInstanceOf(VerificationException.class)
                .hasMessageContaining(expectedMessage);
    }

    @Test
    void stoppedVmNeedsAHostWithItsMinCapacities() {
        UnplannedVm vm = new UnplannedVm("stopped", 9, UnplannedVm.Kind.STOPPED, "large", List.of(BigDecimal.ZERO))
                .withMinCapacities(
                        List.of(WORKLOAD.getHostResources("large").get(0).hostCapacity()));
        HostRules rules = new HostRules(WORKLOAD);

        assertThat(rules.findViolatedRule(HostRules.getNeeds(vm), "large")).isEmpty();
        assertThat(rules.findViolatedRule(HostRules.getNeeds(vm), "small")).contains("the host's physical cpu");
    }

    /** The allocated bytes stand for the work: a test of every host for each VM allocates gigabytes. */
    @Test
    void auditOfRestrictionsTestsOnlyTheAllowedHosts() {
        int hostCount = 3000;
        List<Host> hosts = IntStream.range(0, hostCount)
                .mapToObj(index -> new Host("h" + index, Host.State.ON))
                .toList();
        List<Vm> vms = IntStream.range(0, hostCount)
                .mapToObj(index -> createVm("vm" + index, 1, "h" + index)
                        .withHostRules(Set.of(), Set.of("h" + index, "h" + (index + 1) % hostCount)))
                .toList();
        Workload workload = new Workload(WORKLOAD.getSource(), WORKLOAD.getResources(), vms, hosts, List.of());
        ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
        long startBytes = threads.getCurrentThreadAllocatedBytes();

        HostSupplyAudit.checkSupply(workload, workload.getInstance());

        assertThat(threads.getCurrentThreadAllocatedBytes() - startBytes).isLessThan(100_000_000);
    }

    /** They share no code, and must agree: a placement that only one accepts is unsafe or is not delivered. */
    @Test
    void agreesWithTheModelOnRandomPlacements() {
        Random random = new Random(1);
        int validCount = 0;
        for (int trial = 0; trial < 1500; trial++) {
            Workload workload = generateWorkload(random);
            HostSupplyAudit.checkSupply(workload, workload.getInstance());
            for (int attempt = 0; attempt < 10; attempt++) {
                List<String> hostByVm = workload.getVms().stream()
                        .map(vm -> vm.currentHost() != null && random.nextBoolean()
                                ? vm.currentHost()
                                : "h" + random.nextInt(5))
                        .toList();
                Throwable verdict = catchThrowable(() -> PlacementAudit.checkPlacement(workload, hostByVm));
                Throwable modelVerdict = catchThrowable(() -> new Plan(workload, hostByVm));
                assertThat(verdict == null)
                        .as(
                                "%s %s on %s: %s, %s",
                                workload.getVms(), workload.getHosts(), hostByVm, verdict, modelVerdict)
                        .isEqualTo(modelVerdict == null);
                if (verdict == null) {
                    validCount++;
                    Plan plan = new Plan(workload, hostByVm);
                    PlacementAudit.checkPlan(plan);
                    assertThat(plan.getHostCount())
                            .isGreaterThanOrEqualTo(ArithmeticBound.computeBound(workload))
                            .isGreaterThanOrEqualTo(plan.getPlacement().computeObjective(workload.getInstance()));
                }
            }
        }

        assertThat(validCount).isBetween(2000, 13_000);
    }

    private static Workload generateWorkload(Random random) {
        while (true) {
            boolean hasOneSize = random.nextInt(3) == 0;
            List<Host> hosts = IntStream.range(0, 4)
                    .mapToObj(index -> createHost("h" + index, hasOneSize ? 8 : 4 << random.nextInt(3))
                            .withState(Host.State.values()[Math.max(0, random.nextInt(10) - 6)])
                            .withLabels(random.nextBoolean() ? Set.of("disk=nvme") : Set.of())
                            .withKeepOn(random.nextInt(5) == 0))
                    .toList();
            List<Vm> vms = new ArrayList<>();
            for (int index = 0; index < 4; index++) {
                String host = random.nextInt(6) == 0 ? null : "h" + random.nextInt(3);
                vms.add(new Vm(
                                "vm" + index,
                                index + 1,
                                List.of(1L + random.nextInt(10)),
                                random.nextInt(5) == 0 ? "together" : null,
                                random.nextInt(5) == 0 ? List.of("apart") : List.of(),
                                host,
                                host != null && random.nextInt(8) == 0)
                        .withHostRules(
                                random.nextInt(8) == 0 ? Set.of("disk=nvme") : Set.of(),
                                random.nextInt(8) == 0 ? Set.of("h0", "h" + (1 + random.nextInt(3))) : Set.of()));
            }
            List<UnplannedVm> agents = IntStream.range(0, random.nextInt(6) / 2)
                    .mapToObj(index -> new UnplannedVm(
                            "agent" + index,
                            9,
                            UnplannedVm.Kind.AGENT,
                            "h" + random.nextInt(3),
                            List.of(BigDecimal.valueOf(1 + random.nextInt(5))),
                            null,
                            List.of(),
                            false))
                    .toList();
            try {
                return createWorkload(Math.max(0, random.nextInt(8) - 4), vms, hosts, agents);
            } catch (BadInputException e) {
                // The rules or the states contradict each other; the next draw differs.
            }
        }
    }
}
