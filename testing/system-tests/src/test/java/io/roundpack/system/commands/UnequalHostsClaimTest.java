package io.roundpack.system.commands;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.roundpack.system.harness.RoundpackProcess;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The plan is for the smallest host. What it proves about that size is not claimed for the real hosts. */
class UnequalHostsClaimTest extends InProcessMasterTestBase {
    /** The VMs fit the large host, and need two of the small size. */
    private static final String VMS = "name,cpu,current_host\nweb,20,large\ndb,21,large\napp,7,large\n";

    private static final String HOSTS = "name,state,cpu\nlarge,on,64\nsmall,off,32\n";

    private RoundpackProcess startSolve(String vms, String hosts, Object... options) throws IOException {
        Path vmsFile = Files.writeString(harness.resolvePath("vms.csv"), vms);
        Path hostsFile = Files.writeString(harness.resolvePath("hosts.csv"), hosts);
        return harness.startCommand("solve", vmsFile, "--hosts", hostsFile, "--output", output, List.of(options));
    }

    @Test
    void hostsThatHoldTheVmsAtTheirRealSizeAreNotProvenInsufficient() throws IOException {
        RoundpackProcess solve =
                startSolve(VMS, HOSTS, "--workers=1", "--max-hosts=1").expectExit(4);

        assertThat(solve.readStdout()).contains("It is unknown whether 1 hosts suffice");
        JsonNode result = output.readResult();
        assertThat(result.get("max_hosts_answer").asText()).isEqualTo("unknown");
        assertThat(result.get("lower_bound").intValue()).isEqualTo(2);
        assertThat(result.get("lower_bound_any_size").intValue()).isEqualTo(1);
        harness.runCommand("verify", output);
        harness.startStandaloneChecker(output).expectExit(0);
    }

    @Test
    void hostsThatAreTooFewEvenAtTheLargestSizeAreProvenInsufficient() throws IOException {
        startSolve(
                        VMS + "cache,17,small\n",
                        HOSTS.replace("off", "on") + "third,off,32\n",
                        "--workers=1",
                        "--max-hosts=1")
                .expectExit(3);

        harness.runCommand("verify", output);
    }

    @Test
    void theTotalOfSeveralClustersIsNotProvenInsufficientEither() throws IOException {
        startSolve(
                        "name,cpu,current_host,cluster\nweb,20,large,a\ndb,21,large,a\nmail,5,other,b\n",
                        "name,state,cpu,cluster\nlarge,on,64,a\nsmall,off,32,a\nother,on,32,b\n",
                        "--workers=1",
                        "--max-hosts=2")
                .expectExit(4);

        assertThat(output.readResult().get("max_hosts_answer").asText()).isEqualTo("unknown");
        assertThat(harness.runCommand("status", output).readStdout()).contains("smallest size");
        harness.runCommand("verify", output);
    }

    @Test
    void noClaimOnMovesLacksTheCaveat() throws IOException {
        RoundpackProcess solve =
                startSolve(VMS, HOSTS, "--workers=1", "--max-moves=0").expectExit(1);

        assertThat(solve.readStderr())
                .contains("No plan was found", "at the smallest host size")
                .doesNotContain("No plan exists");
        assertThat(solve.readStdout()).contains("proven minimal for this host count at the smallest host size");
    }

    @Test
    void statusAndListRepeatTheCaveat() throws IOException {
        cluster.startWorker(1);
        startSolve(VMS, HOSTS, cluster.getClusterOption()).expectExit(0);
        String runId = output.readResult().get("run_id").asText();

        assertThat(harness.runCommand("status", output).readStdout()).contains("optimal", "smallest size");
        assertThat(readStatus(runId, cluster.getClusterOption())
                        .get("bound_caveat")
                        .asText())
                .contains("smallest size");
        assertThat(harness.runCommand("list", cluster.getClusterOption()).readStderr())
                .contains(runId, "smallest size");
        assertThat(harness.runCommand("list", "--json", cluster.getClusterOption())
                        .readStdout())
                .contains("bound_caveat");
    }

    @Test
    void equalHostsHaveNoCaveat() throws IOException {
        startSolve(VMS, HOSTS.replace("32", "64"), "--workers=1").expectExit(0);

        assertThat(readStatus(output).has("bound_caveat")).isFalse();
        assertThat(output.readResult().has("lower_bound_any_size")).isFalse();
    }
}
