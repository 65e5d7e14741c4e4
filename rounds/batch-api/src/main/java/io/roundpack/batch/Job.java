package io.roundpack.batch;

import com.google.protobuf.ByteString;
import io.roundpack.store.Blob;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Independent tasks with their sealed inputs.
 *
 * @param owner the unit of fair sharing, fencing and cancellation, such as a run id
 * @param epoch a job fences its owner's jobs of lower epochs, both running and future ones
 * @param codeVersion the required {@link TaskFunction#getCodeVersion()}
 * @param tasks long tasks belong first, for backends that dispatch in this order
 * @param sharedInputs blobs that every task may read; workers cache them by id across jobs
 * @param combineInput passed to every {@link TaskFunction#combineSummaries} call
 * @param timeLimit the time from submission, launch delay included, after which unfinished tasks are abandoned
 * @param maxSlotWait a backend may extend {@code timeLimit} by up to this while tasks wait for other owners' slots
 * @param minWorkerCount a backend that cannot run this many tasks at once may abandon those that have not started
 * @param needsConfirmation whether a task has a result only once {@link ResultVotes#REQUIRED_MACHINE_COUNT} machines
 *     have returned it. The job is incomplete if too few machines exist
 * @param team a cluster divides its slots among teams, and then among each team's owners
 */
public record Job(
        String owner,
        long epoch,
        String codeVersion,
        List<Task> tasks,
        List<Blob> sharedInputs,
        ByteString combineInput,
        Duration timeLimit,
        Duration maxSlotWait,
        OwnerProgress progress,
        int minWorkerCount,
        boolean needsConfirmation,
        String team) {
    /** Creates a job of a new owner that trusts the first result of each task. */
    public Job(
            String owner,
            long epoch,
            String codeVersion,
            List<Task> tasks,
            List<Blob> sharedInputs,
            ByteString combineInput,
            Duration timeLimit) {
        this(
                owner,
                epoch,
                codeVersion,
                tasks,
                sharedInputs,
                combineInput,
                timeLimit,
                Duration.ZERO,
                OwnerProgress.NONE,
                0,
                /* needsConfirmation= */ false,
                /* team= */ "");
    }

    public Job {
        tasks = List.copyOf(tasks);
        sharedInputs = List.copyOf(sharedInputs);
        if (tasks.isEmpty()) {
            throw new IllegalArgumentException("tasks of the job of owner (" + owner + ") must not be empty.");
        }
    }

    /** Returns the owner's worker time if all tasks use their budgets. It is the best estimate of how much more the owner needs. */
    public double computeSizeSeconds() {
        double seconds = progress.totalWork().toMillis() / 1e3;
        for (Task task : tasks) {
            seconds += task.expectedDuration().toNanos() / 1e9;
        }
        return seconds;
    }

    /** Returns the latest end of this job if it is submitted at {@code submitNanos}. */
    public long computeMaxDeadlineNanos(long submitNanos) {
        return TimeUnit.NANOSECONDS.convert(timeLimit.plus(maxSlotWait).plusNanos(submitNanos));
    }

    public Job withTimeLimit(Duration limit) {
        return new Job(
                owner,
                epoch,
                codeVersion,
                tasks,
                sharedInputs,
                combineInput,
                limit,
                maxSlotWait,
                progress,
                minWorkerCount,
                needsConfirmation,
                team);
    }

    public Job withMaxSlotWait(Duration wait) {
        return new Job(
                owner,
                epoch,
                codeVersion,
                tasks,
                sharedInputs,
                combineInput,
                timeLimit,
                wait,
                progress,
                minWorkerCount,
                needsConfirmation,
                team);
    }

    public Job withProgress(OwnerProgress newProgress) {
        return new Job(
                owner,
                epoch,
                codeVersion,
                tasks,
                sharedInputs,
                combineInput,
                timeLimit,
                maxSlotWait,
                newProgress,
                minWorkerCount,
                needsConfirmation,
                team);
    }

    public Job withTeam(String newTeam) {
        return new Job(
                owner,
                epoch,
                codeVersion,
                tasks,
                sharedInputs,
                combineInput,
                timeLimit,
                maxSlotWait,
                progress,
                minWorkerCount,
                needsConfirmation,
                newTeam);
    }

    public Job withOwner(String newOwner, long newEpoch) {
        return new Job(
                newOwner,
                newEpoch,
                codeVersion,
                tasks,
                sharedInputs,
                combineInput,
                timeLimit,
                maxSlotWait,
                progress,
                minWorkerCount,
                needsConfirmation,
                team);
    }

    public Job withTasks(List<Task> newTasks) {
        return new Job(
                owner,
                epoch,
                codeVersion,
                newTasks,
                sharedInputs,
                combineInput,
                timeLimit,
                maxSlotWait,
                progress,
                minWorkerCount,
                needsConfirmation,
                team);
    }

    public Job withConfirmation(boolean isNeeded) {
        return new Job(
                owner,
                epoch,
                codeVersion,
                tasks,
                sharedInputs,
                combineInput,
                timeLimit,
                maxSlotWait,
                progress,
                minWorkerCount,
                isNeeded,
                team);
    }
}
