package io.roundpack.runtime;

import com.google.protobuf.ByteString;
import io.roundpack.engine.merge.CertificateChecker;
import io.roundpack.model.DecodedProblem;
import io.roundpack.records.ledger.BoundTreeRecord;
import io.roundpack.records.ledger.NodeCertificate;
import io.roundpack.records.packing.BoundCertificate;
import io.roundpack.records.packing.VolumeArgument;
import io.roundpack.verifier.VerificationException;
import io.roundpack.verifier.certificate.PackingRules;
import io.roundpack.verifier.ledger.LedgerAudit;
import java.util.Optional;

/** Gives the driver the checks of form that the ledger audit applies to each stored certificate. */
public record VerifierChecks(PackingRules rules) implements CertificateChecker {
    /** Creates the checks for a serialized ProblemRecord. */
    public static VerifierChecks parseProblem(ByteString definition) {
        return new VerifierChecks(
                new PackingRules(DecodedProblem.parseSharedProblem(definition).instance()));
    }

    @Override
    public Optional<String> findDefect(NodeCertificate certificate) {
        return findFailure(() -> rules.checkArithmetic(certificate));
    }

    @Override
    public Optional<String> findDefect(BoundTreeRecord tree) {
        return findFailure(() -> LedgerAudit.checkTree(rules, tree));
    }

    @Override
    public NodeCertificate createTrivialCertificate() {
        BoundCertificate certificate = BoundCertificate.newBuilder()
                .setBound(1)
                .setVolume(VolumeArgument.getDefaultInstance())
                .build();
        return NodeCertificate.newBuilder()
                .setBound(1)
                .setCertificate(certificate.toByteString())
                .build();
    }

    private static Optional<String> findFailure(Runnable check) {
        try {
            check.run();
            return Optional.empty();
        } catch (VerificationException e) {
            return Optional.of(String.valueOf(e.getMessage()));
        }
    }
}
