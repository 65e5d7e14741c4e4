package io.roundpack.deadline;

import java.time.Duration;

/**
 * What the stagings so far predict for the output of a run.
 *
 * @param stagingTime to check and format the next result, or zero before the first staging
 * @param totalsTime to derive the totals of the run's site, which follow all its results
 * @param revisionTime to check and format the site's results again, if limits on the totals select other plans
 * @param lacksSearch whether the staged result has exit status 5, or there is none yet
 */
public record OutputForecast(Duration stagingTime, Duration totalsTime, Duration revisionTime, boolean lacksSearch) {
    public static final OutputForecast NONE = new OutputForecast(Duration.ZERO, Duration.ZERO, Duration.ZERO, false);
}
