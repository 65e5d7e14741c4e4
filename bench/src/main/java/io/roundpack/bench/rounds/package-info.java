/** Measures the real driver and scheduler on a simulated cluster. See docs/rounds.md. */
@NullMarked
package io.roundpack.bench.rounds;

import org.jspecify.annotations.NullMarked;
