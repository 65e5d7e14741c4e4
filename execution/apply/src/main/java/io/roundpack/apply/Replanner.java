package io.roundpack.apply;

import com.google.common.collect.Comparators;
import io.roundpack.api.Run;
import io.roundpack.api.SolveOptions;
import io.roundpack.migration.MoveLimits;
import io.roundpack.model.ScheduleLimits;
import io.roundpack.model.Workload;
import io.roundpack.output.RunResult;
import io.roundpack.result.VerifiedResult;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Solves one further plan at a time, each in an ordinary output directory of its own. */
final class Replanner {
    private static final int WINDOW_PER_DEADLINE = 4;

    private final Path plansDirectory;
    private final ApplyOptions options;
    private @Nullable Run activeRun;
    private boolean isCancelled;

    record NumberedResult(int number, VerifiedResult result) {}

    Replanner(Path plansDirectory, ApplyOptions options) {
        this.plansDirectory = plansDirectory;
        this.options = options;
    }

    /** Reads a plan that the journal has with {@code resultId}. */
    VerifiedResult readResult(int number, String resultId) throws IOException {
        return VerifiedResult.readResult(getDirectory(number), Set.of(resultId));
    }

    /**
     * Solves {@code workload} with the options of {@code bound}.
     *
     * @param maxMoves what is left of the limits on the moves
     * @param remainingTime that of the window
     */
    NumberedResult solveWorkload(
            Workload workload, VerifiedResult bound, int maxMoves, Optional<Duration> remainingTime)
            throws IOException, InterruptedException {
        int number = 1;
        // A killed apply may have left a directory that its journal does not name.
        while (Files.exists(getDirectory(number))) {
            number++;
        }
        try (Run run = Run.create(workload, getDirectory(number), createOptions(bound, maxMoves, remainingTime))) {
            setActiveRun(run);
            var unused = run.solve(round -> {});
        } finally {
            setActiveRun(null);
        }
        return new NumberedResult(number, VerifiedResult.readResult(getDirectory(number)));
    }

    private SolveOptions createOptions(VerifiedResult bound, int maxMoves, Optional<Duration> remainingTime) {
        RunResult result = bound.result();
        MoveLimits limits = result.moves().orElseThrow().limits();
        Duration deadline = remainingTime
                .map(time -> Comparators.min(options.replanDeadline, time.dividedBy(WINDOW_PER_DEADLINE)))
                .orElse(options.replanDeadline);
        ScheduleLimits schedule = limits.schedule();
        SolveOptions solveOptions = new SolveOptions()
                .setDeadline(deadline)
                .setSeed(bound.seed())
                .setMaxParallelMoves(limits.maxParallelMoves())
                .setMovePolicy(limits.policy())
                .setScheduleLimits(new ScheduleLimits(
                        // Without a window, the run need not have the link speeds that one requires.
                        schedule.window().flatMap(window -> remainingTime).map(time -> time.minus(deadline)),
                        schedule.maxTotalParallelMoves(),
                        schedule.linkSpeed()));
        solveOptions.setMaxMoves(maxMoves);
        Workload workload = result.plan().getWorkload();
        if (workload.getSource().clusterCount() == 1) {
            result.maxHosts().ifPresent(solveOptions::setMaxHosts);
            result.maxGap().ifPresent(solveOptions::setMaxGap);
        } else if (limits.policy().fewestMoves()) {
            // The cluster's share of the limit on the total.
            solveOptions.setMaxHosts(result.getHostCount() + workload.getSpareHostCount());
        }
        options.replanOverride.accept(solveOptions);
        return solveOptions;
    }

    private synchronized void setActiveRun(@Nullable Run run) {
        activeRun = run;
        if (isCancelled) {
            cancel();
        }
    }

    /** Ends the present solve and each later one early. */
    synchronized void cancel() {
        isCancelled = true;
        if (activeRun != null) {
            activeRun.cancel();
        }
    }

    private Path getDirectory(int number) {
        return plansDirectory.resolve(Integer.toString(number));
    }
}
