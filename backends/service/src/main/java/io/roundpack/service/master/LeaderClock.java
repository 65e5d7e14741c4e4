package io.roundpack.service.master;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.grpc.Deadline;
import io.roundpack.service.proto.LeaderTime;
import java.security.SecureRandom;

/** The clock in which clients state deadlines, so that the delay of a request does not move them. */
final class LeaderClock {
    private final long clockId = new SecureRandom().nextLong();

    LeaderTime readTime() {
        return LeaderTime.newBuilder()
                .setClockId(clockId)
                .setMillis(NANOSECONDS.toMillis(System.nanoTime()))
                .build();
    }

    /** Returns the earlier of a request's two upper bounds on its deadline. Ignores a time of another clock. */
    Deadline resolveDeadline(long remainingMillis, LeaderTime latestDeadline) {
        return Deadline.after(
                latestDeadline.getClockId() == clockId
                        ? Math.min(
                                remainingMillis,
                                latestDeadline.getMillis() - readTime().getMillis())
                        : remainingMillis,
                MILLISECONDS);
    }
}
