package io.roundpack.model.input;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.roundpack.model.Host;
import java.nio.file.Path;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A further word in a header, or a value, may make a column matter that is usually harmless. */
class QualifiedHeadersTest {
    @TempDir
    private Path directory;

    @ParameterizedTest
    @ValueSource(strings = {"Host CPU Manufacturer", "CPU Vendor"})
    void vendorOfTheCpuDividesTheHosts(String header) {
        String rows = IntStream.range(0, 48)
                .mapToObj(index -> "/vm%d,1,h%d,%s".formatted(index, index % 6, index % 2 == 0 ? "Intel" : "AMD"))
                .collect(joining());

        assertThatThrownBy(() -> new SiteFixture(directory).readRows("name,cpu,current_host," + header + rows))
                .hasMessageContaining("unable to move");
    }

    @ParameterizedTest
    @CsvSource({
        "\u76E3\u8996\u72B6\u614B,up,down",
        "Monitoring,up,unreachable",
        "Pool role,master,control-plane",
        "\u5951\u7D04\u72B6\u614B,active,retired"
    })
    void stateUnderTheHeaderOfAFeatureIsRefused(String header, String usableState, String closedState) {
        String hosts = "name,cpu,%s/h1,8,%s/h2,8,".formatted(header, usableState);
        String vms = "name,cpu,current_host/a,1,h1/b,2,h2";

        assertThatThrownBy(() -> new SiteFixture(directory)
                        .withHosts(hosts + closedState)
                        .readRows(vms))
                .hasMessageContaining("may keep VMs off");
        assertThat(new SiteFixture(directory)
                        .withHosts(hosts + usableState)
                        .readRows(vms)
                        .getInventory())
                .hasSize(2);
    }

    @ParameterizedTest
    @CsvSource({
        "Status,In use,Production,Available",
        "Status,Live,Active,In stock",
        "Maintenance End,2029-03-31,2030-01-31,''"
    })
    void assetRegisterIsAcceptedUnlessOneHostDiffersInKind(
            String header, String firstText, String similarText, String otherText) {
        String hosts = "name,cpu,%s/h1,8,%s/h2,8,".formatted(header, firstText);
        String vms = "name,cpu,current_host/a,1,h1/b,2,h2";

        assertThat(new SiteFixture(directory)
                        .withHosts(hosts + similarText)
                        .readRows(vms)
                        .getInventory())
                .extracting(Host::state)
                .containsOnly(Host.State.ON);
        assertThatThrownBy(() ->
                        new SiteFixture(directory).withHosts(hosts + otherText).readRows(vms))
                .hasMessageContaining(header);
    }
}
