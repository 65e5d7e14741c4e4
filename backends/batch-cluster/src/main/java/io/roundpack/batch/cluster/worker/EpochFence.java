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
 * its older epochs, from whichever master they came.
 */
final class EpochFence {
    private static final Logger LOGGER = LoggerFactory.getLogger(EpochFence.class);
    private static final int MAX_OWNER_COUNT = 1024;

    private final Map<String, Long> ownerEpochs = CacheBuilder.newBuilder()
            .maximumSize(MAX_OWNER_COUNT)
            .<String, Long>build()
            .asMap();
    private final Set<RunningAttempt> attempts = new HashSet<>();

    /** Stops the attempts of superseded epochs, which may include {@code attempt}. */
    synchronized void addAttempt(RunningAttempt attempt) {
        attempts.add(attempt);
        OpenJob job = attempt.job;
        if (job.getEpoch() > ownerEpochs.getOrDefault(job.getOwner(), Long.MIN_VALUE)) {
            ownerEpochs.put(job.getOwner(), job.getEpoch());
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

    synchronized long getHighestEpoch(OpenJob job) {
        return ownerEpochs.getOrDefault(job.getOwner(), job.getEpoch());
    }
}
