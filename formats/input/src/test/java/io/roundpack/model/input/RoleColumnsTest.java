package io.roundpack.model.input;

import static io.roundpack.model.WorkloadFixture.listVmNames;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.roundpack.model.Host;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A row loses its demand only on evidence that has one reading. */
class RoleColumnsTest {
    @TempDir
    private Path directory;

    /** Both VMs run on one host, and each argument may have several cells. */
    private static String createRows(String headers, String first, String second) {
        return "name,cpu,current_host,%s/a,1,h1,%s/b,1,h1,%s".formatted(headers, first, second);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            Power State,Client Status | poweredOn,Active  | poweredOn,Inactive  | Client Status
            Powerstate,Phase          | poweredOn,Planned | poweredOn,Completed | Phase
            state,Phase               | running,Running   | running,Succeeded   | Phase
            State,Status              | running,Running   | running,Stopped     | Status
            State,Status              | Active,Running    | Active,Stopped      | Status
            state,Desired power state | running,on        | running,off         | Desired power state
            state,Template            | running,0         | running,1           | Template
            state,is_running          | running,yes       | running,no          | is_running
            Client Status             | Active            | Inactive            | Client Status
            Phase                     | Active            | Completed           | Phase
            Last power state          | poweredOn         | poweredOff          | Last power state
            template                  | 7                 | 1                   | template
            running                   | 12                | 0                   | running
            is_cvm                    | no                | enabled             | is_cvm
            Is Agent VM               | ''                | si                  | Is Agent VM
            type                      | service           | system              | type
            Type                      | batch             | system              | Type
            Kind                      | Database          | Node                | Kind
            Owner                     | web-team          | daemonset-team      | Owner
            Host State                | Connected         | Isolated            | Host State
            """)
    void columnWithTwoReadingsIsRefusedUntilItIsIgnored(String headers, String first, String second, String header) {
        SiteFixture site = new SiteFixture(directory);
        String rows = createRows(headers, first, second);

        assertThatThrownBy(() -> site.readRows(rows)).hasMessageContainingAll("--ignore-column", header);
        assertThat(listVmNames(site.withReading(reading -> reading.setIgnoredColumns(List.of(header)))
                        .readRows(rows)))
                .containsExactly("a", "b");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            Powerstate,Status           | poweredOn,Active    | poweredOff,Active
            Powerstate,Host Power State | poweredOn,poweredOn | poweredOff,poweredOn
            Powerstate,Template         | poweredOn,False     | poweredOff,True
            Phase,STATUS                | Running,Running     | Succeeded,Completed
            state,template              | running,7           | stopped,2
            state,template              | running,debian      | stopped,0
            """)
    void columnsThatAgreeStopARow(String headers, String first, String second) {
        assertThat(listVmNames(new SiteFixture(directory).readRows(createRows(headers, first, second))))
                .containsExactly("a");
    }

    @ParameterizedTest
    @CsvSource({
        "Hypervisor availability, running, down",
        "node_ready, true, false",
        "Host Health, ok, down",
        "node_heartbeat, ok, failed",
        "Health of host, ok, down",
        "Host Overall Health, healthy, unhealthy",
        "Host Healthy, true, false",
        "Host Ping, ok, timeout",
        "Status of ESX, green, Not responding"
    })
    void otherSignOfAFailedHostIsRefusedWithoutTheAdviceToStopItsRows(String header, String first, String second) {
        assertThatThrownBy(() -> new SiteFixture(directory).readRows(createRows(header, first, second)))
                .hasMessageContaining("may mark a host that is down")
                .hasMessageNotContaining("--stopped");
    }

    @Test
    void optionSettlesARowWithTwoReadings() {
        SiteFixture site = new SiteFixture(directory)
                .withReading(
                        reading -> reading.setStopped(List.of("Status=Stopped")).setAgents(List.of("type=system")));

        assertThat(listVmNames(site.readRows(
                        createRows("State,Status,type", "running,Running,service", "running,Stopped,service")
                                + "/c,1,h1,running,Running,system")))
                .containsExactly("a");
    }

    @Test
    void poweredOnTemplateOfRvToolsIsRefused() {
        assertThatThrownBy(() -> new SiteFixture(directory)
                        .withReading(reading -> reading.setRvtools(true))
                        .readRows("VM,CPUs,Host,Powerstate,Template/a,1,h1,poweredOn,False/b,1,h1,poweredOn,True"))
                .hasMessageContaining("contradicts the column \"Powerstate\"");
    }

    @ParameterizedTest
    @CsvSource({
        "Connection state, CONNECTED, NOT_RESPONDING",
        "Host State, Up, Down",
        "Node Status, Ready, NotReady",
        "ESXi Connection State, Connected, Disconnected",
        "Hypervisor State, up, down",
        "Status, Running, Host Not Responding"
    })
    void unreachableHostIsLeftAlone(String header, String first, String second) {
        assertThat(new SiteFixture(directory)
                        .readRows("name,cpu,current_host,%s/a,1,h1,%s/b,1,h2,%s".formatted(header, first, second))
                        .getHosts())
                .containsExactly(new Host("h1", Host.State.ON), new Host("h2", Host.State.UNAVAILABLE));
    }

    @ParameterizedTest
    @CsvSource({"Node Ready, True, False", "Host Health, ok, down", "Host State, Connected, Isolated"})
    void stoppedRowShowsTheFailureOfAHostThatCouldReceiveVms(String header, String usable, String failed) {
        SiteFixture site = new SiteFixture(directory);
        String rows =
                "name,cpu,current_host,state,%s/a,1,h1,running,%s/b,1,h2,stopped,%s".formatted(header, usable, failed);

        assertThatThrownBy(() -> site.withHosts("name/h1/H2").readRows(rows))
                .hasMessageContainingAll("row 3", "--ignore-column", header);
        assertThat(listVmNames(site.readRows(rows))).containsExactly("a");
        for (String state : List.of("disconnected", "maintenance", "off")) {
            assertThat(listVmNames(
                            site.withHosts("name,state/h1,on/h2," + state).readRows(rows)))
                    .containsExactly("a");
        }
    }

    @Test
    void cellOfAStoppedRowDoesNotOverrideARunningRowOfItsHost() {
        assertThat(listVmNames(new SiteFixture(directory)
                        .withHosts("name/h1")
                        .readRows(createRows("state,Host Health", "running,ok", "stopped,unavailable"))))
                .containsExactly("a");
    }

    @ParameterizedTest
    @CsvSource({
        "Health, ok, down",
        "Hostname ping, ok, timeout",
        "Host agent health, ok, dead",
        "Host Health, green, yellow",
        "Host swapping, true, false"
    })
    void healthThatShowsNoFailedHostIsAccepted(String header, String first, String second) {
        assertThat(listVmNames(new SiteFixture(directory).readRows(createRows(header, first, second))))
                .hasSize(2);
    }
}
