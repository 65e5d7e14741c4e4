package io.roundpack.model.input;

import static io.roundpack.model.WorkloadFixture.createOptions;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.roundpack.model.InputOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Sheets whose literal reading gives an unsafe plan, and the similar ones that are correct. */
class SheetMistakesTest {
    @TempDir
    private Path directory;

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            memory=256GiB | name,Memory (MiB)/a,131.072/b,196.608/c,512                   | --decimal-mark
            memory=256GiB | name,memory/a,4.096 MiB/b,6.000 MiB/c,1 GiB                   | --decimal-mark
            cpu=8         | name,cpu,anti_affinity_group/db1,1,db2/db2,1,db1              | names a VM
            cpu=8         | name,cpu,anti_affinity_group/a,1,b;c/b,1,a;c/c,1,a;b          | names a VM
            cpu=8         | name,cpu,affinity_group/app,1,DB/db,1,                        | names a VM
            cpu=8         | name,cpu,anti_affinity_group/a,1,x y/b,1,x y/c,1,x/d,1,y      | several groups
            cpu=8         | name,cpu,Status,Power State/a,1,ACTIVE,Running/b,1,HARD_REBOOT,Shutdown | contradicts
            cpu=8         | name,cpu,status,hastate/a,1,running,started/b,1,stopped,started | contradicts
            memory=256    | name,memory,current_host,Host Memory/a,40,h1,64/b,4,h1,#REF!  | may be a host's
            cpu=8         | db,4,h2/name,cpu,current_host/web,2,h1                        | above the header
            cpu=8         | Mail server,4,h2/name,cpu,current_host/web,2,h1               | above the header
            cpu=8         | db,4/name,cpu/web,2                                           | above the header
            memory=262144 | name,memory/a,131.072/b,196.608/c,512                         | --decimal-mark
            disk=4000GB   | name,Disk (GB)/a,2.048/b,3.072/c,512                          | --decimal-mark
            memory=256GiB | name,Memory (MiB)/a,131.072/b,97.251/c,12.345                 | --decimal-mark
            disk=4000     | name,disk/a,2.317/b,1.024/c,3.141/d,40                        | --decimal-mark
            disk=4000     | name,disk/a,2.317/b,3.141/c,512                               | --decimal-mark
            cpu=8         | name,cpu,anti_affinity_group/a,1,db/b,1,same as above         | row above
            cpu=8         | name,cpu,current_host/a,1,h1/b,1,Ditto                        | row above
            cpu=8         | name,cpu,current_host/a,1,h1/b,1,#REF!                        | counts as new
            cpu=8         | name,cpu,AvailabilitySetNames/a,1,sql/b,1,sql                 | placement rule
            cpu=8         | name,cpu,HA pair/a,1,sql/b,1,sql                              | placement rule
            cpu=8         | name,cpu,current_host,blocked-operations/a,1,h1,pool_migrate: true | placement rule
            disk=4TiB     | name,disk/a,2.048 GiB/b,3.072 GiB                             | --decimal-mark
            disk=4000     | name,disk/a,2.000/b,1.500/c,500                               | --decimal-mark
            cpu=8,disk=9  | Mail server,4,TBD,zeus/name,cpu,disk,current_host/web,2,1,h1  | above the header
            cpu=8,disk=9  | Mail server,4,not known,h1/name,cpu,disk,current_host/web,2,1,h1 | above the header
            cpu=8         | Mail server,4,/name,cpu,current_host/my vm,2,h1               | above the header
            """)
    void sheetIsRefused(String host, String rows, String expectedMessage) {
        assertThatThrownBy(() -> new SiteFixture(directory, createOptions(host)).readRows(rows))
                .hasMessageContaining(expectedMessage);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            memory=256GiB | name,Memory (MiB)/a,131.072/b,1048.576
            memory=256GiB | name,Memory (MiB)/a,131.072/b,971.251/c,12.345
            memory=256GiB | name,Memory (MiB)/a,512.000/b,256.000
            memory=256GiB | name,Memory (GiB)/a,131.072/b,4.096
            cpu=8         | name,cpu,anti_affinity_group/db,1,db/db2,1,db
            cpu=8         | name,cpu,anti_affinity_group/web,1,/web1,1,web/web2,1,web
            cpu=8         | name,cpu,anti_affinity_group/1,1,2/2,1,1/3,1,1
            cpu=8         | name,cpu,anti_affinity_group/a,1,web front/b,1,web front/c,1,web/d,1,web
            cpu=8         | name,cpu,Status,Power State/a,1,ACTIVE,Running/b,1,ERROR,Shutdown
            memory=512GB  | name,memory,current_host,Host Mem/a,4 GB,h1,3.9 GB/b,8 GB,h2,7.2 GB
            cpu=8         | Inventory/Total,6,/Host capacity,8,/name,cpu,current_host/web,2,h1/db,4,h1
            cpu=8         | VMs:,2,2/name,cpu,current_host/web,2,h1/db,4,h1
            cpu=8         | Exported,2026-01-05,admin/name,cpu,current_host/web,2,h1/db,4,h1
            cpu=8,disk=9  | Version,3/name,cpu,disk/web,2,1/db,4,1
            memory=256    | name,memory/a,4.096/b,8.192/c,2
            cpu=8         | name,cpu,current_host,blocked-operations/a,1,h1,destroy: true
            cpu=64        | name,cpu/a,1.024/b,1.500/c,2
            disk=4000     | name,disk/a,2.000/b,1.500/c,500.000/d,0
            disk=4000     | name,disk/a,23.317/b,1.024/c,31.141/d,40
            disk=4000     | name,disk/a,40.960/b,81.920/c,2.048
            cpu=8,disk=9  | Number of VMs:,4,Exported by,admin/name,cpu,disk,current_host/my vm,2,1,h1
            cpu=8,disk=9  | Number of VMs,4,Exported by,admin/name,cpu,disk,current_host/my vm,2,1,h1
            cpu=8         | Number of VMs:,4,/name,cpu,current_host/my vm,2,h1
            cpu=8,disk=9  | Host capacity,8,9,/name,cpu,disk,current_host/my vm,2,1,h1
            """)
    void similarSheetIsAccepted(String host, String rows) {
        assertThat(new SiteFixture(directory, createOptions(host))
                        .readRows(rows)
                        .getVms())
                .isNotEmpty();
    }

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
    void terminalCharactersHideNoGroupOrState() {
        SiteFixture site = new SiteFixture(directory);

        for (String group : List.of("db\0", "\033[32mdb\033[0m")) {
            assertThatThrownBy(() -> site.readRows("name,cpu,anti_affinity_group/a,1,db/b,1," + group))
                    .hasMessageContaining("Use one spelling");
        }
        assertThat(site.readRows("name,cpu,state/a,1,\033[32mrunning\033[0m/b,1,\033[31mstopped\033[0m")
                        .getVms())
                .hasSize(1);
    }

    @Test
    void commonPartnerIsRefusedUnderAHeaderOfPartners() {
        InputOptions options = createOptions("cpu=8").withColumns(Map.of("anti_affinity_group", "Keep apart from"));

        assertThatThrownBy(() ->
                        new SiteFixture(directory, options).readRows("name,cpu,Keep apart from/db,1,/a,1,db/b,1,db"))
                .hasMessageContaining("names a VM");
    }

    @Test
    void hostThatIsOffMayBeDownButNotFailed() {
        SiteFixture site = new SiteFixture(directory).withHosts("name,state/h1,on/h2,off");
        String rows = "name,cpu,current_host,state,Host Health/a,1,h1,running,ok/b,1,h2,stopped,";

        assertThatThrownBy(() -> site.readRows(rows + "failed")).hasMessageContaining("may mark a host that is down");
        assertThat(site.readRows(rows + "down").getVms()).hasSize(1);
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

    @Test
    void ruleIsFoundAfterManyOtherTexts() {
        String rows = IntStream.range(0, 50)
                .mapToObj(index -> "/vm%1$d,1,ticket %1$d".formatted(index))
                .collect(joining());

        assertThatThrownBy(() -> new SiteFixture(directory)
                        .readRows("name,cpu,Custom Attributes" + rows + "/x,1,do not migrate"))
                .hasMessageContainingAll("row 52", "may be a placement rule");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            Name,Parent,IsStandalone/h1,Lab,True/h2,Lab,True/h3,Prod,False | h1 h2 Prod
            Name,Parent/h1,host/h2,host/h3,Prod                            | h1 h2 Prod
            Name,IsStandalone/h1,True/h2,True/h3,True                      | h1 h2 h3
            Name,Parent,IsStandalone/h1,host,False/h2,host,False/h3,host,False | host
            """)
    void standaloneHostsOfPowerCliAreSeparateClusters(String hosts, String expectedClusters) throws IOException {
        Path file = Files.writeString(directory.resolve("hosts.csv"), hosts.replace('/', '\n'));

        assertThat(listClusters(
                        "name,cpu,current_host/a,1,h1/b,2,h2/c,4,h3",
                        createOptions("cpu=8", reading -> reading.setHostsFile(file.toString()))))
                .containsExactlyInAnyOrder(expectedClusters.split(" ", -1));
    }

    @Test
    void filterThatLeavesBothSitesPlannedIsNotAdvisedAgain() {
        SiteFixture site = new SiteFixture(directory)
                .withHosts("name/h1/h2")
                .withReading(reading -> reading.setInclude(List.of("Site=Osaka")));

        assertThatThrownBy(() -> site.readRows("name,cpu,current_host,Site/a,1,h1,Tokyo/b,1,h2,Osaka"))
                .hasMessageContaining("only if --hosts has this column")
                .hasMessageNotContaining("--include");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            host | Name,Parent/h1,host/h2,host/h3,Prod                            | h1 h2 Prod
            host | Name,Cluster/h1,host/h2,host/h3,Prod                           | h1 h2 Prod
            host | Name/h1/h2/h3                                                  | h1 h2 Prod
            Lab  | Name,Parent,IsStandalone/h1,Lab,True/h2,Lab,True/h3,Prod,False | h1 h2 Prod
            Lab  | name,cluster/h1,h1/h2,h2/h3,Prod                               | h1 h2 Prod
            host | Name,Parent,IsStandalone/h1,host,False/h2,host,False/h3,Prod,False | host Prod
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
        SiteFixture site = new SiteFixture(directory).withHosts("Name,Parent/h1,host/h2,Prod");

        assertThatThrownBy(() -> site.readRows("name,cpu,current_host,cluster/a,1,h1,Prod/b,1,h2,Prod"))
                .hasMessageContaining("but its host");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            name,Reboot required/h1,no/h2,
            name,HBA/h1,32Gb FC/h2,32Gb FC
            name,Description/h1,Dell R640 25Gb/h2,Dell R640 with 32Gb FC
            """)
    void descriptiveHostColumnIsAccepted(String hosts) {
        SiteFixture site = new SiteFixture(directory, createOptions("memory=256")).withHosts(hosts);

        assertThat(site.readRows("name,memory,current_host/a,1,h1").getVms()).hasSize(1);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            name,Reboot required/h1,yes/h2,
            name,Approved/h1,no/h2,
            name,Description/h1,Dell R640 64Gb/h2,Dell R640 64Gb
            name,Description/h1,Dell R640 100Gb RAM/h2,Dell R640
            """)
    void restrictiveHostColumnIsRefused(String hosts) {
        SiteFixture site = new SiteFixture(directory, createOptions("memory=256")).withHosts(hosts);

        assertThatThrownBy(() -> site.readRows("name,memory,current_host/a,1,h1"))
                .hasMessageContaining("is not used, but");
    }
}
