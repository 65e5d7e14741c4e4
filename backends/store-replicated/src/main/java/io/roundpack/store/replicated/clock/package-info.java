/** The cluster's time, in which deadlines are stored. */
@NullMarked
package io.roundpack.store.replicated.clock;

import org.jspecify.annotations.NullMarked;
