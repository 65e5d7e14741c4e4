package io.roundpack.engine;

import com.google.protobuf.ByteString;
import io.roundpack.engine.state.Blobs;
import io.roundpack.engine.state.CommitLog;
import io.roundpack.records.ledger.Manifest;
import io.roundpack.records.ledger.NodeCertificate;
import io.roundpack.records.ledger.RoundLedger;
import io.roundpack.records.ledger.RunSpec;
import io.roundpack.search.Solution;
import io.roundpack.store.Commit;
import io.roundpack.store.RunReader;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Reads the committed rounds of a run from any store. It may be used while a driver appends more. */
public final class CommittedRun {
    private final RunReader reader;

    public CommittedRun(RunReader reader) {
        this.reader = reader;
    }

    public Manifest readManifest(int round) throws IOException {
        return CommitLog.readManifest(reader, reader.readCommit(round).manifestId());
    }

    /** Returns the reports from {@code firstRound} on; empty if there are none. */
    public List<RoundReport> readReports(int firstRound) throws IOException {
        List<RoundReport> reports = new ArrayList<>();
        for (Commit commit : reader.listCommits(firstRound)) {
            reports.add(RoundReport.fromManifest(CommitLog.readManifest(reader, commit.manifestId())));
        }
        return reports;
    }

    /** Returns nothing until round 0 is committed. */
    public Optional<RoundReport> readLastReport() throws IOException {
        int commitCount = reader.countCommits();
        return commitCount == 0
                ? Optional.empty()
                : Optional.of(RoundReport.fromManifest(readManifest(commitCount - 1)));
    }

    public RunSpec readSpec() throws IOException {
        return RunSpec.parseFrom(Blobs.readContent(reader, readManifest(0).getSpec()));
    }

    public Solution readIncumbent(int round) throws IOException {
        return CommitLog.readIncumbent(reader, readManifest(round));
    }

    /** Returns empty content if no round up to {@code round} has refined its incumbent. */
    public ByteString readRefinement(int round) throws IOException {
        return CommitLog.readRefinement(reader, readManifest(round));
    }

    /** Returns the strongest certificate of the main tree's root. Branching may have proven a greater bound. */
    public NodeCertificate readRootCertificate(int round) throws IOException {
        return NodeCertificate.parseFrom(
                Blobs.readContent(reader, readManifest(round).getRootCertificate()));
    }

    public RoundLedger readLedger(int round) throws IOException {
        return RoundLedger.parseFrom(
                Blobs.readContent(reader, readManifest(round).getLedger()));
    }
}
