package io.roundpack.engine.merge;

import io.roundpack.records.ledger.BoundTreeRecord;
import io.roundpack.records.ledger.NodeCertificate;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs and rejects the certificates in which {@code checker} finds a defect. */
record CertificateFilter(CertificateChecker checker, int round) {
    private static final Logger LOGGER = LoggerFactory.getLogger(CertificateFilter.class);

    boolean acceptCertificate(NodeCertificate certificate) {
        return acceptBound(certificate.getBound(), checker.findDefect(certificate));
    }

    boolean acceptTree(BoundTreeRecord tree) {
        return acceptBound(tree.getBound(), checker.findDefect(tree));
    }

    private boolean acceptBound(int bound, Optional<String> defect) {
        defect.ifPresent(cause ->
                LOGGER.error("Round {} dropped a malformed certificate for bound {}: {}", round, bound, cause));
        return defect.isEmpty();
    }
}
