/** Compares the policies of the batch scheduler on simulated clusters. */
@NullMarked
package io.roundpack.bench.batch;

import org.jspecify.annotations.NullMarked;
