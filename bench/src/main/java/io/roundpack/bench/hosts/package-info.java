/** Measures the search for the fewest hosts on many nights. */
@NullMarked
package io.roundpack.bench.hosts;

import org.jspecify.annotations.NullMarked;
