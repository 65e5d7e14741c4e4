package io.roundpack.model.input;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.roundpack.model.Vm;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A cell that matches a filter exactly does not hide another that means the same. */
class PartialFilterMatchTest {
    @TempDir
    private Path directory;

    private static String formatRows(String header, String first, String second) {
        return "name,cpu,current_host,%s/a,1,h1,%s/b,2,h1,%s/c,4,h1,other".formatted(header, first, second);
    }

    private SiteFixture excludeRows(String... filters) {
        return new SiteFixture(directory).withReading(reading -> reading.setExclude(List.of(filters)));
    }

    @ParameterizedTest
    @CsvSource({
        "Teams,critical,prod;critical",
        "Teams,db;prod,prod;db",
        "Service,mail,web|mail",
        "customer,Acme Inc,Acme Inc.",
        "customer,Muller,M\u00FCller"
    })
    void listOrOtherSpellingIsRefused(String header, String value, String text) {
        SiteFixture fixture = excludeRows(header + "=" + value);
        String rows = formatRows(header, value, text);

        assertThatThrownBy(() -> fixture.readRows(rows)).hasMessageContainingAll(text, "--literal-value");
        assertThat(fixture.withReading(reading -> reading.setLiteralValues(List.of(value)))
                        .readRows(rows)
                        .getVms())
                .extracting(Vm::pinned)
                .containsExactly(true, false, false);
        assertThat(excludeRows(header + "=" + value, header + "=" + text)
                        .readRows(rows)
                        .getVms())
                .extracting(Vm::pinned)
                .containsExactly(true, true, false);
    }

    @ParameterizedTest
    @CsvSource({
        "Teams,critical,non-critical",
        "Teams,db;prod,prod",
        "Teams,'',prod",
        "Grade,A,A+",
        "Grade,A,A-",
        "Address,10.0.1.11,10.0.11.1",
        "customer,Acme,Acme Labs"
    })
    void otherValueIsAccepted(String header, String value, String text) {
        assertThat(excludeRows(header + "=" + value)
                        .readRows(formatRows(header, value, text))
                        .getVms())
                .extracting(Vm::pinned)
                .containsExactly(true, false, false);
    }

    @Test
    void similarNameIsAnotherVm() {
        assertThat(excludeRows("name=web-1").readRows("name,cpu/web-1,1/web1,2").getVms())
                .extracting(Vm::name)
                .containsExactly("web1");
    }
}
