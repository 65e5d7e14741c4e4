package io.roundpack.batch.slurm;

/**
 * One execution of an array element. Slurm keeps the job id when it requeues an element and raises its restart count.
 *
 * @param jobId the array's job id and the element's index, as in 1234_7
 */
record ElementId(String jobId, int restartCount) {
    String getArrayId() {
        return jobId.substring(0, jobId.indexOf('_'));
    }

    @Override
    public String toString() {
        return jobId + "-" + restartCount;
    }
}
