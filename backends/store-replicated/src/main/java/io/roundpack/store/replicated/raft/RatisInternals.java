package io.roundpack.store.replicated.raft;

import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.util.Objects;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.util.AwaitToRun;

/**
 * The private members of Ratis 3.3.0 for which it has no API. The constructor resolves most of them, so a version that lacks
 * one loads no log. Thread-safe.
 */
final class RatisInternals {
    private final RaftServer.Division division;
    private final AtomicBoolean usesFirstElectionTimeout;
    private final AtomicReference<?> followerState;
    private final Object logWriter;
    private final Field runningField;
    private final Future<?> logWriterExit;
    private final Method evictionMethod;

    RatisInternals(RaftServer.Division division) {
        this.division = division;
        usesFirstElectionTimeout = (AtomicBoolean) readField(division, "firstElectionSinceStartup");
        followerState = (AtomicReference<?>) readField(readField(division, "role"), "followerState");
        logWriter = readField(division.getRaftLog(), "fileLogWorker");
        runningField = findField(logWriter, "running");
        // The executor has one thread, and the writer's loop is its only other task.
        logWriterExit = ((ExecutorService) readField(logWriter, "workerThreadExecutor")).submit(() -> {});
        try {
            evictionMethod = division.getRaftLog().getClass().getDeclaredMethod("checkAndEvictCache");
            evictionMethod.setAccessible(true);
        } catch (NoSuchMethodException e) {
            throw new LinkageError("The log of Ratis lacks the method checkAndEvictCache", e);
        }
        try {
            // One setting gives this time and the tolerated pause, which is unlimited for a single master that may
            // grow.
            findField(division, "leaderStepDownWaitTime").set(division, RaftSettings.STEP_DOWN_WAIT_TIME);
        } catch (IllegalAccessException e) {
            throw new LinkageError("Cannot write the field leaderStepDownWaitTime of " + division.getClass(), e);
        }
        // Ratis closes its log by joining this thread under a lock that the thread can wait for.
        ((AwaitToRun) readField(division.getRaftLog(), "cacheEviction")).close();
    }

    /** Must precede the start of Ratis, or a request that can change its configuration. A follower still becomes a candidate. */
    static void pauseElections(RaftServer.Division division) {
        ((AtomicBoolean) readField(readField(division, "role"), "pauseLeaderElection")).set(true);
    }

    /** Also starts the election of a master that has become a candidate during the pause. */
    void resumeElections() {
        synchronized (division) {
            Object role = readField(division, "role");
            ((AtomicBoolean) readField(role, "pauseLeaderElection")).set(false);
            if (division.getInfo().isCandidate()
                    && ((AtomicReference<?>) readField(role, "leaderElection")).get() == null) {
                try {
                    Method method = role.getClass()
                            .getDeclaredMethod("startLeaderElection", division.getClass(), boolean.class);
                    method.setAccessible(true);
                    method.invoke(role, division, /* force= */ false);
                } catch (ReflectiveOperationException e) {
                    throw new LinkageError("Cannot call startLeaderElection of " + role.getClass(), e);
                }
            }
        }
    }

    /** Ratis refuses every other leader of the present term. */
    void forgetLeader(RaftPeerId leaderId) {
        ((AtomicReference<?>) readField(readField(division, "state"), "leaderId"))
                .updateAndGet(current -> leaderId.equals(current) ? null : current);
    }

    /** Bounds the cache of log entries, in place of the thread that the constructor has ended. */
    void evictLogCache() {
        try {
            evictionMethod.invoke(division.getRaftLog());
        } catch (ReflectiveOperationException e) {
            throw new IllegalStateException("Cannot call " + evictionMethod, e);
        }
    }

    /** Ratis does not notice that an {@link Error} has ended the thread that writes its log. */
    boolean hasLogWriterExited() {
        return logWriterExit.isDone();
    }

    /** Completes once the write in progress has ended. No further one starts. */
    Future<?> stopLogWriter() {
        try {
            runningField.setBoolean(logWriter, false);
        } catch (IllegalAccessException e) {
            throw new LinkageError("Cannot write " + runningField, e);
        }
        return logWriterExit;
    }

    /**
     * Ratis counts a snapshot chunk that it rejects as pending for good, and a follower with a pending request never stands
     * for election. No request of a leader may be in progress.
     */
    void clearPendingRequestCount() {
        Object state = followerState.get();
        if (state != null) {
            ((AtomicInteger) readField(state, "outstandingOp")).set(0);
        }
    }

    /** Lets a candidate wait longer for votes. Ratis undoes this when the master leads or follows. */
    void extendElectionTimeout() {
        synchronized (division) {
            if (division.getInfo().isCandidate()) {
                RaftSettings.setSlowElectionTimeout(division.getRaftServer().getProperties());
                usesFirstElectionTimeout.set(true);
            }
        }
    }

    private static Object readField(Object owner, String name) {
        try {
            return Objects.requireNonNull(findField(owner, name).get(owner));
        } catch (IllegalAccessException e) {
            throw new LinkageError("Cannot read the field " + name + " of " + owner.getClass(), e);
        }
    }

    private static Field findField(Object owner, String name) {
        try {
            Field field = owner.getClass().getDeclaredField(name);
            field.setAccessible(true);
            return field;
        } catch (NoSuchFieldException e) {
            throw new LinkageError(owner.getClass() + " lacks the field " + name, e);
        }
    }
}
