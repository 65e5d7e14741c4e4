/** Placement heuristics that fix hosts from the pattern LP. */
@NullMarked
package io.roundpack.packing.dive;

import org.jspecify.annotations.NullMarked;
