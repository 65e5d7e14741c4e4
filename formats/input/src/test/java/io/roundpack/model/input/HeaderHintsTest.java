package io.roundpack.model.input;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.roundpack.model.Vm;
import io.roundpack.model.Workload;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A hint or an exporter's affix does not hide a known header. */
class HeaderHintsTest {
    @TempDir
    private Path directory;

    private Workload readColumn(String header, String first, String second) throws IOException {
        return new HostsFixture(directory)
                .readWorkload(
                        "name,cpu,current_host,%s / a,1,h1,%s / b,2,h2,%s".formatted(header, first, second),
                        "name / h1 / h2",
                        "cpu=8");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "Pinned (y/n)",
                "Pinned? Y/N",
                "pinned [1 = yes]",
                "Pinned (dongle)",
                "cf_pinned",
                "tag:pinned",
                "custom_fields.pinned",
                "example.com/pinned",
                "Locked (x)",
                "Do not move (reason)",
                "Server group (optional)",
                "HA pair (SQL)"
            })
    void ruleIsRefused(String header) {
        assertThatThrownBy(() -> readColumn(header, "y", "")).hasMessageContaining("--ignore-column '" + header + "'");
    }

    @ParameterizedTest
    @CsvSource({"Do not move (yes/no),yes,no", "Movable [0/1],0,1", "Fault tolerance (y/n),y,n"})
    void flagTakesEffect(String header, String first, String second) throws IOException {
        assertThat(readColumn(header, first, second).getVms())
                .extracting(Vm::pinned)
                .containsExactly(true, false);
    }

    @ParameterizedTest
    @CsvSource({
        "Backup (y/n),y,n",
        "Pinned (y/n),n,n",
        "Pinned (NUMA),y,n",
        "cpu.pinned,y,n",
        "Fixed (IP),y,n",
        "backup.locked,y,n",
        "Count (disks),2,3",
        "Tag count,2,3",
        "firewall.rules,2,3",
        "Rules (firewall),2,3",
        "Migration (wave),0,1"
    })
    void headerOfAnotherSubjectIsAccepted(String header, String first, String second) throws IOException {
        assertThat(readColumn(header, first, second).getVms())
                .extracting(Vm::pinned)
                .containsExactly(false, false);
    }

    @ParameterizedTest
    @ValueSource(strings = {"Cluster No.", "cluster.display", "Cluster (vSphere)", "site.slug", "Datacenter code"})
    void identifierOfAClusterIsRefusedIfItDividesTheHosts(String header) {
        SiteFixture fixture = new SiteFixture(directory);

        assertThatThrownBy(() -> readColumn(header, "5", "6")).hasMessageContaining(header);
        assertThatThrownBy(() -> fixture.readRows("name,cpu," + header + "/a,1,5/b,2,6"))
                .hasMessageContaining(header);
        assertThatThrownBy(() -> fixture.withHosts("name,cpu," + header + "/h1,8,5/h2,8,6")
                        .readRows("name,cpu/a,1"))
                .hasMessageContainingAll(header, "unable to move");
        assertThat(fixture.withHosts("name,cpu," + header + "/h1,8,5/h2,8,5")
                        .readRows("name,cpu/a,1")
                        .getInventory())
                .hasSize(2);
        assertThat(fixture.readRows("name,cpu,current_host," + header + "/a,1,h1,5/b,2,h1,6")
                        .getVms())
                .hasSize(2);
    }
}
