package io.roundpack.cli.run;

import static org.assertj.core.api.Assertions.assertThat;

import io.roundpack.api.Backend;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import picocli.CommandLine;

/** The backend of a resumed run. */
class BackendOptionsTest {
    private static final Backend STORED = new Backend.Slurm(List.of("--account=ops"));

    private static Backend selectBackend(String... arguments) throws IOException {
        BackendOptions options = new BackendOptions();
        new CommandLine(options)
                .registerConverter(Duration.class, Duration::parse)
                .parseArgs(arguments);
        return options.selectBackend(STORED);
    }

    @Test
    void slurmRunKeepsItsSbatchOptionsUnlessNewOnesAreGiven() throws IOException {
        assertThat(selectBackend()).isEqualTo(STORED);
        assertThat(selectBackend("--backend=SLURM")).isEqualTo(STORED);
        assertThat(selectBackend("--backend=SLURM", "--sbatch-option=--qos=low"))
                .isEqualTo(new Backend.Slurm(List.of("--qos=low")));
        assertThat(selectBackend("--backend=LOCAL")).isInstanceOf(Backend.Local.class);
    }
}
