/** Derives the next state and its ledger from the task results of a round. Nothing here reads a clock. */
@NullMarked
package io.roundpack.engine.merge;

import org.jspecify.annotations.NullMarked;
