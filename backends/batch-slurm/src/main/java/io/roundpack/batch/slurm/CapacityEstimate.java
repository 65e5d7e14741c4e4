package io.roundpack.batch.slurm;

import com.google.common.collect.Comparators;
import io.roundpack.batch.Task;
import java.time.Duration;
import java.util.Collections;
import java.util.List;

/** What an owner's jobs have shown about the cluster: how many elements it runs at once, and how long they need. */
final class CapacityEstimate {
    private static final Duration ELEMENT_START_TIME = Duration.ofSeconds(20);

    private int workerCount;

    /** Covers machines at half the reference speed, in an array of which half is granted. */
    private long slowdownFactor = 4;

    CapacityEstimate(int workerCount) {
        this.workerCount = workerCount;
    }

    synchronized int getWorkerCount() {
        return workerCount;
    }

    /** Records that at least {@code runningCount} elements can run at once. */
    synchronized void recordRunningCount(int runningCount) {
        workerCount = Math.max(workerCount, runningCount);
    }

    /** Records that tasks waited while no more than {@code runningCount} elements ran. */
    synchronized void recordLimit(int runningCount) {
        workerCount = runningCount;
    }

    /** Records that Slurm ended an element at its time limit. Doubling the limit lets any task finish eventually. */
    synchronized void recordTimeout() {
        slowdownFactor = Math.min(2 * slowdownFactor, 1024);
    }

    /**
     * Returns how long one element may need for its share of {@code tasks}. Slurm counts a time limit from the
     * element's start, so this excludes the queue wait: the shorter it is, the more backfill windows the element fits.
     */
    synchronized Duration computeElementTime(List<Task> tasks, int maxArraySize) {
        Duration share = tasks.stream()
                .map(Task::expectedDuration)
                .reduce(Duration.ZERO, Duration::plus)
                .dividedBy(Math.min(workerCount, maxArraySize));
        return Comparators.max(share, findLongestDuration(tasks))
                .multipliedBy(slowdownFactor)
                .plus(ELEMENT_START_TIME);
    }

    static Duration findLongestDuration(List<Task> tasks) {
        return Collections.max(tasks.stream().map(Task::expectedDuration).toList());
    }
}
