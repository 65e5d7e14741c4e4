/** Finds the prices for a root bound: as strong as the LP allows, and as cheap to prove as its slack allows. */
@NullMarked
package io.roundpack.packing.bound;

import org.jspecify.annotations.NullMarked;
