package io.roundpack.output;

import io.roundpack.records.ledger.Manifest;
import io.roundpack.records.ledger.NodeCertificate;
import io.roundpack.runtime.TaskCode;
import io.roundpack.store.BlobReader;
import io.roundpack.store.DirectoryRunStore;
import io.roundpack.verifier.VerificationException;
import io.roundpack.verifier.ledger.LedgerAudit;
import io.roundpack.verifier.ledger.RecordReader;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;

/** Keeps the commands from repeating a stored bound that the verifier rejects, as release 0.1.0 could commit. */
public final class StoredProof {
    private StoredProof() {}

    /** Throws if another build started the run in {@code directory} and its ledger fails the audit. */
    public static void auditEarlierBuild(Path directory, DirectoryStatus status) throws IOException {
        String codeVersion = status.runFile().getDefinition().getSpec().getCodeVersion();
        if (status.lastRound().isEmpty() || codeVersion.equals(TaskCode.getVersion())) {
            return;
        }
        try {
            var unused =
                    LedgerAudit.auditRun(DirectoryRunStore.openReadOnly(directory.resolve(OutputDirectory.STORE_NAME)));
        } catch (VerificationException e) {
            throw new IOException(
                    "The run in " + directory + " cannot be resumed. " + explainRejection(e) + " No data has changed.",
                    e);
        }
    }

    /**
     * Explains why the bound of {@code manifest} must not be shown, if the verifier rejects its root certificate. Unlike
     * an audit, this reads only two blobs.
     */
    public static Optional<String> findRootDefect(BlobReader blobs, Manifest manifest) throws IOException {
        RecordReader records = new RecordReader(blobs);
        try {
            var unused = records.readRules(manifest.getSpec())
                    .checkArithmetic(records.readMessage(manifest.getRootCertificate(), NodeCertificate.parser()));
            return Optional.empty();
        } catch (VerificationException e) {
            return Optional.of(explainRejection(e));
        }
    }

    private static String explainRejection(VerificationException rejection) {
        return "The verifier rejects the stored lower bound (" + rejection.getMessage()
                + "). The placement does not depend on it. To get a proven bound, solve the input again.";
    }
}
