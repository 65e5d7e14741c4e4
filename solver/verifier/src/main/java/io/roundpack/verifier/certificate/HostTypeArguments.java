package io.roundpack.verifier.certificate;

import static io.roundpack.verifier.VerificationException.checkCondition;

import io.roundpack.model.Instance;
import io.roundpack.records.packing.BoundCertificate;
import io.roundpack.records.packing.HostTypeArgument;
import io.roundpack.records.packing.ThresholdClaim;
import java.util.List;
import java.util.Optional;

/** Checks the parts of a certificate of docs/design/host-types.md that need no knapsack search. */
final class HostTypeArguments {
    private HostTypeArguments() {}

    /** Returns the claims of all price cuts, in the order of their indexes. */
    static List<ThresholdClaim> listClaims(HostTypeArgument argument) {
        return argument.getCutsList().stream()
                .flatMap(cut -> cut.getPrices().getClaimsList().stream())
                .toList();
    }

    static boolean hasCountTrees(HostTypeArgument argument) {
        return listClaims(argument).stream().anyMatch(claim -> claim.getTree().hasCountBranching());
    }

    /**
     * Validates {@code certificate}, and returns the claim from which its bound follows, if any.
     *
     * @param node a node of {@code pricedInstance}, which is {@code instance} or its class instance
     */
    static Optional<Claim> deriveClaim(
            Instance instance, Instance pricedInstance, TypeTable node, BoundCertificate certificate) {
        HostTypeArgument argument = certificate.getHostTypes();
        List<HostTypeCuts.Cut> cuts = new HostTypeCuts(instance, pricedInstance, node).readCuts(argument.getCutsList());
        if (certificate.getBound() > instance.getHostSupply().getMinHostCount()) {
            new HostCountProof(instance.getHostSupply(), cuts, certificate.getBound() - 1)
                    .checkSteps(argument.getStepsList());
        }
        List<Envelope> envelopes =
                cuts.stream().flatMap(cut -> cut.envelopes().stream()).toList();
        if (envelopes.isEmpty()) {
            return Optional.empty();
        }
        if (!hasCountTrees(argument)) {
            return Optional.of(new PricingClaims(envelopes));
        }
        checkCondition(
                envelopes.stream().allMatch(envelope -> envelope.argument().hasCountBranching()),
                "either all claims of a certificate must have count_branching, or none");
        return Optional.of(new CountClaim(pricedInstance, List.of(), certificate, envelopes));
    }
}
