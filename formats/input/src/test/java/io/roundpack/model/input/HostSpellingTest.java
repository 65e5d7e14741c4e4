package io.roundpack.model.input;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A short and a qualified name of one host must not be planned as two hosts. */
class HostSpellingTest {
    @TempDir
    private Path directory;

    @ParameterizedTest
    @CsvSource({"esx1, esx1.corp.example", "ESX1.corp.example, esx1.corp"})
    void twoSpellingsInRunningRowsAreRefused(String first, String second) {
        assertThatThrownBy(() ->
                        new SiteFixture(directory).readRows("name,cpu,current_host/a,1," + first + "/b,1," + second))
                .hasMessageContaining("may be one host");
    }

    @Test
    void twoSpellingsInTheHostsFileAreRefused() {
        SiteFixture site = new SiteFixture(directory).withHosts("name,state/esx1,on/esx1.corp,maintenance");

        assertThatThrownBy(() -> site.readRows("name,cpu/a,1")).hasMessageContaining("may be one host");
        assertThat(site.withReading(reading -> reading.setLiteralValues(List.of("esx1.corp")))
                        .readRows("name,cpu/a,1")
                        .getInventory())
                .hasSize(2);
    }

    @ParameterizedTest
    @CsvSource({"esx1.east, esx1.west", "esx1, esx10", "10.0.0.1, 10.0.0.10", "blade1, blade1.2"})
    void differentHostsAreAccepted(String first, String second) {
        assertThat(new SiteFixture(directory)
                        .readRows("name,cpu,current_host/a,1," + first + "/b,1," + second)
                        .getVms())
                .hasSize(2);
    }

    @Test
    void hostsOfDifferentClustersAreAccepted() {
        assertThat(new SiteFixture(directory)
                        .readRows("name,cpu,current_host,cluster/a,1,esx1,prod/b,1,esx1.dmz,dmz")
                        .getVms())
                .hasSize(1);
    }
}
