/** Heuristics that supply placements: greedy construction and local search. */
@NullMarked
package io.roundpack.packing.local;

import org.jspecify.annotations.NullMarked;
