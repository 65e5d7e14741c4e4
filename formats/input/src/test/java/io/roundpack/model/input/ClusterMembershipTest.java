package io.roundpack.model.input;

import static io.roundpack.model.WorkloadFixture.addSchema;
import static io.roundpack.model.WorkloadFixture.createOptions;
import static io.roundpack.model.input.SiteFixture.listActions;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.roundpack.model.Workload;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** No host joins a cluster against what any row of either file says. */
class ClusterMembershipTest {
    private static final String ROWS = "name,cpu,current_host,cluster,state/a,1,p1,prod,running/";

    @TempDir
    private Path directory;

    @ParameterizedTest
    @ValueSource(strings = {"b,1,d1,dr,stopped", "vCLS-1,1,d1,dr,running", "b,1,d1,dr,finished"})
    void unplannedRowGivesItsHostACluster(String row) {
        Workload workload = new SiteFixture(directory).withHosts("name/p1/d1").readRows(ROWS + row);

        assertThat(workload.getCurrentHostNames()).containsExactly("p1");
        assertThat(listActions(workload, "p1")).containsExactly("p1,keep", "d1,unchanged");
    }

    @Test
    void unplannedRowShowsThatAClusterNameRepeatsInAnotherDatacenter() {
        Workload workload = new SiteFixture(directory)
                .withHosts("name/e1/w1")
                .readRows("name,cpu,current_host,cluster,Datacenter,state/a,1,e1,C,east,running/b,1,w1,C,west,stopped");

        assertThat(workload.getSource().cluster()).isEqualTo("east/C");
        assertThat(listActions(workload, "e1")).containsExactly("e1,keep", "w1,unchanged");
    }

    @ParameterizedTest
    @CsvSource(delimiterString = "=>", textBlock = """
            name,cluster/p1,prod/h2, => b,1,p1,prod,running => host "h2" has no cluster
            name/p1/d1/h2            => b,1,d1,dr,stopped   => host "h2" has no cluster
            name/p1/h2               => b,1,,dr,stopped     => host "h2" has no cluster
            name/p1/h2               => b,1,h2,,stopped     => host "h2" has no cluster
            name/p1/h2               => b,1,h2,#REF!,stopped => host "h2" has no cluster
            name/p1                  => b,1,p1,dr,stopped   => row 3: the VM is in cluster "dr", but its host "p1" is in "prod"
            """)
    void hostWithoutASingleClusterIsRefused(String hosts, String row, String expectedMessage) {
        assertThatThrownBy(() -> new SiteFixture(directory).withHosts(hosts).readRows(ROWS + row))
                .hasMessageContaining(expectedMessage);
    }

    @Test
    void vmsOfAStandaloneHostDoNotJoinTheOnlyCluster() {
        assertThatThrownBy(() -> new SiteFixture(directory)
                        .withHosts("name,cluster/p1,prod/solo,")
                        .readRows("name,cpu,current_host/a,1,p1/b,1,solo"))
                .hasMessageContaining("host \"solo\" has no cluster");
    }

    @ParameterizedTest
    @ValueSource(strings = {"b,1,d1,dr,stopped", "b,1,p1,,stopped", "b,1,,prod,stopped"})
    void inventoryOfOneClusterNeedsNoColumn(String row) {
        assertThat(new SiteFixture(directory)
                        .withHosts("name/p1/p2")
                        .readRows(ROWS + row)
                        .getCurrentHostNames())
                .containsExactly("p1", "p2");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            uniform | east    | west        | differs within its cluster
            state   | running | maintenance | is on a host in maintenance
            """)
    void stoppedRowDescribesItsHost(String field, String first, String second, String expectedMessage) {
        SiteFixture fixture =
                new SiteFixture(directory, addSchema(createOptions("cpu=10"), "vms: {other: " + field + "}"));

        assertThatThrownBy(() -> fixture.withHosts("name/h1/h2")
                        .readRows("name,cpu,current_host,state,other/a,1,h1,running,%s/b,1,h2,stopped,%s"
                                .formatted(first, second)))
                .hasMessageContaining(expectedMessage);
    }
}
