package io.roundpack.model.input;

import static io.roundpack.model.WorkloadFixture.listVmNames;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.roundpack.model.Vm;
import io.roundpack.model.Workload;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A filter never misses its row without a message. */
class RowFilterTest {
    @TempDir
    private Path directory;

    private Workload excludeRows(String value, String text) {
        return new SiteFixture(directory)
                .withReading(reading -> reading.setExclude(List.of("customer=" + value)))
                .readRows("name,cpu,current_host,customer/a,1,h1,Acme/b,1,h1," + text);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            M\uFFFD\uFFFDller | M\u00FCller | could not be decoded
            Muller            | M\u00FCller | matches no row, but the column has
            Big Co            | big-co      | matches no row, but the column has
            Globex,Initech    | Initech     | repeat --exclude for each
            Globex            | Globex;Hooli | matches no row, but the column has
            Globex            | '#REF!'     | is the error of a formula
            """)
    void valueThatMayMeanARowIsRefused(String value, String text, String expectedMessage) {
        assertThatThrownBy(() -> excludeRows(value, text)).hasMessageContaining(expectedMessage);
    }

    @Test
    void equivalentUnicodeSpellingsMatch() {
        assertThat(excludeRows("M\u00FCller", "Mu\u0308ller").getVms())
                .extracting(Vm::pinned)
                .containsExactly(false, true);
    }

    @Test
    void valueThatNoRowHasIsAccepted() {
        assertThat(excludeRows("Globex", "Initech").getVms()).noneMatch(Vm::pinned);
    }

    @Test
    void failedFormulaIsNotExcludedForFailingAnInclude() {
        SiteFixture site = new SiteFixture(directory).withReading(reading -> reading.setInclude(List.of("team=us")));
        String rows = "name,cpu,team/a,1,us/b,1,#REF!";

        assertThatThrownBy(() -> site.readRows(rows))
                .hasMessageContaining("row 3: team \"#REF!\" is the error of a formula");
        assertThat(listVmNames(site.withReading(reading -> reading.setExclude(List.of("name=b")))
                        .readRows(rows)))
                .containsExactly("a");
    }
}
