package io.roundpack.apply;

import static com.google.common.base.Preconditions.checkState;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import com.google.common.io.Closer;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.roundpack.drivers.PlatformDriver;
import io.roundpack.formats.output.ApplyResult;
import io.roundpack.formats.output.SiteIndex;
import io.roundpack.model.BadInputException;
import io.roundpack.output.DirectoryBusyException;
import io.roundpack.output.DirectoryLock;
import io.roundpack.output.OutputDirectory;
import io.roundpack.report.AppliedReport;
import io.roundpack.result.VerifiedResult;
import io.roundpack.store.AtomicFiles;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** The execution of the plan in an output directory. See docs/apply.md. */
public final class Application implements Closeable {
    private final Path directory;
    private final boolean isDryRun;
    private final Closer resources;
    private final BoundResults results;
    private final List<HostClusterExecution> clusters = new ArrayList<>();
    private final EventLoop loop;
    private final Instant startTime;
    private final List<DirectoryLock> locks = new ArrayList<>();
    /** By the id of its result, the directory of each executable cluster, if {@link #directory} holds several. */
    private final Map<String, Path> clusterDirectories;

    private boolean hasStarted;

    private Application(Path directory, PlatformDriver driver, ApplyOptions options, Closer resources)
            throws IOException {
        this.directory = directory;
        this.resources = resources;
        isDryRun = options.isDryRun;
        List<Path> runDirectories = SiteIndex.findRunDirectories(directory);
        for (Path runDirectory : runDirectories) {
            // Rejects a directory that holds no run, before a lock is created in it.
            var unused = OutputDirectory.readRunFile(runDirectory);
        }
        if (!isDryRun) {
            acquireLocks(runDirectories, driver, options);
        }
        results = BoundResults.readResults(directory);
        clusterDirectories = SiteIndex.holdsFleet(directory) ? results.directoriesById() : Map.of();
        List<ApplyEvent> events = Journal.readEvents(getJournalFile());
        startTime = events.isEmpty() ? Instant.now() : events.get(0).time();
        Replanner replanner = new Replanner(getStateDirectory().resolve("plans"), options);
        Scheduler scheduler = options.schedulerFactory.get();
        HostClusterExecution.Context context =
                new HostClusterExecution.Context(options, results.usesIds(), driver.controlsPower(), scheduler);
        for (VerifiedResult result : results.executableResults()) {
            String name = HostClusterExecution.getClusterName(result);
            clusters.add(new HostClusterExecution(
                    result,
                    events.stream()
                            .filter(event -> event.cluster().equals(name))
                            .toList(),
                    replanner,
                    context));
        }
        Path scratchDirectory = Files.createTempDirectory("roundpack-apply-");
        resources.register(() -> MoreFiles.deleteRecursively(scratchDirectory, RecursiveDeleteOption.ALLOW_INSECURE));
        Platform platform = new DriverPlatform(
                driver,
                results.inventoryOptions(),
                scratchDirectory,
                new FailureFiles(getStateDirectory().resolve("failures")),
                options.selectTimeout(Duration.ZERO));
        loop = new EventLoop(
                clusters,
                isDryRun ? new DryRunPlatform(platform, results.usesIds()) : platform,
                replanner,
                results.maxMoves(),
                options,
                scheduler);
    }

    /**
     * Locks the directory and the platform, verifies the result and restores the state of an earlier execution. It does not call
     * the platform. The caller closes {@code driver} after this object.
     *
     * @throws BadInputException if the directory has no result, or not the one that its journal is bound to
     * @throws DirectoryBusyException if another command uses the directory, or another apply the platform
     */
    public static Application open(Path outputDirectory, PlatformDriver driver, ApplyOptions options)
            throws IOException {
        Closer resources = Closer.create();
        try {
            return new Application(outputDirectory, driver, options, resources);
        } catch (IOException | RuntimeException e) {
            resources.close();
            throw e;
        }
    }

    private void acquireLocks(List<Path> runDirectories, PlatformDriver driver, ApplyOptions options)
            throws IOException {
        if (SiteIndex.holdsFleet(directory)) {
            locks.add(resources.register(DirectoryLock.acquireLock(directory)));
        }
        for (Path runDirectory : runDirectories) {
            locks.add(resources.register(DirectoryLock.acquireLock(runDirectory)));
            // It shows status that the run is not being solved.
            Path stateDirectory = runDirectory.resolve(ApplyResult.DIRECTORY_NAME);
            AtomicFiles.createDirectories(stateDirectory);
            locks.add(resources.register(DirectoryLock.acquireLock(stateDirectory)));
        }
        Path platformDirectory = options.lockDirectory.resolve(
                Hashing.sha256().hashString(driver.getPlatformId(), UTF_8).toString());
        AtomicFiles.createDirectories(platformDirectory);
        try {
            locks.add(resources.register(DirectoryLock.acquireLock(platformDirectory)));
        } catch (DirectoryBusyException e) {
            throw createBusyException(driver);
        }
        resources.register(MachineLock.tryLock(options.machineLockFile, driver.getPlatformId())
                .orElseThrow(() -> createBusyException(driver)));
    }

    private static DirectoryBusyException createBusyException(PlatformDriver driver) {
        return new DirectoryBusyException("Another apply is acting on the platform " + driver.getPlatformId() + ".");
    }

    /**
     * Blocks until nothing more can be done, and returns what was done. Call it once.
     *
     * @throws IOException if the journal cannot be written. The running actions are then left to the next apply.
     * @throws InterruptedException with the same effect
     */
    public ApplyResult execute(ApplyListener listener) throws IOException, InterruptedException {
        checkState(!hasStarted, "execute has been called already.");
        hasStarted = true;
        if (isDryRun) {
            loop.runClusters(events -> {}, listener);
            return createResult();
        }
        AtomicFiles.createDirectories(getStateDirectory());
        Optional<ApplyResult> finalResult = loop.hasEnded() ? ApplyResult.readResult(directory) : Optional.empty();
        if (!loop.hasEnded()) {
            // After a kill, no file may describe the state before this execution.
            Files.deleteIfExists(ApplyResult.getFile(directory));
            AppliedReport.markUnfinished(directory);
            for (Path clusterDirectory : clusterDirectories.values()) {
                AppliedReport.markUnfinished(clusterDirectory);
            }
        }
        try (Journal journal = new Journal(getJournalFile())) {
            loop.runClusters(
                    events -> {
                        // With a lock file deleted, a second copy could start.
                        for (DirectoryLock lock : locks) {
                            lock.checkHeld();
                        }
                        journal.appendEvents(events);
                    },
                    listener);
        }
        ApplyResult newResult = createResult();
        ApplyResult result = finalResult
                .filter(stored -> stored.clusters().equals(newResult.clusters()))
                .orElse(newResult);
        writeResult(result);
        return result;
    }

    private void writeResult(ApplyResult result) throws IOException {
        for (ApplyResult.Cluster cluster : result.clusters()) {
            Path clusterDirectory = clusterDirectories.get(cluster.resultId());
            if (clusterDirectory != null) {
                AppliedReport.updateFile(
                        clusterDirectory, new ApplyResult(result.startTime(), result.endTime(), List.of(cluster)));
            }
        }
        AppliedReport.updateFile(directory, result);
        AtomicFiles.writeFile(
                ApplyResult.getFile(directory), result.formatDocument().getBytes(UTF_8));
    }

    private ApplyResult createResult() {
        List<ApplyResult.Cluster> parts = new ArrayList<>();
        clusters.forEach(cluster -> parts.add(cluster.createResult()));
        parts.addAll(results.otherClusters());
        return new ApplyResult(startTime, Instant.now(), parts);
    }

    /** From any thread: starts no further move or power-off. {@link #execute} returns once the running ones have ended. */
    public void cancel() {
        loop.cancel();
    }

    private Path getStateDirectory() {
        return directory.resolve(ApplyResult.DIRECTORY_NAME);
    }

    private Path getJournalFile() {
        return Journal.getFile(directory);
    }

    @Override
    public void close() throws IOException {
        resources.close();
    }
}
