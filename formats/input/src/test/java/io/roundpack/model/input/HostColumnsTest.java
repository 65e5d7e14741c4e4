package io.roundpack.model.input;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.roundpack.model.Plan;
import io.roundpack.model.Workload;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A column that names hosts is never silently unused. */
class HostColumnsTest {
    private static final String HOSTS = "name/esx1/esx2";

    @TempDir
    private Path directory;

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            host       | esx1            | esx2
            VMHost     | ESX1.corp       | ESX2.corp
            Runs on    | '#REF!'         | '#REF!'
            Wirt       | ''              | esx2
            Placement  | dc1:prod:esx1   | dc1:prod:esx2
            Hypervisor | 10.0.0.1        | 10.0.0.2
            """)
    void columnOfHostsIsRefusedIfNoCurrentHostIsRead(String header, String first, String second) {
        SiteFixture site = new SiteFixture(directory).withHosts(HOSTS);
        String rows = "name,cpu,%s/a,1,%s/b,1,%s".formatted(header, first, second);

        assertThatThrownBy(() -> site.readRows(rows)).hasMessageContaining("--column \"current_host=" + header + "\"");
        assertThat(site.withReading(reading -> reading.setIgnoredColumns(List.of(header)))
                        .readRows(rows)
                        .getVms())
                .hasSize(2);
    }

    @ParameterizedTest
    @CsvSource({
        "resident-on, 5f1c-aa01, 77de-bb02",
        "Runs on, 10.0.0.1, 10.0.0.2",
        "Parent, host-12, host-15",
        "VMHostId, 1, 2"
    })
    void columnWithAnotherIdentifierOfTheHostsIsRefused(String header, String first, String second) {
        assertThatThrownBy(() -> new SiteFixture(directory)
                        .withHosts("name,id/esx1,%s/esx2,%s".formatted(first, second))
                        .readRows("name,cpu,%s/a,1,%s".formatted(header, second)))
                .hasMessageContaining("--column \"current_host=" + header + "\"");
    }

    @ParameterizedTest
    @ValueSource(strings = {"Datacenter", "Site"})
    void newVmsOfAnotherSiteThanTheHostsAreRefused(String header) {
        assertThatThrownBy(() -> new SiteFixture(directory)
                        .withHosts("name,cluster," + header + "/w1,Prod,West")
                        .readRows("name,cpu,cluster," + header + "/a,1,Prod,East"))
                .hasMessageContaining("no host of --hosts has \"East\"");
    }

    @Test
    void hostOfAnExcludedRowCountsToo() {
        SiteFixture site = new SiteFixture(directory)
                .withHosts(HOSTS)
                .withReading(reading -> reading.setExclude(List.of("name=b")));

        assertThatThrownBy(() -> site.readRows("name,cpu,box/a,1,/b,1,esx2")).hasMessageContaining("current_host=box");
    }

    @ParameterizedTest
    @ValueSource(strings = {"/a,1,esx1,/b,1,esx2,esx2", "/a,1,esx1,esx2/b,1,,esx1", "/a,1,esx1,esx1;esx2/b,1,esx2,-"})
    void secondColumnOfHostsIsRefused(String rows) {
        assertThatThrownBy(() -> new SiteFixture(directory)
                        .withHosts(HOSTS)
                        .readRows("name,cpu,current_host,Licensed on" + rows))
                .hasMessageContaining("--column \"pinned_host=Licensed on\"");
    }

    @Test
    void hostThatReportsVmsRequiresTheCurrentHosts() {
        assertThatThrownBy(() -> new SiteFixture(directory)
                        .withHosts("name,# VMs/esx1,0/esx2,3")
                        .readRows("name,cpu/a,1"))
                .hasMessageContaining("host \"esx2\" reports VMs, but the file has no current_host");
    }

    @ParameterizedTest
    @CsvSource(delimiterString = "=>", textBlock = """
            name/esx1/esx2 => name,cpu,hostname,owner/a,1,a.corp,it/b,1,b.corp,hr
            name/esx1/esx2 => name,cpu,current_host,Parent/a,1,esx1,esx1.corp/b,1,esx2,esx2.corp
            name/esx1/esx2 => name,cpu,Guest Hostname/a,1,a.corp/b,1,b.corp
            name,os/esx1,rhel9 => name,cpu,os/a,1,rhel9
            name,Site/esx1,East => name,cpu,Site/a,1,east
            name/1/2       => name,cpu,nics/a,1,1/b,1,4
            name/1/2       => name,cpu,current_host,nics/a,1,1,2/b,1,2,1
            """)
    void otherColumnsAreOnlyListed(String hosts, String rows) {
        assertThat(new SiteFixture(directory)
                        .withHosts(hosts)
                        .readRows(rows)
                        .getSource()
                        .unusedColumns())
                .isNotEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"new-1,other,running", "NEW-1.corp,other,running", "new-1,us,stopped"})
    void addedHostGetsNoNameThatARemovedRowUses(String cells) {
        Workload workload = new SiteFixture(directory)
                .withReading(reading -> reading.setExclude(List.of("team=other")))
                .readRows("name,cpu,current_host,team,state/a,6,h1,us,running/b,6,h1,us,running/c,9," + cells);

        assertThat(Plan.fromItemHosts(workload, new int[] {0, 1}).getHostNames())
                .containsExactly("h1", "new-2");
    }

    @Test
    void addedHostGetsNoNameOfAnotherCluster() {
        Workload workload =
                new SiteFixture(directory).readRows("name,cpu,current_host,cluster/a,6,h1,X/b,6,h1,X/c,9,X-new-1,Y");

        assertThat(Plan.fromItemHosts(workload, new int[] {0, 1}).getHostNames())
                .containsExactly("h1", "X-new-2");
    }

    @Test
    void siteOfNewVmsIsComparedWithinTheirCluster() {
        SiteFixture site = new SiteFixture(directory).withHosts("name,Datacenter,cluster/h1,West,prod/h2,East,dev");

        assertThatThrownBy(() -> site.readRows("name,cpu,Datacenter,cluster/a,1,East,prod/b,1,West,dev"))
                .hasMessageContainingAll("no host of --hosts has \"East\"", "prod");
        assertThat(site.readRows("name,cpu,Datacenter,cluster/a,1,West,prod/b,1,East,dev")
                        .getVms())
                .hasSize(1);
    }

    @Test
    void adviceForADividingColumnOfTheHostsCanBeFollowed() {
        SiteFixture site = new SiteFixture(directory);
        String rows = "name,cpu,current_host/a,1,h1/b,1,h2";

        assertThatThrownBy(() -> site.withHosts("name,Zone/h1,z1/h2,z2").readRows(rows))
                .hasMessageContaining("--hosts-column 'cluster=Zone'")
                .hasMessageNotContaining("--include");
        assertThatThrownBy(() -> site.withHosts("name,cluster,Zone/h1,prod,z1/h2,prod,z2")
                        .readRows(rows))
                .hasMessageContaining("its own cluster name")
                .hasMessageNotContainingAny("--include", "cluster=Zone");
        assertThat(site.withHosts("name,cluster,Zone/h1,prod-z1,z1/h2,prod-z2,z2")
                        .readRows(rows)
                        .getVms())
                .hasSize(1);
    }
}
