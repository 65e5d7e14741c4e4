package io.roundpack.setup;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.common.base.Ticker;
import com.google.common.collect.Comparators;
import com.google.common.util.concurrent.Uninterruptibles;
import io.grpc.Deadline;
import io.roundpack.api.Backend;
import io.roundpack.api.SolveOptions;
import io.roundpack.deadline.CpuPermit;
import io.roundpack.deadline.RunDeadlines;
import io.roundpack.deadline.StagingSchedule;
import io.roundpack.deadline.WriteTime;
import io.roundpack.engine.StopReason;
import io.roundpack.execution.SlurmBackends;
import io.roundpack.execution.cluster.AttachWindow;
import io.roundpack.execution.cluster.ClusterExecution;
import io.roundpack.execution.cluster.ClusterExecution.StartMode;
import io.roundpack.execution.cluster.ClusterResumption;
import io.roundpack.formats.output.InstanceJson;
import io.roundpack.model.BadInputException;
import io.roundpack.model.Workload;
import io.roundpack.output.DirectoryStatus;
import io.roundpack.output.OutputDirectory;
import io.roundpack.output.Stop;
import io.roundpack.output.proto.RunFile;
import io.roundpack.output.proto.SettingsChange;
import io.roundpack.result.StoredProof;
import io.roundpack.runtime.JavaCommand;
import io.roundpack.runtime.WarmUp;
import io.roundpack.service.client.ClusterClient;
import io.roundpack.service.client.ClusterUnreachableException;
import io.roundpack.service.proto.RunDefinition;
import io.roundpack.service.proto.RunStatus;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A created or opened run before its search. Whoever receives it closes {@code client} and {@code directory}.
 *
 * @param startNanos when the command started
 * @param startUnixMillis the same instant, by the wall clock as it was then
 * @param connectDeadline until then, a cluster that has not responded yet is not taken for unreachable
 * @param client present exactly if a cluster owns the run
 * @param unconfiguredRun present if {@code runFile} is provisional, because the cluster of a new run has not responded
 */
public record RunSetup(
        Workload workload,
        RunFile runFile,
        Backend backend,
        StartMode mode,
        long startNanos,
        long startUnixMillis,
        Deadline connectDeadline,
        @Nullable ClusterClient client,
        OutputDirectory directory,
        WriteTime writeTime,
        @Nullable NewRun unconfiguredRun) {
    private static final Logger LOGGER = LoggerFactory.getLogger(RunSetup.class);
    private static final Duration MAX_REMOVAL_TIMEOUT = Duration.ofSeconds(10);
    private static final long MAX_START_UP_NANOS = Duration.ofSeconds(30).toNanos();
    private static final int REMOVAL_TIME_DIVISOR = 10;
    /** The directory, round 0 and the output take up to this multiple of the time of the draft, in cold code under any load. */
    private static final int FALLBACK_DRAFT_FACTOR = 3;

    /** Implements {@code Run.create}. */
    public static RunSetup createRun(Workload workload, Path outputDirectory, SolveSettings options)
            throws IOException {
        try (PreparedRun run = prepareRun(workload, outputDirectory, options)) {
            return run.createDirectory();
        }
    }

    /** Takes the steps of {@link #createRun} that write nothing. */
    public static PreparedRun prepareRun(Workload workload, Path outputDirectory, SolveSettings options)
            throws IOException {
        long startNanos = System.nanoTime() - options.elapsedTime().toNanos();
        long startUnixMillis =
                System.currentTimeMillis() - options.elapsedTime().toMillis();
        long deadlineMillis = startUnixMillis
                + options.deadline().orElse(SolveOptions.DEFAULT_DEADLINE).toMillis();
        JavaCommand.checkVectorModule();
        options.moveLimits().checkWorkload(workload);
        if (options.maxHosts().isPresent() && workload.getObjectiveUnit().isCost()) {
            throw new BadInputException("max-hosts asks for a number of hosts, so it excludes --minimize cost.");
        }
        OutputDirectory.checkAvailable(outputDirectory);
        Backend backend = options.backendSelector().selectBackend(Backend.createDefault());
        if (backend instanceof Backend.Cluster) {
            // A caller of the Java API would otherwise load round 0 and the writers inside the reserve before its
            // deadline.
            WarmUp.startOutput();
        }
        return createWithClient(backend, client -> {
            // Without the start-up time, since a new run has no round to collect.
            Deadline connectDeadline = AttachWindow.createConnectDeadline(Duration.ZERO);
            // The client connects meanwhile.
            long draftStartNanos = System.nanoTime();
            NewRun newRun = NewRun.create(workload, options, deadlineMillis);
            long draftNanos = System.nanoTime() - draftStartNanos;
            RunFile runFile = null;
            if (client != null) {
                // Before the directory exists, so that wrong credentials or a refused run leave nothing behind.
                Deadline search = StagingSchedule.selectLatestSearchEnd(RunDeadlines.create(
                        deadlineMillis + measureClockStep(startNanos, startUnixMillis), workload, Duration.ZERO));
                // The first connection runs about as much cold code as the start-up, which shows this machine's load.
                Deadline probe = ClusterExecution.createProbeDeadline()
                        .offset(Math.min(System.nanoTime() - startNanos, MAX_START_UP_NANOS), NANOSECONDS);
                Deadline timeout = options.clusterRequired()
                        ? search
                        : ClusterExecution.selectFallbackTime(search)
                                .minimum(probe)
                                .minimum(search.offset(-FALLBACK_DRAFT_FACTOR * draftNanos, NANOSECONDS));
                try {
                    if (options.clusterRequired() || !timeout.isExpired()) {
                        runFile = newRun.configureForCluster((Backend.Cluster) backend, client, timeout);
                    }
                } catch (ClusterUnreachableException e) {
                    if (options.clusterRequired()) {
                        throw e;
                    }
                }
            }
            NewRun unconfiguredRun = client != null && runFile == null ? newRun : null;
            RunFile initialRunFile = runFile == null ? newRun.configureWithoutLeader(backend) : runFile;
            return new PreparedRun(client, () -> {
                // With the waits for permits, which show the load from the other runs of this process.
                long writeStartNanos = client == null
                        ? draftStartNanos
                        : System.nanoTime() - (unconfiguredRun == null ? 0 : draftNanos);
                try (CpuPermit unused = newRun.acquirePermit()) {
                    List<Long> stepEndNanos = new ArrayList<>();
                    OutputDirectory directory = OutputDirectory.createRun(
                            outputDirectory, initialRunFile, () -> stepEndNanos.add(System.nanoTime()));
                    stepEndNanos.add(System.nanoTime());
                    return new RunSetup(
                            workload,
                            initialRunFile,
                            backend,
                            StartMode.CREATE,
                            startNanos,
                            startUnixMillis,
                            connectDeadline,
                            client,
                            directory,
                            new WriteTime(writeStartNanos, stepEndNanos),
                            unconfiguredRun);
                }
            });
        });
    }

    /** Implements {@code Run.open}. */
    public static RunSetup openRun(Path outputDirectory, SolveSettings options) throws IOException {
        long startNanos = System.nanoTime() - options.elapsedTime().toNanos();
        long startUnixMillis =
                System.currentTimeMillis() - options.elapsedTime().toMillis();
        Optional<Long> deadlineMillis = options.deadline().map(deadline -> startUnixMillis + deadline.toMillis());
        JavaCommand.checkVectorModule();
        DirectoryStatus status = DirectoryStatus.readStatus(outputDirectory);
        RunDefinition definition = status.runFile().getDefinition();
        StoredProof.checkResumable(outputDirectory, status);
        Backend selected = options.backendSelector().selectBackend(Backend.readSettings(status.runFile()));
        Backend backend = StoredProof.awaitsRevocation(outputDirectory) ? selectRepetitionBackend(selected) : selected;
        if (backend instanceof Backend.Cluster && !status.runFile().hasCluster()) {
            throw new BadInputException("The run in " + outputDirectory + " is not owned by a cluster, so it cannot be"
                    + " resumed on one.");
        }
        RunFile.Builder builder = status.runFile().toBuilder();
        // Other addresses or credentials are stored only once that cluster has the run.
        if (!(backend instanceof Backend.Cluster)) {
            var unused = backend.writeSettings(builder);
        }
        options.maxGap().ifPresent(builder::setMaxGap);
        if (deadlineMillis.isPresent()) {
            builder.setSiteReserveMillis(options.siteReserve().toMillis());
        }
        SettingsChanges.removeExpiredDeadlines(builder, System.currentTimeMillis());
        SettingsChange change = SettingsChanges.createChange(status, options, deadlineMillis);
        if (builder.getUnsentChangesCount() > 0 || !change.equals(SettingsChange.getDefaultInstance())) {
            builder.addUnsentChanges(change.toBuilder().setResumeId(ClusterResumption.createResumeId()));
        }
        List<SettingsChange> changes = builder.getUnsentChangesList();
        SettingsChanges.applyChanges(builder, RunFiles.getLimits(status.runFile()), changes);
        StartMode mode =
                SettingsChanges.changesDeadline(changes) ? StartMode.RESUME_WITH_NEW_DEADLINE : StartMode.RESUME;
        return createWithClient(backend, client -> {
            Deadline connectDeadline =
                    AttachWindow.createConnectDeadline(Duration.ofNanos(System.nanoTime() - startNanos));
            Workload workload = parseWorkload(definition);
            long knownDeadlineMillis = builder.getDeadlineUnixMillis();
            if (client == null) {
                builder.clearUnsentChanges();
            } else if (mode == StartMode.RESUME
                    && status.stop().filter(RunSetup::isFinal).isEmpty()) {
                Duration startUpTime = Duration.ofNanos(System.nanoTime() - startNanos);
                long startMillis = System.currentTimeMillis() - startUpTime.toMillis();
                adoptLaterDeadline(builder, client, workload, startUpTime);
                if (!RunDeadlines.isAttainable(builder.getDeadlineUnixMillis() - startMillis, startUpTime)) {
                    // Round 0 would be late too. After the deadline, the command has the time to collect all rounds.
                    Uninterruptibles.sleepUninterruptibly(
                            builder.getDeadlineUnixMillis() + 1 - System.currentTimeMillis(), MILLISECONDS);
                }
            }
            RunFile runFile = builder.build();
            WriteTime writeTime = WriteTime.probeDirectory(outputDirectory, Ticker.systemTicker());
            OutputDirectory directory = OutputDirectory.openRun(outputDirectory, status.runFile(), runFile);
            SlurmBackends.removeAbandonedJobs(directory, status.runFile(), selectRemovalTimeout(runFile));
            StartMode startMode =
                    runFile.getDeadlineUnixMillis() == knownDeadlineMillis ? mode : StartMode.RESUME_WITH_NEW_DEADLINE;
            return new RunSetup(
                    workload,
                    runFile,
                    backend,
                    startMode,
                    startNanos,
                    startUnixMillis,
                    connectDeadline,
                    client,
                    directory,
                    writeTime,
                    null);
        });
    }

    /** A cluster keeps the refuted claim in its run, and any of its workers may be the faulty one. */
    private static Backend selectRepetitionBackend(Backend backend) {
        return backend instanceof Backend.Cluster ? Backend.createDefault() : backend;
    }

    /** Returns the setup of a resume in the same open directory, after a result that has refuted the bound. */
    public RunSetup createRepetition() throws IOException {
        Backend newBackend = selectRepetitionBackend(backend);
        RunFile newRunFile = newBackend
                .writeSettings(directory.getRunFile().toBuilder())
                .clearUnsentChanges()
                .build();
        directory.writeRunFile(newRunFile);
        directory.getRoundLog().reopenLog();
        long nowNanos = System.nanoTime();
        return new RunSetup(
                workload,
                newRunFile,
                newBackend,
                StartMode.RESUME,
                nowNanos,
                startUnixMillis + NANOSECONDS.toMillis(nowNanos - startNanos),
                connectDeadline,
                null,
                directory,
                writeTime,
                null);
    }

    /** A deadline that has passed can no longer be missed. */
    private static Duration selectRemovalTimeout(RunFile runFile) {
        Duration remainingTime = Duration.ofMillis(runFile.getDeadlineUnixMillis() - System.currentTimeMillis());
        return remainingTime.isNegative()
                ? MAX_REMOVAL_TIMEOUT
                : Comparators.min(MAX_REMOVAL_TIMEOUT, remainingTime.dividedBy(REMOVAL_TIME_DIVISOR));
    }

    private static boolean isFinal(Stop stop) {
        return stop.reason() == StopReason.OPTIMAL
                || stop.reason() == StopReason.TARGET_DECIDED
                || stop.reason() == StopReason.STALLED
                || stop.reason() == StopReason.MAX_MOVES
                || stop.reason() == StopReason.EXISTING_HOSTS
                || stop.reason() == StopReason.UNCHECKED_BOUND;
    }

    /** A resume in another directory of the run may have extended it. Keeps the deadline if the cluster does not respond. */
    private static void adoptLaterDeadline(
            RunFile.Builder runFile, ClusterClient client, Workload workload, Duration startUpTime) {
        Deadline cutoff = RunDeadlines.create(runFile.getDeadlineUnixMillis(), workload, startUpTime)
                .cutoff();
        Deadline timeout = ClusterExecution.createProbeDeadline();
        long nowMillis = System.currentTimeMillis();
        try {
            RunStatus status = client.getRunStatus(
                    runFile.getDefinition().getRunId(),
                    nowMillis > runFile.getDeadlineUnixMillis()
                            ? timeout
                            : timeout.minimum(ClusterExecution.selectFallbackTime(cutoff)));
            long searchEndMillis = nowMillis + status.getRemainingMillis();
            if (searchEndMillis > runFile.getDeadlineUnixMillis()) {
                runFile.setDeadlineUnixMillis(RunDeadlines.addReserve(searchEndMillis, workload, startUpTime))
                        .clearSiteReserveMillis();
            }
        } catch (IOException e) {
            // The execution repeats the call, and reports its failure.
            LOGGER.debug("Cannot read the deadline of the run", e);
        }
    }

    /** Returns the mode of an execution that starts now. */
    public StartMode selectExecutionMode() {
        return mode == StartMode.CREATE && OutputDirectory.wasSubmitted(directory.getPath())
                ? StartMode.SUBMITTED
                : mode;
    }

    public RunDeadlines createDeadlines() {
        return RunDeadlines.create(
                runFile.getDeadlineUnixMillis() + measureClockStep(startNanos, startUnixMillis),
                workload,
                Duration.ofNanos(System.nanoTime() - startNanos));
    }

    private interface Factory<T> {
        T createRun(@Nullable ClusterClient client) throws IOException;
    }

    /** Passes {@code factory} a client if {@code backend} is a cluster, and closes it if no run takes it over. */
    private static <T> T createWithClient(Backend backend, Factory<T> factory) throws IOException {
        if (!(backend instanceof Backend.Cluster cluster)) {
            return factory.createRun(null);
        }
        ClusterClient client = cluster.openClient();
        try {
            return factory.createRun(client);
        } catch (IOException | RuntimeException e) {
            client.close();
            throw e;
        }
    }

    /** Returns the milliseconds by which the wall clock has been set ahead since the command started. */
    private static long measureClockStep(long startNanos, long startUnixMillis) {
        return System.currentTimeMillis() - startUnixMillis - NANOSECONDS.toMillis(System.nanoTime() - startNanos);
    }

    public static Workload parseWorkload(RunDefinition definition) {
        return InstanceJson.parseWorkload(definition.getAttachment().toByteArray());
    }
}
