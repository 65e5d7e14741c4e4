package io.roundpack.model;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Examples of the rules on hosts, and the messages for those that contradict each other. */
class HostRulesTest {
    private static final Set<String> LICENCE = Set.of("licence=oracle");
    private static final List<Host> HOSTS =
            List.of(createHost("large", 32), createHost("small", 8).withLabels(LICENCE), createHost("other", 8));

    private static Host createHost(String name, int capacity) {
        return new Host(name, Host.State.ON, List.of(BigDecimal.valueOf(capacity)));
    }

    private static Vm createVm(String name, long demand, @Nullable String host) {
        return new Vm(name, 2, List.of(demand), null, List.of(), host);
    }

    private static Vm createMember(String name, @Nullable String affinityGroup, List<String> antiAffinityGroups) {
        return new Vm(name, 2, List.of(1L), affinityGroup, antiAffinityGroups, "large");
    }

    private static Workload createWorkload(
            String resource, int overcommit, InputOptions options, List<Host> hosts, Vm... vms) {
        return new Workload(
                new InputSource("", options, List.of()),
                List.of(new Resource(
                        resource,
                        "",
                        BigInteger.ONE,
                        BigDecimal.valueOf(32),
                        BigDecimal.valueOf(overcommit),
                        BigDecimal.ZERO)),
                List.of(vms),
                hosts);
    }

    private static Workload createWorkload(Vm... vms) {
        return createWorkload("cpu", 1, InputOptions.NONE, HOSTS, vms);
    }

    private static List<String> listAcceptingHosts(Workload workload, int vmIndex) {
        return workload.getCurrentHostNames().stream()
                .filter(name -> workload.acceptsVm(workload.findHostIndex(name), vmIndex))
                .toList();
    }

    @Test
    void overcommitAdmitsNoVmThatAloneExceedsASmallerHost() {
        Vm[] vms = {createVm("wide", 12, "large"), createVm("resident", 12, "small"), createVm("new", 12, null)};

        Workload workload = createWorkload("cpu", 4, InputOptions.NONE, HOSTS, vms);

        assertThat(listAcceptingHosts(workload, 0)).containsExactly("large");
        assertThat(listAcceptingHosts(workload, 1)).containsExactly("large", "small", "other");
        assertThat(listAcceptingHosts(workload, 2)).containsExactly("large");
        assertThat(listAcceptingHosts(createWorkload("disk", 4, InputOptions.NONE, HOSTS, vms), 0))
                .hasSize(3);
    }

    @Test
    void newVmThatExceedsEveryPhysicalHostIsRefused() {
        for (List<Host> hosts : List.of(HOSTS, List.<Host>of())) {
            assertThatThrownBy(() -> createWorkload("cpu", 4, InputOptions.NONE, hosts, createVm("new", 40, null)))
                    .hasMessageContainingAll("\"new\"", "a physical cpu of at least 40");
        }
    }

    @Test
    void labelsThatNoVmRequiresSplitNoType() {
        List<Host> hosts = List.of(createHost("a", 8).withLabels(LICENCE), createHost("b", 8));

        Workload workload = createWorkload("cpu", 1, InputOptions.NONE, hosts, createVm("vm", 1, "a"));

        assertThat(workload.hasIdenticalHosts()).isTrue();
        assertThat(workload.getInstance().getCapacity(0)).isEqualTo(8);
    }

    @Test
    void vmThatNoHostAcceptsIsRefused() {
        assertThatThrownBy(() -> createWorkload(createVm("db", 1, "large").withHostRules(LICENCE, Set.of("large"))))
                .hasMessageContainingAll("\"db\"", "licence=oracle", "allowed_hosts \"large\"", "there is none");
    }

    @Test
    void vmThatFitsNoHostThatAcceptsItIsRefused() {
        assertThatThrownBy(() -> createWorkload(createVm("db", 9, "large").withHostRules(LICENCE, Set.of())))
                .hasMessageContainingAll("\"db\"", "\"small\" has a usable cpu of 8 for a demand of 9");
    }

    @Test
    void pinAgainstALabelIsRefused() {
        assertThatThrownBy(() ->
                        createWorkload(createVm("db", 1, "large").withPin().withHostRules(LICENCE, Set.of())))
                .hasMessageContainingAll("pins require host \"large\"", "\"db\"", "licence=oracle");
    }

    @Test
    void affinityGroupWithoutACommonHostIsRefused() {
        assertThatThrownBy(() -> createWorkload(
                        createMember("db", "shop", List.of()).withHostRules(LICENCE, Set.of()),
                        createMember("web", "shop", List.of()).withHostRules(Set.of(), Set.of("other"))))
                .hasMessageContainingAll("\"shop\"", "\"db\" may run on \"small\"", "\"web\" may run on \"other\"");
    }

    @Test
    void antiAffinityGroupThatExceedsItsHostsIsRefused() {
        assertThatThrownBy(() -> createWorkload(
                        createMember("web", null, List.of("rac")),
                        createMember("db1", null, List.of("rac")).withHostRules(LICENCE, Set.of()),
                        createMember("db2", null, List.of("rac")).withHostRules(LICENCE, Set.of())))
                .hasMessageContainingAll("\"rac\" requires 2 hosts", "\"db1\"", "\"db2\"", "leave only \"small\"")
                .hasMessageNotContaining("web");
    }

    @Test
    void unknownAllowedHostIsRefused() {
        assertThatThrownBy(() ->
                        createWorkload(createVm("db", 1, "large").withHostRules(Set.of(), Set.of("large", "smal"))))
                .hasMessageContainingAll("\"db\"", "names \"smal\"");
    }

    @Test
    void minimumAboveTheHostsIsRefusedUnlessNoHostExists() {
        InputOptions options = InputOptions.NONE.withMinHosts(4);

        assertThatThrownBy(() -> createWorkload("cpu", 1, options, HOSTS, createVm("vm", 1, "large")))
                .hasMessageContainingAll("--min-hosts (4)", "3: \"large\", \"small\", \"other\"");
        assertThat(new Plan(createWorkload("cpu", 1, options, List.of(), createVm("vm", 1, null)), List.of("0"))
                        .listCountedHosts())
                .containsExactly("0", "1", "2", "3");
    }

    @Test
    void hostsThatRulesKeepOnComeBeforeTheSparesAndLargeOnesFirst() {
        List<Host> hosts = List.of(
                createHost("used", 8),
                createHost("small", 8),
                createHost("medium", 16),
                createHost("large", 32),
                createHost("standby", 8).withState(Host.State.OFF).withKeepOn(true));
        InputOptions options = InputOptions.NONE.withMinHosts(3).withSpareHosts(1);

        Plan plan = new Plan(createWorkload("cpu", 1, options, hosts, createVm("vm", 1, "used")), List.of("used"));

        assertThat(plan.getHostCount()).isEqualTo(3);
        assertThat(plan.listHostActions())
                .extracting(action -> action.hostName() + " " + action.kind())
                .containsExactly("used KEEP", "standby POWER_ON", "large KEEP", "medium SPARE", "small POWER_OFF");
    }

    @Test
    void addedHostIsMissingIfAVmNamesItsHosts() {
        Vm vm = createVm("vm", 1, "a");

        assertThat(new Plan(createWorkload("cpu", 1, InputOptions.NONE, List.of(), vm), List.of("new-1"))
                        .listMissingHosts())
                .isEmpty();
        assertThat(new Plan(
                                createWorkload(
                                        "cpu",
                                        1,
                                        InputOptions.NONE,
                                        List.of(),
                                        vm.withHostRules(Set.of(), Set.of("a"))),
                                List.of("new-1"))
                        .listMissingHosts())
                .containsExactly("new-1");
    }

    @Test
    void addedSpareIsMissingIfItMayBeTheTargetOfAStoppedVmWithRules() {
        Workload base =
                createWorkload("disk", 1, InputOptions.NONE.withSpareHosts(1), List.of(), createVm("vm", 1, "a"));
        UnplannedVm stoppedVm = new UnplannedVm("s", 3, UnplannedVm.Kind.STOPPED, "a", List.of(BigDecimal.ONE))
                .withHostRules(Set.of(), Set.of("a"));

        Workload workload =
                new Workload(base.getSource(), base.getResources(), base.getVms(), List.of(), List.of(stoppedVm));

        assertThat(new Plan(workload, List.of("a", "a")).listMissingHosts()).containsExactly("new-1");
    }

    @Test
    void hostsThatAllDifferAreEachAType() {
        int hostCount = 3000;
        List<Host> hosts = IntStream.range(0, hostCount)
                .mapToObj(host -> createHost("h" + host, 100 + host))
                .toList();
        Vm[] vms = IntStream.range(0, 10 * hostCount)
                .mapToObj(vm -> createVm("vm" + vm, 1 + vm % 9, "h" + vm % hostCount))
                .toArray(Vm[]::new);

        HostSupply supply = createWorkload("cpu", 2, InputOptions.NONE, hosts, vms)
                .getInstance()
                .getHostSupply();

        assertThat(supply.getExistingTypes()).hasSize(hostCount);
        assertThat(supply.getRestrictionCount()).isEqualTo(1);
    }
}
