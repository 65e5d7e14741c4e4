package io.roundpack.result;

import static io.roundpack.verifier.VerificationException.checkCondition;

import com.google.common.io.MoreFiles;
import io.roundpack.check.CheckedBound;
import io.roundpack.output.OutputDirectory;
import io.roundpack.output.Stop;
import io.roundpack.output.proto.ResultRecord;
import io.roundpack.result.legacy.LegacyResultImporter;
import io.roundpack.store.AtomicFiles;
import io.roundpack.store.ChecksummedFiles;
import io.roundpack.store.FileTransaction;
import io.roundpack.verifier.VerificationException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The results of a directory: one immutable file in store/ for each, of which the last is the current one. result.pb
 * is a copy of that one, so that the loss of either changes no plan.
 */
public final class ResultStore {
    public static final String COPY_FILE_NAME = "result.pb";

    private static final Pattern FILE_NAME_PATTERN = Pattern.compile("result-([0-9]{8})\\.pb");

    private ResultStore() {}

    /** Returns the current record. That of a release up to 0.7.0 has index 0, and may lack its plans. */
    public static Optional<ResultRecord> readRecord(Path directory) throws IOException {
        int lastIndex = findLastIndex(directory);
        Optional<ResultRecord> copy = readCopy(directory).filter(record -> record.getIndex() > 0);
        if (copy.isPresent() && copy.get().getIndex() > lastIndex) {
            return copy;
        } else if (lastIndex == 0) {
            return LegacyResultImporter.readRecord(directory);
        }
        try {
            return Optional.of(ChecksummedFiles.readMessage(getFile(directory, lastIndex), ResultRecord.parser()));
        } catch (IOException e) {
            return Optional.of(copy.filter(record -> record.getIndex() == lastIndex)
                    .orElseThrow(() -> new IOException(
                            e.getMessage() + ". Restore that file, or fetch the run into another directory.", e)));
        }
    }

    /** Returns the record with {@code index}, which is at least 1, unless its file is lost. */
    static Optional<ResultRecord> findRecord(Path directory, int index) throws IOException {
        Path file = getFile(directory, index);
        return Files.exists(file)
                ? Optional.of(ChecksummedFiles.readMessage(file, ResultRecord.parser()))
                : Optional.empty();
    }

    /** Returns the verdict on the bound of the current result. */
    static Optional<CheckedBound> readBound(Path directory) throws IOException {
        return readRecord(directory).filter(ResultRecord::hasBound).map(DeliveredResult::getBound);
    }

    /** Returns why the command that wrote the current result stopped, even if later rounds have been committed. */
    public static Optional<Stop> readStop(Path directory) throws IOException {
        return readRecord(directory).map(DeliveredResult::getStop);
    }

    /** Stages both files of {@code record}, and returns whether it is new. */
    static boolean stageRecord(FileTransaction transaction, Path directory, ResultRecord record) throws IOException {
        Path file = getFile(directory, record.getIndex());
        boolean isNew = Files.notExists(file);
        byte[] content = ChecksummedFiles.encodeMessage(record).toByteArray();
        transaction.stageFile(file, content);
        transaction.stageFile(directory.resolve(COPY_FILE_NAME), content);
        return isNew;
    }

    /** Throws {@link VerificationException} unless both files of {@code record} are intact. */
    static void auditRecord(Path directory, ResultRecord record) {
        byte[] content = ChecksummedFiles.encodeMessage(record).toByteArray();
        for (Path file : List.of(getFile(directory, record.getIndex()), directory.resolve(COPY_FILE_NAME))) {
            checkCondition(
                    AtomicFiles.hasContent(file, content), "%s is missing or damaged", directory.relativize(file));
        }
    }

    private static Optional<ResultRecord> readCopy(Path directory) {
        try {
            return Optional.of(ChecksummedFiles.readMessage(directory.resolve(COPY_FILE_NAME), ResultRecord.parser()));
        } catch (IOException e) {
            // The next publication writes it again.
            return Optional.empty();
        }
    }

    private static int findLastIndex(Path directory) throws IOException {
        Path store = directory.resolve(OutputDirectory.STORE_NAME);
        int lastIndex = 0;
        for (Path file : Files.isDirectory(store) ? MoreFiles.listFiles(store) : List.<Path>of()) {
            Matcher matcher = FILE_NAME_PATTERN.matcher(String.valueOf(file.getFileName()));
            // A transaction that has not committed leaves a link without a target.
            if (matcher.matches() && !Files.notExists(file)) {
                lastIndex = Math.max(lastIndex, Integer.parseInt(matcher.group(1)));
            }
        }
        return lastIndex;
    }

    private static Path getFile(Path directory, int index) {
        return directory
                .resolve(OutputDirectory.STORE_NAME)
                .resolve(String.format(Locale.ROOT, "result-%08d.pb", index));
    }
}
