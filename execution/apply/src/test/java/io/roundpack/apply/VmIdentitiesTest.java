package io.roundpack.apply;

import static org.assertj.core.api.Assertions.assertThat;

import io.roundpack.api.SolveOptions;
import io.roundpack.model.InputOptions;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The rows outside the planned cluster, and the names that the reader derives, still restrict its moves. */
class VmIdentitiesTest extends NightTestBase {
    private void solveWithoutHostC() throws IOException, InterruptedException {
        platform.addHost("c");
        platform.addVm("other", "c", 4);
        InputOptions input = Nights.INPUT.withReading(Nights.INPUT.reading().toBuilder()
                .setExclude(List.of("current_host=c"))
                .build());
        solveNight(input, new SolveOptions());
    }

    @ParameterizedTest
    @ValueSource(strings = {"run", "platform"})
    void aVmStaysIfItsAffinityPartnerHasMovedToAFilteredHost(String groupSource)
            throws IOException, InterruptedException {
        List<SimulatedPlatform.SimVm> members = List.of(platform.getVm("web"), platform.addVm("cache", "b", 4));
        members.forEach(vm -> vm.affinityGroup = groupSource.equals("run") ? "pair" : "");
        solveWithoutHostC();
        members.forEach(vm -> vm.affinityGroup = groupSource.equals("run") ? "" : "pair");
        platform.getVm("cache").host = "c";

        assertThat(joinProblems(applyPlan())).contains("Still on: \"b\"");
        assertThat(platform.calls).isEmpty();
    }

    @Test
    void aVmWithANamesakeOnAFilteredHostStays() throws IOException, InterruptedException {
        platform.showsIds = false;
        solveWithoutHostC();
        platform.addVm("namesake", "c", 4).name = "web";

        applyPlan();

        assertThat(platform.calls).isEmpty();
    }

    @Test
    void aVmKeepsItsGroupWhenANamesakeQualifiesItsName() throws IOException, InterruptedException {
        platform.showsIds = false;
        List.of(platform.getVm("web"), platform.addVm("cache", "b", 4)).forEach(vm -> vm.affinityGroup = "pair");
        solveNight();
        platform.vms.values().forEach(vm -> {
            vm.name = vm.id;
            vm.affinityGroup = "";
        });
        // The reader then calls them ID/NAME, and the run has no ids.
        platform.showsIds = true;
        platform.addVm("namesake", "a", 4).name = "web";

        assertThat(joinProblems(applyPlan())).contains("Still on: \"b\"");
        assertThat(platform.calls).isEmpty();
    }
}
