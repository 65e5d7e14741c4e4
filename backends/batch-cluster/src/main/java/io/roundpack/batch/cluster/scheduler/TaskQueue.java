package io.roundpack.batch.cluster.scheduler;

import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Predicate;

/** The tasks of a job that wait for a slot: combinations first, then the longest tasks, then by index. */
final class TaskQueue {
    private record Key(int level, long expectedNanos, int index) implements Comparable<Key> {
        @Override
        public int compareTo(Key other) {
            if (level != other.level) {
                return Integer.compare(other.level, level);
            }
            return expectedNanos != other.expectedNanos
                    ? Long.compare(other.expectedNanos, expectedNanos)
                    : Integer.compare(index, other.index);
        }

        static Key ofTask(TaskState task) {
            return new Key(task.node.level(), task.expectedNanos, task.node.index());
        }
    }

    private final NavigableMap<Key, TaskState> tasks = new TreeMap<>();
    private double totalExpectedNanos;

    void addTask(TaskState task) {
        if (!task.queued) {
            task.queued = true;
            tasks.put(Key.ofTask(task), task);
            totalExpectedNanos += (double) task.expectedNanos;
        }
    }

    void removeTask(TaskState task) {
        if (task.queued) {
            task.queued = false;
            tasks.remove(Key.ofTask(task));
            totalExpectedNanos -= (double) task.expectedNanos;
        }
    }

    int size() {
        return tasks.size();
    }

    double getTotalExpectedNanos() {
        return totalExpectedNanos;
    }

    Optional<TaskState> findFirstTask(Predicate<TaskState> isEligible) {
        return findTask(tasks, isEligible);
    }

    /** Returns the longest eligible task of at most {@code maxExpectedNanos}, or else the shortest eligible one. */
    Optional<TaskState> findShortTask(long maxExpectedNanos, Predicate<TaskState> isEligible) {
        return findTask(tasks.tailMap(new Key(0, maxExpectedNanos, 0), true), isEligible)
                .or(() -> findTask(tasks.descendingMap(), isEligible));
    }

    // Not a stream: the spliterator of a TreeMap view counts the view's entries first.
    private static Optional<TaskState> findTask(NavigableMap<Key, TaskState> view, Predicate<TaskState> isEligible) {
        for (TaskState task : view.values()) {
            if (isEligible.test(task)) {
                return Optional.of(task);
            }
        }
        return Optional.empty();
    }
}
