package io.roundpack.system.commands;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.io.Resources;
import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A valid current placement, completed with the new VMs, is always a candidate. Slashes separate rows. */
class CurrentPlacementRunTest extends CommandTestBase {
    private JsonNode solveTables(String vms, String hosts, String... options) throws IOException {
        Files.writeString(harness.resolvePath("vms.csv"), vms.replace('/', '\n'));
        Files.writeString(harness.resolvePath("hosts.csv"), hosts.replace('/', '\n'));
        harness.runCommand(
                "solve", "vms.csv", "--hosts=hosts.csv", "--workers=1", "--output", output, List.of(options));
        harness.runCommand("verify", output);
        return output.readResult();
    }

    @Test
    void siteKeepsTheCurrentPlacementOfAClusterWhoseCostsHaveAnOddSum() throws IOException {
        JsonNode result = solveTables(
                "name,cpu,current_host,cluster/a,2,e1,east/b,2,e1,east/c,2,e2,east/d,2,e2,east"
                        + "/e,2,w1,west/f,2,w1,west/g,2,w2,west/h,2,w2,west",
                "name,cpu,cluster,cost/e1,16,east,410/e2,16,east,520/w1,16,west,410/w2,16,west,520",
                "--minimize=cost",
                "--max-moves=3");

        assertThat(result.get("migrations").intValue()).isEqualTo(2);
    }

    /** The tables are an executed plan. Its restarts fit its one empty host, but not the largest host that is off. */
    @Test
    void validPlacementKeepsItsEmptyRestartHost() throws IOException {
        JsonNode result = solveTables(
                Resources.toString(Resources.getResource("second-night/vms.csv"), UTF_8),
                Resources.toString(Resources.getResource("second-night/hosts.csv"), UTF_8),
                "--tolerate-failures=1",
                "--headroom=memory=16GiB");

        assertThat(result.get("hosts").intValue()).isEqualTo(20);
        assertThat(result.get("migrations").intValue()).isZero();
    }

    @ParameterizedTest
    @ValueSource(strings = {"h2,8,on/h3,8,off", "h2,8,off/h3,8,on"})
    void emptyHostThatIsOnTakesTheRestarts(String hosts) throws IOException {
        solveTables(
                "name,cpu,current_host/web,3,h1/db,4,h1", "name,cpu,state/h1,8,on/" + hosts, "--tolerate-failures=1");

        assertThat(output.directory().resolve("hosts.csv")).content().doesNotContain("power_o");
    }
}
