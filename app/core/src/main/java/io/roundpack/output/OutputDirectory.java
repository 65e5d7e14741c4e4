package io.roundpack.output;

import com.google.common.io.MoreFiles;
import com.google.protobuf.ByteString;
import io.roundpack.formats.output.ApplyResult;
import io.roundpack.formats.output.InstanceJson;
import io.roundpack.formats.output.SiteIndex;
import io.roundpack.model.BadInputException;
import io.roundpack.model.ObjectiveUnit;
import io.roundpack.output.proto.RunFile;
import io.roundpack.result.ResultFiles;
import io.roundpack.store.AtomicFiles;
import io.roundpack.store.ChecksummedFiles;
import io.roundpack.store.DirectoryRunStore;
import io.roundpack.store.FileTransaction;
import io.roundpack.store.RunStore;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.List;
import java.util.OptionalInt;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A locked output directory. It holds a run as soon as run.pb exists; every other file derives from it or the store. */
public final class OutputDirectory implements Closeable {
    public static final int FORMAT_VERSION = 1;
    public static final String STORE_NAME = "store";
    static final String RUN_FILE_NAME = "run.pb";
    private static final String SUBMISSION_MARKER_NAME = "submitted";

    private final Path path;
    private final DirectoryLock lock;

    private final RunStore store;
    private final RoundLog roundLog;
    private volatile RunFile runFile;

    /** Whether {@link #runFile} is written only together with the next result. */
    private volatile boolean isRunFileDeferred;

    /** {@code previous} is absent for a new run. */
    private OutputDirectory(Path path, @Nullable RunFile previous, RunFile runFile, Runnable stepListener)
            throws IOException {
        this.path = path;
        this.runFile = runFile;
        this.lock = DirectoryLock.acquireLock(path);

        try {
            if (previous == null) {
                checkNoRunFiles(path);
                writeRunFile(runFile);
            } else if (!readRunFile(path).equals(previous)) {
                throw new DirectoryBusyException(
                        "Another command has just changed the run in " + path + ". Repeat this one.");
            } else {
                checkNoUnfinishedApply(path);
                var unused = StoredRounds.readLastRound(path);
            }
            stepListener.run();
            store = new LockedRunStore(DirectoryRunStore.open(path.resolve(STORE_NAME)), lock);
            stepListener.run();
            // It audits the store, so a damaged run is refused before its settings change.
            roundLog = new RoundLog(
                    path,
                    lock,
                    store,
                    StoredRounds.countReportedRounds(path),
                    ObjectiveUnit.parseCostUnit(runFile.getDefinition().getCostUnit()));
            stepListener.run();
            writeRunFile(runFile);
            // In a new run, the next write syncs the entries of this directory and of rounds.jsonl.
            AtomicFiles.createUnsyncedDirectory(getLogDirectory(path));
            AtomicFiles.updateFile(
                    path.resolve(InstanceJson.FILE_NAME),
                    runFile.getDefinition().getAttachment().toByteArray());
        } catch (IOException | RuntimeException e) {
            lock.close();
            throw e;
        }
    }

    /** Creates a run in {@code path}, which may exist if it has no file that a run would overwrite. */
    public static OutputDirectory createRun(Path path, RunFile runFile) throws IOException {
        return createRun(path, runFile, () -> {});
    }

    /** As {@link #createRun(Path, RunFile)}, and calls {@code stepListener} between its steps, each of a few fsyncs. */
    public static OutputDirectory createRun(Path path, RunFile runFile, Runnable stepListener) throws IOException {
        checkAvailable(path);
        AtomicFiles.createDirectories(path);
        stepListener.run();
        return new OutputDirectory(path, null, runFile, stepListener);
    }

    /** Opens the run in {@code path} and replaces its settings with those of {@code runFile}. */
    public static OutputDirectory openRun(Path path, RunFile runFile) throws IOException {
        return openRun(path, readRunFile(path), runFile);
    }

    /** As {@link #openRun(Path, RunFile)}, but throws unless run.pb still is {@code previous}, the source of {@code runFile}. */
    public static OutputDirectory openRun(Path path, RunFile previous, RunFile runFile) throws IOException {
        return new OutputDirectory(path, previous, runFile, () -> {});
    }

    /** Throws what {@link #createRun} would throw for a directory that is in use, without writing anything. */
    public static void checkAvailable(Path path) throws IOException {
        if (Files.isDirectory(path)) {
            if (DirectoryLock.isLocked(path)) {
                throw DirectoryLock.createLockedException(path);
            }
            checkNoRunFiles(path);
        } else if (Files.exists(path, LinkOption.NOFOLLOW_LINKS)) {
            throw new BadInputException("The output directory " + path + " exists and is not a directory.");
        }
    }

    public static boolean holdsRun(Path path) {
        return Files.exists(path.resolve(RUN_FILE_NAME));
    }

    /** Records that a cluster has stored the run. */
    public void recordSubmission() throws IOException {
        if (!wasSubmitted(path)) {
            lock.runWrite(() -> AtomicFiles.createFile(path.resolve(SUBMISSION_MARKER_NAME), ByteString.EMPTY));
        }
    }

    public static boolean wasSubmitted(Path path) {
        return Files.exists(path.resolve(SUBMISSION_MARKER_NAME));
    }

    /** Deletes a run that has no round and that no cluster has had. Does nothing to any other directory. */
    public static void deleteIfUnstarted(Path path) throws IOException {
        if (!holdsRun(path)
                || wasSubmitted(path)
                || DirectoryLock.isLocked(path)
                || StoredRounds.readLastRound(path).isPresent()) {
            return;
        }
        // The reverse order of their creation, so that this method can be repeated after a crash.
        Files.deleteIfExists(path.resolve(RoundLog.FILE_NAME));
        for (Path file : MoreFiles.listFiles(path)) {
            if (!file.endsWith(RUN_FILE_NAME)) {
                MoreFiles.deleteRecursively(file);
            }
        }
        MoreFiles.deleteRecursively(path);
    }

    public static RunFile readRunFile(Path path) throws IOException {
        Path file = path.resolve(RUN_FILE_NAME);
        if (SiteIndex.holdsFleet(path)) {
            throw new BadInputException(path + " holds a run for each of several clusters, in "
                    + path.resolve(SiteIndex.RUNS_DIRECTORY_NAME) + ". Name one of those, or use FleetRun.");
        }
        if (Files.notExists(file) || Files.isRegularFile(path)) {
            throw new BadInputException(path + " holds no run: " + file + " does not exist.");
        }
        RunFile runFile = ChecksummedFiles.readMessage(file, RunFile.parser());
        if (runFile.getFormatVersion() != FORMAT_VERSION) {
            throw new IOException(
                    file + " has format version " + runFile.getFormatVersion() + ", expected " + FORMAT_VERSION + ".");
        }
        return runFile;
    }

    public static Path getLogDirectory(Path path) {
        return path.resolve("logs");
    }

    /** Returns the log of the commands that worked on the run in {@code path}. */
    public static Path getLogFile(Path path) {
        return getLogDirectory(path).resolve("roundpack.log");
    }

    /** Replaces run.pb. The attachment must not change, nor the spec once a round is committed. */
    public void writeRunFile(RunFile runFile) throws IOException {
        lock.runWrite(() -> AtomicFiles.updateFile(
                path.resolve(RUN_FILE_NAME),
                ChecksummedFiles.encodeMessage(runFile).toByteArray()));
        this.runFile = runFile;
    }

    /** As {@link #writeRunFile}, but run.pb changes only when the next result is published. */
    public void deferRunFile(RunFile runFile) {
        this.runFile = runFile;
        isRunFileDeferred = true;
    }

    public void stageRunFile(FileTransaction transaction) throws IOException {
        if (isRunFileDeferred) {
            transaction.stageFile(
                    path.resolve(RUN_FILE_NAME),
                    ChecksummedFiles.encodeMessage(runFile).toByteArray());
        }
    }

    public RunFile getRunFile() {
        return runFile;
    }

    /** Returns the run's limit on the gap. */
    public OptionalInt getMaxGap() {
        return runFile.hasMaxGap() ? OptionalInt.of(runFile.getMaxGap()) : OptionalInt.empty();
    }

    public Path getPath() {
        return path;
    }

    public RunStore getStore() {
        return store;
    }

    /** Throws if the directory has been closed, moved or deleted. Call it before a write by path. */
    public void checkLock() throws IOException {
        lock.checkHeld();
    }

    public void runWrite(DirectoryLock.Write write) throws IOException {
        lock.runWrite(write);
    }

    public RoundLog getRoundLog() {
        return roundLog;
    }

    @Override
    public void close() throws IOException {
        lock.close();
    }

    /** apply continues only the result that it has begun, and nothing else would enable its hosts again. */
    private static void checkNoUnfinishedApply(Path path) throws IOException {
        Path parent = path.toRealPath().resolve("../..").normalize();
        for (Path directory : SiteIndex.holdsFleet(parent) ? List.of(path, parent) : List.of(path)) {
            if (ApplyResult.isUnfinished(directory)) {
                throw new BadInputException("apply has not finished the result in " + directory
                        + ", which must therefore not change. Run that apply again to continue it.");
            }
        }
    }

    private static void checkNoRunFiles(Path path) {
        if (holdsRun(path) || SiteIndex.holdsFleet(path)) {
            throw new BadInputException("The output directory " + path
                    + " already holds a run, which is never overwritten. Resume it, or choose another directory.");
        }
        Stream.concat(
                        Stream.of(STORE_NAME, SUBMISSION_MARKER_NAME, InstanceJson.FILE_NAME, RoundLog.FILE_NAME),
                        ResultFiles.FILE_NAMES.stream())
                .filter(name -> Files.exists(path.resolve(name), LinkOption.NOFOLLOW_LINKS))
                .findFirst()
                .ifPresent(name -> {
                    throw new BadInputException("The output directory " + path + " already holds " + name
                            + ", which a run would overwrite. Choose another directory.");
                });
    }
}
