package io.roundpack.model.input;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Splitter;
import io.roundpack.model.Host;
import io.roundpack.model.Workload;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Every column, state and label of a hosts table is declared, and means what its declaration says. */
class HostsTableTest {
    private static final String VMS = "name,cpu,current_host / a,4,h1";

    private HostsFixture fixture;

    @BeforeEach
    void createFixture(@TempDir Path directory) {
        fixture = new HostsFixture(directory);
    }

    private List<Host> readHosts(String vms, String hosts, String schema) throws IOException {
        return fixture.readWorkload(vms, hosts, "cpu=8", HostsFixture.setSchema(schema))
                .getInventory();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"licence", "enclosure", "hosttags", "power_on_mode", "quorum_votes", "Status", "Cores", "rack"})
    void undeclaredColumnIsRefusedUntilItIsIgnored(String header) throws IOException {
        String hosts = "name," + header + " / h1,sample / h2,";

        assertThatThrownBy(() -> readHosts(VMS, hosts, "")).hasMessageContainingAll(header, "sample");
        assertThat(fixture.readWorkload(VMS, hosts, "cpu=8", reading -> reading.setHostsIgnoredColumns(List.of(header)))
                        .getSource()
                        .unusedHostColumns())
                .containsExactly(header);
    }

    @Test
    void oneRefusalListsTheColumnsValuesAndLabelsOfBothTables() {
        assertThatThrownBy(() -> readHosts(
                        "name,cpu,current_host,owner / a,4,h1,ops",
                        "name,state,labels,vendor / h1,on,zone=a,x / h2,sleeping,zone=b,y",
                        ""))
                .hasMessageContainingAll("owner", "vendor", "sleeping", "zone=b");
    }

    @Test
    void ignoredColumnOfTheVmTableStaysInTheHostsTable() throws IOException {
        assertThat(fixture.readFleet(
                        "name,cpu,current_host,cluster / a,4,h1,web / b,4,h2,web",
                        fixture.createOptions(
                                "name,cluster / h1,A / h2,B",
                                "cpu=8",
                                reading -> reading.setIgnoredColumns(List.of("cluster")))))
                .hasSize(2);
    }

    @ParameterizedTest
    @CsvSource(delimiterString = "=>", textBlock = """
            name,state / h1,ON / h2,Off => => OFF
            name,state,maintenance / h1,on,no / h2,off,yes => => MAINTENANCE
            name,schedulable / h1,true / h2,false => => MAINTENANCE
            name,state,maintenance / h1,on, / h2,disconnected,x => => UNAVAILABLE
            name,Link,Power / h1,up,1 / h2,down,1 => hosts: {Link: {field: state, values: {up: on, down: disconnected}}, Power: {field: state, values: {1: on}}} => UNAVAILABLE
            name,state / h1,on / h2,drain => hosts: {state: {values: {drain: maintenance}}} => MAINTENANCE
            """)
    void mostRestrictiveDeclaredStateHolds(String hosts, @Nullable String schema, Host.State expectedState)
            throws IOException {
        assertThat(readHosts(VMS, hosts, schema == null ? "" : schema))
                .extracting(Host::state)
                .containsExactly(Host.State.ON, expectedState);
    }

    @Test
    void excludedRowsAndTotalsAreNoHosts() throws IOException {
        assertThat(readHosts(
                        VMS,
                        "name,Binary / h1,compute / h1,agent / control,scheduler / Total,",
                        "hosts: {Binary: {field: state, values: {compute: on, agent: excluded, scheduler: excluded}}}"))
                .extracting(Host::name)
                .containsExactly("h1");
    }

    @ParameterizedTest
    @CsvSource(delimiterString = "=>", textBlock = """
            name,state / h1,connected => connected
            name,state / h1,on / h2, => must be on, off
            name,keep_on / h1,maybe => maybe
            name / h1 / h1 => is a duplicate
            name,state / h1,on / ,on => is missing
            name / h1 / h2 (Not responding) => ends in a state
            name,cpu / h1,8 / Spares, => may be a caption
            name / tokyo / h1 / osaka / h2 => may be a caption
            name / Rack1 / h1 / h2 => may be a caption
            name / h1 / Rack 2 => may be a caption
            name,cpu / h1,8 / #h2,8 => may be a caption
            name,labels / h1,#REF! => error of a formula
            name,vm_count / h1,many => not a valid number
            name,datacenter / h1,east / h2,west => differ in "datacenter"
            cpu,state / 8,on => has no column "name"
            name / h2 => is not listed
            """)
    void invalidRowIsRefused(String hosts, String expectedMessage) {
        assertThatThrownBy(() -> readHosts(VMS, hosts, "")).hasMessageContaining(expectedMessage);
    }

    @ParameterizedTest
    @ValueSource(strings = {"name / h / h1 / h2", "name / h1 / zeus / hera", "name,cpu / h1,8 / h2,8 / h3,"})
    void idleHostWithOnlyANameIsNoCaption(String hosts) throws IOException {
        assertThat(readHosts(VMS, hosts, "")).hasSize(3);
    }

    @Test
    void labelsAndKeepOnReachTheHosts() throws IOException {
        List<Host> hosts = readHosts(
                "name,cpu,current_host,required_labels / a,4,h1,licence=oracle;disk=nvme",
                "name,labels,licence,keep_on / h1,disk=nvme; zone=a,oracle, / h2,zone=a,,yes",
                "hosts: {licence: label}");

        assertThat(hosts)
                .extracting(Host::labels)
                .containsExactly(Set.of("disk=nvme", "licence=oracle", "zone=a"), Set.of("zone=a"));
        assertThat(hosts).extracting(Host::keepOn).containsExactly(false, true);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"h1,on,zone=a / h2,on,zone=b", "h1,on,zone=a / h2,off,", "h1,maintenance,zone=a / h2,on,zone=b"})
    void labelKeyThatDividesAClusterIsRefusedUntilItIsIgnored(String rows) throws IOException {
        String hosts = "name,state,labels / " + rows;

        assertThatThrownBy(() -> readHosts(VMS, hosts, "")).hasMessageContaining("zone=a");
        assertThat(readHosts(VMS, hosts, "ignored_labels: [zone]")).hasSize(2);
    }

    @ParameterizedTest
    @ValueSource(strings = {"name,cluster,labels / h1,A,zone=a / h2,B,zone=b", "name,labels / h1,zone=a / h2,zone=b"})
    void labelKeyMayDifferBetweenClusters(String hosts) throws IOException {
        assertThat(fixture.readFleet(
                        "name,cpu,current_host,cluster / a,4,h1,A / b,4,h2,B",
                        fixture.createOptions(hosts, "cpu=8", reading -> reading)))
                .hasSize(2);
    }

    @Test
    void ignoredKeyHidesNoLabelBehindAnotherSeparator() {
        assertThatThrownBy(() -> readHosts(
                        VMS, "name,labels / h1,\"disk=ssd,zone=a\" / h2,disk=ssd zone=b", "ignored_labels: [disk]"))
                .hasMessageContainingAll("may be several labels", "row 2", "row 3");
    }

    @Test
    void uniformColumnMustBeEqualWithinEachCluster() throws IOException {
        String schema = "hosts: {arch: uniform}";

        assertThatThrownBy(() -> readHosts(VMS, "name,arch / h1,amd64 / h2,arm64", schema))
                .hasMessageContainingAll("amd64", "arm64");
        assertThat(readHosts(VMS, "name,cluster,arch / h1,A,amd64 / h2,A,AMD64 / h3,B,arm64", schema))
                .hasSize(2);
    }

    @Test
    void standaloneHostIsAClusterOfItsOwn() throws IOException {
        assertThat(fixture.readFleet(
                        VMS + " / b,4,h2",
                        fixture.createOptions(
                                "name,cluster,standalone / h1,host,true / h2,host,true", "cpu=8", reading -> reading)))
                .extracting(workload -> workload.getSource().cluster())
                .containsExactly("h1", "h2");
    }

    @ParameterizedTest
    @CsvSource(delimiterString = "=>", textBlock = """
            name,site / h1,east / h2,west / h3,east => site=east
            name / h1 / h2 / h3 => current_host=h1;current_host=h3
            name,cluster / h1,A / h2,B / h3,A => cluster=A
            """)
    void filterAlsoSelectsAmongTheHosts(String hosts, String filters) throws IOException {
        Workload workload = fixture.readWorkload(
                "name,cpu,current_host,site,cluster / a,4,h1,east,A / b,4,h2,west,B",
                hosts,
                "cpu=8",
                reading -> reading.setInclude(Splitter.on(';').splitToList(filters))
                        .setIgnoredColumns(List.of("site")));

        assertThat(workload.getInventory()).extracting(Host::name).containsExactly("h1", "h3");
    }
}
