/** Decides what each round works on, and carries warm starts from one round to the next. */
@NullMarked
package io.roundpack.packing.strategy;

import org.jspecify.annotations.NullMarked;
