package io.roundpack.bench.rounds;

import com.google.common.collect.Lists;
import com.google.common.math.Quantiles;
import io.roundpack.engine.CommittedRun;
import io.roundpack.engine.RoundReport;
import io.roundpack.store.BlobId;
import io.roundpack.store.Commit;
import io.roundpack.store.RunReader;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;

/** Prints the measurements of one simulated run. */
final class RunSummary {
    private RunSummary() {}

    static void printRound(RoundReport report) {
        System.out.printf(
                Locale.ROOT,
                "round %3d  bounds %d..%d  tasks %5d  wall %6.2f s  wait %5.2f s  utilization %5.1f%%  frontier %,d (%,d bytes)%n",
                report.round(),
                report.lowerBound(),
                report.incumbentObjective(),
                report.taskCount(),
                toSeconds(report.getWallTime()),
                toSeconds(report.phases().waitForLastTask()),
                100 * report.getUtilization(),
                report.openSubtreeCount(),
                report.frontierBytes());
    }

    /**
     * Prints one line.
     *
     * @param idealSeconds the time of the sequential search, divided by the total speed of the workers
     * @param driverSeconds the real time of each merge and the following plan
     */
    static void printRun(RunReader store, double idealSeconds, List<Double> driverSeconds) throws IOException {
        List<RoundReport> rounds = new CommittedRun(store).readReports(1);
        RoundReport last = rounds.get(rounds.size() - 1);
        // Ramp-up ends with the first round that has a task for every worker.
        List<RoundReport> afterRampUp = rounds.stream()
                .dropWhile(round -> round.taskCount() < round.workerCount())
                .toList();
        System.out.printf(
                Locale.ROOT,
                "%s rounds %d wall %.1f s workers %d s efficiency %.1f%% utilization %.1f%% (after ramp-up %.1f%%) round %s driver %s"
                        + " frontier %.2f MB stored %.1f MB nodes %d digest %.6s%n",
                last.isOptimal() ? "optimal" : "open",
                last.round(),
                toSeconds(last.totalWallTime()),
                last.totalWorkerTime().toSeconds(),
                100 * idealSeconds / toSeconds(last.totalWallTime()),
                100 * computeUtilization(rounds),
                100 * computeUtilization(afterRampUp),
                formatPercentiles(Lists.transform(rounds, round -> toSeconds(round.getWallTime()))),
                formatPercentiles(driverSeconds),
                rounds.stream().mapToLong(RoundReport::frontierBytes).max().orElse(0) / 1e6,
                countStoredBytes(store) / 1e6,
                last.getNodeCount(),
                rounds.get(rounds.size() / 2).stateDigest());
    }

    private static double computeUtilization(List<RoundReport> rounds) {
        return rounds.stream().mapToDouble(round -> toSeconds(round.taskTime())).sum()
                / rounds.stream()
                        .mapToDouble(round -> round.workerCount() * toSeconds(round.getWallTime()))
                        .sum();
    }

    private static String formatPercentiles(List<Double> seconds) {
        return Quantiles.percentiles().indexes(50, 99, 100).compute(seconds).values().stream()
                .map(value -> String.format(Locale.ROOT, "%.3f", value))
                .collect(Collectors.joining("/", "", " s"));
    }

    private static long countStoredBytes(RunReader store) throws IOException {
        long byteCount = 0;
        for (Commit commit : store.listCommits(0)) {
            for (BlobId blobId : commit.blobIds()) {
                byteCount += store.readBlob(blobId).size();
            }
        }
        return byteCount;
    }

    static double toSeconds(Duration duration) {
        return duration.toNanos() / 1e9;
    }
}
