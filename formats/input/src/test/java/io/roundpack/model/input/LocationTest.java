package io.roundpack.model.input;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.roundpack.formats.output.InstanceJson;
import io.roundpack.model.Host;
import io.roundpack.model.Plan;
import io.roundpack.model.Workload;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** No VM goes to another location than its own, and a column that names no site restricts none. */
class LocationTest {
    private static final String RUNNING_VMS = "name,cpu,current_host / a,1,h1 / b,2,h2";

    private HostsFixture fixture;

    @BeforeEach
    void createFixture(@TempDir Path directory) {
        fixture = new HostsFixture(directory);
    }

    private Workload readWorkload(String vms, String hosts) throws IOException {
        return fixture.readWorkload(vms, hosts, "cpu=8");
    }

    private static String formatNextHosts(Workload workload, String... hostByVm) {
        Workload stored = InstanceJson.parseWorkload(InstanceJson.formatWorkload(workload));
        return new String(NextHostsCsv.formatHosts(List.of(new Plan(stored, List.of(hostByVm)))), UTF_8);
    }

    @ParameterizedTest
    @CsvSource({"Location,Osaka", "Location,Osaka Rack 1", "City,Osaka", "Standort,=Osaka"})
    void locationIsCheckedOnEveryNight(String header, String location) throws IOException {
        String vms = "name,cpu," + header + " / a,1,";
        String firstOutput =
                formatNextHosts(readWorkload("name,cpu / a,1", "name," + header + " / h1," + location), "h1");
        String secondOutput = formatNextHosts(readWorkload(vms + "Osaka", firstOutput), "h1");

        assertThat(secondOutput).isEqualTo(firstOutput);
        assertThatThrownBy(() -> readWorkload(vms + "Tokyo", secondOutput)).hasMessageContaining("\"Tokyo\"");
    }

    @Test
    void addedHostHasTheLocationOfAUsableHost() throws IOException {
        String hosts = formatNextHosts(
                readWorkload("name,cpu / a,8 / b,7", "name,state,Location / h0,maintenance,Tokyo / h1,on,Osaka"),
                "h1",
                "new-1");

        assertThat(hosts).contains("new-1,on,Osaka");
        assertThat(readWorkload("name,cpu,current_host / a,8,h1 / b,7,new-1", hosts)
                        .getInventory())
                .hasSize(3);
    }

    @Test
    void closedHostOfAnotherLocationIsRefusedUntilItsCellsAreCorrected() throws IOException {
        String vms = "name,cpu,current_host / a,1,h1";
        String output =
                formatNextHosts(readWorkload(vms, "name,state,Location / h1,on,Tokyo / h2,maintenance,Osaka"), "h1");
        String returnedHosts = output.replace("h2,maintenance", "h2,on");
        String clearedHosts = returnedHosts.replace("Location=Osaka", "");

        assertThat(formatNextHosts(readWorkload(vms, output), "h1")).isEqualTo(output);
        assertThatThrownBy(() -> readWorkload(vms, returnedHosts)).hasMessageContaining("Location=Osaka");
        assertThatThrownBy(() -> readWorkload(vms, clearedHosts)).hasMessageContainingAll("Osaka", "Tokyo");
        assertThat(readWorkload(vms, clearedHosts.replace("Osaka", "Tokyo")).getInventory())
                .extracting(Host::state)
                .containsExactly(Host.State.ON, Host.State.ON);
    }

    @Test
    void racksAndIgnoredLocationsAreNotRepeated() throws IOException {
        Workload racks = readWorkload(RUNNING_VMS, "name,Location / h1,Rack 1 / h2,Rack 2");
        Workload ignored = fixture.readWorkload(
                RUNNING_VMS,
                "name,Location / h1,Osaka / h2,Tokyo",
                "cpu=8",
                reading -> reading.setHostsIgnoredColumns(List.of("Location")));

        assertThat(formatNextHosts(racks, "h1", "h1")).doesNotContain("Location");
        assertThat(formatNextHosts(ignored, "h1", "h1")).doesNotContain("Location");
    }

    @Test
    void inputMatchesARunThatStoredNoLocation() throws IOException {
        String vms = "name,cpu / a,1";
        String json = new String(
                InstanceJson.formatWorkload(
                        readWorkload(vms, "name,Location,Processor / h1,Osaka,Xeon / h2,Osaka,EPYC")),
                UTF_8);
        String earlierJson = json.replaceAll("\"Location\" ?: ?\"Osaka\",", "");
        Path input = fixture.writeFile("vms.csv", vms);

        assertThat(earlierJson).doesNotContain("Osaka").contains("Xeon");
        assertThat(WorkloadReader.yieldsWorkload(input, InstanceJson.parseWorkload(earlierJson.getBytes(UTF_8))))
                .isTrue();
        assertThat(WorkloadReader.yieldsWorkload(
                        input,
                        InstanceJson.parseWorkload(
                                json.replace("Osaka", "Tokyo").getBytes(UTF_8))))
                .isFalse();
    }

    @ParameterizedTest
    @CsvSource(delimiterString = "=>", textBlock = """
            a,1,,Osaka => h1,on,Osaka
            a,1,h1,Osaka => h1,on,Osaka DC1
            a,1,h1,Osaka / b,2,h1,Osaka / c,2,h1,Kobe => h1,on,Osaka
            a,1,h1,Osaka / b,2,h2,Osaka => h1,on, / h2,on,
            a,1,h1,Osaka / b,2,h2,Osaka => h1,on,KIX / h2,on,KIX
            a,1,, => h1,on,Osaka / h2,maintenance,Tokyo
            """)
    void newVmOfAnotherLocationIsRefusedBesideOtherVms(String vms, String hosts) {
        assertThatThrownBy(() -> readWorkload(
                        "name,cpu,current_host,Location / " + vms + " / z,1,,Tokyo", "name,state,Location / " + hosts))
                .hasMessageContainingAll("\"Tokyo\"", "--ignore-column \"Location\"");
    }

    @ParameterizedTest
    @CsvSource(delimiterString = "=>", textBlock = """
            a,1,h1,Osaka / b,2,,OSAKA DC1 / c,2,, => Osaka
            a,1,h1,Osaka / b,2,,n/a / c,2,,Rack 4 => Osaka
            a,1,h1,Osaka / b,2,h1,KIX / c,2,,KIX => Osaka
            a,1,h1,Production/Web / b,2,h1,Production/DB / c,2,,Test/Web => Osaka
            a,1,h1,Sales / b,2,h1,Support / c,2,,Finance => Rack 1
            a,1,,Sales / b,2,,Support / c,2,,Finance => Rack 1
            """)
    void newVmIsAcceptedUnlessItsLocationIsAnotherSite(String vms, String location) throws IOException {
        assertThat(readWorkload("name,cpu,current_host,Location / " + vms, "name,Location / h1," + location)
                        .getVms())
                .hasSize(3);
    }

    /** Without a running VM, nothing tells a folder from a site. */
    @ParameterizedTest
    @ValueSource(strings = {"Production/Web", "Japan/Tokyo"})
    void relativePathOfANewVmRequiresAnOption(String location) throws IOException {
        String vms = "name,cpu,Location / a,1," + location;
        String hosts = "name,Location / h1,Osaka";

        assertThatThrownBy(() -> readWorkload(vms, hosts)).hasMessageContaining("--ignore-column \"Location\"");
        assertThat(fixture.readWorkload(vms, hosts, "cpu=8", reading -> reading.setIgnoredColumns(List.of("Location")))
                        .getVms())
                .hasSize(1);
    }

    @ParameterizedTest
    @CsvSource({"Rack-NY1,Rack-LA1", "Rack NY-01 U4,Rack NJ-01 U4", "Cabinet AM3,Cabinet CH1", "Row DE01,Row AT01"})
    void sitesInRackCodesAreRefused(String first, String second) {
        assertThatThrownBy(() -> readWorkload(RUNNING_VMS, "name,Location / h1,%s / h2,%s".formatted(first, second)))
                .hasMessageContainingAll(first, second);
    }

    @ParameterizedTest
    @CsvSource({
        "Rack-NY1,Rack-ny2",
        "Rack AZ07,Rack BA12",
        "Rack AA1,Rack AB2",
        "Tokyo Rack SR1,Tokyo Rack NW2",
        "Rack RK1,Rack 2",
        "Rack 1 Chassis HP1,Rack 1 Chassis MX2"
    })
    void racksOfOneSiteAreAccepted(String first, String second) throws IOException {
        assertThat(readWorkload(RUNNING_VMS, "name,Location / h1,%s / h2,%s".formatted(first, second))
                        .getInventory())
                .hasSize(2);
    }

    @ParameterizedTest
    @CsvSource({"Location,Osaka,Tokyo", "arch,amd64,arm64", "Processor,Xeon,EPYC", "Hypervisor,KVM,VMware"})
    void hostInMaintenanceIsComparedOnlyIfItHasVms(String header, String first, String second) throws IOException {
        String hosts = "name,state,%s / h1,on,%s / h2,maintenance,".formatted(header, first);

        assertThatThrownBy(() -> readWorkload(RUNNING_VMS, hosts + second)).hasMessageContainingAll(first, second);
        assertThat(readWorkload("name,cpu,current_host / a,1,h1", hosts + second)
                        .getVms())
                .hasSize(1);
        assertThat(readWorkload(RUNNING_VMS, hosts + first).getVms()).hasSize(2);
        assertThat(readWorkload(RUNNING_VMS, hosts).getVms()).hasSize(2);
    }
}
