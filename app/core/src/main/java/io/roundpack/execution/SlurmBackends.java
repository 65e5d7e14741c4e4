package io.roundpack.execution;

import io.roundpack.batch.slurm.SlurmBackend;
import io.roundpack.batch.slurm.SlurmConfig;
import io.roundpack.output.OutputDirectory;
import io.roundpack.output.proto.RunFile;
import io.roundpack.runtime.JavaCommand;
import io.roundpack.runtime.SlurmElementMain;
import io.roundpack.runtime.WorkerHeap;
import java.nio.file.Files;
import java.time.Duration;
import java.util.List;
import java.util.Map;

/** The Slurm backend of an output directory. */
public final class SlurmBackends {
    private static final String DIRECTORY_NAME = "slurm";

    private SlurmBackends() {}

    public static SlurmBackend createBackend(OutputDirectory directory, RunFile runFile, int vmCount) {
        List<String> jvmOptions = JavaCommand.createWorkerOptions(WorkerHeap.computeBytesPerSlot(vmCount));
        return new SlurmBackend(
                new SlurmConfig(
                        directory.getPath().resolve(DIRECTORY_NAME),
                        JavaCommand.createCommand(SlurmElementMain.class, jvmOptions),
                        runFile.getDefinition().getSpec().getSlotCount(),
                        runFile.getSlurm().getSbatchOptionsList(),
                        Map.of(),
                        SlurmConfig.DEFAULT_QUERY_INTERVAL),
                directory::checkLock);
    }

    /** Cancels the arrays of a killed driver, which had the settings of {@code runFile}. */
    public static void removeAbandonedJobs(OutputDirectory directory, RunFile runFile, Duration timeout) {
        if (Files.isDirectory(directory.getPath().resolve(DIRECTORY_NAME))) {
            try (SlurmBackend backend = createBackend(directory, runFile, 0)) {
                backend.removeAbandonedJobs(runFile.getDefinition().getRunId(), timeout);
            }
        }
    }
}
