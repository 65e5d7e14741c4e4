package io.roundpack.system.backends;

import io.roundpack.batch.slurm.EchoElement;
import io.roundpack.batch.slurm.PrivateSlurmCluster;
import io.roundpack.batch.slurm.SlurmBackend;
import io.roundpack.batch.slurm.SlurmConfig;
import io.roundpack.runtime.JavaCommand;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;

class SlurmContractTest extends BatchBackendContract<SlurmBackend> {
    @TempDir
    private static Path clusterDirectory;

    @AutoClose
    private static PrivateSlurmCluster cluster;

    @BeforeAll
    static void startCluster() throws Exception {
        cluster = PrivateSlurmCluster.startCluster(clusterDirectory);
    }

    @Override
    SlurmBackend createBackend(Path directory) {
        return new SlurmBackend(new SlurmConfig(
                directory,
                JavaCommand.createCommand(EchoElement.class, JVM_OPTIONS),
                1,
                List.of(),
                cluster.getEnvironment(),
                Duration.ofMillis(300)));
    }
}
