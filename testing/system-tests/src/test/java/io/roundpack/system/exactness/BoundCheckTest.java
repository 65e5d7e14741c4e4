package io.roundpack.system.exactness;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import com.google.common.collect.Iterables;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import io.roundpack.check.BoundCheck;
import io.roundpack.check.CheckedBound;
import io.roundpack.check.CheckedBound.Status;
import io.roundpack.check.EarlyProofCheck;
import io.roundpack.check.JobRunner;
import io.roundpack.check.ProofBudget;
import io.roundpack.check.ProofTasks;
import io.roundpack.engine.SearchTaskFunction;
import io.roundpack.packing.PackingProblem;
import io.roundpack.records.ledger.NodeCertificate;
import io.roundpack.runtime.TaskCode;
import io.roundpack.store.BlobId;
import io.roundpack.store.Commit;
import io.roundpack.store.DirectoryRunStore;
import io.roundpack.store.RunReader;
import io.roundpack.system.harness.Conditions;
import io.roundpack.verifier.ledger.AuditedRun;
import io.roundpack.verifier.ledger.AuditedRun.StoredBound;
import io.roundpack.verifier.ledger.LedgerAudit;
import io.roundpack.verifier.ledger.ProofChecker;
import io.roundpack.verifier.proto.ProofResult;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The bound of 4 hosts is true and needs a search. It passes only if the verifier has finished that search. */
class BoundCheckTest {
    private static final int BOUND = 4;
    private static final Duration AMPLE_TIME = Duration.ofHours(1);

    private static final JobRunner FAILING_RUNNER = request -> {
        throw new IOException("The cluster is unreachable.");
    };

    private final CountDownLatch ownCheckRelease = new CountDownLatch(1);
    private final EarlyProofCheck earlyCheck = new EarlyProofCheck();
    private LocalRun run;

    @AfterEach
    void releaseOwnCheck() {
        ownCheckRelease.countDown();
    }

    @BeforeEach
    void readInput(@TempDir Path parent) throws IOException {
        run = LocalRun.readInput(parent, "name,cpu\na,6\nb,6\nc,7\nd,7\n", Map.of("cpu", "10"));
    }

    @Test
    void readErrorDuringTheCheckIsNoVerdict() throws Exception {
        commitRounds(TaskCode.getVersion());
        AtomicInteger readsUntilError = new AtomicInteger(-1);
        RunReader failingStore = openStore(() -> {
            if (readsUntilError.getAndDecrement() == 0) {
                throw new IOException("Input/output error");
            }
        });
        List<Status> statuses = new ArrayList<>();

        while (!statuses.contains(Status.PASSED)) {
            AuditedRun audited = replaceBounds(LedgerAudit.auditRun(failingStore), List.of());
            readsUntilError.set(statuses.size());
            statuses.add(checkBound(audited, FAILING_RUNNER, AMPLE_TIME, false));
        }

        assertThat(statuses).containsOnly(Status.OWED, Status.PASSED);
    }

    @Test
    void checkWithoutTimeIsOwed() throws Exception {
        assertThat(checkBound(commitRounds(TaskCode.getVersion()), request -> List.of(), Duration.ZERO, false))
                .isEqualTo(Status.OWED);
    }

    @Test
    void checkWithoutTimePassesAfterAnEarlyCheck() throws Exception {
        AuditedRun audited = commitRounds(TaskCode.getVersion());
        AuditedRun claim = requireSearch(audited, 0);
        runEarlyCheck(claim);

        assertThat(checkBound(claim, FAILING_RUNNER, Duration.ZERO, false)).isEqualTo(Status.PASSED);
    }

    @Test
    void earlyCheckProvesNoOtherClaim() throws Exception {
        AuditedRun audited = commitRounds(TaskCode.getVersion());
        AuditedRun claim = requireSearch(audited, 0);
        runEarlyCheck(claim);

        assertThat(earlyCheck.listOpenTasks(requireSearch(audited, 1))).isEmpty();
        assertThat(earlyCheck.listOpenTasks(claim.restateClaims(run.workload().getInstance())))
                .isEmpty();
    }

    @Test
    void falseClaimRemainsAfterAnEarlyCheck() throws Exception {
        AuditedRun claim = requireSearch(commitRounds(TaskCode.getVersion()), 1);
        earlyCheck.startCheck(claim);
        // The checks of a process run in the order of their start.
        try (EarlyProofCheck later = new EarlyProofCheck()) {
            AuditedRun trueClaim = requireSearch(run.auditLedger(), 0);
            later.startCheck(trueClaim);
            awaitProof(later, trueClaim);
        }

        assertThat(earlyCheck.listOpenTasks(claim).orElseThrow()).hasSize(1);
        assertThat(checkBound(claim, FAILING_RUNNER, AMPLE_TIME, false)).isEqualTo(Status.FAILED);
    }

    /** Returns the claim of the last stored bound, raised by {@code excess} and marked as needing a search. */
    private static AuditedRun requireSearch(AuditedRun audited, int excess) {
        NodeCertificate certificate = Iterables.getLast(audited.storedBounds()).certificate();
        StoredBound bound =
                new StoredBound(certificate.toBuilder().setBound(BOUND + excess).build(), true, 0, List.of());
        return replaceBounds(audited, List.of(bound)).findRootClaim(BOUND).orElseThrow();
    }

    private void runEarlyCheck(AuditedRun claim) throws Exception {
        earlyCheck.startCheck(claim);
        awaitProof(earlyCheck, claim);
    }

    private static void awaitProof(EarlyProofCheck check, AuditedRun claim) throws Exception {
        Conditions.waitUntil(
                "the early proof",
                () -> check.listOpenTasks(claim).orElseThrow().isEmpty());
    }

    @Test
    void checkPassesWhateverWorkTheWorkersHaveReported() throws Exception {
        AuditedRun audited = commitRounds(TaskCode.getVersion());
        NodeCertificate certificate = Iterables.getLast(audited.storedBounds()).certificate();
        StoredBound inflated = new StoredBound(certificate, true, 1L << 50, List.of());

        assertThat(checkBound(replaceBounds(audited, List.of(inflated)), FAILING_RUNNER, AMPLE_TIME, false))
                .isEqualTo(Status.PASSED);
    }

    @Test
    void jobDecidesACheckThatIsSlowInThisProcess() throws Exception {
        JobRunner runner = request -> Collections.nCopies(
                request.getTaskInputsCount(),
                ProofResult.newBuilder().setProved(true).build().toByteString());

        assertThat(checkBound(createBlockedCheck(), runner, AMPLE_TIME, false)).isEqualTo(Status.PASSED);
    }

    @Test
    void jobRefutesACheckThatIsSlowInThisProcess() throws Exception {
        JobRunner runner = request -> Collections.nCopies(
                request.getTaskInputsCount(),
                ProofResult.newBuilder().setFailure("a false claim").build().toByteString());

        assertThat(checkBound(createBlockedCheck(), runner, AMPLE_TIME, false)).isEqualTo(Status.FAILED);
    }

    @Test
    void slowCheckWhoseJobFailsIsOwedAtItsDeadline() throws Exception {
        assertThat(checkBound(createBlockedCheck(), FAILING_RUNNER, Duration.ofSeconds(1), false))
                .isEqualTo(Status.OWED);
    }

    @Test
    void checkWhoseJobFailsRunsInThisProcess() throws Exception {
        JobRunner runner = request -> {
            ownCheckRelease.countDown();
            return FAILING_RUNNER.runJob(request);
        };

        assertThat(checkBound(createBlockedCheck(), runner, AMPLE_TIME, false)).isEqualTo(Status.PASSED);
    }

    @Test
    void checkWhoseJobFindsNoWorkerCancelsItAndRunsInThisProcess() throws Exception {
        CountDownLatch cancellation = new CountDownLatch(1);
        JobRunner runner = request -> {
            ownCheckRelease.countDown();
            try {
                new CountDownLatch(1).await();
                return List.of();
            } finally {
                cancellation.countDown();
            }
        };

        assertThat(checkBound(createBlockedCheck(), runner, AMPLE_TIME, false)).isEqualTo(Status.PASSED);
        cancellation.await();
    }

    @Test
    void checkEndsWithItsBudgetWhileTheCallerIsBusy() throws Exception {
        AtomicInteger runningJobCount = new AtomicInteger();
        JobRunner runner = request -> {
            runningJobCount.incrementAndGet();
            try {
                new CountDownLatch(1).await();
                return List.of();
            } finally {
                runningJobCount.decrementAndGet();
            }
        };
        ProofBudget budget = ProofBudget.forDeadline(Duration.ofSeconds(1), 2, Duration.ZERO);

        try (BoundCheck check = new BoundCheck(
                run.workload(), createBlockedCheck(), BOUND, false, earlyCheck, budget, Optional.of(runner))) {
            assertThat(check.awaitBound(() -> false).status()).isEqualTo(Status.OWED);
            Conditions.waitUntil("the cancellation of the job", () -> runningJobCount.get() == 0);
        }
    }

    @Test
    void checkThatIsStoppedDuringItsJobIsOwed() throws Exception {
        JobRunner runner = request -> {
            new CountDownLatch(1).await();
            return List.of();
        };

        assertThat(checkBound(createBlockedCheck(), runner, AMPLE_TIME, true)).isEqualTo(Status.OWED);
    }

    @Test
    void jobWithoutResultsProvesNothing() throws Exception {
        ProofTasks tasks = new ProofTasks(commitRounds(TaskCode.getVersion()));

        assertThatIOException()
                .isThrownBy(() -> tasks.checkInJobs(request -> List.of(), AMPLE_TIME))
                .withMessageContaining("has 0 results");
    }

    @Test
    void subtreeThatAnotherBuildClosedIsOwed() throws Exception {
        AuditedRun audited = commitRounds("another version");

        assertThat(checkBound(replaceBounds(audited, List.of()), request -> List.of(), AMPLE_TIME, false))
                .isEqualTo(Status.OWED);
    }

    @Test
    void boundOfAChildDoesNotReplaceTheClosedRoot() throws Exception {
        AuditedRun audited = commitRounds(TaskCode.getVersion());
        NodeCertificate.Builder child = Iterables.getLast(audited.storedBounds()).certificate().toBuilder();
        child.addNodeBuilder().setChildCount(2);

        AuditedRun claims = replaceBounds(audited, List.of(new StoredBound(child.build(), false, 0, List.of())))
                .selectClaims(BOUND);

        assertThat(claims.needsSearch()).isTrue();
        assertThat(new ProofTasks(claims).checkInProcess(1).certificateCount()).isEqualTo(1);
    }

    /** Round 1 closes the root, and its certificate is the last stored bound. */
    private AuditedRun commitRounds(String codeVersion) throws IOException, InterruptedException {
        run.commitRounds(new SearchTaskFunction(codeVersion, PackingProblem::parse), 1);
        return run.auditLedger();
    }

    /** Returns a check whose first read in this process waits for {@link #ownCheckRelease}, so that its job starts. */
    private AuditedRun createBlockedCheck() throws IOException, InterruptedException {
        commitRounds(TaskCode.getVersion());
        RunReader store = openStore(() -> {
            boolean isOwnCheck = StackWalker.getInstance()
                    .walk(frames ->
                            frames.anyMatch(frame -> frame.getClassName().equals(ProofChecker.class.getName())));
            if (isOwnCheck) {
                Uninterruptibles.awaitUninterruptibly(ownCheckRelease);
            }
        });
        return replaceBounds(LedgerAudit.auditRun(store), List.of());
    }

    private interface ReadHook {
        void handleRead() throws IOException;
    }

    /** Opens the run's store, and calls {@code hook} before another thread reads a blob. */
    private RunReader openStore(ReadHook hook) throws IOException {
        RunReader store = DirectoryRunStore.openReadOnly(run.directory().resolve("store"));
        Thread caller = Thread.currentThread();
        return new RunReader() {
            @Override
            public int countCommits() throws IOException {
                return store.countCommits();
            }

            @Override
            public Commit readCommit(int round) throws IOException {
                return store.readCommit(round);
            }

            @Override
            public ByteString readBlob(BlobId id) throws IOException {
                if (!Thread.currentThread().equals(caller)) {
                    hook.handleRead();
                }
                return store.readBlob(id);
            }
        };
    }

    private static AuditedRun replaceBounds(AuditedRun audited, List<StoredBound> bounds) {
        return new AuditedRun(
                audited.records(),
                audited.rules(),
                audited.manifests(),
                audited.manifestIds(),
                bounds,
                audited.closedSubtreeCount(),
                List.of());
    }

    private Status checkBound(AuditedRun audited, JobRunner runner, Duration time, boolean isStopRequested)
            throws IOException {
        try (BoundCheck check = new BoundCheck(
                run.workload(),
                audited,
                BOUND,
                false,
                earlyCheck,
                new ProofBudget(time, time, 2, Duration.ZERO),
                Optional.of(runner))) {
            CheckedBound bound = check.awaitBound(() -> isStopRequested);
            assertThat(bound.hostCount()).isEqualTo(bound.status() == Status.FAILED ? BOUND - 1 : BOUND);
            return bound.status();
        }
    }
}
