/** The loops, group commits and waits that the other packages share. */
@NullMarked
package io.roundpack.store.replicated.concurrent;

import org.jspecify.annotations.NullMarked;
