package io.roundpack.batch.slurm;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SlurmConfigTest {
    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "--clusters=a,b --mem=1G    | a,b",
                "--cluster=a                | a",
                "--clusters a               | a",
                "-M a -p batch              | a",
                "-Ma --clusters=b           | b",
                "--cluster-constraint=large | variable",
                "--comment=-Ma              | variable"
            })
    void theLastClustersOptionOverridesTheVariable(String options, String expectedClusters) {
        SlurmConfig config = new SlurmConfig(
                Path.of("jobs"),
                List.of(),
                1,
                Splitter.on(' ').splitToList(options),
                Map.of("SBATCH_CLUSTERS", "variable"),
                Duration.ZERO);

        assertThat(config.findClusters()).isEqualTo(expectedClusters);
    }
}
