package io.roundpack.api;

import io.roundpack.engine.RoundReport;
import io.roundpack.model.Outcome;
import io.roundpack.model.Workload;
import io.roundpack.output.OutputDirectory;
import io.roundpack.output.RunResult;
import io.roundpack.result.ClaimLimits;
import io.roundpack.result.ResultBuilder;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Optional;

/** The plan of one committed round of a run, which may still be searching for a better one. */
public final class CommittedPlan {
    private final OutputDirectory directory;
    private final Workload workload;
    /** From round 0 to that of this plan. */
    private final List<RoundReport> rounds;

    private CommittedPlan(OutputDirectory directory, Workload workload, List<RoundReport> rounds) {
        this.directory = directory;
        this.workload = workload;
        this.rounds = rounds;
    }

    /** Returns the plan of {@code round}, unless that round has searched for none or has kept the previous one. Under limits on the totals of several clusters there is none, because only their selection decides what may be executed. */
    static Optional<CommittedPlan> findPlan(OutputDirectory directory, Workload workload, RoundReport round) {
        if (round.round() == 0 || sharesLimits(directory)) {
            return Optional.empty();
        }
        List<RoundReport> rounds = directory.getRoundLog().getReports().subList(0, round.round() + 1);
        RoundReport previous = rounds.get(round.round() - 1);
        boolean isNew = workload.hasCurrentHosts()
                ? round.refinement().getContent().getSize() > 0
                        && !round.refinement()
                                .getContent()
                                .equals(previous.refinement().getContent())
                : previous.round() == 0 || round.incumbentObjective() < previous.incumbentObjective();
        return isNew ? Optional.of(new CommittedPlan(directory, workload, rounds)) : Optional.empty();
    }

    private static boolean sharesLimits(OutputDirectory directory) {
        try {
            return ClaimLimits.completeDefinition(directory.getRunFile().getDefinition())
                    .getSharesLimits();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    public RoundReport getRound() {
        return rounds.get(rounds.size() - 1);
    }

    /**
     * Returns the result that the run would have if it had been detached after this round, and writes no file. The
     * verifier has replayed its plan, but has not proved its bounds again. The plan may be executed if the outcome is
     * {@link Outcome#EXECUTABLE}. Call it before {@link Run#close()}.
     *
     * @throws IOException if the round cannot be read, or the verifier rejects its plan
     */
    public RunResult loadResult() throws IOException {
        return ResultBuilder.previewResult(directory, workload, rounds);
    }
}
