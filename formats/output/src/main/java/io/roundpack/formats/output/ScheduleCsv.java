package io.roundpack.formats.output;

import static java.util.stream.Collectors.joining;

import io.roundpack.model.MoveSchedule;
import io.roundpack.model.MoveSchedule.ScheduledMove;
import java.util.ArrayList;
import java.util.List;

/** The file that gives each row of migrations.csv its estimated times and its dependencies. Moves are numbered from 1. */
public final class ScheduleCsv {
    public static final String FILE_NAME = "schedule.csv";

    private static final List<String> HEADER =
            List.of("move", "name", "step", "start_seconds", "duration_seconds", "depends_on");

    private ScheduleCsv() {}

    /** The times are empty if the schedule has no estimate. */
    public static byte[] formatSchedule(MoveSchedule schedule) {
        List<List<String>> rows = new ArrayList<>();
        for (ScheduledMove move : schedule.moves()) {
            rows.add(List.of(
                    Integer.toString(rows.size() + 1),
                    move.migration().vmName(),
                    Integer.toString(move.migration().step()),
                    schedule.hasEstimate() ? Long.toString(move.startSeconds()) : "",
                    schedule.hasEstimate() ? Long.toString(move.durationSeconds()) : "",
                    move.dependencies().stream()
                            .mapToObj(index -> Integer.toString(index + 1))
                            .collect(joining(" "))));
        }
        return PlanCsv.formatTable(HEADER, rows);
    }
}
