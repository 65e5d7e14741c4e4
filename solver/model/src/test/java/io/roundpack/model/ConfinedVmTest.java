package io.roundpack.model;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class ConfinedVmTest {
    /** Release 0.8.0 required such allowed_hosts, and verify --input compares its VMs with those that are read now. */
    @Test
    void aVmWhoseAllowedHostsAlreadyConfineItIsUnchanged() {
        Vm vm = new Vm("web", 2, List.of(1L), null, List.of(), "b");
        Vm restricted = vm.withHostRules(vm.requiredLabels(), Set.of("b", "c"));

        assertThat(restricted.confineTo(Set.of("b", "c"), /* toleratesFailure= */ true))
                .isEqualTo(restricted);
        assertThat(restricted
                        .confineTo(Set.of("b"), /* toleratesFailure= */ true)
                        .placementHosts())
                .containsExactly("b");
    }
}
