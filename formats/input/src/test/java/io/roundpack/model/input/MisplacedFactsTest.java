package io.roundpack.model.input;

import static io.roundpack.model.WorkloadFixture.createOptions;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A size, a total or a rule that stands where no reader expects it is refused, and a clean file like it is not. */
class MisplacedFactsTest {
    @TempDir
    private Path directory;

    private SiteFixture createSite() {
        return new SiteFixture(directory, createOptions("cpu=32,memory=256"));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            Host Memory           | 64     | 64     | true
            ESX RAM (MB)          | 131072 | 131072 | true
            Cores per host        | 16     | 16     | true
            node_allocatable_cpu  | 31.5   | 31.5   | true
            Host CPU count        | 16     | 16     | true
            Host Memory           | 64     | 64.0   | true
            Host CPU count        | 32     | 32     | false
            Host memory DIMM count | 8     | 8      | false
            Host Memory           | 256    | 256    | false
            Host Memory (MB)      | 524288 | 524288 | false
            Host Mem              | 12     | 30     | false
            Host Memory Usage     | 64     | 64     | false
            Host CPU Sockets      | 2      | 2      | false
            Host CPU (MHz)        | 2400   | 2400   | false
            """)
    void columnWithASmallerHostIsRefused(String header, String first, String second, boolean isRefused) {
        String rows = "name,cpu,memory,current_host,%s/a,1,40,h1,%s/b,2,50,h1,%s".formatted(header, first, second);

        if (isRefused) {
            assertThatThrownBy(() -> createSite().readRows(rows)).hasMessageContainingAll("may be a host's", header);
        } else {
            assertThat(createSite().readRows(rows).getVms()).hasSize(2);
        }
    }

    @Test
    void sizeThatTheHostsFileConfirmsIsAccepted() {
        assertThat(createSite()
                        .withHosts("name,memory/h1,64")
                        .readRows("name,cpu,memory,current_host,Host Memory/a,1,40,h1,64")
                        .getVms())
                .hasSize(1);
    }

    @ParameterizedTest
    @CsvSource(delimiterString = "=>", textBlock = """
            /a,4,30/Host capacity,32,256          => may be the size of a host
            /Max. per node,24,200/a,4,30          => may be the size of a host
            /a,2,16/b,4,32/c,2,16/All VMs,8,64    => equals the sum
            /Koko ymparisto,8,64/a,2,16/b,4,32/c,2,16 => equals the sum
            """)
    void rowWithACaptionIsRefused(String rows, String expectedMessage) {
        assertThatThrownBy(() -> createSite().readRows("name,cpu,memory" + rows))
                .hasMessageContaining(expectedMessage);
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "anti_affinity_group | /db1,1,1,db/db2,1,1,/web1,1,1,web/web2,1,1,",
                "affinity_group | /dns,1,1,/app-01,1,1,app-tier/app-02,1,1,/app-03,1,1,"
            })
    void groupThatOnlyTheFirstReplicaNamesIsRefused(String header, String rows) {
        String table = "name,cpu,memory," + header + rows;

        assertThatThrownBy(() -> createSite().readRows(table)).hasMessageContaining("may stand for the group above it");
        assertThat(createSite()
                        .withReading(reading -> reading.setEmptyValues(List.of("")))
                        .readRows(table)
                        .getVms())
                .hasSize(4);
    }

    @ParameterizedTest
    @CsvSource({"must stay on this host (license)", "Licensed for its current node", "never on the same host as a"})
    void noteThatTiesAVmToAHostIsRefused(String note) {
        assertThatThrownBy(() -> createSite().readRows("name,cpu,memory,current_host,notes/a,1,1,h1,/b,1,1,h2," + note))
                .hasMessageContaining("may be a placement rule");
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "name,cpu,memory/a,4,30/dedicated,32,256/Capacity planner,2,4",
                "name,cpu,memory/Web server,2,16/b,4,32/c,2,16/Mail server,8,64",
                "name,cpu,memory,anti_affinity_group/db,1,1,db/mail,1,1,/web,1,1,web/dns,1,1,",
                "name,cpu,memory,anti_affinity_group/vm1,1,1,g/vm2,1,1,/vm3,1,1,",
                "name,cpu,memory,anti_affinity_group/db1,1,1,g/db2,1,1,/web,1,1,g",
                "name,cpu,memory,notes/a,1,1,Jump host for the team/b,1,1,This node runs the scheduler"
            })
    void similarCleanFileIsAccepted(String rows) {
        assertThat(createSite().readRows(rows).getVms()).isNotEmpty();
    }

    @ParameterizedTest
    @CsvSource({
        "Host Memory, 16GiB, true",
        "Host Memory (GiB), 16, true",
        "host_memory_gb, 2, true",
        "Host Memory, 1024GiB, false",
        "Host Memory, 1TB, false",
        "Host Memory (MB), 1048576, false"
    })
    void hostSizeIsComparedInItsStatedUnit(String header, String size, boolean isRefused) {
        SiteFixture site = new SiteFixture(directory, createOptions("memory=1TiB"));
        String rows = "name,memory,current_host,%s/a,1GiB,h1,%s".formatted(header, size);

        if (isRefused) {
            assertThatThrownBy(() -> site.readRows(rows)).hasMessageContaining("may be a host's");
        } else {
            assertThat(site.readRows(rows).getVms()).hasSize(1);
        }
    }

    @Test
    void stoppedRowShowsTheSizeOfAHostThatCouldReceiveVms() {
        String rows = "name,cpu,memory,current_host,state,Host Memory/a,1,40,h1,running,256/b,1,4,h2,stopped,64";

        assertThatThrownBy(() -> createSite().withHosts("name/h1/h2").readRows(rows))
                .hasMessageContainingAll("row 3", "may be a host's");
        for (String hosts : List.of("name/h1", "name,memory/h1,256/h2,64", "name,state/h1,on/h2,maintenance")) {
            assertThat(createSite().withHosts(hosts).readRows(rows).getVms()).hasSize(1);
        }
    }

    @Test
    void countExemptsOnlyTheGroupOfARowWithCopies() {
        String rows = "name,cpu,memory,count,anti_affinity_group/db1,1,1,%s,db/db2,1,1,1,/web,1,1,3,web";

        for (String count : List.of("1", "1.0")) {
            assertThatThrownBy(() -> createSite().readRows(rows.formatted(count)))
                    .hasMessageContainingAll("row 3", "may stand for the group above it");
        }
        assertThat(createSite().readRows(rows.formatted("2")).getVms()).hasSize(6);
    }
}
