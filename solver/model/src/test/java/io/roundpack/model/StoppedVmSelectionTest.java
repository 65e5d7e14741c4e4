package io.roundpack.model;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Two replicas and a cold standby share an anti-affinity group. */
class StoppedVmSelectionTest {
    private static final List<Host> HOSTS = Stream.of("h0", "h1", "h2", "h3")
            .map(name -> new Host(name, Host.State.ON))
            .toList();
    private static final List<Vm> REPLICAS = List.of(
            new Vm("a", 2, List.of(1L), null, List.of("g"), "h0"),
            new Vm("b", 3, List.of(1L), null, List.of("g"), "h1"));

    private static List<Vm> createStandby(Set<String> allowedHosts, StoppedVms.ViolationPolicy policy) {
        return StoppedVms.createVms(
                new InputSource("", InputOptions.NONE, List.of()),
                List.of(new Resource("disk", "", BigInteger.ONE, BigDecimal.TEN, BigDecimal.ONE, BigDecimal.ZERO)),
                REPLICAS.stream()
                        .map(vm -> vm.withHostRules(Set.of(), allowedHosts))
                        .toList(),
                HOSTS,
                List.of(new UnplannedVm(
                                "standby",
                                4,
                                UnplannedVm.Kind.STOPPED,
                                "h0",
                                List.of(BigDecimal.ONE),
                                null,
                                List.of("g"),
                                false)
                        .withHostRules(Set.of(), allowedHosts)),
                policy);
    }

    @Test
    void aGroupWithTooFewAllowedHostsNeedsNoSelection() {
        assertThat(createStandby(Set.of("h0", "h1"), StoppedVms.ViolationPolicy.REPAIR))
                .singleElement()
                .matches(Vm::pinned);
        assertThat(createStandby(Set.of("h0", "h1", "h2"), StoppedVms.ViolationPolicy.REPAIR))
                .singleElement()
                .matches(vm -> !vm.pinned());
    }

    @Test
    void theTestOfAPinnedVmOmitsThePinsOfOtherHosts() {
        List<Vm> inputVms = new ArrayList<>(REPLICAS);
        inputVms.add(new Vm("near", 5, List.of(1L), null, List.of(), "h0", true));
        inputVms.add(new Vm("far", 6, List.of(1L), null, List.of(), "h3", true));
        List<Vm> variants = createStandby(Set.of(), StoppedVms.ViolationPolicy.PIN);
        List<List<String>> tests = new ArrayList<>();

        var unused = StoppedVmSelection.selectVms(
                inputVms,
                variants,
                variants,
                (someVms, stoppedVms) ->
                        tests.add(someVms.stream().map(Vm::name).toList()));

        assertThat(tests).containsExactly(List.of("near"));
    }
}
