package io.roundpack.batch.slurm;

import com.google.protobuf.ByteString;
import io.roundpack.store.AtomicFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.regex.Pattern;
import org.zeroturnaround.exec.ProcessExecutor;
import org.zeroturnaround.exec.ProcessInitException;
import org.zeroturnaround.exec.ProcessResult;

/**
 * Slurm's command-line programs. Arrays are addressed by job name, which also finds one whose sbatch timed out after
 * the controller had accepted it.
 */
final class SlurmClient {
    static final Duration COMMAND_TIMEOUT = Duration.ofSeconds(30);

    private static final Pattern ARRAY_LIMIT = Pattern.compile("(?:MaxArraySize\\s*=\\s*|max_array_tasks=)(\\d+)");
    private static final Pattern ELEMENT_LINE = Pattern.compile("(\\d+)\\|(\\d+)\\|(\\d+)\\|(\\w+)\\|(.*)\\|");

    /** These variables would hide our jobs from squeue or scancel, or make a command block. */
    private static final Pattern IGNORED_VARIABLE = Pattern.compile("SQUEUE_.*|SCANCEL_.*|SBATCH_WAIT");

    private final SlurmConfig config;
    private final Path script;
    private volatile int maxArraySize;
    private volatile boolean hasSubmitted;

    SlurmClient(SlurmConfig config) {
        this.config = config;
        script = config.directory().resolve("element.sh");
        maxArraySize = config.workerCount();
    }

    /** Reads the cluster's limits and writes the batch script. Precedes the first submission. */
    void prepareSubmission(Duration remainingTime) throws IOException, InterruptedException {
        int arrayLimit = ARRAY_LIMIT
                .matcher(runCommand(List.of("scontrol", "show", "config"), remainingTime))
                .results()
                .mapToInt(limit -> Integer.parseInt(limit.group(1)))
                .reduce(config.workerCount(), Math::min);
        if (arrayLimit == 0) {
            throw new IOException("This Slurm cluster has job arrays disabled (MaxArraySize=0).");
        }
        maxArraySize = arrayLimit;
        // The element command is passed as the script's arguments, so no path is ever parsed by a shell.
        AtomicFiles.writeFile(script, ByteString.copyFromUtf8("#!/bin/sh\nexec \"$@\"\n"));
    }

    /** Returns whether Slurm has accepted an array, which shows that the configuration is valid. */
    boolean hasSubmitted() {
        return hasSubmitted;
    }

    /** Returns the least of the worker count and, once they are known, MaxArraySize and max_array_tasks. */
    int getMaxArraySize() {
        return maxArraySize;
    }

    void submitArray(JobDirectory job, int elementCount, Duration remainingTime)
            throws IOException, InterruptedException {
        runCommand(createSbatchCommand(job, elementCount, remainingTime), remainingTime);
        hasSubmitted = true;
    }

    /** The last use of an option wins, so a site's options can replace only the defaults before them. */
    private List<String> createSbatchCommand(JobDirectory job, int elementCount, Duration timeLimit) {
        List<String> command = new ArrayList<>(List.of(
                "sbatch", "--ntasks=1", "--cpus-per-task=1", "--requeue", "--time=" + (timeLimit.toMinutes() + 1)));
        command.addAll(config.sbatchOptions());
        command.addAll(List.of(
                "--array=0-" + (elementCount - 1),
                "--job-name=" + job.getJobName(),
                "--output=" + job.path().toString().replace("%", "%%") + "/" + JobDirectory.LOG_PATTERN,
                script.toString()));
        command.addAll(config.elementCommand());
        command.add(job.path().toString());
        return command;
    }

    Map<ElementId, ElementStatus> listElements(JobDirectory job, Duration remainingTime)
            throws IOException, InterruptedException {
        List<String> command = List.of(
                "squeue",
                "--me",
                "--all",
                "--array",
                "--noheader",
                "--states=all",
                "--name=" + job.getJobName(),
                "--Format=ArrayJobID:|,ArrayTaskID:|,RestartCnt:|,State:|,Reason:|");
        Map<ElementId, ElementStatus> elements = new LinkedHashMap<>();
        ELEMENT_LINE.matcher(runCommand(command, remainingTime)).results().forEach(line -> {
            ElementId id = new ElementId(line.group(1) + "_" + line.group(2), Integer.parseInt(line.group(3)));
            elements.put(id, new ElementStatus(line.group(4), line.group(5), id.restartCount()));
        });
        return elements;
    }

    /** Cancels the job's pending elements and, if {@code includeStarted}, all others. */
    void cancelElements(JobDirectory job, boolean includeStarted) throws IOException, InterruptedException {
        String name = "--name=" + job.getJobName();
        runCommand(
                includeStarted ? List.of("scancel", name) : List.of("scancel", name, "--state=PENDING"),
                COMMAND_TIMEOUT);
    }

    private String runCommand(List<String> command, Duration remainingTime) throws IOException, InterruptedException {
        long timeoutMillis = Math.max(1, Math.min(remainingTime.toMillis(), COMMAND_TIMEOUT.toMillis()));
        ProcessExecutor executor = new ProcessExecutor(command)
                .environment(config.environment())
                .readOutput(true)
                .timeout(timeoutMillis, TimeUnit.MILLISECONDS);
        System.getenv().keySet().stream()
                .filter(IGNORED_VARIABLE.asMatchPredicate())
                .forEach(name -> executor.environment(name, null));
        try {
            ProcessResult result = executor.execute();
            if (result.getExitValue() != 0) {
                throw new IOException(command.get(0) + " exited with status " + result.getExitValue() + ": "
                        + result.outputUTF8().strip());
            }
            return result.outputUTF8();
        } catch (TimeoutException e) {
            throw new IOException(command.get(0) + " did not finish in " + timeoutMillis + " ms.", e);
        } catch (ProcessInitException e) {
            throw new IOException("Cannot run " + command.get(0) + ". Slurm's client programs must be on PATH.", e);
        }
    }
}
