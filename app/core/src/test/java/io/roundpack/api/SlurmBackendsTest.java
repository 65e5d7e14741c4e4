package io.roundpack.api;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.roundpack.batch.Job;
import io.roundpack.batch.Task;
import io.roundpack.batch.slurm.SlurmBackend;
import io.roundpack.execution.SlurmBackends;
import io.roundpack.model.InputOptions;
import io.roundpack.model.Workload;
import io.roundpack.model.input.WorkloadReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SlurmBackendsTest {
    @Test
    void aJobWritesNothingToThePathOfAMovedDirectory(@TempDir Path parent) throws IOException {
        Path path = parent.resolve("run");
        Workload workload = WorkloadReader.readWorkload(
                Files.writeString(parent.resolve("two.vbp"), "1\n10\n1\n6 2\n"), InputOptions.NONE);
        try (Run run = Run.create(workload, path, new SolveOptions());
                SlurmBackend backend = SlurmBackends.createBackend(
                        run.getDirectory(), run.getSetup().runFile(), 2)) {
            Job job = new Job(
                    run.getId(),
                    1,
                    "test",
                    List.of(new Task(ByteString.EMPTY, Duration.ofSeconds(1))),
                    List.of(),
                    ByteString.EMPTY,
                    Duration.ofSeconds(1));
            Files.move(path, parent.resolve("moved"));
            // Without the check, the job then fails before it calls Slurm.
            Files.createFile(Files.createDirectory(path).resolve("slurm"));

            assertThatThrownBy(() -> backend.runJob(job)).hasMessageContaining("was moved or deleted");
        }
    }
}
