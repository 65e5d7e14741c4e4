/** Divides each round among kinds of task, and carries their state from one round to the next. See docs/design/solver.md. */
@NullMarked
package io.roundpack.packing.strategy;

import org.jspecify.annotations.NullMarked;
