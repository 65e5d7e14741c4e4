package io.roundpack.model.input;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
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
}
