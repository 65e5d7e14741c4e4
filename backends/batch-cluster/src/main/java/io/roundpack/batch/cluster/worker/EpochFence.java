package io.roundpack.batch.cluster.worker;

import com.google.common.cache.CacheBuilder;
import io.roundpack.batch.cluster.protocol.OpenJob;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a deposed leader from using a worker's slots: the first attempt of an owner's new epoch stops the attempts of
 * its older epochs, from whichever master they came. An epoch fences only while the session that has announced it lasts,
 * since a cluster that is restored from a backup continues from lower epochs.
 */
final class EpochFence {
    private static final Logger LOGGER = LoggerFactory.getLogger(EpochFence.class);
    private static final int MAX_OWNER_COUNT = 1024;

    private record Announcement(long epoch, MasterSession session) {}

    private final Map<String, Announcement> announcementByOwner = CacheBuilder.newBuilder()
            .maximumSize(MAX_OWNER_COUNT)
            .<String, Announcement>build()
            .asMap();
    private final Set<RunningAttempt> attempts = new HashSet<>();

    /** Stops the attempts of superseded epochs, which may include {@code attempt}. */
    synchronized void addAttempt(RunningAttempt attempt, MasterSession session) {
        attempts.add(attempt);
        OpenJob job = attempt.job;
        if (!announcementByOwner.containsKey(job.getOwner()) || job.getEpoch() > getHighestEpoch(job)) {
            announcementByOwner.put(job.getOwner(), new Announcement(job.getEpoch(), session));
            LOGGER.info("First attempt of epoch {} of {}", job.getEpoch(), job.getOwner());
        }
        for (RunningAttempt other : attempts) {
            if (other.job.getEpoch() < getHighestEpoch(other.job)) {
                other.stopAttempt();
            }
        }
    }

    synchronized void removeAttempt(RunningAttempt attempt) {
        attempts.remove(attempt);
    }

    synchronized void removeSession(MasterSession session) {
        announcementByOwner
                .values()
                .removeIf(announcement -> announcement.session().equals(session));
    }

    synchronized long getHighestEpoch(OpenJob job) {
        Announcement announcement = announcementByOwner.get(job.getOwner());
        return announcement == null ? job.getEpoch() : announcement.epoch();
    }
}
