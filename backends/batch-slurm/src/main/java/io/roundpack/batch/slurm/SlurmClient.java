package io.roundpack.batch.slurm;

import com.google.common.base.Splitter;
import com.google.common.base.Stopwatch;
import com.google.common.collect.Iterables;
import com.google.common.collect.Sets;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.zeroturnaround.exec.ProcessExecutor;
import org.zeroturnaround.exec.ProcessInitException;
import org.zeroturnaround.exec.ProcessResult;

/**
 * Slurm's command-line programs. Arrays are addressed by job name, which also finds one whose sbatch timed out after
 * the controller had accepted it.
 */
final class SlurmClient {
    static final Duration COMMAND_TIMEOUT = Duration.ofSeconds(30);

    private static final Logger LOGGER = LoggerFactory.getLogger(SlurmClient.class);
    private static final Pattern ARRAY_LIMIT = Pattern.compile("(?:MaxArraySize\\s*=\\s*|max_array_tasks=)(\\d+)");
    private static final Pattern ELEMENT_LINE =
            Pattern.compile("(\\d+)\\|(\\d+)\\|(\\d+)\\|(\\w+)\\|([^|]*)\\|([^|]*)\\|(.*)\\|");

    /**
     * These variables would hide our jobs from squeue or scancel, or make a command block. Slurm sets the restart count
     * only in a requeued job, so an element would inherit the driver's and claim attempts under an id that squeue lacks.
     */
    private static final Pattern IGNORED_VARIABLE =
            Pattern.compile("SQUEUE_.*|SCANCEL_.*|SBATCH_WAIT|SLURM_RESTART_COUNT");

    /** sbatch's message if the cluster enforces a partition's or a QOS's limit at submission. */
    private static final String TIME_LIMIT_REJECTION = "time limit";

    /** Part of sbatch's message for every limit of an association or a QOS. */
    private static final String SUBMIT_LIMIT_REJECTION = "job submit limit";

    /** The names of the limits on the number of queued jobs, which other jobs release when they end. */
    private static final Pattern FULL_QUEUE = Pattern.compile("(Max|Grp)SubmitJob");

    /** Those of them that count only the user's own jobs. */
    private static final Pattern USER_LIMIT = Pattern.compile("AssocMaxSubmitJob|MaxSubmitJobPerUser");

    /** The messages of Slurm's programs if the controller is down, restarting or overloaded. */
    private static final Pattern CONNECTION_FAILURE = Pattern.compile("Unable to contact slurm controller"
            + "|Socket timed out|Zero Bytes were transmitted|Communication connection failure|Connection re(fused|set)"
            + "|Message (send|receive) failure|in standby mode|temporarily (unable|unavailable)");

    /** ENOENT and EACCES. */
    private static final Set<Integer> MISSING_PROGRAM_ERRORS = Set.of(2, 13);

    private final SlurmConfig config;
    private volatile int maxArraySize;
    private volatile boolean hasArrayLimit;
    private volatile boolean requestsTimeLimit = true;
    /** Replaces the site's partitions unless it is empty. */
    private volatile String partitions = "";

    SlurmClient(SlurmConfig config) {
        this.config = config;
        maxArraySize = config.workerCount();
    }

    /** Reads the cluster's limit on the size of an array, unless that is known. */
    void readArrayLimit(Duration remainingTime) throws IOException, InterruptedException {
        if (hasArrayLimit) {
            return;
        }
        StringBuilder configurations = new StringBuilder();
        for (String name : listControlledClusters()) {
            configurations.append(runOnClusters(name, List.of("scontrol", "show", "config"), remainingTime));
        }
        int arrayLimit = ARRAY_LIMIT
                .matcher(configurations)
                .results()
                .mapToInt(limit -> Integer.parseInt(limit.group(1)))
                .reduce(config.workerCount(), Math::min);
        if (arrayLimit == 0) {
            throw new IOException("This Slurm cluster has job arrays disabled (MaxArraySize=0).");
        }
        maxArraySize = arrayLimit;
        hasArrayLimit = true;
    }

    /** Unlike the other programs, scontrol takes only one cluster, by its name. */
    private List<String> listControlledClusters() {
        return Splitter.on(',')
                .splitToStream(config.findClusters())
                .map(name -> name.equals("all") ? "" : name)
                .toList();
    }

    List<String> getSbatchOptions() {
        return config.sbatchOptions();
    }

    /** Returns the least of the worker count and, once they are known, MaxArraySize and max_array_tasks. */
    int getMaxArraySize() {
        return maxArraySize;
    }

    /** Halves the array until it is within what MaxSubmitJobs leaves. Its elements run all tasks, however few they are. */
    void submitArray(
            JobDirectory job,
            int maxElementCount,
            List<String> excludedNodes,
            Duration elementTime,
            Duration remainingTime)
            throws IOException, InterruptedException {
        Stopwatch stopwatch = Stopwatch.createStarted();
        for (int elementCount = maxElementCount; ; elementCount /= 2) {
            try {
                submitElements(job, elementCount, excludedNodes, elementTime, remainingTime.minus(stopwatch.elapsed()));
                return;
            } catch (IOException e) {
                if (elementCount == 1 || !String.valueOf(e.getMessage()).contains(SUBMIT_LIMIT_REJECTION)) {
                    throw e;
                }
            }
        }
    }

    /** Ignores {@code excludedNodes} if Slurm rejects the array, as it does if no other node suits it. */
    private void submitElements(
            JobDirectory job,
            int elementCount,
            List<String> excludedNodes,
            Duration elementTime,
            Duration remainingTime)
            throws IOException, InterruptedException {
        try {
            runCommand(
                    createSbatchCommand(job, elementCount, excludedNodes, elementTime, requestsTimeLimit),
                    remainingTime);
        } catch (IOException e) {
            if (e instanceof TemporaryRejectionException) {
                throw e;
            } else if (!excludedNodes.isEmpty()) {
                submitElements(job, elementCount, List.of(), elementTime, remainingTime);
                return;
            } else if (!requestsTimeLimit || !String.valueOf(e.getMessage()).contains(TIME_LIMIT_REJECTION)) {
                throw e;
            }
            runCommand(createSbatchCommand(job, elementCount, excludedNodes, elementTime, false), remainingTime);
            requestsTimeLimit = false;
        }
    }

    /** Returns whether {@code rejection} names a limit on the user's jobs, although no job's end could release it. */
    boolean isQueueClosed(IOException rejection, Duration remainingTime) throws InterruptedException {
        try {
            return USER_LIMIT.matcher(String.valueOf(rejection.getMessage())).find()
                    && runOnClusters(
                                    config.findClusters(),
                                    List.of("squeue", "--me", "--all", "--noheader", "--format=%A"),
                                    remainingTime)
                            .lines()
                            .noneMatch(line -> line.matches("\\d+") && !line.equals(System.getenv("SLURM_JOB_ID")));
        } catch (IOException e) {
            return false;
        }
    }

    /** Returns whether a node other than {@code excludedNodes} suits the job's arrays. An undecided query counts as no. */
    boolean hasOtherNode(JobDirectory job, List<String> excludedNodes, Duration remainingTime)
            throws InterruptedException {
        try {
            List<String> command =
                    createSbatchCommand(job, 1, excludedNodes, Duration.ZERO, /* includesTimeLimit= */ false);
            command.add(1, "--test-only");
            runCommand(command, remainingTime);
            return true;
        } catch (IOException e) {
            return false;
        }
    }

    /** Returns whether an array asks for a time limit. A site's own --time option takes precedence. */
    boolean requestsTimeLimit() {
        return requestsTimeLimit;
    }

    /** Leaves the time limit of later arrays to Slurm, whose default is always permitted. */
    void omitTimeLimit() {
        requestsTimeLimit = false;
    }

    /** Submits later arrays to the comma-separated {@code usablePartitions}. */
    void restrictPartitions(String usablePartitions) {
        partitions = usablePartitions;
    }

    /** The last use of an option wins, so a site's options can replace only the defaults before them. */
    private List<String> createSbatchCommand(
            JobDirectory job,
            int elementCount,
            List<String> excludedNodes,
            Duration timeLimit,
            boolean includesTimeLimit)
            throws IOException {
        List<String> command = new ArrayList<>(List.of("sbatch", "--ntasks=1", "--cpus-per-task=1", "--requeue"));
        if (includesTimeLimit) {
            command.add("--time=" + (timeLimit.toMinutes() + 1));
        }
        command.addAll(config.sbatchOptions());
        if (!excludedNodes.isEmpty()) {
            command.add("--exclude=" + formatExcludedNodes(excludedNodes));
        }
        if (!partitions.isEmpty()) {
            command.add("--partition=" + partitions);
        }
        command.addAll(List.of(
                "--array=0-" + (elementCount - 1),
                "--job-name=" + job.getJobName(),
                "--output=/dev/null",
                job.getScript().toString()));
        command.addAll(config.elementCommand());
        command.add(job.path().toString());
        return command;
    }

    private String formatExcludedNodes(List<String> excludedNodes) throws IOException {
        return String.join(",", Iterables.concat(config.readExcludedNodes(), excludedNodes));
    }

    /** Replaces the nodes that the job's pending elements avoid beside those of the site's options. */
    void setExcludedNodes(JobDirectory job, List<String> excludedNodes, Duration remainingTime)
            throws IOException, InterruptedException {
        List<String> command = List.of(
                "scontrol",
                "update",
                "JobName=" + job.getJobName(),
                "ExcNodeList=" + formatExcludedNodes(excludedNodes));
        for (String name : listControlledClusters()) {
            try {
                runOnClusters(name, command, remainingTime);
            } catch (TemporaryRejectionException e) {
                throw e;
            } catch (IOException e) {
                // scontrol updates the pending elements, and still fails for those that have started or ended.
                LOGGER.debug("{}", e.getMessage());
            }
        }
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
                "--Format=ArrayJobID:|,ArrayTaskID:|,RestartCnt:|,State:|,Partition:|,NodeList:|,Reason:|");
        Map<ElementId, ElementStatus> elements = new LinkedHashMap<>();
        ELEMENT_LINE
                .matcher(runOnClusters(config.findClusters(), command, remainingTime))
                .results()
                .forEach(line -> {
                    ElementId id = new ElementId(line.group(1) + "_" + line.group(2), Integer.parseInt(line.group(3)));
                    elements.put(
                            id,
                            new ElementStatus(
                                    line.group(4), line.group(7), line.group(5), id.restartCount(), line.group(6)));
                });
        return elements;
    }

    /** Cancels the job's pending elements and, if {@code includeStarted}, all others. */
    void cancelElements(JobDirectory job, boolean includeStarted, Duration remainingTime)
            throws IOException, InterruptedException {
        String name = "--name=" + job.getJobName();
        runOnClusters(
                config.findClusters(),
                includeStarted ? List.of("scancel", name) : List.of("scancel", name, "--state=PENDING"),
                remainingTime);
    }

    /** Runs {@code command} for {@code clusters}, or for the default cluster if that is empty. */
    private String runOnClusters(String clusters, List<String> command, Duration remainingTime)
            throws IOException, InterruptedException {
        List<String> words = new ArrayList<>(command);
        if (!clusters.isEmpty()) {
            words.add(1, "--clusters=" + clusters);
        }
        return runCommand(words, remainingTime);
    }

    private String runCommand(List<String> command, Duration remainingTime) throws IOException, InterruptedException {
        long timeoutMillis = Math.max(1, Math.min(remainingTime.toMillis(), COMMAND_TIMEOUT.toMillis()));
        ProcessExecutor executor = new ProcessExecutor(command)
                .environment(config.environment())
                .readOutput(true)
                .timeout(timeoutMillis, TimeUnit.MILLISECONDS);
        Sets.union(System.getenv().keySet(), config.environment().keySet()).stream()
                .filter(IGNORED_VARIABLE.asMatchPredicate())
                .forEach(name -> executor.environment(name, null));
        try {
            ProcessResult result = executor.execute();
            // After the configuration, scontrol also pings the controller, which may have stopped since.
            boolean hasConfiguration = command.get(0).equals("scontrol")
                    && ARRAY_LIMIT.matcher(result.outputUTF8()).find();
            if (result.getExitValue() != 0 && !hasConfiguration) {
                String message = command.get(0) + " exited with status " + result.getExitValue() + ": "
                        + result.outputUTF8().strip();
                throw CONNECTION_FAILURE.matcher(message).find()
                                || FULL_QUEUE.matcher(message).find()
                        ? new TemporaryRejectionException(message, null)
                        : new IOException(message);
            }
            return result.outputUTF8();
        } catch (TimeoutException e) {
            throw new TemporaryRejectionException(command.get(0) + " did not finish in " + timeoutMillis + " ms.", e);
        } catch (ProcessInitException e) {
            throw MISSING_PROGRAM_ERRORS.contains(e.getErrorCode())
                    ? new MissingProgramException(command.get(0), e)
                    : new IOException("Cannot run " + command.get(0) + ": errno " + e.getErrorCode() + ".", e);
        }
    }
}
