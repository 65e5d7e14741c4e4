package io.roundpack.report;

import io.roundpack.model.ObjectiveUnit;
import io.roundpack.report.RunReport.Round;
import java.math.BigDecimal;
import java.util.List;
import java.util.function.ToIntFunction;

/** Hosts and lower bound over time, in the coordinates of an SVG plot area. */
record ProgressChart(List<Axis.Tick> timeTicks, List<Axis.Tick> hostTicks, Series hostSeries, Series boundSeries) {
    /** A step line, and the value and vertical position at which it ends. */
    record Series(String path, String lastValue, long lastPosition) {}

    static ProgressChart createChart(RunReport report) {
        ObjectiveUnit unit = report.plan().getWorkload().getObjectiveUnit();
        Round firstRound = report.rounds().get(0);
        Axis time = Axis.fitHorizontalRange(0, report.getLastRound().endTime().toMillis());
        Axis hosts = Axis.fitVerticalRange(firstRound.lowerBound() - 1L, firstRound.hostCount());
        return new ProgressChart(
                time.createTicks(millis -> BigDecimal.valueOf(millis, 3)),
                hosts.createTicks(unit::toQuantity),
                createSeries(report.rounds(), Round::hostCount, time, hosts, unit),
                createSeries(report.rounds(), Round::lowerBound, time, hosts, unit));
    }

    private static Series createSeries(
            List<Round> rounds, ToIntFunction<Round> metric, Axis time, Axis hosts, ObjectiveUnit unit) {
        int value = metric.applyAsInt(rounds.get(0));
        StringBuilder path = new StringBuilder("M0 ").append(hosts.toPosition(value));
        for (Round round : rounds) {
            value = metric.applyAsInt(round);
            path.append('H')
                    .append(time.toPosition((double) round.endTime().toMillis()))
                    .append('V')
                    .append(hosts.toPosition(value));
        }
        return new Series(path.toString(), unit.formatQuantity(value), hosts.toPosition(value));
    }
}
