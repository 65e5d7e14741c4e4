package io.roundpack.result;

import io.roundpack.check.CheckedBound;
import io.roundpack.output.DirectoryStatus;
import io.roundpack.output.OutputDirectory;
import io.roundpack.runtime.TaskCode;
import io.roundpack.store.DirectoryRunStore;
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

    /** Explains a failed proof check, or a ledger of another build that the audit rejects, as release 0.1.0 could commit. */
    public static Optional<String> findDefect(Path directory, DirectoryStatus status) throws IOException {
        Optional<CheckedBound> failure =
                ResultStore.readBound(directory).filter(bound -> bound.status() == CheckedBound.Status.FAILED);
        if (failure.isPresent()) {
            return Optional.of(describeDefect(failure.get().defect()));
        }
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

    static String describeDefect(String defect) {
        return "The verifier rejects the stored lower bound (" + defect
                + "). The placement does not depend on it. To get a proven bound, solve the input again.";
    }
}
