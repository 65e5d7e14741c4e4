/** JMH benchmarks of the solver's hot loops. */
@NullMarked
package io.roundpack.bench.kernels;

import org.jspecify.annotations.NullMarked;
