package io.roundpack.runtime;

import io.roundpack.batch.slurm.ElementRunner;
import java.io.IOException;
import java.nio.file.Path;

/** The entry point of each element of a Slurm job array. Its argument is the job's directory. */
public final class SlurmElementMain {
    private SlurmElementMain() {}

    public static void main(String[] arguments) throws IOException, InterruptedException {
        Logging.redirectLog(System.err);
        ElementRunner.runElement(Path.of(arguments[0]), System.getenv(), new WorkerTaskFunction());
    }
}
