/**
 * The run catalog, commit logs and blobs of a cluster, replicated across one, three or five masters. Apache Ratis orders the
 * commands; packs of blobs travel beside its log. The entry point is {@link io.roundpack.store.replicated.Replica}.
 */
@NullMarked
package io.roundpack.store.replicated;

import org.jspecify.annotations.NullMarked;
