package io.roundpack.verifier.certificate;

import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.TextFormat;
import io.roundpack.model.Instance;
import io.roundpack.records.ledger.NodeCertificate;
import io.roundpack.records.packing.BoundCertificate;
import io.roundpack.verifier.VerificationException;
import java.io.IOException;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PackingRulesTest {
    /** Type 0 has demand 6 and count 2, and type 1 has demand 2 and count 3. The optimum is 2. */
    private static final PackingRules RULES =
            new PackingRules(new Instance(new long[] {13}, new long[][] {{6}, {6}, {2}, {2}, {2}}));

    private static final Pattern DECISION = Pattern.compile("(together|apart)\\((\\d),(\\d)\\)");

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            root                     | bound:2 volume {}
            root                     | bound:2 prices {prices:[3,1] order:[1,0]}
            root                     | bound:2 prices {prices:[3,1] order:[0,1] usable_capacities:[12]}
            root                     | bound:2 prices {prices:[3,1] order:[0,1] cuts {types:[1] penalty:1}}
            apart(1,1)               | bound:3 prices {prices:[0,1] order:[1]}
            apart(1,1) together(0,1) | bound:3 prices {prices:[0,1,1] order:[1,2]}
            together(0,0)            | bound:2 prices {prices:[9,1,3] order:[2,1]}
            """)
    void acceptsATrueCertificate(String path, String certificate) {
        assertThatNoException().isThrownBy(() -> proveCertificate(RULES, path, certificate));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            root | bound:3 volume {}                                                     | does not follow
            root | bound:2 volume {dimension:1}                                          | does not exist
            root | bound:2                                                               | no argument
            root | bound:1 prices {prices:[3,1] order:[0,1]}                             | at least 2
            root | bound:3 prices {prices:[3,1] order:[0,1]}                             | refuted
            root | bound:3 prices {prices:[3,1] order:[1]}                               | order must list
            root | bound:3 prices {prices:[3,1] order:[1,1]}                             | order must list
            root | bound:3 prices {prices:[3] order:[0]}                                 | each of the 2 types
            root | bound:2 prices {prices:[3,-1] order:[0]}                              | non-negative
            root | bound:2 prices {prices:[0,0]}                                         | total price
            root | bound:3 prices {prices:[0x7000000000000000,1] order:[0,1]}            | total price
            root | bound:3 prices {prices:[3,1] order:[0,1] usable_capacities:[11]}      | at least 12
            root | bound:3 prices {prices:[3,1] order:[0,1] cuts {types:[1] penalty:-9}} | a cut must
            root | bound:3 prices {prices:[3,1] order:[0,1] cuts {types:[1,1]}}          | a cut must
            root | bound:3 prices {prices:[3,1] order:[0,1] cuts {types:[0] penalty:9}}  | total penalty
            together(1,1) together(1,1) | bound:2 volume {}                              | infeasible pair
            together(0,0) together(1,2) | bound:2 volume {}                              | infeasible pair
            apart(0,1) together(0,1)    | bound:2 volume {}                              | infeasible pair
            together(0,1) apart(1,1)    | bound:3 prices {prices:[0,1,1] order:[1,2]}    | refuted
            """)
    void rejectsAFalseOrMalformedCertificate(String path, String certificate, String expectedMessage) {
        assertThatThrownBy(() -> proveCertificate(RULES, path, certificate))
                .isInstanceOf(VerificationException.class)
                .hasMessageContaining(expectedMessage);
    }

    @Test
    void acceptsAConflictGroupBoundUpToTheSizeOfTheGroup() {
        PackingRules rules = new PackingRules(new Instance(
                new long[] {9}, new long[][] {{1}, {2}, {3}}, new int[][] {{4}, {0}, {0, 4}}));

        assertThatNoException().isThrownBy(() -> proveCertificate(rules, "root", "bound:2 conflict_group {group:4}"));
        assertThatThrownBy(() -> proveCertificate(rules, "root", "bound:3 conflict_group {group:4}"))
                .hasMessage("bound 3 does not follow from the 2 items of conflict group 4");
    }

    @Test
    void provesAProjectedCertificateOnlyFromTheProjectedDimensions() {
        PackingRules rules = new PackingRules(new Instance(new long[] {9, 9}, new long[][] {{5, 1}, {5, 2}, {5, 3}}));

        assertThatNoException()
                .isThrownBy(() -> proveCertificate(
                        rules, "root", "bound:3 prices {prices:[1,1,1] order:[0] projected_dimensions:[0]}"));
        assertThatThrownBy(() -> proveCertificate(
                        rules, "root", "bound:4 prices {prices:[1,1,1] order:[0] projected_dimensions:[0]}"))
                .hasMessageContaining("refuted");
        assertThatThrownBy(() -> proveCertificate(
                        rules, "root", "bound:2 prices {prices:[1,1,1] order:[0,1,2] projected_dimensions:[1]}"))
                .hasMessageContaining("refuted");
    }

    static void proveCertificate(PackingRules rules, String path, String certificateText) throws IOException {
        proveCertificate(rules, path, TextFormat.parse(certificateText, BoundCertificate.class));
    }

    static void proveCertificate(PackingRules rules, String path, BoundCertificate certificate) {
        NodeCertificate.Builder claim = NodeCertificate.newBuilder()
                .setBound(certificate.getBound())
                .setCertificate(certificate.toByteString());
        DECISION.matcher(path)
                .results()
                .forEach(decision -> claim.addNodeBuilder()
                        .setBranching(
                                (Long.parseLong(decision.group(2)) << Integer.SIZE) + Long.parseLong(decision.group(3)))
                        .setChildCount(2)
                        .setChildIndex(decision.group(1).equals("together") ? 0 : 1));
        rules.checkArithmetic(claim.build()).ifPresent(openClaim -> {
            if (openClaim instanceof PoolClaim poolClaim) {
                new PoolChecker().proveClaim(poolClaim);
            } else if (openClaim instanceof PricingClaims pricingClaims) {
                pricingClaims.searchShard(0, 1);
            } else {
                ((Knapsack) openClaim).searchShard(0, 1);
            }
        });
    }
}
