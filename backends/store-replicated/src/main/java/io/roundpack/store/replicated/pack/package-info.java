/** Stores and replicates the packs of blobs, which travel beside the Raft log. */
@NullMarked
package io.roundpack.store.replicated.pack;

import org.jspecify.annotations.NullMarked;
