/** Measures the local search by itself. */
@NullMarked
package io.roundpack.bench.local;

import org.jspecify.annotations.NullMarked;
