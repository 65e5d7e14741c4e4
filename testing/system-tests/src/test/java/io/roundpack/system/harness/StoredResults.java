package io.roundpack.system.harness;

import com.google.common.io.MoreFiles;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.roundpack.check.CheckedBound;
import io.roundpack.formats.output.InstanceJson;
import io.roundpack.output.OutputDirectory;
import io.roundpack.output.RunResult;
import io.roundpack.output.Stop;
import io.roundpack.output.proto.ResultRecord;
import io.roundpack.output.proto.RunFile;
import io.roundpack.result.DeliveredResult;
import io.roundpack.result.Delivery;
import io.roundpack.result.ResultBuilder;
import io.roundpack.result.ResultFiles;
import io.roundpack.store.ChecksummedFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.OptionalInt;
import java.util.function.Consumer;

/** Reads and changes the result of an output directory that no command is using. */
public final class StoredResults {
    private StoredResults() {}

    private interface Operation<T> {
        T applyTo(ResultBuilder builder, ResultFiles files) throws IOException;
    }

    public static DeliveredResult readResult(Path directory) throws IOException {
        return openResults(directory, (builder, files) -> builder.readResult().orElseThrow());
    }

    /** Writes the result of the last round, as a command does that has {@code stop} and the verdict {@code bound}. */
    @CanIgnoreReturnValue
    public static RunResult writeResult(Path directory, Stop stop, CheckedBound bound) throws IOException {
        return openResults(
                directory,
                (builder, files) -> files.publishResult(
                        builder.buildResult(builder.preparePlan(Duration.ZERO), stop, bound, Duration.ZERO)));
    }

    /** Delivers the stored plan on {@code hostCount} hosts, or else the same one, as a command on several clusters does. */
    @CanIgnoreReturnValue
    public static RunResult reviseResult(Path directory, OptionalInt hostCount) throws IOException {
        return openResults(directory, (builder, files) -> {
            DeliveredResult base = builder.readResult().orElseThrow();
            return files.publishResult(Delivery.of(builder.reviseResult(
                    base,
                    base.record().getPlans(),
                    hostCount.orElse(base.record().getHostCount()))));
        });
    }

    /** Changes the current record, which then exists only as result.pb. */
    public static void editRecord(Path directory, Consumer<ResultRecord.Builder> edit) throws IOException {
        Path file = directory.resolve("result.pb");
        ResultRecord.Builder record = ChecksummedFiles.readMessage(file, ResultRecord.parser()).toBuilder();
        edit.accept(record);
        Files.write(file, ChecksummedFiles.encodeMessage(record.build()).toByteArray());
        for (Path stored : listRecordFiles(directory)) {
            Files.delete(stored);
        }
    }

    /** As {@link #editRecord}, and then writes all files for the changed record, with their hashes. */
    public static void forgeResult(Path directory, Consumer<ResultRecord.Builder> edit) throws IOException {
        editRecord(directory, edit);
        var unused = openResults(
                directory,
                (builder, files) ->
                        files.publishResult(Delivery.of(builder.readResult().orElseThrow())));
    }

    /** Returns the records in store/, oldest first. */
    public static List<Path> listRecordFiles(Path directory) throws IOException {
        return MoreFiles.listFiles(directory.resolve("store")).stream()
                .filter(file -> file.toString().endsWith(".pb"))
                .sorted()
                .toList();
    }

    private static <T> T openResults(Path path, Operation<T> operation) throws IOException {
        RunFile runFile = OutputDirectory.readRunFile(path);
        try (OutputDirectory directory = OutputDirectory.openRun(path, runFile)) {
            return operation.applyTo(
                    new ResultBuilder(
                            directory,
                            InstanceJson.parseWorkload(
                                    runFile.getDefinition().getAttachment().toByteArray())),
                    new ResultFiles(directory));
        }
    }
}
