package io.roundpack.apply;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.roundpack.api.FleetRun;
import io.roundpack.api.Run;
import io.roundpack.api.SolveOptions;
import io.roundpack.drivers.Action.HostChange;
import io.roundpack.formats.output.ApplyResult.Status;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Nothing keeps a killed apply of several clusters from enabling or powering off the hosts that it has disabled. */
class BegunFleetTest extends NightTestBase {
    private Path westDirectory;

    @BeforeEach
    void beginFleet() throws IOException, InterruptedException {
        platform.hosts.values().forEach(host -> host.cluster = "east");
        platform.addHost("c").cluster = "west";
        platform.addVm("db", "c", 4);
        // A begun result without stopped VMs is read from its record, without an audit of its files.
        platform.addVm("archive", "c", 4).isStopped = true;
        solveNight();
        westDirectory = run.resolve("clusters/2-west");
        killDuring(new HostChange(HostChange.Kind.DISABLE, "b"));
    }

    @Test
    void noCommandReplacesItsResults() throws IOException, InterruptedException {
        assertThatThrownBy(() -> FleetRun.open(run, new SolveOptions())).hasMessageContaining("apply has not finished");
        assertThatThrownBy(() -> FleetRun.limitMoves(run, new SolveOptions().setMaxMoves(0)))
                .hasMessageContaining("apply has not finished");
        assertThatThrownBy(() -> Run.open(westDirectory, new SolveOptions()))
                .hasMessageContaining("apply has not finished");

        assertThat(applyPlan().getStatus()).isEqualTo(Status.ALL);
    }

    @Test
    void aClusterThatFailsItsVerificationStopsTheOthersOnlyIfItWasBegun() throws IOException, InterruptedException {
        Files.writeString(westDirectory.resolve("placement.csv"), "name,host\n");
        assertThatThrownBy(this::applyPlan).hasMessageContaining("Verification");
        // The journal of a release that has refused that cluster.
        List<String> lines = Files.readAllLines(Journal.getFile(run));
        Files.write(
                Journal.getFile(run),
                lines.stream().filter(line -> !line.contains("\"west\"")).toList());

        assertThat(joinProblems(applyPlan())).contains("Verification");
        assertThat(platform.listHostsThatAreOff()).containsExactly("b");
    }
}
