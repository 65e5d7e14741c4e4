/** A private cluster on loopback: an embedded master, and worker processes that end with their parent. */
@NullMarked
package io.roundpack.batch.cluster.local;

import org.jspecify.annotations.NullMarked;
