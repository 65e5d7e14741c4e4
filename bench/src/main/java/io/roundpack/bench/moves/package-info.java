/** Replays the migration phase of stored runs. */
@NullMarked
package io.roundpack.bench.moves;

import org.jspecify.annotations.NullMarked;
