package io.roundpack.output;

import io.roundpack.check.CheckedBound;
import io.roundpack.engine.StopReason;
import io.roundpack.output.proto.ResultRecord;
import io.roundpack.store.AtomicFiles;
import io.roundpack.store.StagedFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Writes the result and run.pb of a locked directory. A deferred write stays staged until {@link #replaceFiles}, so a command that
 * fails or is killed before that has not changed the files.
 */
public final class PendingFiles {
    private final Path directory;
    private final DirectoryLock lock;

    // Guarded by this.
    private boolean defersResult;
    private boolean defersRunFile;
    private @Nullable StagedFiles stagedRunFile;
    private @Nullable StagedResult stagedResult;

    private record StagedResult(ResultRecord record, StagedFiles files) {}

    interface FileStager {
        void stageFiles(StagedFiles files) throws IOException;
    }

    PendingFiles(Path directory, DirectoryLock lock) {
        this.directory = directory;
        this.lock = lock;
    }

    /** Defers every later result, except one that refutes the bound. */
    public synchronized void deferResult() {
        defersResult = true;
    }

    public synchronized void deferRunFile() {
        defersRunFile = true;
    }

    synchronized void writeRunFile(byte[] content) throws IOException {
        if (defersRunFile) {
            discardRunFile();
            stagedRunFile = stageFiles(OutputDirectory.RUN_FILE_NAME, content, files -> {});
        } else {
            lock.runWrite(() -> AtomicFiles.updateFile(directory.resolve(OutputDirectory.RUN_FILE_NAME), content));
        }
    }

    /** {@code stager} adds all files but result.json, whose content is {@code json}. */
    synchronized void writeResult(ResultRecord record, byte[] json, FileStager stager) throws IOException {
        discardResult();
        StagedFiles files = stageFiles(ResultFiles.RESULT_FILE_NAME, json, stager);
        if (defersResult && !record.getBound().getStatus().equals(CheckedBound.Status.FAILED.name())) {
            stagedResult = new StagedResult(record, files);
            return;
        }
        try (files) {
            preserveRecord();
            lock.runWrite(files::publishFiles);
        }
    }

    /** The placement of release 0.1.0 must have a record throughout the replacement. */
    private void preserveRecord() throws IOException {
        if (Files.notExists(directory.resolve(StoredResult.FILE_NAME))
                && Files.exists(directory.resolve(ResultFiles.RESULT_FILE_NAME))) {
            lock.runWrite(() -> StoredResult.writeConvertedRecord(directory));
        }
    }

    private StagedFiles stageFiles(String markerName, byte[] markerContent, FileStager stager) throws IOException {
        lock.checkHeld();
        StagedFiles files = new StagedFiles(directory, markerName, markerContent);
        try {
            stager.stageFiles(files);
            files.finishStaging();
            return files;
        } catch (IOException | RuntimeException e) {
            try (files) {
                throw e;
            }
        }
    }

    /** Returns the record of the deferred result, or else of the last one that was written. */
    synchronized Optional<ResultRecord> readRecord() throws IOException {
        return stagedResult == null ? StoredResult.readLastRecord(directory) : Optional.of(stagedResult.record());
    }

    /** Returns whether the deferred result, or else the published one, states a failure. */
    public boolean hasFailedResult() throws IOException {
        return readRecord()
                .filter(record -> record.getStop().getReason() == StopReason.FAILED)
                .isPresent();
    }

    /** Returns the path of the content that the result file {@code file} has after {@link #replaceFiles}. */
    public synchronized Path resolveContent(Path file) {
        return stagedResult == null ? file : stagedResult.files().resolveContent(file);
    }

    /** Applies the deferred writes, and defers no later one. Call it within {@link StagedFiles#runPublication}. */
    public synchronized void replaceFiles() throws IOException {
        if (stagedResult != null) {
            preserveRecord();
        }
        if (stagedRunFile != null) {
            lock.runWrite(stagedRunFile::replaceFiles);
        }
        if (stagedResult != null) {
            lock.runWrite(stagedResult.files()::replaceFiles);
        }
        stagedRunFile = null;
        stagedResult = null;
        defersRunFile = false;
        defersResult = false;
    }

    public synchronized void discardFiles() throws IOException {
        discardRunFile();
        discardResult();
    }

    private void discardRunFile() throws IOException {
        if (stagedRunFile != null) {
            stagedRunFile.close();
            stagedRunFile = null;
        }
    }

    private void discardResult() throws IOException {
        if (stagedResult != null) {
            stagedResult.files().close();
            stagedResult = null;
        }
    }
}
