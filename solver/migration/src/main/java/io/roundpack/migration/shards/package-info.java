/** Divides the hosts of a large instance among tasks, which search for few moves from the current placement. */
@NullMarked
package io.roundpack.migration.shards;

import org.jspecify.annotations.NullMarked;
