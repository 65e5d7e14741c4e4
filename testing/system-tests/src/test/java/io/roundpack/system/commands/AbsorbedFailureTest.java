package io.roundpack.system.commands;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AbsorbedFailureTest extends CommandTestBase {
    /** Only h2 can take the VM of h1, and its domain has the VM's partner. */
    @ParameterizedTest
    @CsvSource({"'', 2", "h1;h3, 1"})
    void restartIgnoresASpreadPartnerOutsideThePlanButNotTheAllowedHosts(String allowedHosts, int expectedCount)
            throws IOException {
        Files.writeString(harness.resolvePath("vms.csv"), """
                name,cpu,current_host,spread_group,allowed_hosts
                db-one,2,h1,db,%s
                web,2,h2,,
                db-two,2,h3,db,
                """.formatted(allowedHosts));
        Files.writeString(harness.resolvePath("hosts.csv"), """
                name,cpu,failure_domain,state,keep_on
                h1,32,rack-a,on,true
                h2,32,rack-b,on,true
                h3,32,rack-b,disconnected,
                """);

        harness.runCommand("solve", "vms.csv", "--hosts=hosts.csv", "--workers=1", "--output", output);

        assertThat(output.readResult().get("absorbed_failures").intValue()).isEqualTo(expectedCount);
        harness.runCommand("verify", output, "--input=vms.csv");
    }
}
