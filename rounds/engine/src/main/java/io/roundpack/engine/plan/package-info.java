/** Turns the committed state into the tasks of the next round. Nothing here reads a clock. */
@NullMarked
package io.roundpack.engine.plan;

import org.jspecify.annotations.NullMarked;
