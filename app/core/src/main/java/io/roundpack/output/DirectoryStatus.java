package io.roundpack.output;

import io.roundpack.check.CheckedBound;
import io.roundpack.engine.RoundReport;
import io.roundpack.formats.output.ApplyResult;
import io.roundpack.formats.output.InstanceJson;
import io.roundpack.model.Workload;
import io.roundpack.output.proto.ResultRecord;
import io.roundpack.output.proto.RunFile;
import io.roundpack.result.ClaimLimits;
import io.roundpack.result.DeliveredResult;
import io.roundpack.result.ResultFiles;
import io.roundpack.result.ResultStore;
import io.roundpack.service.proto.RunDefinition;
import io.roundpack.verifier.output.ArithmeticBound;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;

/**
 * A snapshot of an output directory.
 *
 * @param locked whether a command that may change the result is using the directory
 * @param lastRound the last committed round
 * @param hostCount the hosts of the result, or else of the last round if they are known
 * @param bound that of the result, or else what the last round claims for the exact demands
 * @param stop present if the result files describe the last round, or replaced its result at the deadline
 */
public record DirectoryStatus(
        RunFile runFile,
        boolean locked,
        Optional<RoundReport> lastRound,
        Optional<Integer> hostCount,
        Optional<CheckedBound> bound,
        Optional<Stop> stop) {

    /** Reads {@code directory} without locking or changing it. */
    public static DirectoryStatus readStatus(Path directory) throws IOException {
        RunFile runFile = OutputDirectory.readRunFile(directory);
        // Read first: a command that ends meanwhile must not appear to have died.
        Path applyDirectory = directory.resolve(ApplyResult.DIRECTORY_NAME);
        boolean locked = DirectoryLock.isLocked(directory)
                && !(Files.isDirectory(applyDirectory) && DirectoryLock.isLocked(applyDirectory));
        Optional<RoundReport> lastRound = StoredRounds.readLastRound(directory);
        // Without result.json, the next command must be one that writes it.
        Optional<ResultRecord> stored =
                locked || lastRound.isEmpty() || Files.notExists(directory.resolve(ResultFiles.RESULT_FILE_NAME))
                        ? Optional.empty()
                        : ResultStore.readRecord(directory)
                                .filter(record -> record.getRound()
                                                == lastRound.get().round()
                                        || DeliveredResult.getStop(record).isLateOutput());
        RunDefinition definition = ClaimLimits.completeDefinition(runFile.getDefinition());
        return new DirectoryStatus(
                runFile,
                locked,
                lastRound,
                stored.map(ResultRecord::getHostCount)
                        .or(() -> lastRound.flatMap(round -> ClaimLimits.findHostCount(
                                round, definition.getMovesLimited(), definition.getSharesLimits()))),
                stored.filter(ResultRecord::hasBound)
                        .map(DeliveredResult::getBound)
                        .or(() -> lastRound.map(round -> limitBound(runFile, round))),
                stored.map(DeliveredResult::getStop));
    }

    private static CheckedBound limitBound(RunFile runFile, RoundReport round) {
        Workload workload = InstanceJson.parseWorkload(
                runFile.getDefinition().getAttachment().toByteArray());
        return CheckedBound.createUnchecked(ArithmeticBound.limitBound(workload, round.lowerBound()));
    }
}
