package io.roundpack.output;

import static java.util.Objects.requireNonNull;

import io.roundpack.store.RunReader;
import io.roundpack.verifier.VerificationException;
import io.roundpack.verifier.ledger.AuditedRun;
import io.roundpack.verifier.ledger.LedgerAudit;
import java.io.IOException;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Follows a growing run with the verifier's ledger audit. Not thread-safe. */
final class AuditedRounds {
    private static final Logger LOGGER = LoggerFactory.getLogger(AuditedRounds.class);

    private final RunReader store;
    private LedgerAudit audit;
    private int acceptedCount;
    private @Nullable AuditedRun acceptedRun;
    private Optional<String> rejection = Optional.empty();

    AuditedRounds(RunReader store) {
        this.store = store;
        this.audit = new LedgerAudit(store);
    }

    /**
     * Audits the new commits, and returns the number of rounds before the first rejected one.
     *
     * @throws IOException if a round cannot be read, which is no rejection. The call may be repeated.
     */
    int countAcceptedRounds() throws IOException {
        int commitCount = store.countCommits();
        if (rejection.isEmpty() && commitCount > acceptedCount) {
            try {
                acceptedRun = audit.auditRounds(commitCount);
                acceptedCount = commitCount;
            } catch (IOException e) {
                audit = new LedgerAudit(store);
                throw e;
            } catch (VerificationException e) {
                LOGGER.error("The ledger audit failed", e);
                audit = new LedgerAudit(store);
                int firstRejectedRound = findFirstRejectedRound(commitCount);
                acceptedRun = firstRejectedRound == 0 ? null : new LedgerAudit(store).auditRounds(firstRejectedRound);
                acceptedCount = firstRejectedRound;
                rejection = Optional.of("The verifier rejects the ledger (" + e.getMessage()
                        + "). Only the rounds before that are reported.");
            }
        }
        return acceptedCount;
    }

    /** Returns the accepted rounds. There must be one. */
    AuditedRun getAcceptedRun() {
        return requireNonNull(acceptedRun);
    }

    Optional<String> getRejection() {
        return rejection;
    }

    /** An audit of several rounds stops at one defect, although an earlier round may have another. */
    private int findFirstRejectedRound(int commitCount) throws IOException {
        LedgerAudit stepwise = new LedgerAudit(store);
        for (int round = acceptedCount; round < commitCount; round++) {
            try {
                stepwise.auditRounds(round + 1);
            } catch (VerificationException e) {
                return round;
            }
        }
        return commitCount;
    }
}
