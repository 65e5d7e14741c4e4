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
 * The private members of Ratis 3.3.0 for which it has no API. The constructor resolves all of them, so a version that lacks
 * one loads no log. Thread-safe.
 */
final class RatisInternals {
    private final RaftServer.Division division;
    private final AtomicBoolean usesFirstElectionTimeout;
    private final Object role;
    private final AtomicBoolean hasPausedElections;
    private final AtomicReference<?> leaderElection;
    private final Method electionMethod;
    private final AtomicReference<?> followerState;
    private final Field pendingRequestCountField;
    private final AtomicReference<?> leaderId;
    private final AtomicReference<?> pendingTransfer;
    private final Field transferReplyField;
    private final Object logWriter;
    private final Field runningField;
    private final Future<?> logWriterExit;
    private final Method evictionMethod;

    RatisInternals(RaftServer.Division division) {
        this.division = division;
        usesFirstElectionTimeout = (AtomicBoolean) readField(division, "firstElectionSinceStartup");
        role = readField(division, "role");
        hasPausedElections = findElectionPause(division);
        leaderElection = (AtomicReference<?>) readField(role, "leaderElection");
        electionMethod = findMethod(role, "startLeaderElection", division.getClass(), boolean.class);
        followerState = (AtomicReference<?>) readField(role, "followerState");
        pendingRequestCountField = findField(findServerClass("FollowerState"), "outstandingOp");
        leaderId = (AtomicReference<?>) readField(readField(division, "state"), "leaderId");
        pendingTransfer = (AtomicReference<?>) readField(readField(division, "transferLeadership"), "pending");
        transferReplyField = findField(findServerClass("TransferLeadership$PendingRequest"), "replyFuture");
        logWriter = readField(division.getRaftLog(), "fileLogWorker");
        runningField = findField(logWriter.getClass(), "running");
        // The executor has one thread, and the writer's loop is its only other task.
        logWriterExit = ((ExecutorService) readField(logWriter, "workerThreadExecutor")).submit(() -> {});
        evictionMethod = findMethod(division.getRaftLog(), "checkAndEvictCache");
        try {
            // One setting gives this time and the tolerated pause, which is unlimited for a single master that may
            // grow.
            findField(division.getClass(), "leaderStepDownWaitTime").set(division, RaftSettings.STEP_DOWN_WAIT_TIME);
        } catch (IllegalAccessException e) {
            throw new LinkageError("Cannot write the field leaderStepDownWaitTime of " + division.getClass(), e);
        }
        // Ratis closes its log by joining this thread under a lock that the thread can wait for.
        ((AwaitToRun) readField(division.getRaftLog(), "cacheEviction")).close();
    }

    /** Must precede the start of Ratis, or a request that can change its configuration. A follower still becomes a candidate. */
    static void pauseElections(RaftServer.Division division) {
        findElectionPause(division).set(true);
    }

    /** Also starts the election of a master that has become a candidate during the pause. */
    void resumeElections() {
        synchronized (division) {
            hasPausedElections.set(false);
            if (division.getInfo().isCandidate() && leaderElection.get() == null) {
                try {
                    electionMethod.invoke(role, division, /* force= */ false);
                } catch (ReflectiveOperationException e) {
                    throw new LinkageError("Cannot call " + electionMethod, e);
                }
            }
        }
    }

    /** Ratis refuses every other leader of the present term. */
    void forgetLeader(RaftPeerId id) {
        leaderId.updateAndGet(current -> id.equals(current) ? null : current);
    }

    /** Ratis keeps a transfer of the leadership that has failed at once, and refuses every write meanwhile (RATIS-2834). */
    void forgetFailedTransfer() {
        pendingTransfer.updateAndGet(transfer ->
                transfer != null && ((Future<?>) readField(transfer, transferReplyField)).isDone() ? null : transfer);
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
            ((AtomicInteger) readField(state, pendingRequestCountField)).set(0);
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

    private static AtomicBoolean findElectionPause(RaftServer.Division division) {
        return (AtomicBoolean) readField(readField(division, "role"), "pauseLeaderElection");
    }

    private static Object readField(Object owner, String name) {
        return readField(owner, findField(owner.getClass(), name));
    }

    private static Object readField(Object owner, Field field) {
        try {
            return Objects.requireNonNull(field.get(owner));
        } catch (IllegalAccessException e) {
            throw new LinkageError("Cannot read " + field, e);
        }
    }

    private static Field findField(Class<?> type, String name) {
        try {
            Field field = type.getDeclaredField(name);
            field.setAccessible(true);
            return field;
        } catch (NoSuchFieldException e) {
            throw new LinkageError(type + " lacks the field " + name, e);
        }
    }

    private static Method findMethod(Object owner, String name, Class<?>... parameterTypes) {
        try {
            Method method = owner.getClass().getDeclaredMethod(name, parameterTypes);
            method.setAccessible(true);
            return method;
        } catch (NoSuchMethodException e) {
            throw new LinkageError(owner.getClass() + " lacks the method " + name, e);
        }
    }

    private static Class<?> findServerClass(String name) {
        try {
            return Class.forName("org.apache.ratis.server.impl." + name);
        } catch (ClassNotFoundException e) {
            throw new LinkageError("Ratis lacks the class " + name, e);
        }
    }
}
