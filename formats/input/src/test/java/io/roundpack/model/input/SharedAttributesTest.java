package io.roundpack.model.input;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.roundpack.model.InputOptions;
import io.roundpack.model.Workload;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Numbers that both files have are no resource if they number the rows, or if the current placement rules that out. */
class SharedAttributesTest {
    @TempDir
    private Path directory;

    private static Workload readColumn(SiteFixture fixture, String header, String hostValues, String vmValues) {
        return fixture.withHosts(
                        "name,cpu," + header + "/h1,8,%s/h2,8,%s".formatted((Object[]) hostValues.split(" ", -1)))
                .readRows("name,cpu,current_host," + header
                        + "/a,1,h1,%s/b,2,h1,%s/c,4,h2,%s/d,2,h2,%s".formatted((Object[]) vmValues.split(" ", -1)));
    }

    @ParameterizedTest
    @CsvSource({
        "Item,1 2,1 2 3 4",
        "Item,1 2,1.0 2.0 3.0 4.0",
        "\u9805\u756A,2 1,4 1 3 2",
        "Unnamed: 0,1 2,0 1 2 3",
        "Availability target,99.99 99.99,99.9 99.5 99.9 99",
        "Created,20200301 20210501,20240101 20230505 20240101 20220202",
        "SLA,4 4,1 2 2 1",
        "MTU,9000 9000,1500 1500 1500 9000"
    })
    void attributeIsAccepted(String header, String hostValues, String vmValues) {
        assertThat(readColumn(new SiteFixture(directory), header, hostValues, vmValues)
                        .getResources())
                .hasSize(1);
        assertThat(readColumn(new SiteFixture(directory, InputOptions.NONE), header, hostValues, vmValues)
                        .getResources())
                .hasSize(1);
    }

    @ParameterizedTest
    @CsvSource({
        "Seats,8 8,1 2 3 4",
        "Seats,1 2,1 0 1 1",
        "Seats,4 4,3 3 3 3",
        "Seats,4 4,4 4 4 0",
        "Dongles,1 1,1 1 1 1",
        "gpu,2 2,2 2 2 2"
    })
    void possibleResourceIsRefused(String header, String hostValues, String vmValues) {
        assertThatThrownBy(() -> readColumn(new SiteFixture(directory), header, hostValues, vmValues))
                .hasMessageContaining("may be the capacity");
    }

    @Test
    void rowNumbersAreNoMissingCapacity() {
        assertThat(new SiteFixture(directory)
                        .withHosts("Item,name/1,h1/2,h2/3,h3")
                        .readRows("name,cpu/a,1")
                        .getInventory())
                .hasSize(3);
    }

    @Test
    void masterOfAFailoverClusterTakesVms() {
        String hosts = "name,HA Role/h1,master/h2,slave";
        SiteFixture fixture = new SiteFixture(directory);

        assertThat(fixture.withHosts(hosts).readRows("name,cpu/a,1").getInventory())
                .hasSize(2);
        assertThatThrownBy(() -> fixture.withHosts(hosts.replace("HA", "Node")).readRows("name,cpu/a,1"))
                .hasMessageContaining("may keep VMs off");
    }
}
