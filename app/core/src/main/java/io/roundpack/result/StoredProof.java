package io.roundpack.result;

import io.roundpack.check.CheckedBound;
import io.roundpack.engine.CommittedRun;
import io.roundpack.output.DirectoryStatus;
import io.roundpack.output.OutputDirectory;
import io.roundpack.output.proto.ResultRecord;
import io.roundpack.runtime.TaskCode;
import io.roundpack.store.DirectoryRunStore;
import io.roundpack.store.RunReader;
import io.roundpack.verifier.VerificationException;
import io.roundpack.verifier.ledger.LedgerAudit;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;

/** Keeps the commands from repeating a stored bound that the verifier rejects. */
public final class StoredProof {
    private StoredProof() {}

    /** Throws if {@link #findDefect} finds one. */
    public static void checkResumable(Path directory, DirectoryStatus status) throws IOException {
        Optional<String> defect = findDefect(directory, status);
        if (defect.isPresent()) {
            throw new IOException(
                    "The run in " + directory + " cannot be resumed. " + defect.get() + " No data has changed.");
        }
    }

    /** Explains a ledger of another build that the audit rejects, as release 0.1.0 could commit. */
    public static Optional<String> findDefect(Path directory, DirectoryStatus status) throws IOException {
        String codeVersion = status.runFile().getDefinition().getSpec().getCodeVersion();
        if (status.lastRound().isEmpty() || codeVersion.equals(TaskCode.getVersion())) {
            return Optional.empty();
        }
        try {
            var unused =
                    LedgerAudit.auditRun(DirectoryRunStore.openReadOnly(directory.resolve(OutputDirectory.STORE_NAME)));
            return Optional.empty();
        } catch (VerificationException e) {
            return Optional.of(describeDefect(String.valueOf(e.getMessage())));
        }
    }

    /** Returns whether the proof check has refuted the bound of the result in {@code directory}. */
    public static boolean isRefuted(Path directory) throws IOException {
        return ResultStore.readBound(directory)
                .filter(bound -> bound.status() == CheckedBound.Status.FAILED)
                .isPresent();
    }

    /** Returns whether the last round in {@code directory} still has a claim that the check of its result has refuted. */
    public static boolean awaitsRevocation(Path directory) throws IOException {
        if (!isRefuted(directory)) {
            return false;
        }
        RunReader store = DirectoryRunStore.openReadOnly(directory.resolve(OutputDirectory.STORE_NAME));
        return awaitsRevocation(ResultStore.readRecord(directory).orElseThrow(), store, store.countCommits() - 1);
    }

    /** Returns whether {@code round} of {@code store} still has a claim that the check of {@code record} has refuted. */
    static boolean awaitsRevocation(ResultRecord record, RunReader store, int round) throws IOException {
        return DeliveredResult.getBound(record).status() == CheckedBound.Status.FAILED
                && new CommittedRun(store).readManifest(round).getRevocationRound() <= record.getRound();
    }

    static String describeRefutation(String defect) {
        return "The verifier has refuted the search's bound (" + defect
                + "), so a worker may be faulty. The plan does not depend on that bound.";
    }

    private static String describeDefect(String defect) {
        return "The verifier rejects the stored lower bound (" + defect
                + "). The placement does not depend on it. To get a proven bound, solve the input again.";
    }
}
