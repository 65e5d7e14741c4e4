package io.roundpack.model.input;

import static io.roundpack.model.WorkloadFixture.createOptions;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.roundpack.model.Vm;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Facts in a VM table that was typed, or pasted from several sources, must not be lost. */
class HandwrittenTableTest {
    @TempDir
    private Path directory;

    @ParameterizedTest
    @ValueSource(strings = {"# of VMs", "Count (VMs)", "Server count", "No. of servers", "\u53F0\u6570"})
    void numberOfCopiesIsRefused(String header) {
        SiteFixture fixture = new SiteFixture(directory);

        assertThatThrownBy(() -> fixture.readRows("name,cpu," + header + "/a,1,20/b,2,3"))
                .hasMessageContaining("may be a number of copies");
        assertThat(fixture.readRows("name,cpu," + header + "/a,1,1/b,2,1").getVms())
                .hasSize(2);
    }

    @ParameterizedTest
    @CsvSource({"pinned_flag,yes", "Pin to current host,yes", "Must stay,x", "AA group,db", "anti_afinity_group,db"})
    void ruleIsRefused(String header, String value) {
        assertThatThrownBy(() -> new SiteFixture(directory)
                        .readRows("name,cpu,current_host,%s/a,1,h1,%s/b,2,h2,".formatted(header, value)))
                .hasMessageContaining("--ignore-column '" + header + "'");
    }

    @ParameterizedTest
    @ValueSource(strings = {"h2 (Not responding)", "h2 (Maintenance Mode)"})
    void currentHostThatEndsInAStateIsRefused(String host) {
        SiteFixture fixture = new SiteFixture(directory);
        String rows = "name,cpu,current_host/a,1,h1 (rack 4)/b,2," + host;

        assertThatThrownBy(() -> fixture.readRows(rows)).hasMessageContaining("ends in a state");
        assertThat(fixture.withReading(reading -> reading.setLiteralValues(List.of(host)))
                        .readRows(rows)
                        .getVms())
                .hasSize(2);
    }

    @Test
    void headerInAnotherOrderIsRefusedEvenIfExcluded() {
        SiteFixture fixture =
                new SiteFixture(directory).withReading(reading -> reading.setExclude(List.of("name=name")));

        assertThatThrownBy(() -> fixture.readRows("name,cpu,nics/a,8,1/name,nics,cpu/b,2,7"))
                .hasMessageContaining("row 3: the header of row 1 is repeated");
        assertThat(fixture.readRows("name,cpu,nics/a,8,1/name,cpu,/b,7,2").getVms())
                .hasSize(2);
    }

    @Test
    void unitInACurrencyFormatIsCompared() throws IOException {
        Path workbook = WorkbookFixture.writeWorkbook(directory, Map.of("VMs", "name;disk\na;4~0 [$TB-409]\nb;100"));

        assertThatThrownBy(() -> WorkloadReader.readWorkload(workbook, createOptions("disk=4100")))
                .hasMessageContaining("number format with another unit");
    }

    @ParameterizedTest
    @CsvSource({
        "DC1-A01,DC1-A02,DC2-A02",
        "DC1_Rack_AA01,DC1_Rack_AA02,DC2_Rack_AA02",
        "Tokyo \u30E9\u30C3\u30AF1,Tokyo \u30E9\u30C3\u30AF2,Osaka \u30E9\u30C3\u30AF2"
    })
    void rackCodeIsNoSite(String location, String otherRack, String otherSite) {
        SiteFixture fixture = new SiteFixture(directory);
        String hosts = "name,Location/h1," + location + "/h2,";

        assertThat(fixture.withHosts(hosts + otherRack).readRows("name,cpu/a,1").getInventory())
                .hasSize(2);
        assertThatThrownBy(() -> fixture.withHosts(hosts + otherSite).readRows("name,cpu/a,1"))
                .hasMessageContaining("Location");
    }

    @Test
    void pinToAVersionIsNoRule() {
        SiteFixture fixture = new SiteFixture(directory);
        String rows = "name,cpu,current_host,Notes/a,1,h1,";

        assertThat(fixture.readRows(rows + "kernel pinned to 5.15").getVms()).hasSize(1);
        assertThatThrownBy(() -> fixture.readRows(rows + "VM pinned to 10.0.0.1"))
                .hasMessageContaining("Notes");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "name,cpu,Site Name/a,1,shop.example/b,2,blog.example/c,4,wiki.example/d,2,mail.example/e,1,",
                "name,cpu,current_host,Lock/a,1,h1,Unlocked/b,2,h1,not locked",
                "name,cpu,current_host,Status,Snapshot state/a,1,h1,Running,poweredOn/b,2,h1,Stopped,poweredOn",
                "name,cpu,current_host,Status,EDR status/a,1,h1,Running,Running/b,2,h1,Stopped,Running/c,4,h1,Stopped,Stopped"
            })
    void descriptiveColumnIsAccepted(String rows) {
        assertThat(new SiteFixture(directory).readRows(rows).getVms())
                .isNotEmpty()
                .noneMatch(Vm::pinned);
    }

    @ParameterizedTest
    @ValueSource(strings = {"$null", "$Null"})
    void constantOfPowerShellIsNoGroup(String text) {
        assertThatThrownBy(() -> new SiteFixture(directory)
                        .readRows("name,cpu,anti_affinity_group/a,1,%s/b,2,%<s".formatted(text)))
                .hasMessageContaining("--empty-value='" + text + "'");
    }

    @ParameterizedTest
    @CsvSource({"Location,Tokyo,Tokyo,'',any", "Manufacturer,Dell,HPE,h1,Dell"})
    void columnOfBothFilesRestrictsNoVm(
            String header, String firstValue, String secondValue, String host, String vmValue) {
        assertThat(new SiteFixture(directory)
                        .withHosts("name,%s/h1,%s/h2,%s".formatted(header, firstValue, secondValue))
                        .readRows("name,cpu,current_host,%s/a,1,%s,%s".formatted(header, host, vmValue))
                        .getInventory())
                .hasSize(2);
    }
}
