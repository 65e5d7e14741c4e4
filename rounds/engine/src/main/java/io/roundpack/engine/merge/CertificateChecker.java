package io.roundpack.engine.merge;

import io.roundpack.records.ledger.BoundTreeRecord;
import io.roundpack.records.ledger.NodeCertificate;
import java.util.Optional;

/**
 * Checks the form of one problem's certificates before the driver relies on them. It must be cheap, thread-safe and
 * deterministic, and should share no code with the search.
 */
public interface CertificateChecker {
    /** For problems that have no independent checker. */
    CertificateChecker ACCEPT_ALL = new CertificateChecker() {
        @Override
        public Optional<String> findDefect(NodeCertificate certificate) {
            return Optional.empty();
        }

        @Override
        public Optional<String> findDefect(BoundTreeRecord tree) {
            return Optional.empty();
        }

        @Override
        public NodeCertificate createTrivialCertificate() {
            return NodeCertificate.getDefaultInstance();
        }
    };

    /** Returns why the bound cannot follow from {@code certificate}, as far as that needs no search. */
    Optional<String> findDefect(NodeCertificate certificate);

    /** Returns why a complete search of {@code tree} would not prove its bound. */
    Optional<String> findDefect(BoundTreeRecord tree);

    /** Returns a bound that holds for every instance. It replaces a rejected initial bound. */
    NodeCertificate createTrivialCertificate();
}
