package io.roundpack.report;

import io.roundpack.model.MoveSchedule;
import io.roundpack.model.Plan;
import java.math.BigDecimal;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The hosts that are ready to be powered off, over the estimated time of the moves. */
record EmptyingChart(List<Axis.Tick> timeTicks, List<Axis.Tick> hostTicks, String path) {
    private static final double SECONDS_PER_MINUTE = 60;

    /** Returns null if the plan has no estimate, no move or no host to power off. */
    static @Nullable EmptyingChart createChart(Plan plan, MoveSchedule schedule) {
        Set<String> hosts = Set.copyOf(plan.listHostsToPowerOff());
        if (!schedule.hasEstimate() || schedule.moves().isEmpty() || hosts.isEmpty()) {
            return null;
        }
        Map<String, Long> endSeconds = new HashMap<>();
        hosts.forEach(host -> endSeconds.put(host, 0L));
        schedule.moves()
                .forEach(move -> endSeconds.computeIfPresent(
                        move.migration().fromHost(), (host, seconds) -> Math.max(seconds, move.getEndSeconds())));
        Axis time = Axis.fitHorizontalRange(0, schedule.getDuration().toMinutes());
        Axis counts = Axis.fitVerticalRange(0, hosts.size());
        StringBuilder path = new StringBuilder("M0 ").append(counts.toPosition(0));
        int emptyCount = 0;
        for (long seconds : endSeconds.values().stream().sorted().toList()) {
            path.append('H')
                    .append(time.toPosition((double) seconds / SECONDS_PER_MINUTE))
                    .append('V')
                    .append(counts.toPosition(++emptyCount));
        }
        path.append('H').append(time.toPosition((double) schedule.getDuration().toSeconds() / SECONDS_PER_MINUTE));
        return new EmptyingChart(
                time.createTicks(BigDecimal::valueOf), counts.createTicks(BigDecimal::valueOf), path.toString());
    }
}
