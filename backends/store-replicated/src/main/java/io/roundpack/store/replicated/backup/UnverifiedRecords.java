package io.roundpack.store.replicated.backup;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import io.roundpack.store.PackId;
import io.roundpack.store.replicated.pack.RunPack;
import io.roundpack.store.replicated.proto.BackupRecord;
import io.roundpack.store.replicated.proto.CatalogSnapshot;
import io.roundpack.store.replicated.proto.CommittedRound;
import io.roundpack.store.replicated.proto.RunHeader;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Checks the records of a damaged file of release 0.8.0, which have no checksums. A pack has its own hashes, and a run
 * must agree with its packs. Its times, limits and labels cannot be checked.
 */
final class UnverifiedRecords {
    private final Predicate<RunHeader> isValidRun;
    private final Consumer<String> gapConsumer;
    private final Set<String> runIds = new HashSet<>();
    // Of the packs since the last run.
    private final Set<String> packNames = new HashSet<>();
    private final Set<ByteString> blobIds = new HashSet<>();

    UnverifiedRecords(Predicate<RunHeader> isValidRun, Consumer<String> gapConsumer) {
        this.isValidRun = isValidRun;
        this.gapConsumer = gapConsumer;
    }

    boolean isPlausible(BackupRecord record) {
        try {
            if (record.hasPack()) {
                RunPack.fromMessage(record.getPack(), "the backup")
                        .pack()
                        .listBlobIds()
                        .forEach(id -> blobIds.add(id.bytes()));
                packNames.add(record.getPack().getPackName());
            }
            return !hasUnknownFields(record)
                    && switch (record.getContentCase()) {
                        case PACK -> true;
                        case RUN -> isPlausible(record.getRun());
                        case SUMMARY -> record.getSummary().hasCatalog();
                        case REVOCATIONS, CONTENT_NOT_SET -> false;
                    };
        } catch (IOException | IllegalArgumentException e) {
            return false;
        }
    }

    /** Takes a plausible record, and returns it without the fields whose damage would affect other runs. */
    BackupRecord acceptRecord(BackupRecord record) {
        if (record.hasRun()) {
            if (runIds.isEmpty()) {
                gapConsumer.accept(
                        "The file has no checksums for its runs, so the id, team, labels and limits of a restored run may be damaged.");
            }
            runIds.add(record.getRun().getHeader().getRunId());
            packNames.clear();
            blobIds.clear();
        } else if (record.hasSummary()) {
            BackupRecord.Summary summary = record.getSummary();
            return BackupRecord.newBuilder()
                    .setSummary(summary.toBuilder()
                            .setCatalog(CatalogSnapshot.newBuilder()
                                    .addAllDeletedRunIds(summary.getCatalog().getDeletedRunIdsList())))
                    .build();
        }
        return record;
    }

    private boolean isPlausible(CatalogSnapshot.Run run) {
        RunHeader header = run.getHeader();
        if (!header.hasSubmission()
                || header.getRunId().isEmpty()
                || runIds.contains(header.getRunId())
                || header.getCommitCount() != run.getRoundsCount()
                || !isValidRun.test(header)) {
            return false;
        }
        // BackupContent drops the rounds from the first missing pack on.
        boolean hasPacks = holdsPacks(header, header.getSubmission().getPackNamesList());
        boolean hasBlobs =
                !hasPacks || blobIds.containsAll(header.getSubmission().getAttachmentIdsList());
        for (CommittedRound round : run.getRoundsList()) {
            hasPacks &= holdsPacks(header, round.getPackNamesList());
            hasBlobs &= !hasPacks || blobIds.containsAll(List.of(round.getManifestId(), round.getCommitRecordId()));
        }
        return hasBlobs;
    }

    /** @throws IllegalArgumentException if a name is invalid, or has an epoch that the run has not reached */
    private boolean holdsPacks(RunHeader header, List<String> names) {
        names.forEach(name -> checkArgument(PackId.parseName(name).epoch() <= header.getEpoch()));
        return packNames.containsAll(names);
    }

    /** A damaged tag turns a field into an unknown one. */
    private static boolean hasUnknownFields(Object value) {
        if (value instanceof Message message) {
            return !message.getUnknownFields().asMap().isEmpty()
                    || message.getAllFields().values().stream().anyMatch(UnverifiedRecords::hasUnknownFields);
        }
        return value instanceof List<?> values && values.stream().anyMatch(UnverifiedRecords::hasUnknownFields);
    }
}
