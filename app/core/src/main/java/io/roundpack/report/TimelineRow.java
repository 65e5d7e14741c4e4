package io.roundpack.report;

import io.roundpack.model.ObjectiveUnit;
import io.roundpack.report.RunReport.Round;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;

/**
 * One round of the timeline. {@code start} and {@code width} are percentages of the run's wall time, and {@code launch}
 * and {@code search} of the round's.
 */
record TimelineRow(
        Round round,
        String objective,
        String bound,
        String seconds,
        String start,
        String width,
        String launch,
        String search,
        String slots,
        String lpEstimate) {
    static List<TimelineRow> createRows(RunReport report) {
        ObjectiveUnit unit = report.plan().getWorkload().getObjectiveUnit();
        Duration runTime = report.getLastRound().endTime();
        List<TimelineRow> rows = new ArrayList<>();
        Duration startTime = Duration.ZERO;
        for (Round round : report.rounds()) {
            Duration duration = round.endTime().minus(startTime);
            rows.add(new TimelineRow(
                    round,
                    unit.formatQuantity(round.hostCount()),
                    unit.formatQuantity(round.lowerBound()),
                    Formats.formatSeconds(duration),
                    formatShare(startTime, runTime),
                    formatShare(duration, runTime),
                    formatShare(round.launchTime(), duration),
                    formatShare(round.searchTime(), duration),
                    round.taskKinds().stream()
                            .map(kind -> kind.getKind() + " " + TaskKindRow.formatSlotCount(kind.getSlotCount()))
                            .collect(Collectors.joining(", ")),
                    round.estimates().relaxationValue().stream()
                            .mapToObj(value -> String.format(Locale.ROOT, "%.2f", unit.toEstimate(value)))
                            .collect(Collectors.joining())));
            startTime = round.endTime();
        }
        return rows;
    }

    private static String formatShare(Duration part, Duration whole) {
        return Formats.formatPercent((double) part.toNanos(), (double) whole.toNanos());
    }
}
