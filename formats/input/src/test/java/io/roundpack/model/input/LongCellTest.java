package io.roundpack.model.input;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.roundpack.model.BadInputException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** No cell within the limit of a line overflows the stack of a regular expression. */
class LongCellTest {
    @TempDir
    private Path directory;

    @ParameterizedTest
    @CsvSource({"1.", "1-", "a-", "'a '"})
    void nameAboveTheLimitIsRefused(String part) {
        assertThatThrownBy(() -> new SiteFixture(directory)
                        .readRows("name,cpu,current_host/a,1,h1/" + part.repeat(20_000) + "1,1,h2"))
                .hasMessageContaining("exceeds the limit of 1000 characters");
    }

    @ParameterizedTest
    @CsvSource({
        "name",
        "cpu",
        "current_host",
        "cluster",
        "state",
        "pinned",
        "anti_affinity_group",
        "tags",
        "notes",
        "Host CPU",
        "Type",
        "date"
    })
    void longCellIsReadOrRefused(String header) {
        for (String part : List.of("1.", "1,", "a ", "a=b;", "host ", "1-")) {
            Map<String, String> cells = new LinkedHashMap<>(Map.of("name", "a", "cpu", "1", "current_host", "h1"));
            cells.put(header, '"' + part.repeat(20_000 / part.length()) + '"');
            Throwable failure = catchThrowable(() -> new SiteFixture(directory)
                    .readRows(String.join(",", cells.keySet()) + "/" + String.join(",", cells.values())));

            assertThat(failure == null || failure instanceof BadInputException)
                    .as("%s: %s", part, failure)
                    .isTrue();
        }
    }
}
