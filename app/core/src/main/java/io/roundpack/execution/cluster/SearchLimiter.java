package io.roundpack.execution.cluster;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.grpc.Deadline;
import io.roundpack.deadline.RunDeadlines;
import io.roundpack.engine.TimeForecast;
import io.roundpack.result.Finisher;
import io.roundpack.service.client.ClusterClient;
import io.roundpack.service.proto.RunStatus;
import java.time.Duration;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/** Tells the leader when the measured output of a run needs an earlier end of its search than the submitted one. */
final class SearchLimiter {
    /** A smaller change is within the margin of the reserve. */
    private static final long MIN_CHANGE_MILLIS = 200;
    /** A leader keeps the limit only in its memory, so a new one needs it again. */
    private static final long RESEND_MILLIS = 3000;

    private final ClusterClient client;
    private final Finisher finisher;
    /** The ends that the leader has, without and with the overtime. */
    private Deadline sentRegularEnd;

    private Deadline sentEnd;
    private @Nullable Deadline resendTime;
    private @Nullable Future<?> call;

    SearchLimiter(ClusterClient client, Finisher finisher, Deadline submittedEnd) {
        this.client = client;
        this.finisher = finisher;
        sentRegularEnd = submittedEnd;
        sentEnd = submittedEnd;
    }

    /** Does not block. If the call fails, as with a leader of release 0.8.0, the command's cutoff still meets the deadline. */
    void updateLimit(RunStatus status) {
        TimeForecast forecast = finisher.forecastTime(1);
        Deadline regularEnd = Deadline.after(forecast.remainingTime().toMillis(), MILLISECONDS);
        Deadline end =
                regularEnd.offset(forecast.overtime().orElse(Duration.ZERO).toMillis(), MILLISECONDS);
        boolean isDue = hasChanged(regularEnd, sentRegularEnd)
                || hasChanged(end, sentEnd)
                || (resendTime != null && resendTime.isExpired());
        if (isDue && (call == null || call.isDone())) {
            call = client.startLimitSearch(status, forecast);
            sentRegularEnd = regularEnd;
            sentEnd = end;
            resendTime = Deadline.after(RESEND_MILLIS, MILLISECONDS);
        }
    }

    private static boolean hasChanged(Deadline deadline, Deadline sent) {
        return RunDeadlines.getRemainingTime(deadline)
                        .minus(RunDeadlines.getRemainingTime(sent))
                        .abs()
                        .toMillis()
                >= MIN_CHANGE_MILLIS;
    }
}
