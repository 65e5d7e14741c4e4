package io.roundpack.verifier.certificate;

import static io.roundpack.verifier.certificate.PackingRulesTest.proveCertificate;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.google.protobuf.TextFormat;
import io.roundpack.model.Instance;
import io.roundpack.records.ledger.BoundTreeRecord;
import io.roundpack.records.ledger.NodeCertificate;
import io.roundpack.records.packing.BoundCertificate;
import io.roundpack.records.packing.PlacementRecord;
import io.roundpack.verifier.VerificationException;
import io.roundpack.verifier.ledger.LedgerAudit;
import io.roundpack.verifier.ledger.ProofChecker;
import io.roundpack.verifier.proto.ProofTask;
import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** False certificates that only one condition of the verifier rejects. */
class CertificateBoundaryTest {
    /** Type 0 has two copies that fill a host exactly. */
    private static final PackingRules EXACT_FIT =
            new PackingRules(new Instance(new long[] {12}, new long[][] {{6}, {6}}));

    /** Any two of the three types fit a host, so the optimum is 2. */
    private static final PackingRules PAIRS =
            new PackingRules(new Instance(new long[] {10, 9}, new long[][] {{5, 0}, {5, 1}, {5, 2}}));

    private static final String POOL_OF_PAIRS = """
            bound:3 pool {
              definition {prices {prices:[0x800000,0x800000,0x800000] order:[0,1,2]} min_dual_value:0x800000}
              filters {%s}
            }""";

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            root       | bound:2 volume {}                                               | does not follow
            root       | bound:2 volume {dimension:-1}                           | does not exist
            root       | bound:2 prices {prices:1 order:0 usable_capacities:11}          | at least 12
            root       | bound:2 prices {prices:1 order:0 usable_capacities:[12,6]}      | one value for each
            root       | bound:2 prices {prices:9 order:0 cuts {types:1}}                | a cut must
            root       | bound:2 prices {prices:9 order:0 cuts {types:-1}}       | a cut must
            root       | bound:2 prices {prices:1 order:0 projected_dimensions:1}        | projected_dimensions
            root       | bound:2 prices {prices:1 order:0 projected_dimensions:-1} | projected_dimensions
            root       | bound:2 prices {prices:1 order:0 multipliers {values:[1,1]}}    | refuted
            apart(1,0) | bound:1 volume {}                                               | infeasible pair
            apart(0,1) | bound:1 volume {}                                               | infeasible pair
            """)
    void rejectsABoundOfTwoForOneFullHost(String path, String certificate, String expectedMessage) {
        assertThatThrownBy(() -> proveCertificate(EXACT_FIT, path, certificate))
                .isInstanceOf(VerificationException.class)
                .hasMessageContaining(expectedMessage);
    }

    @Test
    void rejectsAUsableCapacityThatDependsOnTooManySums() {
        PackingRules rules = new PackingRules(new Instance(new long[] {1L << 40}, new long[][] {{1}, {1L << 39}}));
        String certificate = "bound:2 prices {prices:[1,1] order:[0,1] usable_capacities:0x8000000000}";

        assertThatThrownBy(() -> proveCertificate(rules, "root", certificate)).hasMessageContaining("sums");
    }

    @Test
    void conflictWithAnUnpricedTypeExcludesNoPattern() {
        String certificate = "bound:2 prices {prices:[1,0] order:0}";
        PackingRules rules = new PackingRules(new Instance(new long[] {9}, new long[][] {{3}, {3}, {2}}));

        assertThatThrownBy(() -> proveCertificate(rules, "apart(0,1)", certificate))
                .hasMessageContaining("refuted");
    }

    @Test
    void rejectsAClaimAboveItsCertificate() throws IOException {
        NodeCertificate claim =
                parseClaim("bound:1 volume {}").toBuilder().setBound(2).build();

        assertThatThrownBy(() -> EXACT_FIT.checkArithmetic(claim)).hasMessage("bound 2 rests on a certificate for 1");
    }

    @Test
    void rejectsAnIncumbentThatOmitsAnItem() {
        ByteString placement = PlacementRecord.newBuilder().addHosts(0).build().toByteString();

        assertThatThrownBy(() -> EXACT_FIT.checkPlacement(placement))
                .hasMessageContaining("the incumbent's item count");
    }

    @Test
    void rejectsABoundTreeThatOmitsAChildOfItsRoot() throws IOException {
        BoundTreeRecord tree = BoundTreeRecord.newBuilder()
                .setRootChildCount(2)
                .setDefinition(parseClaim("bound:2 prices {prices:[1,1,1] order:[0,1,2]}")
                        .getCertificate())
                .build();

        assertThatThrownBy(() -> LedgerAudit.checkTree(PAIRS, tree)).hasMessageContaining("root_child_count");
    }

    @Test
    void proofTaskRejectsAFalsePoolCertificate() throws IOException {
        ProofTask.Builder task = ProofTask.newBuilder();
        task.getShardBuilder().setShardCount(1).setCertificate(parseClaim(POOL_OF_PAIRS.formatted("prices:[0,0,0]")));

        // A stored bound needs neither blobs nor producers.
        assertThatThrownBy(() -> new ProofChecker(PAIRS, null, null, null, null).checkTask(task.build()))
                .hasMessageContaining("no filter has a negative gap");
    }

    @Test
    void filterOfAnEarlierCertificateDoesNotProveALaterOne() throws IOException {
        NodeCertificate.Builder apart =
                parseClaim(POOL_OF_PAIRS.formatted("prices:[0x40000000,0x40000000,0x40000000]")).toBuilder();
        for (long branching : new long[] {1, 2, (1L << Integer.SIZE) + 2}) {
            apart.addNodeBuilder().setBranching(branching).setChildCount(2).setChildIndex(1);
        }
        PoolChecker checker = new PoolChecker();
        checker.proveClaim((PoolClaim) PAIRS.checkArithmetic(apart.build()).orElseThrow());
        apart.setCertificate(
                parseClaim(POOL_OF_PAIRS.formatted("prices:[0,0,0]")).getCertificate());
        PoolClaim unproven = (PoolClaim) PAIRS.checkArithmetic(apart.build()).orElseThrow();

        assertThatThrownBy(() -> checker.proveClaim(unproven)).hasMessageContaining("no filter has a negative gap");
    }

    private static NodeCertificate parseClaim(String text) throws IOException {
        BoundCertificate certificate = TextFormat.parse(text, BoundCertificate.class);
        return NodeCertificate.newBuilder()
                .setBound(certificate.getBound())
                .setCertificate(certificate.toByteString())
                .build();
    }
}
