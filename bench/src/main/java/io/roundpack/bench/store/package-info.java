/** Benchmarks of the replicated store without drivers or workers. */
@NullMarked
package io.roundpack.bench.store;

import org.jspecify.annotations.NullMarked;
