package io.roundpack.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.roundpack.engine.plan.PlanningOptions;
import io.roundpack.engine.testing.InProcessBackend;
import io.roundpack.engine.testing.SyntheticProblem;
import io.roundpack.engine.testing.SyntheticTree;
import io.roundpack.records.ledger.BoundTreeEnd;
import io.roundpack.records.ledger.Manifest;
import io.roundpack.store.BlobId;
import io.roundpack.store.WriteRejectedException;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;

class ResumeTest {
    private static final SyntheticTree TREE = new SyntheticTree.RandomCosts(3, 10, 3, 20);

    @Test
    void aNewDriverForEveryRoundAndDuplicateAttemptsGiveTheDigestsOfACleanRun() throws Exception {
        for (int seed = 0; seed < 30; seed++) {
            SyntheticTree tree = new SyntheticTree.RandomCosts(seed, 8, 3, 20);
            checkResumedRounds(TestRun.createMixed(tree), TestRun.createMixed(tree), 1000);
        }
    }

    @Test
    void aFrontierOfManySegmentsResumesWithTheDigestsOfACleanRun() throws Exception {
        checkResumedRounds(
                TestRun.createEndless(64, PlanningOptions.DEFAULT),
                TestRun.createEndless(64, PlanningOptions.DEFAULT),
                16);
    }

    private static void checkResumedRounds(TestRun clean, TestRun resumed, int maxRound) throws Exception {
        int lastRound = clean.runUntilRound(maxRound).lastRound().round();
        resumed.runUntilRound(0);
        for (int round = 1; round <= lastRound; round++) {
            resumed.createDriver(new InProcessBackend.Faults(round, 1, 0, 0))
                    .resumeRun(RunLimits.NONE.withMaxRound(round), report -> {});
        }
        assertThat(resumed.readDigests()).isEqualTo(clean.readDigests());
    }

    @Test
    void cancellingEndsAHangingJobAndLeavesTheRunResumable() throws Exception {
        TestRun run = TestRun.createMixed(TREE);
        run.runUntilRound(3);
        CountDownLatch jobStarted = new CountDownLatch(1);
        RunDriver driver = run.createDriver(run.options.slotCount(), (backend, job) -> {
            jobStarted.countDown();
            Thread.sleep(Long.MAX_VALUE);
            return backend.runJob(job);
        });
        FutureTask<RunOutcome> outcome = new FutureTask<>(() -> driver.resumeRun(RunLimits.NONE, report -> {}));
        new Thread(outcome).start();
        jobStarted.await();

        driver.cancelRun();

        assertThat(outcome.get().stopReason()).isEqualTo(StopReason.CANCELLED);
        assertThat(outcome.get().lastRound().round()).isEqualTo(3);
        TestRun clean = TestRun.createMixed(TREE);
        clean.runUntilOptimal();
        run.runUntilOptimal();
        assertThat(run.readDigests()).isEqualTo(clean.readDigests());
    }

    @Test
    void aDriverThatWasReplacedDuringItsJobCommitsNothing() throws Exception {
        TestRun run = TestRun.createMixed(TREE);
        RunDriver staleDriver = run.createDriver(4, (backend, job) -> {
            run.runUntilRound(0);
            return backend.runJob(job);
        });

        assertThatThrownBy(() -> staleDriver.startRun(run.options, RunLimits.NONE, report -> {}))
                .isInstanceOf(WriteRejectedException.class);
        assertThat(run.store.countCommits()).isEqualTo(1);
    }

    @Test
    void anotherCodeVersionDropsHintsAndBoundTreesAndFinishesTheProof() throws Exception {
        TestRun run = TestRun.createMixed(TREE);
        int round = 0;
        while (run.runUntilRound(round).lastRound().boundNodeCount() == 0
                || run.committed.readLedger(round).getOpenedTreesCount() == 0) {
            round++;
        }
        SearchTaskFunction otherVersion =
                new SyntheticProblem(TREE, 1000, SyntheticProblem.Strategy.MIXED).createTaskFunction();

        RunOutcome outcome = new InProcessBackend(otherVersion, 1, InProcessBackend.Faults.NONE)
                .createDriver(run.store)
                .resumeRun(RunLimits.NONE, report -> {});

        Manifest before = run.committed.readManifest(round);
        Manifest upgrade = run.committed.readManifest(round + 1);
        assertThat(upgrade.getTaskCount()).isZero();
        assertThat(upgrade.getHints().getSize()).isZero();
        assertThat(upgrade.getIncumbent()).isEqualTo(before.getIncumbent());
        assertThat(upgrade.getLowerBound()).isEqualTo(before.getLowerBound());
        assertThat(run.committed.readLedger(round + 1).getEndedTreesList())
                .isNotEmpty()
                .allMatch(end -> end.getOutcome() == BoundTreeEnd.Outcome.ABANDONED);
        assertThat(run.readReports())
                .filteredOn(report -> report.taskCount() == 0)
                .hasSize(2);
        assertThat(run.committed.readManifest(outcome.lastRound().round()).getCodeVersion())
                .isEqualTo(otherVersion.getCodeVersion());
        assertThat(outcome.stopReason()).isEqualTo(StopReason.OPTIMAL);
        assertThat(outcome.lastRound().incumbentObjective())
                .isEqualTo(
                        TestRun.createMixed(TREE).runUntilOptimal().lastRound().incumbentObjective());
    }

    /** Its client may still be attached. */
    @Test
    void aRunThatAnEarlierReleaseHasSubmittedKeepsTheFormatOfThat() throws Exception {
        TestRun run = TestRun.createMixed(TREE);
        RunOptions options = RunOptions.fromSpec(
                run.options.toSpec("earlier").toBuilder().clearManifestFormat().build());

        var unused = run.createDriver(InProcessBackend.Faults.NONE)
                .startRun(options, RunLimits.NONE.withMaxRound(0), report -> {});
        run.runUntilRound(1);

        assertThat(run.committed.readManifest(0).getFormatVersion()).isEqualTo(3);
        assertThat(run.committed.readManifest(1).getFormatVersion()).isEqualTo(3);
    }

    /** Release 0.8.0 accepts the formats up to 3. */
    @Test
    void aNewRunHasAFormatThatEarlierReleasesRefuse() throws Exception {
        TestRun run = TestRun.createMixed(TREE);

        run.runUntilRound(1);

        assertThat(run.committed.readManifest(0).getFormatVersion()).isGreaterThan(3);
        assertThat(run.committed.readManifest(1).getFormatVersion()).isGreaterThan(3);
    }

    @Test
    void otherOptionsAreRefusedWithoutFencingTheDriver() throws Exception {
        TestRun run = TestRun.createMixed(TREE);
        run.runUntilRound(2);
        RunOptions otherSeed = new RunOptions(ByteString.EMPTY, 2, 4, run.options.planning());

        assertThatThrownBy(() -> run.createDriver(InProcessBackend.Faults.NONE)
                        .startRun(otherSeed, RunLimits.NONE, report -> {}))
                .hasMessageContaining("different options");
        assertThat(run.store.acquireEpoch()).isEqualTo(2);
    }

    @Test
    void aDamagedSegmentIsReportedByNameAndNotReadAsAnEmptyFrontier() throws Exception {
        TestRun run = TestRun.createMixed(TREE);
        run.runUntilRound(3);
        BlobId segment = new BlobId(run.committed.readManifest(3).getFrontier(0).getSha256());
        run.store.damageBlob(segment);

        assertThatThrownBy(run::runUntilOptimal).hasMessageContaining(segment.toString());
        assertThat(run.store.countCommits()).isEqualTo(4);
    }
}
