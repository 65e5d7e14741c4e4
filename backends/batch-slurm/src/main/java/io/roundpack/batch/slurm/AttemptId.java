package io.roundpack.batch.slurm;

/** Identifies an attempt within its job. {@code number} counts the task's earlier attempts. */
record AttemptId(int taskIndex, int number) {
    @Override
    public String toString() {
        return taskIndex + "-" + number;
    }
}
