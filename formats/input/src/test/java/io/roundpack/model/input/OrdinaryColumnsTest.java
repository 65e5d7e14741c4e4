package io.roundpack.model.input;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.roundpack.model.Plan;
import io.roundpack.model.Workload;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Columns of ordinary exports that cannot change a plan, and similar ones that can. */
class OrdinaryColumnsTest {
    @TempDir
    private Path directory;

    @ParameterizedTest
    @CsvSource({"Open incidents, 2, 0, 1", "Criticality, 1, 2, 3"})
    void ratingInBothFilesIsNoResource(String header, int firstHostValue, int secondHostValue, int vmValue) {
        assertThat(readSharedColumn(header, firstHostValue, secondHostValue, vmValue)
                        .getResources())
                .hasSize(1);
    }

    @ParameterizedTest
    @CsvSource({
        "dongles, 1, 0, 1",
        "dongles, 2, 2, 1",
        "dongles, 1, 1, 0",
        "gpu, 0, 0, 1",
        "Schutzbedarf, 1, 1, 3",
        "Findings, 0, 0, 0"
    })
    void possibleCapacityInBothFilesIsRefused(String header, int firstHostValue, int secondHostValue, int vmValue) {
        assertThatThrownBy(() -> readSharedColumn(header, firstHostValue, secondHostValue, vmValue))
                .hasMessageContaining("may be the capacity");
    }

    private Workload readSharedColumn(String header, int firstHostValue, int secondHostValue, int vmValue) {
        return new SiteFixture(directory)
                .withHosts("name,cpu,%s/h1,10,%d/h2,10,%d".formatted(header, firstHostValue, secondHostValue))
                .readRows("name,cpu,current_host,%1$s/a,4,h1,%2$d/b,4,h1,%2$d/c,4,h2,%2$d".formatted(header, vmValue));
    }

    @Test
    void freeStorageIsNoCapacity() {
        assertThat(new SiteFixture(directory)
                        .withHosts("name,cpu,disk_available_least/h1,10,300")
                        .readRows("name,cpu,Disk/a,1,40")
                        .getVms())
                .hasSize(1);
    }

    @Test
    void limitOnVmsIsRefusedOnlyIfAHostCanExceedIt() {
        SiteFixture site = new SiteFixture(directory).withHosts("name,Max VMs/h1,2/h2,2");
        String rows = "name,cpu,current_host,state/a,4,h1,running/b,4,h1,running/c,4,h2,running";
        Workload workload = site.readRows(rows);
        String nextHosts =
                new String(NextHostsCsv.formatHosts(List.of(new Plan(workload, List.of("h1", "h1", "h2")))), UTF_8);

        assertThat(site.withHosts(nextHosts).readRows(rows).getVms()).hasSize(3);
        for (String row : List.of("/d,1,h2,running", "/d,4,h2,stopped")) {
            assertThatThrownBy(() -> site.withHosts(nextHosts).readRows(rows + row))
                    .hasMessageContaining("slots=Max VMs");
        }
    }

    @Test
    void agentMayNameItsOwnHost() {
        String rows =
                "name,cpu,current_host,is-control-domain,affinity/d1,1,xen1,true,xen1/d2,1,xen2,true,xen2/a,2,xen1,false,/b,3,xen2,false,";

        assertThat(new SiteFixture(directory).readRows(rows).getVms()).hasSize(2);
        assertThatThrownBy(() -> new SiteFixture(directory).readRows(rows + "xen2"))
                .hasMessageContaining("names a host");
    }

    @ParameterizedTest
    @CsvSource({"PSComputerName, HV", "CimSession, 'CimSession: hv'"})
    void copyOfTheCurrentHostDoesNotDivideTheHosts(String header, String prefix) {
        String rows = IntStream.range(0, 30)
                .mapToObj(index -> "/vm%1$d,1,hv%2$d,%3$s%2$d".formatted(index, index % 3, prefix))
                .collect(joining());

        assertThat(new SiteFixture(directory)
                        .readRows("name,cpu,current_host," + header + rows)
                        .getVms())
                .hasSize(30);
    }
}
