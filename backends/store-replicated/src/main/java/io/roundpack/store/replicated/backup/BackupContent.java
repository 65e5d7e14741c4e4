package io.roundpack.store.replicated.backup;

import io.roundpack.store.PackId;
import io.roundpack.store.replicated.pack.PackKey;
import io.roundpack.store.replicated.proto.BackupRecord;
import io.roundpack.store.replicated.proto.CatalogSnapshot;
import io.roundpack.store.replicated.proto.CommittedRound;
import io.roundpack.store.replicated.proto.RunHeader;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Collects what a backup holds, and finds the runs of which it lacks packs. */
final class BackupContent {
    static final String LOST_REVOCATIONS_GAP = "Revoked certificates may be accepted again, so append the authority's"
            + " revoked.txt to that of the new masters.";

    private final Set<String> revokedSerials = new HashSet<>();
    private final Set<PackKey> packs = new HashSet<>();
    private final List<CatalogSnapshot.Run> runs = new ArrayList<>();
    private final List<String> gaps = new ArrayList<>();
    private BackupRecord.Summary summary = BackupRecord.Summary.getDefaultInstance();

    /** Receives the records of a backup in their order. */
    @FunctionalInterface
    interface RecordConsumer {
        void acceptRecord(BackupRecord record) throws IOException;
    }

    /** The caller checks the content of a pack. */
    void addRecord(BackupRecord record) {
        if (record.hasPack()) {
            packs.add(new PackKey(
                    record.getPack().getRunNumber(),
                    PackId.parseName(record.getPack().getPackName())));
        } else if (record.hasRun()) {
            addRun(record.getRun());
        } else if (record.hasRevocations()) {
            revokedSerials.addAll(record.getRevocations().getSerialsList());
        } else {
            summary = record.getSummary();
            revokedSerials.addAll(summary.getRevokedSerialsList());
        }
    }

    void addGap(String description) {
        gaps.add(description);
    }

    /** Returns the runs whose input is complete, each with the rounds before its first incomplete one. */
    List<CatalogSnapshot.Run> getRuns() {
        return runs;
    }

    Set<String> getRevokedSerials() {
        return revokedSerials;
    }

    BackupRecord.Summary getSummary() {
        return summary;
    }

    BackupReport createReport() {
        return new BackupReport(
                runs.size(),
                runs.stream().mapToLong(CatalogSnapshot.Run::getRoundsCount).sum(),
                summary.getMasterCount(),
                List.copyOf(gaps));
    }

    private void addRun(CatalogSnapshot.Run run) {
        RunHeader header = run.getHeader();
        if (!header.hasSubmission()) {
            // A reservation of format 1 was never acknowledged as a run.
            return;
        }
        if (!holdsPacks(header, header.getSubmission().getPackNamesList())) {
            gaps.add("Run " + header.getRunId() + " lacks its input.");
            return;
        }
        List<CommittedRound> rounds = run.getRoundsList().stream()
                .takeWhile(round -> holdsPacks(header, round.getPackNamesList()))
                .toList();
        if (rounds.size() == run.getRoundsCount()) {
            runs.add(run);
            return;
        }
        gaps.add("Run %s has only the first %d of its %d rounds."
                .formatted(header.getRunId(), rounds.size(), run.getRoundsCount()));
        // The reason for which the run has stopped need not hold for an earlier round.
        runs.add(CatalogSnapshot.Run.newBuilder()
                .setHeader(header.toBuilder()
                        .setCommitCount(rounds.size())
                        .setEpoch(header.getEpoch() + 1)
                        .clearCloseReason())
                .addAllRounds(rounds)
                .build());
    }

    private boolean holdsPacks(RunHeader run, List<String> packNames) {
        return packNames.stream()
                .allMatch(name -> packs.contains(new PackKey(run.getRunNumber(), PackId.parseName(name))));
    }
}
