/** The Java side of bench/faults. */
@NullMarked
package io.roundpack.bench.faults;

import org.jspecify.annotations.NullMarked;
