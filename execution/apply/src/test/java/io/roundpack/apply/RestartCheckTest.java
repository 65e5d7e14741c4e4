package io.roundpack.apply;

import static org.assertj.core.api.Assertions.assertThat;

import io.roundpack.api.SolveOptions;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Each plan tolerates one failure, and powers off the empty host "d". */
class RestartCheckTest extends NightTestBase {
    @BeforeEach
    void addHosts() {
        List.of("c", "d").forEach(platform::addHost);
        platform.getVm("base").memory = 1;
        platform.getVm("web").isPinned = true;
        platform.getVm("web").memory = 35;
        platform.addVm("queue", "c", 45).isPinned = true;
    }

    private void solveWithRestarts() throws IOException, InterruptedException {
        solveNight(Nights.INPUT.withToleratedFailures(1), new SolveOptions());
    }

    @Test
    void aHostStaysOnIfNoOtherCanRestartAWholeAffinityGroup() throws IOException, InterruptedException {
        List.of("db", "app").forEach(id -> platform.addVm(id, "a", 12).affinityGroup = "pair");
        solveWithRestarts();
        platform.getVm("web").memory = 45;
        options.setMaxReplans(0);

        assertThat(joinProblems(applyPlan())).contains("--tolerate-failures");
        assertThat(platform.listHostsThatAreOff()).isEmpty();
    }

    @Test
    void twoPinnedVmsOnOneHostKeepNoHostOn() throws IOException, InterruptedException {
        platform.addVm("proxy", "a", 1).isPinned = true;
        solveWithRestarts();
        options.setMaxReplans(0);

        assertThat(joinProblems(applyPlan())).isEmpty();
        assertThat(platform.listHostsThatAreOff()).containsExactly("d");
    }

    @Test
    void aPinThatOnlyTheInventoryStatesExemptsNoVmFromItsRestart() throws IOException, InterruptedException {
        platform.vms.remove("base");
        platform.addVm("db", "a", 24);
        platform.getHost("a").keepsOn = true;
        platform.showsPins = true;
        solveWithRestarts();
        platform.getVm("web").memory = 45;
        platform.getVm("db").isPinned = true;

        assertThat(joinProblems(applyPlan())).contains("--tolerate-failures");
        assertThat(platform.listHostsThatAreOff()).isEmpty();
    }
}
