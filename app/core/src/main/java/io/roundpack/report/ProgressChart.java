package io.roundpack.report;

import io.roundpack.model.ObjectiveUnit;
import io.roundpack.model.Resource;
import io.roundpack.report.RunReport.Round;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongFunction;
import java.util.function.ToIntFunction;

/** Hosts and lower bound over time, in the coordinates of an SVG plot area. */
record ProgressChart(List<Tick> timeTicks, List<Tick> hostTicks, Series hostSeries, Series boundSeries) {
    private static final int WIDTH = 820;
    private static final int HEIGHT = 220;

    record Tick(long position, String label) {}

    /** A step line, and the value and vertical position at which it ends. */
    record Series(String path, String lastValue, long lastPosition) {}

    /** A linear axis whose limits are multiples of {@code step}. */
    private record Axis(long min, long max, long step, int minPosition, int maxPosition) {
        private static final int MAX_INTERVAL_COUNT = 6;

        static Axis fitRange(long min, long max, int minPosition, int maxPosition) {
            long step = 1;
            for (int index = 0; step * MAX_INTERVAL_COUNT < max - min; index++) {
                // 1, 2, 5, 10, 20, 50 and so on.
                step = index % 3 == 1 ? step / 2 * 5 : step * 2;
            }
            return new Axis(min / step * step, (max / step + 1) * step, step, minPosition, maxPosition);
        }

        long toPosition(long value) {
            return minPosition + (maxPosition - minPosition) * (value - min) / (max - min);
        }

        List<Tick> createTicks(LongFunction<BigDecimal> toQuantity) {
            List<Tick> ticks = new ArrayList<>();
            for (long value = min; value <= max; value += step) {
                ticks.add(new Tick(toPosition(value), Resource.formatNumber(toQuantity.apply(value))));
            }
            return ticks;
        }
    }

    static ProgressChart createChart(RunReport report) {
        ObjectiveUnit unit = report.plan().getWorkload().getObjectiveUnit();
        Round firstRound = report.rounds().get(0);
        Axis time = Axis.fitRange(0, report.getLastRound().endTime().toMillis(), 0, WIDTH);
        Axis hosts = Axis.fitRange(firstRound.lowerBound() - 1L, firstRound.hostCount(), HEIGHT, 0);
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
                    .append(time.toPosition(round.endTime().toMillis()))
                    .append('V')
                    .append(hosts.toPosition(value));
        }
        return new Series(path.toString(), unit.formatQuantity(value), hosts.toPosition(value));
    }
}
