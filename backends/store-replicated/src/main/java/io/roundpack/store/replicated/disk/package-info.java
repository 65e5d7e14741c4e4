/** The data directory, and what the files of Ratis need to survive a crash, a power loss or damage. */
@NullMarked
package io.roundpack.store.replicated.disk;

import org.jspecify.annotations.NullMarked;
