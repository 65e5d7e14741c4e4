package io.roundpack.apply;

import static org.assertj.core.api.Assertions.assertThat;

import io.roundpack.api.SolveOptions;
import io.roundpack.formats.output.ApplyResult;
import java.io.IOException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The VM web has a spread partner on a disconnected host in the domain of host a. It may restart on a, but must not end there. */
class FixedPartnerTest extends NightTestBase {
    @BeforeEach
    void addPartner() {
        platform.addHost("c");
        platform.addHost("lost").isConnected = false;
        platform.getHost("lost").domain = "a";
        platform.addVm("partner", "lost", 8).spreadGroup = "site";
        platform.vms.get("web").spreadGroup = "site";
        platform.addVm("batch", "c", 8);
    }

    @Test
    void hostIsPoweredOffAlthoughARestartEntersTheDomainOfThePartner() throws IOException, InterruptedException {
        solveNight(Nights.INPUT.withToleratedFailures(1), new SolveOptions());

        assertThat(applyPlan().getStatus()).isEqualTo(ApplyResult.Status.ALL);

        assertThat(platform.listHostsThatAreOff()).hasSize(1);
        assertThat(platform.vms.get("web").host).isNotEqualTo("a");
    }
}
