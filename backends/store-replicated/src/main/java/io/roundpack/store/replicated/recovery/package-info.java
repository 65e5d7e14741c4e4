/** Keeps a master whose disk is old, empty or from another cluster from voting or answering before that is safe. */
@NullMarked
package io.roundpack.store.replicated.recovery;

import org.jspecify.annotations.NullMarked;
