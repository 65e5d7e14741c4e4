/**
 * Runs a branch-and-bound search as a chain of batch jobs. {@link io.roundpack.engine.RunDriver} plans, merges and
 * commits the rounds; workers run {@link io.roundpack.engine.SearchTaskFunction}. See docs/design/rounds.md.
 */
@NullMarked
package io.roundpack.engine;

import org.jspecify.annotations.NullMarked;
