package io.roundpack.cli.run;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import io.roundpack.model.BadInputException;
import io.roundpack.model.Workload;
import io.roundpack.model.files.FleetIndex;
import io.roundpack.model.files.InstanceJson;
import io.roundpack.output.OutputDirectory;
import io.roundpack.store.AtomicFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** Slurm runs the script of a requeued job from its start, so the same solve command finds its own earlier run. */
final class SlurmRestart {
    private static final String FILE_NAME = "slurm-job";

    private SlurmRestart() {}

    /**
     * Returns whether an earlier start of this Slurm job created the run in {@code directory}. If there is no run yet,
     * records the job there first, so that no crash leaves a run without the record.
     *
     * @throws BadInputException if the earlier start read other workloads
     */
    static boolean claimDirectory(Path directory, List<Workload> workloads) throws IOException {
        String jobId = System.getenv("SLURM_JOB_ID");
        if (jobId == null) {
            return false;
        }
        String job = "job " + jobId + " of cluster " + System.getenv("SLURM_CLUSTER_NAME") + "\n";
        Hasher input = Hashing.sha256().newHasher();
        workloads.forEach(workload -> input.putBytes(InstanceJson.formatWorkload(workload)));
        String record = job + "input " + input.hash() + "\n";
        Path file = directory.resolve(FILE_NAME);
        if (!OutputDirectory.holdsRun(directory) && !FleetIndex.holdsFleet(directory)) {
            OutputDirectory.checkAvailable(directory);
            AtomicFiles.createDirectories(directory);
            AtomicFiles.writeFile(file, ByteString.copyFromUtf8(record));
            return false;
        }
        String stored = Files.exists(file) ? Files.readString(file) : "";
        if (System.getenv("SLURM_RESTART_COUNT") == null || !stored.startsWith(job)) {
            return false;
        }
        if (!stored.equals(record)) {
            throw new BadInputException(
                    "Slurm job " + jobId + " was requeued, and its input has changed since it created" + " the run in "
                            + directory + ". Resume that run, or choose another directory.");
        }
        return true;
    }
}
