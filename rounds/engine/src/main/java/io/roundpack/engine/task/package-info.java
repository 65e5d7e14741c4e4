/** The worker's side of a round: one task as a pure function of its input. */
@NullMarked
package io.roundpack.engine.task;

import org.jspecify.annotations.NullMarked;
