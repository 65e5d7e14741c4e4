package io.roundpack.cli.run;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import io.roundpack.formats.output.InstanceJson;
import io.roundpack.formats.output.SiteIndex;
import io.roundpack.model.BadInputException;
import io.roundpack.model.Workload;
import io.roundpack.output.OutputDirectory;
import io.roundpack.store.AtomicFiles;
import io.roundpack.store.FileLocks;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** Slurm runs the script of a requeued job from its start, so the same solve command finds its own earlier run. */
final class SlurmRestart {
    private static final String FILE_NAME = "slurm-job";

    private SlurmRestart() {}

    interface RunFactory<T> {
        T createRun() throws IOException;
    }

    /**
     * Calls {@code opener} if an earlier start of this Slurm job created the run in {@code directory}, and otherwise {@code creator}.
     *
     * @throws BadInputException if the earlier start read other workloads
     */
    static <T> T openOrCreateRun(Path directory, List<Workload> workloads, RunFactory<T> opener, RunFactory<T> creator)
            throws IOException {
        String jobId = System.getenv("SLURM_JOB_ID");
        if (jobId == null) {
            return creator.createRun();
        }
        String job = "job " + jobId + " of cluster " + System.getenv("SLURM_CLUSTER_NAME") + "\n";
        Hasher input = Hashing.sha256().newHasher();
        workloads.forEach(workload -> input.putBytes(InstanceJson.formatWorkload(workload)));
        String record = job + "input " + input.hash() + "\n";
        Path file = directory.resolve(FILE_NAME);
        if (!OutputDirectory.holdsRun(directory) && !SiteIndex.holdsFleet(directory)) {
            return createRecordedRun(directory, record, creator);
        }
        String stored = Files.exists(file) ? Files.readString(file) : "";
        if (System.getenv("SLURM_RESTART_COUNT") == null || !stored.startsWith(job)) {
            return creator.createRun();
        }
        if (!stored.equals(record)) {
            throw new BadInputException(
                    "Slurm job " + jobId + " was requeued, and its input has changed since it created" + " the run in "
                            + directory + ". Resume that run, or choose another directory.");
        }
        return opener.createRun();
    }

    /** Writes {@code record} first, so that no crash leaves a run without it, and keeps other jobs from replacing it. */
    private static <T> T createRecordedRun(Path directory, String record, RunFactory<T> creator) throws IOException {
        OutputDirectory.checkAvailable(directory);
        AtomicFiles.createDirectories(directory);
        Path file = directory.resolve(FILE_NAME);
        AtomicFiles.openLog(file).close();
        try (RandomAccessFile lockedFile = new RandomAccessFile(file.toFile(), "rws")) {
            if (!FileLocks.tryLock(lockedFile.getChannel(), directory, /* shared= */ false)) {
                throw new BadInputException("Another Slurm job is creating a run in " + directory + ".");
            }
            OutputDirectory.checkAvailable(directory);
            lockedFile.setLength(0);
            lockedFile.write(record.getBytes(UTF_8));
            return creator.createRun();
        }
    }
}
