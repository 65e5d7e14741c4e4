package io.roundpack.model.input;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.roundpack.model.SkippedCluster;
import io.roundpack.model.Workload;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HostLabelsTest {
    private HostsFixture fixture;

    @BeforeEach
    void createFixture(@TempDir Path directory) {
        fixture = new HostsFixture(directory);
    }

    @Test
    void labelThatNoVmRequiresRefusesOnlyItsCluster() throws IOException {
        List<Workload> workloads = fixture.readFleet(
                "name,cpu,current_host / a,1,h1 / b,1,h3",
                fixture.createOptions(
                        "name,cluster,labels / h1,prod,gpu=a2 / h2,prod,gpu=a2 / h3,lab,gpu=t4 / h4,lab,",
                        "cpu=8",
                        reading -> reading));

        assertThat(workloads)
                .extracting(workload -> workload.getSource().cluster())
                .containsExactly("prod");
        assertThat(workloads.get(0).getSource().listRefusedClusters())
                .extracting(SkippedCluster::error)
                .singleElement()
                .asString()
                .contains("--ignore-label \"gpu\"");
    }

    @ParameterizedTest
    @ValueSource(strings = {"gpu,ssd", "gpu|ssd", "licence=sql, ssd", "ssd,licence=sql", "licence=sql disk=ssd"})
    void labelThatMayBeSeveralIsRefusedInBothTables(String label) throws IOException {
        String vms = "name,cpu,required_labels / a,1,\"" + label + "\"";
        String hosts = "name,labels / h1,\"" + label + "\"";

        assertThatThrownBy(() -> fixture.readWorkload("name,cpu / a,1", hosts, "cpu=8"))
                .hasMessageContaining("may be several labels");
        assertThatThrownBy(() -> fixture.readWorkload(vms, "name,labels / h1,ssd", "cpu=8"))
                .hasMessageContaining("may be several labels");
        assertThat(fixture.readWorkload(vms, hosts, "cpu=8", reading -> reading.setLiteralValues(List.of(label)))
                        .getVms()
                        .get(0)
                        .requiredLabels())
                .containsExactly(label);
    }

    @Test
    void numbersOfOneValueAreOneLabel() throws IOException {
        assertThat(fixture.readWorkload("name,cpu / a,1", "name,labels / h1,\"vlans=10,20,30\"", "cpu=8")
                        .getHosts()
                        .get(0)
                        .labels())
                .containsExactly("vlans=10,20,30");
    }
}
