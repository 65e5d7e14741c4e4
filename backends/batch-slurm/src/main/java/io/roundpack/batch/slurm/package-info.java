/**
 * Runs each job as one Slurm job array, through a directory on the shared file system.
 *
 * <p>An array <em>element</em> is one JVM that claims queued attempts until none is left. So a job finishes on however
 * many elements the cluster grants, and its task count is independent of MaxArraySize. Files alone decide that an
 * attempt is complete; Slurm's job states decide only when to retry.
 */
@NullMarked
package io.roundpack.batch.slurm;

import org.jspecify.annotations.NullMarked;
