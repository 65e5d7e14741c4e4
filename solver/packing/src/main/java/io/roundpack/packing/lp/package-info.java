/** The pattern LP by column generation. It only proposes prices and patterns; no bound rests on its arithmetic. */
@NullMarked
package io.roundpack.packing.lp;

import org.jspecify.annotations.NullMarked;
