package io.roundpack.system.exactness;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.roundpack.engine.SearchTaskFunction;
import io.roundpack.engine.testing.ForwardingProblem;
import io.roundpack.engine.testing.ForwardingTask;
import io.roundpack.packing.PackingProblem;
import io.roundpack.records.ledger.Manifest;
import io.roundpack.records.packing.BoundCertificate;
import io.roundpack.records.packing.PriceArgument;
import io.roundpack.runtime.TaskCode;
import io.roundpack.runtime.VerifierChecks;
import io.roundpack.search.CertificateSink;
import io.roundpack.search.ClosedSubtree;
import io.roundpack.search.FrontierSummary;
import io.roundpack.search.HeuristicTask;
import io.roundpack.search.MainTreeResult;
import io.roundpack.search.OpenSubtree;
import io.roundpack.search.RoundLimits;
import io.roundpack.search.RoundRequest;
import io.roundpack.search.SearchProblem;
import io.roundpack.search.SearchState;
import io.roundpack.search.SearchTask;
import io.roundpack.search.Subtree;
import io.roundpack.search.WorkBudget;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A task of round 1 closes the root without a proof. The incumbent has 3 hosts, and the optimum 2. */
class FalseRootClosingTest {
    private LocalRun run;

    @BeforeEach
    void readInput(@TempDir Path parent) throws IOException {
        run = LocalRun.readInput(parent, "name,cpu\na,4\nb,4\nc,3\nd,3\ne,3\nf,3\n", Map.of("cpu", "10"));
    }

    /** Returns the claim that prices of 1 prove {@code bound}, which is true of 2. */
    private static BoundCertificate createCertificate(int bound, List<Integer> order) {
        return BoundCertificate.newBuilder()
                .setBound(bound)
                .setPrices(
                        PriceArgument.newBuilder().addAllPrices(List.of(1L, 1L)).addAllOrder(order))
                .build();
    }

    @Test
    void malformedCertificateLeavesTheRootOpen() throws Exception {
        commitFirstRound(createCertificate(3, List.of()), true);

        assertThat(run.auditLedger().manifests())
                .extracting(Manifest::getLowerBound)
                .containsExactly(2, 2);
    }

    @Test
    void certificateBelowTheIncumbentFailsTheRun() {
        assertThatThrownBy(() -> commitFirstRound(createCertificate(2, List.of(0, 1)), true))
                .hasMessageContaining("closed with bound 2, below the incumbent (3)");
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void boundAboveTheIncumbentFailsTheRun(boolean isHeuristic) {
        assertThatThrownBy(() -> commitFirstRound(createCertificate(4, List.of(0, 1)), isHeuristic))
                .hasMessageContaining("A bound for the whole instance (4) exceeds");
    }

    /** A heuristic emits {@code certificate}. A task of the main tree only claims its bound. */
    private void commitFirstRound(BoundCertificate certificate, boolean isHeuristic)
            throws IOException, InterruptedException {
        Function<ByteString, SearchProblem> problems =
                definition -> new ForwardingProblem(PackingProblem.parse(definition)) {
                    @Override
                    public RoundRequest planRound(SearchState state, FrontierSummary frontier, RoundLimits limits) {
                        return isHeuristic
                                ? new RoundRequest(1, List.of(new HeuristicTask("opening", ByteString.EMPTY, 1)), 0, 0)
                                : new RoundRequest(1, List.of(), 1, 0);
                    }

                    @Override
                    public SearchTask createTask(SearchState state, long seed) {
                        return new RootClosingTask(super.createTask(state, seed), certificate);
                    }
                };
        run.commitRounds(new SearchTaskFunction(TaskCode.getVersion(), problems, VerifierChecks::parseProblem), 1);
    }

    private static final class RootClosingTask extends ForwardingTask {
        private final BoundCertificate certificate;

        RootClosingTask(SearchTask task, BoundCertificate certificate) {
            super(task);
            this.certificate = certificate;
        }

        @Override
        public void runHeuristic(ByteString heuristic, WorkBudget budget) {}

        @Override
        public long closeRoot(WorkBudget budget, CertificateSink certificates) {
            certificates.accept(List.of(), certificate.getBound(), certificate.toByteString());
            return 1;
        }

        @Override
        public MainTreeResult searchMainTree(OpenSubtree subtree, WorkBudget budget, CertificateSink certificates) {
            return new MainTreeResult(
                    List.of(new ClosedSubtree(Subtree.ROOT, certificate.getBound())), List.of(), List.of(), 1);
        }
    }
}
