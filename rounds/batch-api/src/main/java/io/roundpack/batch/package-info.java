/**
 * Batch jobs of independent, deterministic tasks.
 *
 * <p>A task has two outputs. Its <em>result</em> goes to the submitter. Its <em>summary</em> is reduced with those of
 * the other tasks along a {@link io.roundpack.batch.CombineTree}, so that the summaries of a large job need not all
 * cross one link.
 */
@NullMarked
package io.roundpack.batch;

import org.jspecify.annotations.NullMarked;
