package io.roundpack.report;

import io.roundpack.records.ledger.TaskKindRecord;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** The tasks of one kind in a whole run. {@code workShare} is a percentage of the work of all kinds. */
record TaskKindRow(String kind, long taskCount, String peakSlotCount, String workSeconds, String workShare) {
    /** Returns one row per kind, the most work first. */
    static List<TaskKindRow> createRows(RunReport report) {
        List<TaskKindRecord> records = report.rounds().stream()
                .flatMap(round -> round.taskKinds().stream())
                .toList();
        return records.stream()
                .collect(Collectors.groupingBy(TaskKindRecord::getKind, TreeMap::new, Collectors.toList()))
                .values()
                .stream()
                .sorted(Comparator.comparingLong(TaskKindRow::sumWork).reversed())
                .map(kind -> new TaskKindRow(
                        kind.get(0).getKind(),
                        kind.stream().mapToLong(TaskKindRecord::getTaskCount).sum(),
                        formatSlotCount(kind.stream()
                                .mapToDouble(TaskKindRecord::getSlotCount)
                                .max()
                                .orElseThrow()),
                        Formats.formatSeconds(Duration.ofNanos(sumWork(kind))),
                        Formats.formatPercent((double) sumWork(kind), (double) sumWork(records))))
                .toList();
    }

    static String formatSlotCount(double slotCount) {
        return String.format(Locale.ROOT, "%.1f", slotCount);
    }

    private static long sumWork(List<TaskKindRecord> records) {
        return records.stream().mapToLong(TaskKindRecord::getWorkUnits).sum();
    }
}
