package io.roundpack.model.input;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.roundpack.model.Plan;
import io.roundpack.model.Workload;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A new VM goes only to the site and room that its row names. */
class NewVmSiteTest {
    @TempDir
    private Path directory;

    private Workload readLocation(String header, String vmLocation, String hosts) throws IOException {
        return new HostsFixture(directory)
                .readWorkload("name,cpu,%s / a,1,%s".formatted(header, vmLocation), hosts, "cpu=8");
    }

    @ParameterizedTest
    @CsvSource({
        "Location,Azure,On-premises",
        "Location,Tokyo Hall 1,Tokyo Hall 2",
        "Location,Hall A,Hall B",
        "Datacenter name,Osaka,Tokyo",
        "DC,Osaka,Tokyo",
        "region.slug,eu-west-1,eu-west-2",
        "Location (optional),Osaka,Tokyo"
    })
    void otherSiteIsRefusedOnEveryNight(String header, String vmLocation, String hostLocation) throws IOException {
        String hosts = "name,%s / h1,%s".formatted(header, hostLocation);
        Plan plan = new Plan(readLocation(header, hostLocation, hosts), List.of("h1"));
        String nextHosts = new String(NextHostsCsv.formatHosts(List.of(plan)), UTF_8);

        assertThatThrownBy(() -> readLocation(header, vmLocation, hosts)).hasMessageContaining(vmLocation);
        assertThatThrownBy(() -> readLocation(header, vmLocation, nextHosts)).hasMessageContaining(vmLocation);
        assertThat(readLocation(header, hostLocation, nextHosts).getVms()).hasSize(1);
    }

    @ParameterizedTest
    @CsvSource({
        "Location,On-Prem,On-premises",
        "Location,Tokyo on-prem,On-premises",
        "Location,Tokyo,On-prem Tokyo",
        "Location,Tokyo,Tokyo Hall 2",
        "Location,Tokyo Hall 1,Tokyo",
        "Location,Tokyo Hall 01,Tokyo hall 1 Floor 2",
        "DC,Tokyo,Tokyo DC1"
    })
    void lessPreciseLocationIsAccepted(String header, String vmLocation, String hostLocation) throws IOException {
        assertThat(readLocation(header, vmLocation, "name,%s / h1,%s".formatted(header, hostLocation))
                        .getVms())
                .hasSize(1);
    }
}
