/** Measures the packing tree over pattern pools. */
@NullMarked
package io.roundpack.bench.pool;

import org.jspecify.annotations.NullMarked;
