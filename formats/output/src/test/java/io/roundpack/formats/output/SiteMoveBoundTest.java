package io.roundpack.formats.output;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SiteMoveBoundTest {
    /** Each cluster has its gap, then the bounds on moves for its host count and above. A dash is a count without a row. */
    @ParameterizedTest
    @CsvSource({
        "0 9 5 2; 0 4 1, 13",
        "1 0; 0 1 0, 0",
        "1 9 5 2; 0 4 3, 12",
        "1 9 5 2; 1 4 3, 8",
        "2 7; 0 9 5 2; 0 8 3 2, 15",
        "2 7; 0 9 5 2, 9",
        "1 7; 0 9 - 2, 9",
        "1 7; 0 9, 7"
    })
    void aGapInOneClusterCanSaveMovesInAnother(String clusters, int expectedBound) {
        assertThat(SiteMoveBound.computeBound(Splitter.on("; ")
                        .splitToStream(clusters)
                        .map(SiteMoveBoundTest::parseCluster)
                        .toList()))
                .isEqualTo(expectedBound);
    }

    private static JsonFields parseCluster(String text) {
        List<String> values = Splitter.on(' ').splitToList(text);
        List<Map<String, Integer>> rows = IntStream.range(1, values.size())
                .filter(index -> !values.get(index).equals("-"))
                .mapToObj(index ->
                        Map.of("hosts", 10 + index, "migrations_lower_bound", Integer.valueOf(values.get(index))))
                .toList();
        return new JsonFields(Map.of(
                "hosts",
                11,
                "gap",
                Integer.valueOf(values.get(0)),
                "migrations_lower_bound",
                Integer.valueOf(values.get(1)),
                "trade_offs",
                rows));
    }
}
