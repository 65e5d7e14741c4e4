package io.roundpack.model.input;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.roundpack.model.Vm;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Neither another separator nor a ditto mark splits a group. */
class GroupSpellingTest {
    @TempDir
    private Path directory;

    @ParameterizedTest
    @CsvSource({
        "anti_affinity_group,sql_ha",
        "anti_affinity_group,sql ha",
        "affinity_group,SqlHA",
        "current_host,sql_ha"
    })
    void otherSeparatorRequiresAnOption(String header, String name) {
        SiteFixture fixture = new SiteFixture(directory);
        String vms = "name,cpu,%s/a,1,sql-ha/b,2,%s".formatted(header, name);

        assertThatThrownBy(() -> fixture.readRows(vms)).hasMessageContaining("--literal-value=\"" + name + "\"");
        assertThat(fixture.withReading(reading -> reading.setLiteralValues(List.of(name)))
                        .readRows(vms)
                        .getVms())
                .hasSize(2);
    }

    @ParameterizedTest
    @CsvSource({"db1-1,db11", "db-1,db-2", "db,db2"})
    void differentNamesAreAccepted(String first, String second) {
        assertThat(new SiteFixture(directory)
                        .readRows("name,cpu,anti_affinity_group/a,1,%s/b,2,%s".formatted(first, second))
                        .getVms())
                .flatExtracting(Vm::antiAffinityGroups)
                .containsExactly(first, second);
    }

    @ParameterizedTest
    @ValueSource(strings = {"\u540C\u4E0A", "\uFF08\u540C\u4E0A\uFF09", "\u4E0A\u8A18\u3068\u540C\u3058"})
    void dittoMarkIsRefused(String mark) {
        assertThatThrownBy(() -> new SiteFixture(directory).readRows("name,cpu,anti_affinity_group/a,1,db/b,2," + mark))
                .hasMessageContaining("the row above");
    }

    @ParameterizedTest
    @ValueSource(strings = {"anti_affinity_group", "affinity_group"})
    void spellingsAreComparedWithinACluster(String header) {
        SiteFixture fixture = new SiteFixture(directory);
        String rows = "name,cpu,current_host,cluster,state,%1$s/a,1,h1,A,running,sql-ha/b,2,h2,B,running,sql_ha"
                .formatted(header);

        assertThat(fixture.readRows(rows).getVms()).hasSize(1);
        for (String thirdRow : List.of("/c,4,h1,A,running,", "/c,4,h1,A,stopped,", "/c,4,h1,,stopped,")) {
            assertThatThrownBy(() -> fixture.readRows(rows + thirdRow + "sql_ha"))
                    .hasMessageContaining("only in its separators");
        }
    }

    @ParameterizedTest
    @CsvSource({"stopped,running", "running,stopped"})
    void spellingOfAStoppedVmIsComparedInEitherOrder(String firstState, String secondState) {
        assertThatThrownBy(() -> new SiteFixture(directory)
                        .readRows("name,cpu,current_host,state,anti_affinity_group/a,1,h1,%s,sql-ha/b,2,h1,%s,sql_ha"
                                .formatted(firstState, secondState)))
                .hasMessageContaining("only in its separators");
    }
}
