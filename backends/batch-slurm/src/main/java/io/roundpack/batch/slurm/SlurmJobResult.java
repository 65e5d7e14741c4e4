package io.roundpack.batch.slurm;

import io.roundpack.batch.JobResult;
import java.util.List;

/**
 * The result of a job, and where it was computed.
 *
 * @param nodeByTask the node that supplied each task's result; empty if there is none, or if the node is unknown
 */
record SlurmJobResult(JobResult result, List<String> nodeByTask) {}
