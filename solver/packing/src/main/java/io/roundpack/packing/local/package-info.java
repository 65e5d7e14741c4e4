/** Heuristics that supply placements: greedy construction, local search and migration minimization. */
@NullMarked
package io.roundpack.packing.local;

import org.jspecify.annotations.NullMarked;
