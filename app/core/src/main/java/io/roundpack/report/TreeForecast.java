package io.roundpack.report;

import io.roundpack.engine.RoundReport;
import io.roundpack.search.WorkBudget;
import java.math.BigDecimal;
import java.math.MathContext;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;

/**
 * What it would take to close a run's open tree, at the speed of its last round. All values are estimates.
 *
 * @param doneShare from 0 to 1
 * @param workerSeconds the remaining work
 */
public record TreeForecast(double doneShare, double workerSeconds, int workerCount) {
    private static final MathContext PRECISION = new MathContext(2);
    private static final double SECONDS_PER_HOUR = 3600;
    /** Larger values are printed as a lower limit. */
    private static final double MAX_PRINTED_VALUE = 1e9;

    /** Returns nothing if the gap is closed, or if no open tree has an estimate. */
    public static Optional<TreeForecast> fromRound(RoundReport round) {
        // The second added to both keeps a very short round from deciding the speed.
        double slowdown = ((double) round.taskTime().toNanos() + WorkBudget.UNITS_PER_SECOND)
                / ((double) round.workUnits() + WorkBudget.UNITS_PER_SECOND);
        return round.estimates()
                .treeProgress()
                .filter(progress -> !round.isOptimal())
                .map(progress -> new TreeForecast(
                        progress.computeDoneShare(),
                        progress.remainingWork() * slowdown / WorkBudget.UNITS_PER_SECOND,
                        Math.max(1, round.workerCount())));
    }

    /** Adds the fields of rounds.jsonl and of the status. */
    public void putFields(Map<String, Object> fields) {
        fields.put("tree_done_estimate", roundValue(doneShare));
        fields.put("tree_worker_seconds_estimate", roundValue(workerSeconds));
        fields.put("tree_seconds_estimate", roundValue(computeSeconds()));
    }

    /** Returns the part of a progress line. */
    public String formatBriefly() {
        return "tree estimate: " + formatShare() + " done, " + formatValue(workerSeconds) + " worker-seconds ("
                + formatTime() + ") left";
    }

    public String formatSentences() {
        return "By an estimate, the open tree is " + formatShare() + " done and needs " + formatValue(workerSeconds)
                + " more worker-seconds. With " + workerCount + (workerCount == 1 ? " worker" : " workers")
                + " on it alone, that takes " + formatTime()
                + ". The tree gets all workers if that is within 30 minutes or the deadline that the run started with.";
    }

    private double computeSeconds() {
        return workerSeconds / workerCount;
    }

    private String formatShare() {
        return (int) (100 * doneShare) + "%";
    }

    private String formatTime() {
        double seconds = computeSeconds();
        if (seconds < 100) {
            return formatValue(seconds) + " s";
        }
        return seconds < 100 * 60 ? formatValue(seconds / 60) + " min" : formatValue(seconds / SECONDS_PER_HOUR) + " h";
    }

    private static String formatValue(double value) {
        String text =
                String.format(Locale.ROOT, "%,d", (long) roundValue(Math.ceil(Math.min(value, MAX_PRINTED_VALUE))));
        return value > MAX_PRINTED_VALUE ? "over " + text : text;
    }

    private static double roundValue(double value) {
        return new BigDecimal(value, PRECISION).doubleValue();
    }
}
