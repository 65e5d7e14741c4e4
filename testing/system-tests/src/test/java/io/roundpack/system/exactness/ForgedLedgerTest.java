package io.roundpack.system.exactness;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.roundpack.runtime.SolverCountTree;
import io.roundpack.runtime.SolverHostTrees;
import io.roundpack.store.InMemoryRunStore;
import io.roundpack.store.RunReader;
import io.roundpack.verifier.VerificationException;
import io.roundpack.verifier.ledger.AuditedRun;
import io.roundpack.verifier.ledger.LedgerAudit;
import io.roundpack.verifier.ledger.ProofChecker;
import io.roundpack.verifier.ledger.ProofChecker.ProofCounts;
import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Plants defects in the records of real runs, recomputes all hashes, and expects the verifier to reject each. */
class ForgedLedgerTest {
    private static final int MIN_FORGERY_COUNT = 3;
    private static final int MAX_SEED = 200;
    private static final Map<Integer, RunReader> RUNS = new HashMap<>();

    /** Odd seeds give runs with pricing trees in the frontier, and even seeds runs whose tasks close packing subtrees. */
    private static RunReader getRun(int seed) throws Exception {
        if (!RUNS.containsKey(seed)) {
            Random random = new Random(seed);
            InMemoryRunStore store = new InMemoryRunStore();
            SolverMode mode = seed % 2 == 0 ? SolverMode.TREES_ONLY_WITH_TINY_BUDGETS : SolverMode.DEFERRED_PRICING;
            mode.solveInstance(ColoringInstances.generateInstance(random), random, store);
            RUNS.put(seed, store);
        }
        return RUNS.get(seed);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3})
    void acceptsARewrittenRunWithoutADefect(int seed) throws Exception {
        RunReader run = getRun(seed);

        RunReader copy = new RunForgery(run, run.countCommits()).writeRun(new InMemoryRunStore());

        assertThat(proveBounds(LedgerAudit.auditRun(copy))).isEqualTo(proveBounds(LedgerAudit.auditRun(run)));
    }

    @ParameterizedTest
    @EnumSource
    void rejectsARunWithADefect(LedgerDefect defect) throws Exception {
        int forgeryCount = 0;
        for (int seed = 0; forgeryCount < MIN_FORGERY_COUNT || seed < 4; seed++) {
            assertThat(seed)
                    .as("runs tried without finding rounds that the defect applies to")
                    .isLessThan(MAX_SEED);
            RunReader run = getRun(seed);
            for (int roundCount = 1; roundCount <= run.countCommits(); roundCount++) {
                RunForgery forgery = new RunForgery(run, roundCount);
                if (defect.plantDefect(forgery)) {
                    assertRejected(forgery.writeRun(new InMemoryRunStore()), defect);
                    forgeryCount++;
                }
            }
        }
    }

    private static void assertRejected(RunReader forged, LedgerDefect defect) throws Exception {
        ThrowingCallable verification = () -> LedgerAudit.auditRun(forged);
        if (defect.needsFullVerification()) {
            AuditedRun run = LedgerAudit.auditRun(forged);
            verification = () -> proveBounds(run);
        }
        assertThatThrownBy(verification)
                .isInstanceOf(VerificationException.class)
                .hasMessageFindingMatch(defect.expectedMessagePattern);
    }

    private static ProofCounts proveBounds(AuditedRun run) throws InterruptedException {
        return new ProofChecker(
                        run.rules(),
                        run.records().blobs(),
                        SolverMode.DEFERRED_PRICING.createTaskFunction()::replayTask,
                        SolverCountTree::new,
                        SolverHostTrees::new)
                .checkTasks(run.iterateProofTasks(), 2);
    }
}
