package io.roundpack.model.input;

import static io.roundpack.model.WorkloadFixture.createOptions;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.roundpack.model.Host;
import io.roundpack.model.Vm;
import io.roundpack.model.Workload;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The states of VMs that show the failure of a host or of the VM. */
class FailureStateTest {
    @TempDir
    private Path directory;

    @ParameterizedTest
    @ValueSource(strings = {"unknown", "HostNotResponding", "NodeLost", "Not responding", "Disconnected"})
    void hostWhoseVmsAreAllUnreachableIsDisconnected(String state) {
        Workload workload = new SiteFixture(directory)
                .withHosts("name/h1/h2")
                .readRows("name,cpu,current_host,status/a,1,h1,%1$s/b,1,h1,%1$s/c,1,h1,stopped/d,1,h2,running"
                        .formatted(state));

        assertThat(workload.getInventory())
                .extracting(Host::state)
                .containsExactly(Host.State.UNAVAILABLE, Host.State.ON);
        assertThat(workload.getVms()).extracting(Vm::name).containsExactly("d");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "name,cpu,current_host,status/a,1,h1,unknown/b,1,h1,running",
                "name,cpu,current_host,State,Status/a,1,h1,Powered On,Unknown/b,1,h2,Powered On,Normal",
                "name,cpu,current_host,Powerstate,Status/a,1,h1,poweredOn,Unknown/b,1,h2,poweredOn,Active"
            })
    void unknownStateOnAHostThatRunsAVmHasNoEffect(String rows) {
        assertThat(new SiteFixture(directory).readRows(rows).getVms()).hasSize(2);
    }

    @Test
    void onlyAFilterOnItsStateConfirmsThatAVmIsDown() {
        SiteFixture site = new SiteFixture(directory);
        String rows = "name,cpu,current_host,Owner,Status/a,1,h1,ops,Up/b,8,h1,lab,Down";

        assertThatThrownBy(() -> site.withReading(reading -> reading.setInclude(List.of("Owner=ops")))
                        .readRows(rows))
                .hasMessageContaining("--stopped 'Status=Down'");
        assertThat(site.withReading(reading -> reading.setInclude(List.of("Status=Up")))
                        .readRows(rows)
                        .getVms())
                .hasSize(1);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            name,disk,current_host,State/f,5,h1,Failed/a,1,h1,Running/b,1,h1,Off       | 5
            name,disk,current_host,State/f,5,h1,Failed/a,1,h1,Running                  | 5
            name,disk,current_host,State/f,5,h1,Failed/a,1,h1,Running/b,1,h1,Completed | 0
            name,disk,current_host,Phase/f,5,h1,Failed/a,1,h1,Running                  | 0
            name,disk,current_host,STATUS,NAMESPACE/f,5,h1,Failed,x/a,1,h1,Running,x   | 0
            """)
    void failedVmKeepsItsStorageUnlikeAFailedJob(String rows, int expectedDemand) {
        assertThat(new SiteFixture(directory, createOptions("disk=10"))
                        .readRows(rows)
                        .getUnplannedVms()
                        .get(0)
                        .demands())
                .containsExactly(BigDecimal.valueOf(expectedDemand));
    }
}
