package io.roundpack.batch.slurm;

import static io.roundpack.batch.slurm.PrivateSlurmCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.MoreFiles;
import com.google.protobuf.ByteString;
import io.roundpack.batch.Attempt;
import io.roundpack.batch.Attempt.Outcome;
import io.roundpack.batch.AttemptPolicy;
import io.roundpack.batch.Job;
import io.roundpack.batch.JobResult;
import io.roundpack.batch.JobResult.Status;
import io.roundpack.batch.OwnerProgress;
import io.roundpack.batch.Task;
import io.roundpack.store.AtomicFiles;
import io.roundpack.store.Blob;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class SlurmBackendTest {
    private static final Duration LONG_LIMIT = Duration.ofMinutes(2);
    private static final Blob SHARED_INPUT = Blob.of(ByteString.copyFromUtf8("shared"));
    private static final List<String> ECHO_COMMAND = List.of(
            System.getProperty("java.home") + "/bin/java",
            "-XX:TieredStopAtLevel=1",
            "-cp",
            System.getProperty("java.class.path"),
            EchoElement.class.getName());

    @TempDir
    private static Path clusterDirectory;

    @AutoClose
    private static PrivateSlurmCluster cluster;

    @TempDir
    private Path sharedDirectory;

    @TempDir
    private Path signalDirectory;

    @BeforeAll
    static void startCluster() throws Exception {
        cluster = PrivateSlurmCluster.startCluster(clusterDirectory);
    }

    @AfterEach
    void checkThatNoElementIsLeft() {
        cluster.waitUntilQueueIsEmpty();
    }

    private Path getBackendDirectory() {
        return sharedDirectory.resolve("it's $HOME 100%a CORP\\user");
    }

    private SlurmBackend createBackend(List<String> elementCommand, String... sbatchOptions) {

        return new SlurmBackend(new SlurmConfig(
                getBackendDirectory(),
                elementCommand,
                400,
                List.of(sbatchOptions),
                cluster.getEnvironment(),
                Duration.ofMillis(300)));
    }

    private static Job createJob(long epoch, Duration timeLimit, String... inputs) {
        List<Task> tasks = Arrays.stream(inputs)
                .map(input -> new Task(ByteString.copyFromUtf8(input), LONG_LIMIT))
                .toList();
        return new Job("run", epoch, EchoElement.VERSION, tasks, List.of(SHARED_INPUT), ByteString.EMPTY, timeLimit);
    }

    private static Job createJob(Duration taskDuration, int minWorkerCount, List<String> inputs) {
        List<Task> tasks = inputs.stream()
                .map(input -> new Task(ByteString.copyFromUtf8(input), taskDuration))
                .toList();
        return new Job(
                "run",
                1,
                EchoElement.VERSION,
                tasks,
                List.of(),
                ByteString.EMPTY,
                Duration.ofMinutes(20),
                Duration.ZERO,
                OwnerProgress.NONE,
                minWorkerCount,
                /* needsConfirmation= */ false,
                /* team= */ "");
    }

    private static Future<JobResult> startJob(SlurmBackend backend, String... inputs) {
        return startJob(backend, createJob(1, LONG_LIMIT, inputs));
    }

    private static Future<JobResult> startJob(SlurmBackend backend, Job job) {
        FutureTask<JobResult> result = new FutureTask<>(() -> backend.runJob(job));
        new Thread(result).start();
        return result;
    }

    /** Starts a job of one echo task and one blocking task, and returns once only the second is running. */
    private Future<JobResult> startBlockedJob(SlurmBackend backend) {
        Future<JobResult> result = startJob(backend, "echo:a", "block:" + signalDirectory);
        waitForBlockedAttempt(1);
        return result;
    }

    private void waitForBlockedAttempt(int attemptCount) {
        waitUntil(() -> MoreFiles.listFiles(signalDirectory).size() == attemptCount
                && cluster.listElements("RUNNING").size() == 1);
    }

    @Test
    void jobWithMoreTasksThanMaxArraySizeRunsAsOneArray() throws Exception {
        JobResult result;
        try (SlurmBackend backend = createBackend(ECHO_COMMAND)) {

            result = backend.runJob(createJob(
                    1, LONG_LIMIT, "echo:a", "echo:b", "echo:c", "echo:d", "echo:e", "read:" + SHARED_INPUT.id()));
            assertThat(backend.getWorkerCount()).isEqualTo(PrivateSlurmCluster.MAX_ARRAY_SIZE);
        }

        assertThat(result.status()).isEqualTo(Status.COMPLETE);
        assertThat(result.combineSummaries(ByteString::copyFrom).toStringUtf8()).isEqualTo("abcdeshared");
        assertThat(result.attempts()).hasSize(6);
        assertThat(result.attempts().stream()
                        .map(attempt -> attempt.worker().replaceAll("_.*", ""))
                        .distinct())
                .hasSize(1);
        assertThat(getBackendDirectory()).isDirectoryNotContaining(Files::isDirectory);
    }

    @Test
    void cancelledRequeuedAndSuspendedElementsAreReplaced() throws Exception {
        try (SlurmBackend backend = createBackend(ECHO_COMMAND)) {
            Future<JobResult> result = startBlockedJob(backend);
            cluster.runCommand("scancel", cluster.listElements("RUNNING").get(0));
            waitForBlockedAttempt(2);
            cluster.runCommand(
                    "scontrol", "suspend", cluster.listElements("RUNNING").get(0));
            waitForBlockedAttempt(3);
            cluster.runCommand(
                    "scontrol", "requeue", cluster.listElements("RUNNING").get(0));
            waitForBlockedAttempt(4);
            Files.createFile(signalDirectory.resolve(EchoElement.RELEASE_FILE));

            assertThat(result.get().status()).isEqualTo(Status.COMPLETE);
            assertThat(result.get().combineSummaries(ByteString::copyFrom).toStringUtf8())
                    .isEqualTo("areleased");
            assertThat(result.get().attempts())
                    .extracting(Attempt::outcome)
                    .containsExactly(
                            Outcome.SUCCEEDED, Outcome.LOST, Outcome.PREEMPTED, Outcome.LOST, Outcome.SUCCEEDED);
        }
    }

    @Test
    void elementsOfARequeuedDriverAreNotLost() throws Exception {
        Map<String, String> environment = new HashMap<>(cluster.getEnvironment());
        environment.put("SLURM_RESTART_COUNT", "2");
        try (SlurmBackend backend = new SlurmBackend(new SlurmConfig(
                getBackendDirectory(), ECHO_COMMAND, 1, List.of(), environment, Duration.ofMillis(100)))) {
            JobResult result = backend.runJob(createJob(1, LONG_LIMIT, "sleep:1000"));

            assertThat(result.attempts()).extracting(Attempt::outcome).containsExactly(Outcome.SUCCEEDED);
            assertThat(result.attempts().get(0).worker()).endsWith("-0");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"NO", "ALL"})
    void jobWhoseTimeLimitExceedsMaxTimeRunsWithTheDefault(String enforcePartLimits) throws Exception {
        cluster.setOption("EnforcePartLimits", enforcePartLimits);
        try (SlurmBackend backend = createBackend(ECHO_COMMAND, "--partition=short")) {
            assertThat(backend.runJob(createJob(1, LONG_LIMIT, "echo:a")).status())
                    .isEqualTo(Status.COMPLETE);
        } finally {
            cluster.setOption("EnforcePartLimits", "NO");
        }
    }

    @Test
    void timeOptionAboveMaxTimeFailsTheJobWithTheReason() {
        try (SlurmBackend backend = createBackend(ECHO_COMMAND, "--partition=short", "--time=5")) {
            assertThatIOException()
                    .isThrownBy(() -> backend.runJob(createJob(1, LONG_LIMIT, "echo:a")))
                    .withMessageContainingAll("PartitionTimeLimit", "partition short");
        }
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "--partition=physics | physics allows physics",
                "--partition=physics,biology | use this partition",
                "--nodes=2 --ntasks=2 | PartitionNodeLimit",
                "--cpus-per-task=9 | PartitionConfig"
            })
    void optionsThatSlurmAcceptsButNeverStartsFailTheJobWithTheReason(String options, String expectedReason) {
        try (SlurmBackend backend = createBackend(ECHO_COMMAND, options.split(" "))) {
            assertThatIOException()
                    .isThrownBy(() -> backend.runJob(createJob(1, LONG_LIMIT, "echo:a")))
                    .withMessageContainingAll("will never start", expectedReason);
        }
    }

    @Test
    void jobRunsInTheOnePartitionThatPermitsItsAccount() throws Exception {
        try (SlurmBackend backend = createBackend(ECHO_COMMAND, "--partition=physics,batch,biology")) {
            assertThat(backend.runJob(createJob(1, LONG_LIMIT, "echo:a")).status())
                    .isEqualTo(Status.COMPLETE);
        }
    }

    @Test
    void elementsRequestTheTimeOfTheirTasksAndNotThatOfTheJob() throws Exception {
        try (SlurmBackend backend = createBackend(ECHO_COMMAND)) {
            Job job = createJob(Duration.ofSeconds(30), 0, List.of("block:" + signalDirectory));
            Future<JobResult> result = startJob(backend, job);
            waitForBlockedAttempt(1);
            String timeLimit = cluster.runCommand("squeue", "--noheader", "--states=RUNNING", "--format=%l");
            Files.createFile(signalDirectory.resolve(EchoElement.RELEASE_FILE));

            assertThat(result.get().status()).isEqualTo(Status.COMPLETE);
            assertThat(timeLimit).isEqualTo("3:00");
        }
    }

    /** Each element takes 5 of the node's 8 CPUs, so Slurm runs one at a time. */
    @ParameterizedTest
    @CsvSource({"1, COMPLETE", "2, INCOMPLETE"})
    void unstartedTasksAreWithdrawnOnlyBelowTheMinWorkerCount(int minWorkerCount, Status expectedStatus)
            throws Exception {
        try (SlurmBackend backend = createBackend(ECHO_COMMAND, "--cpus-per-task=5")) {
            List<String> inputs = List.of("block:" + signalDirectory, "echo:a", "echo:b", "echo:c");
            Future<JobResult> result = startJob(backend, createJob(Duration.ofMillis(100), minWorkerCount, inputs));
            waitUntil(() -> backend.getWorkerCount() == 1);
            Files.createFile(signalDirectory.resolve(EchoElement.RELEASE_FILE));

            assertThat(result.get().status()).isEqualTo(expectedStatus);
            assertThat(result.get().results().get(0)).contains(ByteString.copyFromUtf8("released"));
        }
    }

    @Test
    void jobWaitsForAPartitionThatIsDown() throws Exception {
        cluster.runCommand("scontrol", "update", "PartitionName=batch", "State=DOWN");
        try (SlurmBackend backend = createBackend(ECHO_COMMAND)) {
            assertThat(backend.runJob(createJob(1, Duration.ofSeconds(2), "echo:a"))
                            .status())
                    .isEqualTo(Status.INCOMPLETE);
        } finally {
            cluster.runCommand("scontrol", "update", "PartitionName=batch", "State=UP");
        }
    }

    @Test
    void jobThatNeverLeavesTheQueueEndsAtItsTimeLimit() throws Exception {
        try (SlurmBackend backend = createBackend(ECHO_COMMAND, "--begin=now+1hour")) {
            JobResult result = backend.runJob(createJob(1, Duration.ofSeconds(2), "echo:a"));

            assertThat(result.status()).isEqualTo(Status.INCOMPLETE);
            assertThat(result.attempts()).isEmpty();
        }
    }

    @Test
    void laterEpochFencesRunningAndFutureJobs() throws Exception {
        try (SlurmBackend stale = createBackend(ECHO_COMMAND);
                SlurmBackend current = createBackend(ECHO_COMMAND)) {
            Future<JobResult> staleResult = startBlockedJob(stale);

            assertThat(current.runJob(createJob(2, LONG_LIMIT, "echo:a")).status())
                    .isEqualTo(Status.COMPLETE);
            assertThat(staleResult.get().status()).isEqualTo(Status.FENCED);
            assertThat(stale.runJob(createJob(1, LONG_LIMIT, "echo:a")).status())
                    .isEqualTo(Status.FENCED);
        }
    }

    @Test
    void driverOfACopiedDirectoryCancelsNoJobOfTheOriginal() throws Exception {
        try (SlurmBackend original = createBackend(ECHO_COMMAND)) {
            Future<JobResult> result = startJob(original, "block:" + signalDirectory);
            waitForBlockedAttempt(1);
            Path copy = sharedDirectory.resolve("copy");
            cluster.runCommand("cp", "-r", getBackendDirectory().toString(), copy.toString());

            try (SlurmBackend backend = createBackendIn(copy)) {
                backend.removeAbandonedJobs("run", LONG_LIMIT);
            }
            List<String> runningElements = cluster.listElements("RUNNING");
            Files.createFile(signalDirectory.resolve(EchoElement.RELEASE_FILE));

            assertThat(result.get().attempts()).extracting(Attempt::outcome).containsExactly(Outcome.SUCCEEDED);
            assertThat(runningElements).hasSize(1);
            assertThat(copy).isDirectoryNotContaining(Files::isDirectory);
        }
    }

    @Test
    void driverOfAMovedDirectoryCancelsItsAbandonedJob() throws Exception {
        OwnerFiles files = new OwnerFiles(Files.createDirectory(getBackendDirectory()), "run");
        assertThat(files.recordEpoch(1)).isTrue();
        String jobId = submitPendingJob(files.createJobDirectory().getJobName());

        try (SlurmBackend backend =
                createBackendIn(Files.move(getBackendDirectory(), sharedDirectory.resolve("moved")))) {
            backend.removeAbandonedJobs("run", LONG_LIMIT);
        }

        assertThat(cluster.listElements("PENDING")).doesNotContain(jobId);
    }

    private static SlurmBackend createBackendIn(Path directory) {
        return new SlurmBackend(new SlurmConfig(
                directory, ECHO_COMMAND, 1, List.of(), cluster.getEnvironment(), Duration.ofMillis(300)));
    }

    @Test
    void rejectedOptionsFailTheFirstJobWithTheMessageOfSbatch() {
        try (SlurmBackend backend = createBackend(ECHO_COMMAND, "--partition=absent")) {
            assertThatIOException()
                    .isThrownBy(() -> backend.runJob(createJob(1, LONG_LIMIT, "echo:a")))
                    .withMessageContaining("invalid partition specified: absent");
        }
    }

    @Test
    void oneNodeDoesNotConfirmItsOwnResult() throws Exception {
        try (SlurmBackend backend = createBackend(ECHO_COMMAND)) {
            JobResult result = backend.runJob(createJob(1, LONG_LIMIT, "echo:a").withConfirmation(true));

            assertThat(result.status()).isEqualTo(Status.INCOMPLETE);
            assertThat(result.attempts()).hasSize(2);
        }
    }

    @Test
    void laterRejectedSubmissionsAreRetried() throws Exception {
        try (SlurmBackend backend = createBackend(ECHO_COMMAND)) {
            backend.runJob(createJob(1, LONG_LIMIT, "echo:a"));
            cluster.runCommand("scontrol", "update", "PartitionName=batch", "State=DRAIN");
            Path log = clusterDirectory.resolve("slurmctld.log");
            int logLength = Files.readString(log).length();
            Future<JobResult> result = startJob(backend, "echo:b");
            waitUntil(() -> Files.readString(log).substring(logLength).contains("Required partition not available"));
            cluster.runCommand("scontrol", "update", "PartitionName=batch", "State=UP");

            assertThat(result.get().status()).isEqualTo(Status.COMPLETE);
        }
    }

    @Test
    void elementsThatCannotStartFailTheJobWithTheirOutput() throws Exception {
        try (SlurmBackend backend = createBackend(List.of("/absent/java"))) {
            assertThatIOException()
                    .isThrownBy(() -> backend.runJob(createJob(1, LONG_LIMIT, "echo:a")))
                    .withMessageContainingAll("ended without starting a task", "/absent/java");
        }
    }

    @Test
    void filesAndJobsOfOthersAreKept() throws Exception {
        Files.createDirectories(getBackendDirectory().resolve("roundpack-2027"));
        List<Path> files = Stream.of("roundpack-nightly", "roundpack-2027/out", "epoch-7", "epoch-notes", "element.sh")
                .map(getBackendDirectory()::resolve)
                .toList();
        for (Path file : files) {
            Files.writeString(file, "content");
        }
        String jobId = submitPendingJob("roundpack-nightly");

        try (SlurmBackend backend = createBackend(ECHO_COMMAND)) {
            assertThat(backend.runJob(createJob(1, LONG_LIMIT, "echo:a")).status())
                    .isEqualTo(Status.COMPLETE);
        } finally {
            List<String> pendingJobIds = cluster.listElements("PENDING");
            cluster.runCommand("scancel", jobId);
            assertThat(pendingJobIds).containsExactly(jobId);
        }

        assertThat(files).allSatisfy(file -> assertThat(file).hasContent("content"));
    }

    /** The cluster has one node, so Slurm rejects each such array, and the next call omits the option. */
    @Test
    void arrayAvoidsTheNodesOnWhichElementsCouldNotStart() throws Exception {
        Path log = clusterDirectory.resolve("slurmctld.log");
        int logLength = Files.readString(log).length();

        try (SlurmBackend backend = createBackend(List.of("/absent/java"))) {
            assertThatIOException().isThrownBy(() -> backend.runJob(createJob(1, LONG_LIMIT, "echo:a")));
        }

        assertThat(Files.readString(log).substring(logLength))
                .contains("Requested node configuration is not available");
    }

    /** Slurm prefers the node compute, which has room for every array. */
    @ParameterizedTest
    @CsvSource({"fail-on, --comment=none", "crash-on, --comment=none", "fail-on, -xdrained"})
    void nodeOnWhichEveryTaskFailsIsAvoidedInThisJobAndTheNext(String fault, String option) throws Exception {
        try (SlurmBackend backend = createBackend(ECHO_COMMAND, "--partition=pair", option)) {
            Job job = createJob(1, LONG_LIMIT, fault + ":compute", fault + ":compute");

            JobResult result = backend.runJob(job);

            assertThat(result.status()).isEqualTo(Status.COMPLETE);
            assertThat(result.attempts()).hasSizeGreaterThan(2);
            assertThat(backend.runJob(job).attempts())
                    .extracting(Attempt::outcome)
                    .containsOnly(Outcome.SUCCEEDED);
        }
    }

    @Test
    void nodeOnWhichElementsHangBeforeAClaimIsAvoidedInThisJobAndTheNext() throws Exception {
        List<String> command = new ArrayList<>(List.of(
                "sh",
                "-c",
                "[ \"$SLURMD_NODENAME\" != compute ] || { mktemp -p \"$0\"; exec sleep 600; }; exec \"$@\"",
                signalDirectory.toString()));
        command.addAll(ECHO_COMMAND);
        try (SlurmBackend backend = createBackend(command, "--partition=pair")) {
            Job job = createJob(1, LONG_LIMIT.multipliedBy(2), "echo:a");

            assertThat(backend.runJob(job).status()).isEqualTo(Status.COMPLETE);
            assertThat(backend.runJob(job).status()).isEqualTo(Status.COMPLETE);

            assertThat(MoreFiles.listFiles(signalDirectory)).hasSize(1);
        }
    }

    /** The first four attempts fail, as in a short outage of a file system, and another job fills the other node. */
    @Test
    void suspectIsUsedAgainIfNoOtherNodeBecomesFree() throws Exception {
        String jobId = cluster.runCommand(
                "sbatch",
                "--parsable",
                "--partition=pair",
                "--nodelist=reserve",
                "--exclusive",
                "--output=/dev/null",
                "--wrap=sleep 600");
        waitUntil(() -> cluster.listElements("RUNNING").contains(jobId));
        try (SlurmBackend backend = createBackend(ECHO_COMMAND, "--partition=pair")) {
            assertThat(backend.runJob(createJob(1, Duration.ofMinutes(1), "fail-at-first:" + signalDirectory))
                            .status())
                    .isEqualTo(Status.COMPLETE);
        } finally {
            cluster.runCommand("scancel", jobId);
        }
    }

    @Test
    void nodeThatTheSiteExcludesIsNoAlternative() throws Exception {
        try (SlurmBackend backend = createBackend(ECHO_COMMAND, "--partition=pair", "--exclude=reserve")) {
            JobResult result = backend.runJob(createJob(1, LONG_LIMIT, "fail-on:compute"));

            assertThat(result.status()).isEqualTo(Status.INCOMPLETE);
            assertThat(result.attempts()).hasSize(AttemptPolicy.MAX_FAILURE_COUNT);
        }
    }

    @Test
    void speculativeAttemptRunsOnTheNodeOfItsStragglerIfNoOtherIsFree() throws Exception {
        try (SlurmBackend backend = createBackend(ECHO_COMMAND, "--partition=degraded")) {
            Future<JobResult> result =
                    startJob(backend, createJob(Duration.ofMillis(1), 0, List.of("block:" + signalDirectory)));

            waitUntil(() -> MoreFiles.listFiles(signalDirectory).size() >= 2);
            Files.createFile(signalDirectory.resolve(EchoElement.RELEASE_FILE));

            assertThat(result.get().status()).isEqualTo(Status.COMPLETE);
            assertThat(result.get().attempts()).anyMatch(Attempt::speculative);
        }
    }

    /** The second and third elements hang before a claim, like those that Slurm starts on a hung node. */
    @Test
    void elementThatHangsBesideAStragglerIsReplaced() throws Exception {
        List<String> command = new ArrayList<>(List.of(
                "sh",
                "-c",
                "mkdir \"$0/1\" || { { mkdir \"$0/2\" || mkdir \"$0/3\"; } && exec sleep 600; }; exec \"$@\"",
                sharedDirectory.toString()));
        command.addAll(ECHO_COMMAND);
        try (SlurmBackend backend = createBackend(command)) {
            Future<JobResult> result =
                    startJob(backend, createJob(Duration.ofMillis(1), 0, List.of("block:" + signalDirectory)));

            waitUntil(() -> MoreFiles.listFiles(signalDirectory).size() >= 2);
            Files.createFile(signalDirectory.resolve(EchoElement.RELEASE_FILE));

            assertThat(result.get().status()).isEqualTo(Status.COMPLETE);
        }
    }

    @Test
    void batchScriptRecordsTheNodeOfAnElement() throws Exception {
        JobDirectory directory = new JobDirectory(sharedDirectory);
        directory.stageInputs(List.of());
        directory.writeScript();

        String jobId = cluster.runCommand(
                "sbatch",
                "--parsable",
                "--array=0",
                "--output=/dev/null",
                directory.getScript().toString(),
                "true",
                sharedDirectory.toString());
        cluster.waitUntilQueueIsEmpty();

        assertThat(directory.readNode(new ElementId(jobId + "_0", 0))).isEqualTo("compute");
    }

    @Test
    void closeRemovesTheArrayOfARunningJobAndAdmitsNoOther() throws Exception {
        SlurmBackend backend = createBackend(ECHO_COMMAND, "--hold");
        Future<JobResult> result;
        try (backend) {
            result = startJob(backend, "echo:a");
            waitUntil(() -> !cluster.listElements("PENDING").isEmpty());
            backend.cancelJobs("run");
        }

        assertThat(cluster.listElements("PENDING")).isEmpty();
        assertThat(result.get().status()).isEqualTo(Status.CANCELLED);
        assertThat(startJob(backend, "echo:a").get().status()).isEqualTo(Status.CANCELLED);
    }

    private String submitPendingJob(String name) throws Exception {
        return cluster.runCommand("sbatch", "--parsable", "--hold", "--job-name=" + name, "--wrap=true");
    }

    /** Each element stops at a file, as one does that is suspended before its JVM has started. */
    @Test
    void jobWaitsForElementsThatAreSuspendedBeforeTheirFirstClaim() throws Exception {
        Path release = signalDirectory.resolve(EchoElement.RELEASE_FILE);
        List<String> command = new ArrayList<>(
                List.of("sh", "-c", "until [ -e \"$0\" ]; do sleep 0.1; done; exec \"$@\"", release.toString()));
        command.addAll(ECHO_COMMAND);
        try (SlurmBackend backend = createBackend(command)) {
            Future<JobResult> result = startJob(backend, "echo:a");
            for (int count = 0; count < UnusedArrays.MAX_COUNT; count++) {
                waitUntil(() -> !cluster.listElements("RUNNING").isEmpty());
                cluster.runCommand(
                        "scontrol", "suspend", cluster.listElements("RUNNING").get(0));
            }
            assertThatThrownBy(() -> result.get(2, TimeUnit.SECONDS)).isInstanceOf(TimeoutException.class);
            List<String> suspended = cluster.listElements("SUSPENDED,RUNNING,PENDING");
            assertThat(suspended).hasSize(UnusedArrays.MAX_COUNT);

            Files.createFile(release);
            cluster.runCommand("scontrol", "resume", String.join(",", suspended));

            assertThat(result.get().status()).isEqualTo(Status.COMPLETE);
        }
    }

    @Test
    void firstJobWaitsForAControllerThatIsDown() throws Exception {
        Path configuration = signalDirectory.resolve("slurm.conf");
        String original = Files.readString(clusterDirectory.resolve("slurm.conf"));
        try (Socket closedPort = new Socket()) {
            closedPort.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
            Files.writeString(
                    configuration,
                    original.replaceAll(
                            "SlurmctldPort=\\d+", "MessageTimeout=1\nSlurmctldPort=" + closedPort.getLocalPort()));
            try (SlurmBackend backend = new SlurmBackend(new SlurmConfig(
                    getBackendDirectory(),
                    ECHO_COMMAND,
                    1,
                    List.of(),
                    Map.of("SLURM_CONF", configuration.toString()),
                    Duration.ofMillis(300)))) {
                Future<JobResult> result = startJob(backend, "echo:a");
                assertThatThrownBy(() -> result.get(3, TimeUnit.SECONDS)).isInstanceOf(TimeoutException.class);

                AtomicFiles.writeFile(configuration, ByteString.copyFromUtf8(original));

                assertThat(result.get().status()).isEqualTo(Status.COMPLETE);
            }
        }
    }

    @Test
    void rejectedSubmissionOfALaterDriverIsRetriedOnlyWithOptionsThatSlurmHasAccepted() throws Exception {
        try (SlurmBackend backend = createBackend(ECHO_COMMAND)) {
            backend.runJob(createJob(1, LONG_LIMIT, "echo:a"));
        }
        cluster.runCommand("scontrol", "update", "PartitionName=batch", "State=DRAIN");
        try (SlurmBackend resumed = createBackend(ECHO_COMMAND);
                SlurmBackend mistyped = createBackend(ECHO_COMMAND, "--partition=absent")) {
            assertThat(resumed.runJob(createJob(2, Duration.ofSeconds(2), "echo:a"))
                            .status())
                    .isEqualTo(Status.INCOMPLETE);
            assertThatIOException().isThrownBy(() -> mistyped.runJob(createJob(3, LONG_LIMIT, "echo:a")));
        } finally {
            cluster.runCommand("scontrol", "update", "PartitionName=batch", "State=UP");
        }
    }
}
