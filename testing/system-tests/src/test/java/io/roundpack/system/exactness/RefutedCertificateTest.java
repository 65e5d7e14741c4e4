package io.roundpack.system.exactness;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.roundpack.engine.RoundReport;
import io.roundpack.engine.RunLimits;
import io.roundpack.engine.RunOptions;
import io.roundpack.engine.RunOutcome;
import io.roundpack.engine.SearchTaskFunction;
import io.roundpack.engine.plan.PlanningOptions;
import io.roundpack.engine.testing.ForwardingProblem;
import io.roundpack.engine.testing.ForwardingTask;
import io.roundpack.engine.testing.InProcessBackend;
import io.roundpack.model.Instance;
import io.roundpack.model.PackingRecords;
import io.roundpack.packing.PackingProblem;
import io.roundpack.packing.count.CountRepair;
import io.roundpack.packing.hints.RootProof;
import io.roundpack.packing.hints.SearchHints;
import io.roundpack.packing.hints.TaskSummary;
import io.roundpack.packing.node.PackingNode;
import io.roundpack.packing.node.RootTypes;
import io.roundpack.packing.node.SeededRandom;
import io.roundpack.packing.pricing.CertificateDraft;
import io.roundpack.packing.pricing.PriceVector;
import io.roundpack.records.packing.BoundCertificate;
import io.roundpack.records.packing.ProblemRecord;
import io.roundpack.records.packing.SolverParameters;
import io.roundpack.runtime.SolverCountTree;
import io.roundpack.runtime.SolverHostTrees;
import io.roundpack.runtime.VerifierChecks;
import io.roundpack.search.FrontierSummary;
import io.roundpack.search.RoundConclusion;
import io.roundpack.search.RoundLimits;
import io.roundpack.search.RoundRequest;
import io.roundpack.search.SearchState;
import io.roundpack.search.SearchTask;
import io.roundpack.search.WorkBudget;
import io.roundpack.store.InMemoryRunStore;
import io.roundpack.verifier.ledger.AuditedRun;
import io.roundpack.verifier.ledger.LedgerAudit;
import io.roundpack.verifier.ledger.ProofChecker;
import java.time.Duration;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.Set;
import java.util.function.Consumer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Replaces the provers' proposals with overpriced certificates, which real provers almost never produce, and runs each kind
 * through refutation, repair, shortened rounds and resume.
 */
class RefutedCertificateTest {
    private static final int SEED_COUNT = 8;
    private static final int HOST_COUNT = 12;
    private static final long CAPACITY = 1000;
    private static final long BUDGET = 60_000_000;

    /** Leaves time for a round, but not for its whole budget. */
    private static final Duration SHORT_TIME_LIMIT = Duration.ofMillis(200);

    private static final int LAST_PLANTED_ROUND = 12;
    private static final int MAX_ROUND = 24;

    enum Kind {
        PRICING_TREE,
        COUNT_TREE
    }

    enum Event {
        REFUTED,
        REPAIRED,
        /** The tree of a repaired certificate closed. */
        PROVEN_AFTER_REPAIR,
        SHORTENED_WITH_CERTIFICATE,
        RESUMED_WITH_CERTIFICATE
    }

    private final Set<Event> events = EnumSet.noneOf(Event.class);
    private boolean hasCertificate;

    @ParameterizedTest
    @EnumSource
    void noPathOfACertificateLeadsToAFalseBound(Kind kind) throws Exception {
        for (int seed = 0; seed < SEED_COUNT; seed++) {
            solveAndVerify(kind, seed);
        }

        // A refuted count tree is dropped, since its prover has already repaired it.
        assertThat(events)
                .containsExactlyInAnyOrderElementsOf(
                        kind == Kind.COUNT_TREE
                                ? EnumSet.complementOf(EnumSet.of(Event.REPAIRED, Event.PROVEN_AFTER_REPAIR))
                                : EnumSet.allOf(Event.class));
    }

    private void solveAndVerify(Kind kind, int seed) throws Exception {
        SeededRandom random = new SeededRandom(seed);
        Instance instance = plantInstance(random);
        ProblemRecord problem = PackingRecords.toRecord(instance).toBuilder()
                .setParameters(SolverParameters.newBuilder().addDisabledKinds("packing_tree"))
                .build();
        SearchTaskFunction function = new SearchTaskFunction(
                "test", definition -> new OverpricingProblem(definition, instance, kind), VerifierChecks::parseProblem);
        InMemoryRunStore store = new InMemoryRunStore();
        InProcessBackend backend = new InProcessBackend(function, 3, InProcessBackend.Faults.NONE);
        Consumer<RoundReport> listener = report -> {
            assertThat(report.lowerBound())
                    .as("seed %s, round %s", seed, report.round())
                    .isLessThanOrEqualTo(HOST_COUNT);
            if (report.shortenedForDeadline() && hasCertificate) {
                events.add(Event.SHORTENED_WITH_CERTIFICATE);
            }
        };
        RunOutcome outcome = backend.createDriver(store)
                .startRun(
                        new RunOptions(
                                problem.toByteString(),
                                seed,
                                3,
                                PlanningOptions.DEFAULT.withBudgetRange(BUDGET, BUDGET)),
                        RunLimits.NONE.withMaxRound(1),
                        listener);
        for (int round = 2;
                round <= MAX_ROUND
                        && outcome.lastRound().lowerBound()
                                < outcome.incumbent().objective();
                round++) {
            if (hasCertificate) {
                events.add(Event.RESUMED_WITH_CERTIFICATE);
            }
            RunLimits limits = RunLimits.NONE.withMaxRound(round);
            outcome = backend.createDriver(store)
                    .resumeRun(random.nextInt(3) == 0 ? limits.withTimeLimit(SHORT_TIME_LIMIT) : limits, listener);
        }

        AuditedRun run = LedgerAudit.auditRun(store);
        ProofChecker checker =
                new ProofChecker(run.rules(), store, function::replayTask, SolverCountTree::new, SolverHostTrees::new);
        run.iterateProofTasks().forEachRemaining(checker::checkTask);
    }

    /** Every VM takes more than a quarter of the first resource, and three of them fit each planted host. */
    private static Instance plantInstance(SeededRandom random) {
        long[][] demands = new long[3 * HOST_COUNT][];
        for (int host = 0; host < HOST_COUNT; host++) {
            long residual = CAPACITY;
            for (int slot = 0; slot < 3; slot++) {
                long demand = slot == 2 ? residual / 2 : random.nextInt((int) residual / 2);
                residual -= demand;
                demands[3 * host + slot] = new long[] {251 + random.nextInt(30), demand};
            }
        }
        return new Instance(new long[] {CAPACITY, CAPACITY}, demands);
    }

    private final class OverpricingProblem extends ForwardingProblem {
        private final PackingNode root;
        private final Kind kind;
        private int round;

        OverpricingProblem(ByteString definition, Instance instance, Kind kind) {
            super(PackingProblem.parse(definition));
            root = new RootTypes(instance).getNode();
            this.kind = kind;
        }

        @Override
        public RoundRequest planRound(SearchState state, FrontierSummary frontier, RoundLimits limits) {
            round = limits.round();
            return super.planRound(state, frontier, limits);
        }

        /** A forwarding task does not close the root with the opening's own proposal. */
        @Override
        public SearchTask createTask(SearchState state, long seed) {
            return new ForwardingTask(super.createTask(state, seed)) {};
        }

        @Override
        public RoundConclusion concludeRound(SearchState state, FrontierSummary frontier, ByteString summary) {
            RootProof previous = PackingRecords.parseMessage(SearchHints.parser(), state.hints())
                    .getProof();
            TaskSummary.Builder changed = PackingRecords.parseMessage(TaskSummary.parser(), summary).toBuilder();
            if (round <= LAST_PLANTED_ROUND) {
                changed.clearProposal();
                if (!previous.hasCertificate()) {
                    changed.getProposalBuilder()
                            .setCertificate(createCertificate())
                            .setWork(2.0 * BUDGET);
                }
            }
            RoundConclusion conclusion =
                    super.concludeRound(state, frontier, changed.build().toByteString());
            RootProof next = PackingRecords.parseMessage(SearchHints.parser(), conclusion.hints())
                    .getProof();
            boolean isProven = previous.hasCertificate()
                    && state.lowerBound() >= previous.getCertificate().getBound();
            if (previous.hasOpenRoundCount() && !next.hasOpenRoundCount() && !isProven) {
                events.add(Event.REFUTED);
            }
            if (next.getRepairCount() > 0) {
                events.add(Event.REPAIRED);
            }
            if (isProven && previous.getRepairCount() > 0) {
                events.add(Event.PROVEN_AFTER_REPAIR);
            }
            hasCertificate = next.hasCertificate();
            return conclusion;
        }

        /** A third of a host is the true price. The excess claims the optimum or, in some rounds, one host more. */
        private BoundCertificate createCertificate() {
            SeededRandom random = new SeededRandom(round + root.getDemand(0, 1));
            WorkBudget budget = new WorkBudget(Long.MAX_VALUE);
            double[] prices = new double[root.getTypeCount()];
            Arrays.setAll(prices, type -> 1.0 / 3 + (type < 3 ? 0.1 + random.nextDouble() / 4 : 0));
            PriceVector vector = PriceVector.roundPrices(root, prices);
            int bound = HOST_COUNT + random.nextInt(2);
            if (kind == Kind.COUNT_TREE) {
                return CountRepair.createCertificate(vector, bound, budget);
            }
            CertificateDraft draft = new CertificateDraft(vector, random);
            draft.selectMultipliers(vector.computeThreshold(bound), budget);
            return draft.toCertificate(bound);
        }
    }
}
