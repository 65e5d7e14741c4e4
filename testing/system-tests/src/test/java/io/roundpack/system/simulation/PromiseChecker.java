package io.roundpack.system.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.roundpack.engine.CommittedRun;
import io.roundpack.engine.RoundReport;
import io.roundpack.engine.RunOutcome;
import io.roundpack.engine.StopReason;
import io.roundpack.packing.PackingProblem;
import io.roundpack.verifier.ledger.LedgerAudit;
import java.io.IOException;
import java.time.Duration;
import java.util.List;

/** Checks the history of a simulated run against each promise. */
final class PromiseChecker {
    private final FaultSchedule.History history;
    private final SimulatedWorkload workload;
    private final CommittedRun committed;
    private final List<RoundReport> rounds;

    PromiseChecker(FaultSchedule.History history) throws IOException {
        this.history = history;
        workload = history.workload();
        committed = new CommittedRun(history.store());
        rounds = committed.readReports(0);
    }

    void checkPromises() throws IOException, InterruptedException {
        checkIncumbents();
        checkProof();
        checkIndependenceOfFaults();
        checkDurability();
        checkOutcome();
    }

    private void checkIncumbents() throws IOException {
        for (RoundReport round : rounds) {
            workload.problem().checkSolution(committed.readIncumbent(round.round()));
        }
        assertThat(rounds)
                .as("the incumbent never gets worse")
                .extracting(round -> -round.incumbentObjective())
                .isSorted();
    }

    private void checkProof() throws IOException {
        RoundReport last = rounds.get(rounds.size() - 1);
        assertThat(rounds)
                .as("the bound never falls")
                .extracting(RoundReport::lowerBound)
                .isSorted();
        assertThat(last.lowerBound()).as("the bound is true").isLessThanOrEqualTo(workload.optimum());
        if (last.isOptimal() && workload.nodeCount() > 0) {
            assertThat(last.getNodeCount()).as("every node is counted once").isEqualTo(workload.nodeCount());
        }
        if (workload.problem() instanceof PackingProblem) {
            LedgerAudit.auditRun(history.store());
        }
    }

    private void checkIndependenceOfFaults() throws IOException, InterruptedException {
        String[] digests = rounds.stream()
                .takeWhile(round -> !round.cutShort() && !round.shortenedForDeadline())
                .map(RoundReport::stateDigest)
                .toArray(String[]::new);
        assertThat(workload.runWithoutFaults())
                .as("faults change no complete round")
                .extracting(RoundReport::stateDigest)
                .startsWith(digests);
    }

    private void checkDurability() {
        assertThat(history.announcedRounds()).as("no announced round is lost").isSubsetOf(rounds);
        assertThat(history.announcedRounds())
                .as("no round is repeated")
                .extracting(RoundReport::round)
                .doesNotHaveDuplicates();
    }

    private void checkOutcome() {
        RunOutcome outcome = history.outcome();
        assertThat(history.lateness()).as("the result is ready by the deadline").isLessThanOrEqualTo(Duration.ZERO);
        assertThat(outcome.lastRound())
                .as("the result is the last committed round")
                .isEqualTo(rounds.get(rounds.size() - 1));
        assertThat(outcome.stopReason() == StopReason.OPTIMAL)
                .isEqualTo(outcome.lastRound().isOptimal());
        assertThat(outcome.stopReason())
                .as("transient faults do not end a run")
                .isIn(StopReason.OPTIMAL, StopReason.DEADLINE, StopReason.DEADLINE_WITHOUT_SEARCH);
    }
}
