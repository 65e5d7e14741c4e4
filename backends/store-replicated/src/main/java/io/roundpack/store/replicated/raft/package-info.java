/** Runs and supervises the Ratis server, carries its messages, and ends a leadership that cannot make progress. */
@NullMarked
package io.roundpack.store.replicated.raft;

import org.jspecify.annotations.NullMarked;
