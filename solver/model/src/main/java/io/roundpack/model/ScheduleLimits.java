package io.roundpack.model;

import static io.roundpack.model.BadInputException.quoteText;

import java.time.Duration;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.OptionalLong;

/**
 * The limits on a plan in time. Each applies to one cluster.
 *
 * @param window the greatest estimated duration of all steps, in whole seconds
 * @param maxTotalParallelMoves the greatest number of moves in one step
 * @param linkSpeed the bytes per second of each host without a {@link Host#linkSpeed}
 */
public record ScheduleLimits(Optional<Duration> window, OptionalInt maxTotalParallelMoves, OptionalLong linkSpeed) {
    public static final ScheduleLimits NONE =
            new ScheduleLimits(Optional.empty(), OptionalInt.empty(), OptionalLong.empty());

    private static final Duration MAX_WINDOW = Duration.ofDays(365);

    public ScheduleLimits {
        if (window.filter(value -> value.isNegative() || value.compareTo(MAX_WINDOW) > 0)
                .isPresent()) {
            throw new BadInputException("window (" + window.get().toSeconds() + " s) must be from 0 to 365 days.");
        }
        window = window.map(value -> Duration.ofSeconds(value.toSeconds()));
        if (maxTotalParallelMoves.orElse(1) < 1) {
            throw new BadInputException(
                    "max-total-parallel-moves (" + maxTotalParallelMoves.getAsInt() + ") must be positive.");
        }
        if (linkSpeed.stream().anyMatch(speed -> speed < LinkSpeeds.MIN_SPEED || speed > LinkSpeeds.MAX_SPEED)) {
            throw new BadInputException("link-speed (" + linkSpeed.getAsLong() + " B/s) " + LinkSpeeds.REQUIREMENT);
        }
    }

    /** Returns the bytes per second with which the estimate counts for a host of {@code workload}, or for an added one. */
    public long getLinkSpeed(Workload workload, String hostName) {
        int host = workload.findHostIndex(hostName);
        long speed =
                host == Workload.NO_HOST ? 0 : workload.getHosts().get(host).linkSpeed();
        return speed == 0 ? linkSpeed.orElse(LinkSpeeds.ASSUMED_SPEED) : speed;
    }

    public boolean isWindowExceeded(Duration duration) {
        return window.filter(limit -> duration.compareTo(limit) > 0).isPresent();
    }

    /** Returns a host that may take part in a move, and for which the estimate uses {@link LinkSpeeds#ASSUMED_SPEED}. */
    public Optional<Host> findHostWithAssumedSpeed(Workload workload) {
        return workload.getHosts().stream()
                .filter(host -> linkSpeed.isEmpty() && host.linkSpeed() == 0 && host.state() != Host.State.UNAVAILABLE)
                .findFirst();
    }

    /** Throws a {@link BadInputException} if there is a window, and {@code workload} lacks what the estimate needs. */
    public void checkWorkload(Workload workload) {
        if (window.isEmpty()) {
            return;
        }
        MemoryResource.requireUnit(workload, "window");
        findHostWithAssumedSpeed(workload).ifPresent(host -> {
            throw new BadInputException(
                    "window requires the bandwidth for migrations, but host "
                            + quoteText(host.name())
                            + " has none. Add a column link_speed to --hosts, or pass one for all, as in --link-speed 10Gbit/s.");
        });
    }
}
