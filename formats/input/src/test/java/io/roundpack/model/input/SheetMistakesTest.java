package io.roundpack.model.input;

import static io.roundpack.model.WorkloadFixture.createOptions;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.roundpack.model.InputOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Sheets whose literal reading gives an unsafe plan, and the similar ones that are correct. */
class SheetMistakesTest {
    @TempDir
    private Path directory;

    @Test
    void captionsOfClustersAreRefusedAlsoIfExcluded() {
        SiteFixture site = new SiteFixture(directory).withReading(reading -> reading.setExclude(List.of("cpu=")));
        String rows = "name,cpu,current_host/Cluster prod,,/a,1,h1/Cluster lab,,/b,1,h2";

        assertThatThrownBy(() -> site.readRows(rows)).hasMessageContaining("may be the caption");
        assertThat(site.withReading(reading -> reading.setIgnoredColumns(List.of("cluster")))
                        .readRows(rows)
                        .getVms())
                .hasSize(2);
        assertThat(site.withHosts("name,cluster/h1,prod/h2,lab").readRows(rows).getVms())
                .hasSize(1);
    }

    @Test
    void terminalCharactersHideNoGroup() {
        SiteFixture site = new SiteFixture(directory);

        for (String group : List.of("db\0", "\033[32mdb\033[0m")) {
            assertThatThrownBy(() -> site.readRows("name,cpu,anti_affinity_group/a,1,db/b,1," + group))
                    .hasMessageContaining("Use one spelling");
        }
    }

    @Test
    void commonPartnerIsRefusedUnderAHeaderOfPartners() {
        InputOptions options = createOptions("cpu=8").withColumns(Map.of("anti_affinity_group", "Keep apart from"));

        assertThatThrownBy(() ->
                        new SiteFixture(directory, options).readRows("name,cpu,Keep apart from/db,1,/a,1,db/b,1,db"))
                .hasMessageContaining("names a VM");
    }

    private List<String> listClusters(String rows, InputOptions options) throws IOException {
        return WorkloadReader.readWorkloads(
                        Files.writeString(directory.resolve("vms.csv"), rows.replace('/', '\n')), options)
                .stream()
                .map(workload -> String.valueOf(workload.getSource().cluster()))
                .toList();
    }

    @Test
    void clusterNamedStandaloneJoinsNoHosts() throws IOException {
        String rows = "name,cpu,current_host,cluster/a,1,h1,Standalone/b,1,h2,Standalone";

        assertThat(listClusters(rows, createOptions("cpu=8"))).containsExactly("h1", "h2");
        assertThat(listClusters(
                        rows, createOptions("cpu=8", reading -> reading.setLiteralValues(List.of("Standalone")))))
                .containsExactly("Standalone");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            name,cluster,standalone/h1,Lab,True/h2,Lab,True/h3,Prod,False | h1 h2 Prod
            name,cluster/h1,host/h2,host/h3,Prod                            | h1 h2 Prod
            Name,standalone/h1,True/h2,True/h3,True                      | h1 h2 h3
            """)
    void standaloneHostsOfPowerCliAreSeparateClusters(String hosts, String expectedClusters) throws IOException {
        Path file = Files.writeString(directory.resolve("hosts.csv"), hosts.replace('/', '\n'));

        assertThat(listClusters(
                        "name,cpu,current_host/a,1,h1/b,2,h2/c,4,h3",
                        createOptions("cpu=8", reading -> reading.setHostsFile(file.toString()))))
                .containsExactlyInAnyOrder(expectedClusters.split(" ", -1));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            host | name,cluster/h1,host/h2,host/h3,Prod                            | h1 h2 Prod
            host | Name,Cluster/h1,host/h2,host/h3,Prod                           | h1 h2 Prod
            host | Name/h1/h2/h3                                                  | h1 h2 Prod
            Lab  | name,cluster,standalone/h1,Lab,True/h2,Lab,True/h3,Prod,False | h1 h2 Prod
            Lab  | name,cluster/h1,h1/h2,h2/h3,Prod                               | h1 h2 Prod
            """)
    void vmTableMayNameTheParentOfAStandaloneHost(String parent, String hosts, String expectedClusters)
            throws IOException {
        Path file = Files.writeString(directory.resolve("hosts.csv"), hosts.replace('/', '\n'));

        assertThat(listClusters(
                        "name,cpu,current_host,Cluster/a,1,h1,%1$s/b,2,h2,%1$s/c,4,h3,Prod".formatted(parent),
                        createOptions("cpu=8", reading -> reading.setHostsFile(file.toString()))))
                .containsExactlyInAnyOrder(expectedClusters.split(" ", -1));
    }

    @Test
    void defaultParentJoinsNoHostsWithoutAHostsFile() throws IOException {
        String rows = "name,cpu,current_host,cluster,state/a,1,h1,host,running/b,1,h2,host,running/c,1,h2,host,stopped";

        assertThat(listClusters(rows, createOptions("cpu=8"))).containsExactly("h1", "h2");
        assertThat(listClusters(rows, createOptions("cpu=8", reading -> reading.setLiteralValues(List.of("host")))))
                .containsExactly("host");
    }

    @Test
    void vmOfARealClusterOnAStandaloneHostIsRefused() {
        SiteFixture site = new SiteFixture(directory).withHosts("name,cluster/h1,host/h2,Prod");

        assertThatThrownBy(() -> site.readRows("name,cpu,current_host,cluster/a,1,h1,Prod/b,1,h2,Prod"))
                .hasMessageContaining("but its host");
    }
}
