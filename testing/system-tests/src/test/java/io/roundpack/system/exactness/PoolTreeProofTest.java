package io.roundpack.system.exactness;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.roundpack.engine.RoundReport;
import io.roundpack.engine.RunLimits;
import io.roundpack.engine.RunOptions;
import io.roundpack.engine.RunOutcome;
import io.roundpack.engine.SearchTaskFunction;
import io.roundpack.engine.plan.PlanningOptions;
import io.roundpack.engine.testing.InProcessBackend;
import io.roundpack.model.Instance;
import io.roundpack.model.PackingRecords;
import io.roundpack.packing.PackingProblem;
import io.roundpack.records.ledger.NodeCertificate;
import io.roundpack.records.packing.BoundCertificate;
import io.roundpack.records.packing.ProblemRecord;
import io.roundpack.runtime.SolverCountTree;
import io.roundpack.runtime.SolverHostTrees;
import io.roundpack.store.InMemoryRunStore;
import io.roundpack.verifier.ledger.AuditedRun;
import io.roundpack.verifier.ledger.LedgerAudit;
import io.roundpack.verifier.ledger.ProofChecker;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** Runs whose pool trees span several rounds reach a proven optimum, which the verifier proves again. */
@Execution(ExecutionMode.CONCURRENT)
class PoolTreeProofTest {
    private static final int SEED_COUNT = Integer.getInteger("roundpack.exactness.seeds", 100) / 50;

    @Test
    void verifierAcceptsTreesOverInstancesTooLargeForBruteForce() throws Exception {
        List<NodeCertificate> stream = new ArrayList<>();
        for (int seed = 0; seed < SEED_COUNT; seed++) {
            solveAndVerify(seed, 3, stream);
        }
        assertThat(stream)
                .filteredOn(leaf -> leaf.getNodeCount() > 1
                        && PackingRecords.parseMessage(BoundCertificate.parser(), leaf.getCertificate())
                                .hasPool())
                .isNotEmpty();
    }

    @Test
    void verifierAcceptsATreeWhoseTopWasPlannedForManySlots() throws Exception {
        List<RoundReport> rounds = solveAndVerify(1, 12, new ArrayList<>());

        assertThat(rounds).anyMatch(round -> round.taskCount() == 1 && round.openSubtreeCount() >= 12);
    }

    /** Four triples, of which only two VMs of one triple can share a host: the LP needs 6 hosts, and a placement 8. */
    @Test
    void cutsRaiseABoundThatIsTwoHostsBelowTheIncumbent() throws Exception {
        long[][] demands = new long[12][];
        int[][] groups = new int[demands.length][];
        Arrays.setAll(demands, item -> new long[] {35 + item});
        Arrays.setAll(
                groups,
                item -> IntStream.range(0, demands.length)
                        .filter(other -> other / 3 != item / 3)
                        .map(other -> Math.min(item, other) * demands.length + Math.max(item, other))
                        .toArray());
        List<NodeCertificate> stream = new ArrayList<>();

        InMemoryRunStore store = new InMemoryRunStore();

        List<RoundReport> rounds =
                solveAndVerify(new Instance(new long[] {100}, demands, groups), 0.5, 1, 1, store, stream);

        assertThat(rounds.get(1).estimates().relaxationValue())
                .as("the root LP")
                .hasValueCloseTo(6.0, within(0.05));
        assertThat(LedgerAudit.auditRun(store).listPriceBounds())
                .map(bound -> PackingRecords.parseMessage(
                        BoundCertificate.parser(), bound.certificate().getCertificate()))
                .filteredOn(certificate -> certificate.getBound() > 6)
                .isNotEmpty()
                .allSatisfy(certificate ->
                        assertThat(certificate.getPrices().getCutsList()).isNotEmpty());
        assertThat(rounds).extracting(RoundReport::lowerBound).startsWith(5).endsWith(8);
        assertThat(stream).as("certificates of the packing tree").isEmpty();
    }

    private static List<RoundReport> solveAndVerify(int seed, int slotCount, List<NodeCertificate> stream)
            throws Exception {
        Random random = new Random(seed);
        long[][] demands = new long[110][];
        Arrays.setAll(demands, item -> random.longs(5, 100, 501).toArray());
        return solveAndVerify(
                new Instance(new long[] {1000, 1000, 1000, 1000, 1000}, demands),
                100,
                seed,
                slotCount,
                new InMemoryRunStore(),
                stream);
    }

    /** Adds the certificates of the proof to {@code stream}. */
    private static List<RoundReport> solveAndVerify(
            Instance instance,
            double maxPoolGap,
            int seed,
            int slotCount,
            InMemoryRunStore store,
            List<NodeCertificate> stream)
            throws Exception {
        List<RoundReport> rounds = new ArrayList<>();
        ProblemRecord problem = PackingRecords.toRecord(instance).toBuilder()
                .setParameters(SolverMode.POOL_TREE.getParameters().toBuilder()
                        .setMaxBudget(1)
                        // A tree that is out of reach would otherwise start on 8 slots.
                        .setUseAllWorkers(slotCount > 8)
                        .setMaxPoolGap(maxPoolGap)
                        .setPoolRootBudget(2)
                        .setPoolTreeBudget(1))
                .build();
        SearchTaskFunction function = new SearchTaskFunction("test", PackingProblem::parse);
        PlanningOptions planning = PlanningOptions.DEFAULT;

        RunOutcome outcome = new InProcessBackend(function, slotCount, InProcessBackend.Faults.NONE)
                .createDriver(store)
                .startRun(
                        new RunOptions(problem.toByteString(), seed, slotCount, planning),
                        RunLimits.NONE.withMaxRound(200),
                        rounds::add);

        assertThat(outcome.lastRound().lowerBound())
                .isEqualTo(outcome.lastRound().incumbentObjective());
        AuditedRun run = LedgerAudit.auditRun(store);
        ProofChecker.CertificateProducer producer =
                (parent, task, blobs, sink) -> function.replayTask(parent, task, blobs, sink.andThen(stream::add));
        ProofChecker checker =
                new ProofChecker(run.rules(), store, producer, SolverCountTree::new, SolverHostTrees::new);
        run.iterateProofTasks().forEachRemaining(checker::checkTask);
        return rounds;
    }
}
