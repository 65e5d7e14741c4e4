/** Measures the real driver and scheduler on a simulated cluster. See docs/design/rounds.md. */
@NullMarked
package io.roundpack.bench.rounds;

import org.jspecify.annotations.NullMarked;
