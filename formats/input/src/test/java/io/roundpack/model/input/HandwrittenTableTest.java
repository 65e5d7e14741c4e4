package io.roundpack.model.input;

import static io.roundpack.model.WorkloadFixture.createOptions;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.roundpack.model.InputOptions;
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

        assertThatThrownBy(() -> fixture.readRows("name,cpu,count/a,8,1/name,count,cpu/b,2,7"))
                .hasMessageContaining("row 3: the header of row 1 is repeated");
        assertThat(fixture.readRows("name,cpu,count/a,8,1/name,cpu,/b,7,1").getVms())
                .hasSize(2);
    }

    @ParameterizedTest
    @ValueSource(strings = {"Inventory;;", "Inventory;;/;;", "Inventory;March;/;;"})
    void paddedTitleIsNotTakenForAHeaderWithoutCanonicalColumns(String title) {
        SiteFixture fixture = new SiteFixture(directory, InputOptions.forHost(Map.of()))
                .withHosts(title + "/Server;Cores;RAM/h1;8;64/h2;8;64");

        assertThatThrownBy(() -> fixture.readRows(title + "/VM;vCPU;RAM/a;1;4/b;2;4"))
                .hasMessageContainingAll("--column name=VM", "--column cpu=vCPU", "--hosts-column name=Server")
                .hasMessageNotContaining("Inventory");
    }

    @ParameterizedTest
    @CsvSource(delimiterString = "=>", textBlock = """
            Different rack => db => --column 'spread_group=Different rack'
            Separate racks => db => --column 'spread_group=Separate racks'
            Notes => needs a different rack => Needs a decision
            """)
    void ruleOnRacksIsNotAdvisedToBeIgnored(String header, String cell, String expectedAdvice) {
        assertThatThrownBy(
                        () -> new SiteFixture(directory).readRows("name,cpu,%s/a,1,%s/b,2,%<s".formatted(header, cell)))
                .hasMessageContaining(expectedAdvice);
    }

    @ParameterizedTest
    @ValueSource(strings = {"rack a", "rack_a", "RackA"})
    void secondSpellingOfAFailureDomainIsRefused(String domain) {
        SiteFixture fixture = new SiteFixture(directory).withHosts("name,failure_domain/h1,rack-a/h2," + domain);
        String rows = "name,cpu,current_host,spread_group/a,1,h1,db/b,1,h2,db";

        assertThatThrownBy(() -> fixture.readRows(rows)).hasMessageContaining("differs only in its separators");
        assertThat(fixture.withReading(reading -> reading.setLiteralValues(List.of(domain)))
                        .readRows(rows)
                        .getVms())
                .hasSize(2);
    }

    @Test
    void tableWithoutRowsIsNotRefusedForTheLabelsOfItsHosts() {
        SiteFixture fixture = new SiteFixture(directory).withHosts("name,labels/h1,licence=oracle/h2,");

        assertThatThrownBy(() -> fixture.readRows("name,cpu,required_labels"))
                .hasMessageContaining("no VMs")
                .hasMessageNotContaining("--ignore-label");
    }

    @Test
    void unitInACurrencyFormatIsCompared() throws IOException {
        Path workbook = WorkbookFixture.writeWorkbook(directory, Map.of("VMs", "name;disk\na;4~0 [$TB-409]\nb;100"));

        assertThatThrownBy(() -> WorkloadReader.readWorkload(workbook, createOptions("disk=4100")))
                .hasMessageContaining("number format with another unit");
    }

    @ParameterizedTest
    @ValueSource(strings = {"$null", "$Null"})
    void constantOfPowerShellIsNoGroup(String text) {
        assertThatThrownBy(() -> new SiteFixture(directory)
                        .readRows("name,cpu,anti_affinity_group/a,1,%s/b,2,%<s".formatted(text)))
                .hasMessageContaining("--empty-value='" + text + "'");
    }
}
