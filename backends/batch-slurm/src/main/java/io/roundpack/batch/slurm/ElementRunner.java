package io.roundpack.batch.slurm;

import com.google.common.base.Stopwatch;
import io.roundpack.batch.AttemptPolicy;
import io.roundpack.batch.TaskFunction;
import io.roundpack.batch.TaskOutput;
import io.roundpack.batch.slurm.JobDirectory.Claim;
import io.roundpack.batch.slurm.proto.AttemptInput;
import io.roundpack.batch.slurm.proto.AttemptOutput;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.slf4j.LoggerFactory;

/** The compute node's side of a job. */
public final class ElementRunner {
    private ElementRunner() {}

    /**
     * Runs queued attempts of the job in {@code jobPath} until none is left, or as many in a row have failed as
     * one task may. {@code environment} is Slurm's.
     */
    public static void runElement(Path jobPath, Map<String, String> environment, TaskFunction function)
            throws IOException, InterruptedException {
        JobDirectory directory = new JobDirectory(jobPath);
        int arrayIndex = Integer.parseInt(environment.getOrDefault("SLURM_ARRAY_TASK_ID", "0"));
        ElementId element = new ElementId(
                environment.getOrDefault("SLURM_ARRAY_JOB_ID", "0") + "_" + arrayIndex,
                Integer.parseInt(environment.getOrDefault("SLURM_RESTART_COUNT", "0")));
        try {
            // The longest tasks are at the head. After each lost claim, contending elements spread twice as far.
            int window = 1;
            int failureCount = 0;
            for (List<AttemptId> queue = directory.listQueuedAttempts();
                    !queue.isEmpty() && failureCount < AttemptPolicy.MAX_FAILURE_COUNT;
                    queue = directory.listQueuedAttempts()) {
                window = Math.min(window, queue.size());
                Claim claim = new Claim(queue.get(arrayIndex % window), element);
                window *= 2;
                if (directory.claimAttempt(claim)) {
                    AttemptOutput output = runAttempt(directory, claim, function);
                    directory.writeOutput(claim, output);
                    failureCount = output.getError().isEmpty() ? 0 : failureCount + 1;
                    window = 1;
                }
            }
        } catch (NoSuchFileException e) {
            LoggerFactory.getLogger(ElementRunner.class).info("The job has ended: {} is deleted.", e.getFile());
        }
    }

    private static AttemptOutput runAttempt(JobDirectory directory, Claim claim, TaskFunction function)
            throws InterruptedException {
        AttemptOutput.Builder output = AttemptOutput.newBuilder();
        Stopwatch stopwatch = Stopwatch.createStarted();
        try {
            AttemptInput input = directory.readInput(claim);
            if (!input.getCodeVersion().equals(function.getCodeVersion())) {
                throw new IOException("The job requires code version " + input.getCodeVersion() + ", but this node has "
                        + function.getCodeVersion() + ".");
            }
            TaskOutput taskOutput = function.runTask(input.getTaskInput(), directory);
            output.setResult(taskOutput.result()).setSummary(taskOutput.summary());
        } catch (IOException | RuntimeException e) {
            output.setError(e.toString());
        }
        return output.setRunNanos(stopwatch.elapsed().toNanos()).build();
    }
}
