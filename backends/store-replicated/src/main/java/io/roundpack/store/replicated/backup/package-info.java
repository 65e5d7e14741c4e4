/** Writes a backup of a running or a stopped master, and restores a new cluster from it. */
@NullMarked
package io.roundpack.store.replicated.backup;

import org.jspecify.annotations.NullMarked;
