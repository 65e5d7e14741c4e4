/** The replicated state machine with the runs and their commits, and the leader's access to it. */
@NullMarked
package io.roundpack.store.replicated.catalog;

import org.jspecify.annotations.NullMarked;
