package io.roundpack.system.exactness;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.roundpack.engine.RoundReport;
import io.roundpack.engine.RunDriver;
import io.roundpack.engine.RunLimits;
import io.roundpack.engine.RunOptions;
import io.roundpack.engine.plan.PlanningOptions;
import io.roundpack.engine.testing.InProcessBackend;
import io.roundpack.model.Instance;
import io.roundpack.model.PackingRecords;
import io.roundpack.records.ledger.RoundLedger;
import io.roundpack.runtime.SolverCountTree;
import io.roundpack.runtime.SolverHostTrees;
import io.roundpack.store.InMemoryRunStore;
import io.roundpack.verifier.ledger.AuditedRun;
import io.roundpack.verifier.ledger.LedgerAudit;
import io.roundpack.verifier.ledger.ProofChecker;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** Revokes the claims of runs after a random round, and compares their continuation with brute force. */
class RevocationTest {
    private static final int SEED_COUNT = 40;

    @Test
    void aSearchAfterARevocationProvesTheOptimumAlone() throws Exception {
        int endedTreeCount = 0;
        for (int seed = 0; seed < SEED_COUNT; seed++) {
            Random random = new Random(new SplittableRandom(seed).nextLong());
            Instance instance = InstanceFamily.values()[seed % InstanceFamily.values().length].generateInstance(random);
            SolverMode mode = SolverMode.DEFERRED_PRICING;
            long budget = 1L << random.nextInt(12);
            RunOptions options = new RunOptions(
                    PackingRecords.toRecord(instance).toBuilder()
                            .setHeuristicsDisabled(true)
                            .build()
                            .toByteString(),
                    seed,
                    2,
                    PlanningOptions.DEFAULT.withBudgetRange(budget, budget));
            InMemoryRunStore store = new InMemoryRunStore();
            RunDriver driver = new InProcessBackend(mode.createTaskFunction(), 2, InProcessBackend.Faults.NONE)
                    .createDriver(store);
            int round = driver.startRun(options, RunLimits.NONE.withMaxRound(1 + random.nextInt(6)), report -> {})
                            .lastRound()
                            .round()
                    + 1;

            driver.revokeProof(options, report -> {});

            AuditedRun revoked = LedgerAudit.auditRun(store);
            assertThat(revoked.getRevocationRound()).isEqualTo(round);
            assertThat(revoked.needsSearch()).isFalse();
            endedTreeCount += revoked.records()
                    .readMessage(revoked.manifests().get(round).getLedger(), RoundLedger.parser())
                    .getEndedTreesCount();
            RunForgery forgery = new RunForgery(store, round + 1);
            if (!forgery.getLastRound().frontier().isEmpty()) {
                forgery.getLastRound().frontier().clear();
                assertThatThrownBy(() -> LedgerAudit.auditRun(forgery.writeRun(new InMemoryRunStore())))
                        .as("a revocation that leaves the root closed")
                        .hasMessageContainingAll("round " + round, "tree 0");
            }
            RoundReport last = driver.startRun(options, RunLimits.NONE.withMaxRound(20_000), report -> {})
                    .lastRound();
            assertThat(List.of(last.incumbentObjective(), last.lowerBound()))
                    .containsOnly(BruteForce.computeOptimum(instance));
            AuditedRun run = LedgerAudit.auditRun(store);
            ProofChecker checker = new ProofChecker(
                    run.rules(),
                    store,
                    mode.createTaskFunction()::replayTask,
                    SolverCountTree::new,
                    SolverHostTrees::new);
            run.iterateProofTasks().forEachRemaining(checker::checkTask);
        }
        assertThat(endedTreeCount)
                .as("the bound trees that were open at a revocation")
                .isPositive();
    }
}
