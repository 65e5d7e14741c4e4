package io.roundpack.output;

import com.google.common.base.Ascii;
import io.roundpack.check.CheckedBound;
import io.roundpack.engine.RoundReport;
import io.roundpack.engine.RunStop;
import io.roundpack.engine.StopReason;
import io.roundpack.output.proto.BoundRecord;
import io.roundpack.output.proto.ResultRecord;
import io.roundpack.store.AtomicFiles;
import io.roundpack.store.ChecksummedFiles;
import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;

/** Reads result.pb, the state from which the result files were written. */
final class StoredResult {
    static final String FILE_NAME = "result.pb";

    private StoredResult() {}

    /** Returns nothing unless the result files are complete. The record of a result of version 0.1.0 has no plans. */
    static Optional<ResultRecord> readRecord(Path directory) throws IOException {
        Path jsonFile = directory.resolve(ResultFiles.RESULT_FILE_NAME);
        if (Files.notExists(jsonFile)) {
            return Optional.empty();
        }
        Path file = directory.resolve(FILE_NAME);
        return Files.exists(file)
                ? Optional.of(readRecordFile(file))
                : Optional.of(Json.readObjectOrEmpty(jsonFile))
                        .filter(fields -> !requiresRecord(fields))
                        .flatMap(StoredResult::convertJson);
    }

    private static ResultRecord readRecordFile(Path file) throws IOException {
        try {
            return ChecksummedFiles.readMessage(file, ResultRecord.parser());
        } catch (FileSystemException e) {
            throw e;
        } catch (IOException e) {
            throw new IOException(e.getMessage() + ". To repair " + FILE_NAME + ", delete it, and resume the run.", e);
        }
    }

    /** Returns nothing unless the result files describe {@code lastRound}. */
    static Optional<ResultRecord> readRecord(Path directory, Optional<RoundReport> lastRound) throws IOException {
        return readRecord(directory)
                .filter(record -> lastRound.isPresent()
                        && record.getRound() == lastRound.get().round());
    }

    /** Returns nothing for a result of a release before 0.3.0, which checked no bound. */
    static Optional<CheckedBound> findBound(ResultRecord record) {
        BoundRecord bound = record.getBound();
        return record.hasBound()
                ? Optional.of(new CheckedBound(
                        bound.getHostCount(),
                        CheckedBound.Status.valueOf(bound.getStatus()),
                        bound.getDefect(),
                        Duration.ofNanos(bound.getCheckNanos()),
                        bound.getMoveProofOwed()))
                : Optional.empty();
    }

    static BoundRecord encodeBound(CheckedBound bound) {
        return BoundRecord.newBuilder()
                .setHostCount(bound.hostCount())
                .setStatus(bound.status().name())
                .setDefect(bound.defect())
                .setCheckNanos(bound.checkTime().toNanos())
                .setMoveProofOwed(bound.isMoveProofOwed())
                .build();
    }

    /** Returns the record of the last result that was written, even if a crash has left its files incomplete. */
    static Optional<ResultRecord> readLastRecord(Path directory) throws IOException {
        Path file = directory.resolve(FILE_NAME);
        return Files.exists(file) ? Optional.of(readRecordFile(file)) : readRecord(directory);
    }

    static Optional<CheckedBound> readLastBound(Path directory) throws IOException {
        return readLastRecord(directory).flatMap(StoredResult::findBound);
    }

    /**
     * Returns {@code bound}, or the higher one that the last result in {@code directory} has proved. A bound for rounded
     * demands falls to the arithmetic one if its check fails or runs out of time.
     */
    static BoundRecord retainProvedBound(Path directory, BoundRecord bound) throws IOException {
        String passed = CheckedBound.Status.PASSED.name();
        return readLastRecord(directory)
                .filter(earlier -> bound.getStatus().equals(passed)
                        && earlier.getBound().getStatus().equals(passed)
                        && earlier.getBound().getHostCount() > bound.getHostCount())
                .map(earlier -> bound.toBuilder()
                        .setHostCount(earlier.getBound().getHostCount())
                        .setRound(getBoundRound(earlier))
                        .build())
                .orElse(bound);
    }

    /** Returns {@code bound}, with no owed proof of the moves if the last result in {@code directory} has that of {@code round}. */
    static CheckedBound retainMoveProof(Path directory, int round, CheckedBound bound) throws IOException {
        boolean isProved = readLastRecord(directory)
                .filter(earlier -> earlier.getRound() == round)
                .flatMap(StoredResult::findBound)
                .filter(earlier -> earlier.getMoveStatus() == CheckedBound.Status.PASSED)
                .isPresent();
        return isProved ? bound.withMoveProofOwed(false) : bound;
    }

    /** Returns the round whose claims prove the bound of {@code record}. */
    static int getBoundRound(ResultRecord record) {
        return record.getBound().hasRound() ? record.getBound().getRound() : record.getRound();
    }

    static Stop getStop(ResultRecord record) {
        return new Stop(record.getStop().getReason(), record.getCause());
    }

    /** Returns the fields of result.json if its result.pb is lost, and otherwise none. */
    static Map<String, Object> readOrphanedFields(Path directory) throws IOException {
        Path jsonFile = directory.resolve(ResultFiles.RESULT_FILE_NAME);
        if (Files.notExists(jsonFile) || Files.exists(directory.resolve(FILE_NAME))) {
            return Map.of();
        }
        Map<String, Object> fields = Json.readObjectOrEmpty(jsonFile);
        return requiresRecord(fields) ? fields : Map.of();
    }

    /** Returns the stop of the last result, if it describes {@code round} and records which command cancelled the run. */
    static Optional<Stop> readCancellation(Path directory, int round) throws IOException {
        Map<String, Object> fields = readOrphanedFields(directory);
        // Releases before 0.3.0 wrote no outcome, no bound, and the same stop for every cancellation.
        return (fields.containsKey("outcome")
                        ? convertJson(fields)
                        : readLastRecord(directory).filter(ResultRecord::hasBound))
                .filter(record -> record.getRound() == round)
                .map(StoredResult::getStop)
                .filter(stop -> stop.reason() == StopReason.CANCELLED);
    }

    /** Writes result.pb for a result of version 0.1.0, whose only record is result.json. A replacement deletes that first. */
    static void writeConvertedRecord(Path directory) throws IOException {
        Path file = directory.resolve(FILE_NAME);
        Optional<ResultRecord> record = Files.exists(file) ? Optional.empty() : readRecord(directory);
        if (record.isPresent()) {
            AtomicFiles.updateFile(
                    file, ChecksummedFiles.encodeMessage(record.get()).toByteArray());
        }
    }

    /** Version 0.1.0 wrote no result.pb, no outcome and no ordered moves. */
    private static boolean requiresRecord(Map<String, Object> fields) {
        return fields.containsKey("outcome") || fields.containsKey("migration_steps");
    }

    private static Optional<ResultRecord> convertJson(Map<String, Object> fields) {
        if (fields.get("rounds") instanceof Integer round
                && fields.get("hosts") instanceof Integer hostCount
                && fields.get("stop_reason") instanceof String reason
                && fields.get("cause") instanceof String cause
                && fields.get("wall_seconds") instanceof Number seconds) {
            return Optional.of(ResultRecord.newBuilder()
                    .setRound(round)
                    .setHostCount(hostCount)
                    .setStop(RunStop.newBuilder().setReason(StopReason.valueOf(Ascii.toUpperCase(reason))))
                    .setCause(cause)
                    .setWallNanos(Math.round(seconds.doubleValue() * 1e9))
                    .build());
        }
        return Optional.empty();
    }
}
